package node_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

// mismatchLog counts the seals that a node has called off.
type mismatchLog struct{ atomic.Int64 }

func (l *mismatchLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "have different readings") {
		l.Add(1)
	}
	return len(line), nil
}

func TestNothingIsSealedWhileOneVoterHasOtherReadings(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var mismatches mismatchLog
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) {
		config.Logger, config.Segments.Lifetime = slog.New(slog.NewTextHandler(&mismatches, nil)), time.Minute
		config.Segments.SealBytes = 1 << 20
	})
	c.AwaitReplication()
	c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2023-01-01', 1)")
	device := keys.Device("p", "l", "d")
	for found := false; !found; c.Restart(2) {
		c.AwaitReplication()
		c.Stop(2)
		disk := c.CopyDisk(2)
		store, err := storage.Open(storage.Options{FS: disk, Dir: "node/data", Logger: slog.New(slog.DiscardHandler)})
		check(err)
		replicas, err := store.Recover()
		check(err)
		for _, r := range replicas {
			if data := r.Data.(*storage.Range); r.Span.Contains(device) && len(data.Tables()) > 0 {
				data.Apply(1, command.EncodeReadings(nil, []backend.Reading{{Table: data.Tables()[0], Device: device, Sensor: "stray", Time: 1}}))
				saved := make(chan error, 1)
				data.Save(r.State, func(err error) { saved <- err })
				check(<-saved)
				found = true
			}
		}
		check(store.Close())
		c.RollBackVolume(2, disk)
	}
	c.AwaitReplication()
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '1 s', sin(n) FROM generate_series(1, 9000) n")
	c.Eventually(func(context.Context) error {
		if mismatches.Load() < 3 {
			return errors.New("too few seals have been called off")
		}
		return nil
	})
	var named int
	check(c.Connect(0).QueryRow(t.Context(), "SELECT count(*) FROM shoal.segments").Scan(&named))
	if named > 0 {
		t.Errorf("%d segments are named", named)
	}
}
