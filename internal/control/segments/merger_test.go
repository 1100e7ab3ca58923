package segments

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock"
	"shoal/internal/clock/clocktest"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// leadIdleRange returns the merger of a lone node, and a range that it leads and nobody uses.
func leadIdleRange(t *testing.T, stamps *clocktest.Clock) (*merger, led) {
	disk, log, loop := vfs.NewMem(), slog.New(slog.DiscardHandler), replica.NewLoop()
	store, err := storage.Open(storage.Options{FS: disk, Dir: "/data", Logger: log, Segments: holders{ctx: t.Context()}})
	if err != nil {
		t.Fatal(err)
	}
	host, err := replica.Open(replica.Config{Node: 1, Store: store, FS: disk, Dir: "/log", Bootstrap: true, Scheduler: loop, Clock: stamps, Logger: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = host.Close(context.Background())
		loop.Close()
		_ = store.Close()
	})
	en := &env{config: Config{Node: 1}, replicas: Replicas{Host: host}}
	s := &merger{env: en, placer: &placer{env: en}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for wait.Sleep(ctx, time.Millisecond) {
		for _, r := range s.ledRanges(ctx) {
			if r.ID == topology.FirstDeviceRange && s.propose(ctx, r.ID, 0, &command.Sealing{Kind: command.Replace, Span: r.Span}) == nil {
				return s, r
			}
		}
	}
	t.Fatal("the node leads no range")
	return nil, led{}
}

func TestAMergeBringsAnIdleRangePastItsPurgeStamp(t *testing.T) {
	stamps := &clocktest.Clock{Now: wait.Uptime}
	s, r := leadIdleRange(t, stamps)
	// The clock does not get there by itself, so only the merge can take the range that far.
	s.through = stamps.Reached() + topology.Stamp(time.Hour/clock.Tick)

	// A step that has no output first reads the clock once it has merged.
	merged := errors.New("merged")
	s.replicas.Stamp = func(context.Context) (topology.Stamp, error) { return 0, merged }
	task := cpu.New(1, cpu.RealRuntime()).Background(t.Context())
	defer task.Pause()
	if err := s.takeStep(t.Context(), task, r, sealed.Merge{Inputs: []sealed.Entry{{Table: 1}}}); !errors.Is(err, merged) {
		t.Fatalf("the step did not merge: %v", err)
	}

	late := command.Sealing{Kind: command.Replace, Span: r.Span}
	stamp, _, err := s.replicas.Host.Write(t.Context(), replica.Proposal{Range: r.ID, Command: late.Encode(nil)})
	if err != nil || stamp <= s.through {
		t.Errorf("after a merge that purged through %d, a command got the stamp %d, and %v", s.through, stamp, err)
	}
}
