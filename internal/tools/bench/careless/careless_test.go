package careless

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

const (
	// Each node gets a small query every probeGap, from probesPerNode connections in turn.
	probeGap      = 5 * time.Millisecond
	probesPerNode = 2
	slow          = 10 * time.Millisecond
	// longest is when a load that should end by itself is given up.
	longest = 2 * time.Minute
	// clientMemoryBytes is how much this process may take before it collects garbage during a load.
	clientMemoryBytes = 6 << 30
)

// load is one kind of careless use.
type load struct {
	name string
	// spoils is set if the load leaves data behind that would burden the next.
	spoils bool
	// prepare, if set, is not measured.
	prepare, run func(context.Context, *trial)
}

// trial is one run of a load. Any goroutine may call it.
type trial struct {
	*store
	b *testing.B

	mu        sync.Mutex
	latencies []time.Duration
	// slowQueries lists the small ones that were slow by themselves, with their times since began.
	slowQueries []byte
	began       time.Time
	// outcomes counts how the careless requests ended, and failures what must not happen.
	outcomes, failures map[string]int
	// figures repeats the metrics, which a benchmark that fails does not print.
	figures []byte
}

func BenchmarkCareless(b *testing.B) {
	// A collection here, beside a careless client's long copies, would stall the small queries' timing.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(clientMemoryBytes)
	var s *store
	for _, l := range loads {
		b.Run(l.name, func(b *testing.B) {
			if s == nil {
				s = startStore(b)
			}
			t := &trial{store: s, b: b, outcomes: map[string]int{}, failures: map[string]int{}}
			if l.prepare != nil {
				l.prepare(b.Context(), t)
			}
			runtime.GC()
			for b.Loop() {
				t.measure(l)
			}
			if l.spoils || b.Failed() {
				s.stop()
				s = nil
			}
		})
	}
	if s != nil {
		s.stop()
	}
}

func (t *trial) measure(l load) {
	beside, stop := context.WithCancel(t.b.Context())
	var observers sync.WaitGroup
	t.began = time.Now()
	for i := range nodes * probesPerNode {
		observers.Go(func() {
			t.check(t.as(t.b.Context(), "panel", i, func(c *pgx.Conn) error { return t.probe(beside, i, c) }))
		})
	}
	for node := 0; node < nodes && *traces != ""; node++ {
		for _, profile := range []string{"trace", "profile"} {
			observers.Go(func() { t.check(t.record(t.b.Context(), node, profile, l.name)) })
		}
	}
	var peakBytes int64
	observers.Go(func() {
		for wait.Sleep(beside, 20*time.Millisecond) {
			resident, _ := t.usage()
			peakBytes = max(peakBytes, resident)
		}
	})
	ctx, cancel := context.WithTimeout(beside, longest)
	defer cancel()
	l.run(ctx, t)
	if ctx.Err() != nil {
		t.check(fmt.Errorf("the load had not ended after %v", longest))
	}
	stop()
	observers.Wait()

	if *traces != "" {
		t.check(os.WriteFile(filepath.Join(*traces, l.name+".slow"), t.slowQueries, 0o600))
	}
	slices.Sort(t.latencies)
	if n := len(t.latencies); n > 0 {
		t.report(t.latencies[n/2].Seconds()*1000, "p50-ms")
		t.report(t.latencies[(n-1)*99/100].Seconds()*1000, "p99-ms")
		t.report(t.latencies[n-1].Seconds()*1000, "max-ms")
	}
	t.report(float64(peakBytes>>20), "MiB")
	t.b.Logf("measured %s%.0f s", t.figures, t.b.Elapsed().Seconds())
	if t.deaths.Load() > 0 || *memoryMiB > 0 && peakBytes>>20 > *memoryMiB {
		t.check(fmt.Errorf("%d nodes died, and one took %d MiB", t.deaths.Load(), peakBytes>>20))
	}
	t.b.Log("the careless client got", t.outcomes)
	for _, failure := range slices.Sorted(maps.Keys(t.failures)) {
		t.b.Errorf("%d times: %s", t.failures[failure], failure)
	}
}

// probe sends small queries until ctx ends. Each is timed from when it was due, so a stall counts
// for all those that it held up.
func (t *trial) probe(ctx context.Context, node int, c *pgx.Conn) error {
	const seconds = 600
	query := "SELECT count(*), sum(value) FROM readings WHERE plant = 'p' AND line = $1 AND sensor = 's0' AND " + t.since("ts", seconds)
	for due := time.Now().Add(rand.N(probeGap)); ; due = due.Add(probesPerNode * probeGap) {
		start := due
		if time.Until(due) > 0 {
			if !wait.Sleep(ctx, time.Until(due)) {
				return nil
			}
			start = time.Now() // The sleep's own lateness is not the store's.
		}
		var count, sum float64
		sent := time.Now()
		err := c.QueryRow(t.b.Context(), query, fmt.Sprint("l", rand.N(lines))).Scan(&count, &sum)
		if err == nil && (count != devicesPerLine*seconds || sum != 4.5*count) {
			err = fmt.Errorf("wrong answer: %v readings that add up to %v", count, sum)
		}
		t.mu.Lock()
		if took := time.Since(sent); *traces != "" && took > slow {
			t.slowQueries = fmt.Appendf(t.slowQueries, "node %d at %d ms took %d ms\n", node%nodes, sent.Sub(t.began).Milliseconds(), took.Milliseconds())
		}
		t.latencies = append(t.latencies, time.Since(start))
		t.mu.Unlock()
		if err != nil && c.IsClosed() {
			return err
		} else if err != nil {
			t.check(fmt.Errorf("a small query failed: %w", err))
		}
	}
}

// report is for the goroutine that runs the load.
func (t *trial) report(value float64, unit string) {
	t.b.ReportMetric(value, unit)
	t.figures = fmt.Appendf(t.figures, "%.4g %s, ", value, unit)
}

// check fails the trial unless err is nil.
func (t *trial) check(err error) {
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.failures[fmt.Sprintf("%.200s", err)]++
	}
}

// note records how a careless request ended. It may be refused, but must be told why.
func (t *trial) note(ctx context.Context, err error) {
	outcome := client.Code(err)
	deadline, limited := ctx.Deadline()
	posted, isHTTP := errors.AsType[*httpError](err)
	switch {
	case err == nil:
		outcome = "done"
	case isHTTP && (posted.status == http.StatusBadRequest || posted.status == http.StatusServiceUnavailable):
		outcome = fmt.Sprint(posted.status)
	case outcome == sqlstate.Overloaded, outcome == sqlstate.PastLimit, outcome == pgerrcode.OutOfMemory:
	// A dial can meet the deadline just before its context does.
	case ctx.Err() != nil, limited && !time.Now().Before(deadline):
		outcome = "left"
	default:
		t.check(fmt.Errorf("the careless client got: %w", err))
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.outcomes[outcome]++
}

// crowd runs the careless clients of a load, which has that many at its usual size.
func (t *trial) crowd(ctx context.Context, clients int, client func(i int) error) {
	var running sync.WaitGroup
	for i := range clients * *times {
		running.Go(func() { t.note(ctx, client(i)) })
	}
	running.Wait()
}

// sessions is crowd with a connection for each, to the node that it picks.
func (t *trial) sessions(ctx context.Context, clients int, node func(i int) int, work func(i int, c *pgx.Conn) error) {
	t.crowd(ctx, clients, func(i int) error {
		return t.as(ctx, "careless", node(i), func(c *pgx.Conn) error { return work(i, c) })
	})
}

func anyNode(i int) int { return i }

func oneNode(int) int { return 0 }

// repeat runs a request again and again until ctx ends. After a refusal it rests, as a person would.
func (t *trial) repeat(ctx context.Context, request func(n int) error) error {
	for n := 0; ctx.Err() == nil; n++ {
		err := request(n)
		t.note(ctx, err)
		if err != nil {
			wait.Sleep(ctx, time.Second)
		}
	}
	return ctx.Err()
}

// admin runs statements that must succeed.
func (t *trial) admin(ctx context.Context, statements ...string) {
	t.check(t.as(ctx, "", 0, func(c *pgx.Conn) error { return run(ctx, c, statements...) }))
}

// timed ends a load that would not end by itself.
func timed(run func(context.Context, *trial)) func(context.Context, *trial) {
	return func(ctx context.Context, t *trial) {
		ctx, cancel := context.WithTimeout(ctx, *length)
		defer cancel()
		run(ctx, t)
	}
}

// repeating is a load whose clients send statements again and again.
func repeating(clients int, statement func(t *trial, client int) string) func(context.Context, *trial) {
	return timed(func(ctx context.Context, t *trial) {
		t.sessions(ctx, clients, anyNode, func(i int, c *pgx.Conn) error {
			return t.repeat(ctx, func(int) error { return run(ctx, c, statement(t, i)) })
		})
	})
}
