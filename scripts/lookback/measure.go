package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/system/wait"
)

// once reads a line of its own for each kind, a few times.
func (b *bench) once(ctx context.Context) error {
	c, err := b.cluster.connect(ctx, 0)
	if err != nil {
		return err
	}
	for i, k := range b.mix {
		line := (b.first + i) % b.lines
		if err := b.ask(ctx, c, &kind{name: "model", window: time.Minute}, line); err != nil {
			return err
		}
		if b.evict > 0 {
			b.cluster.evictSegments()
		}
		fmt.Printf("%-20s", k.text)
		for n := range b.repeats {
			before, began := b.cluster.usedSince(usage{}), time.Now()
			if err := b.ask(ctx, c, k, line); err != nil {
				return err
			}
			took, used := time.Since(began), b.cluster.usedSince(before)
			if n < 3 || n == b.repeats-1 {
				fmt.Printf(" | #%d %6.1f ms %6.1f cpu", n+1, took.Seconds()*1000, used.cpu)
			}
			if n == 0 {
				fmt.Printf(" %5.1f MB asked %6.1f MB disk", used.asked, used.disk)
			}
		}
		fmt.Println()
	}
	return nil
}

// job is a query that is due some time after the start.
type job struct {
	*kind
	line  int
	isHot bool
	due   time.Duration
}

func (b *bench) newJob(due time.Duration) job {
	j, shares := job{line: rand.N(b.lines), due: due}, 0.0
	if rand.Float64() < b.hot {
		j.line, j.isHot = (b.first+5*int(due/b.jump))%b.lines, true
	}
	for _, k := range b.mix {
		if shares += k.share; rand.Float64()*shares < k.share {
			j.kind = k
		}
	}
	return j
}

// run asks at a steady rate, however slow the answers are, and keeps writing.
func (b *bench) run(ctx context.Context) error {
	const patience, mostWaiting = 5 * time.Second, 1 << 20
	jobs, all := make(chan job, mostWaiting), results{bySecond: map[int][]float64{}, byKind: map[string][]float64{}, failures: map[string]int{}}
	asking, running := errgroup.WithContext(ctx)
	var began time.Time
	for n := range b.connections {
		c, err := b.cluster.connect(ctx, n)
		if err != nil {
			return err
		}
		asking.Go(func() error {
			for j := range jobs {
				err := errors.New("no connection was free in time")
				if time.Since(began)-j.due < patience {
					err = b.ask(ctx, c, j.kind, j.line)
				}
				if errors.Is(err, errWrong) {
					return err
				}
				all.add(j, time.Since(began)-j.due, err)
			}
			return nil
		})
	}
	beside, end := context.WithCancel(running)
	defer end()
	asking.Go(func() (err error) {
		for err == nil && wait.Sleep(beside, time.Second) {
			_, err = b.write(ctx)
		}
		return err
	})
	asking.Go(func() error {
		for more := b.evict > 0; more; more = wait.Sleep(beside, b.evict) {
			b.cluster.evictSegments()
		}
		return nil
	})
	before := b.cluster.usedSince(usage{})
	began = time.Now()
	for due := time.Duration(0); due < b.duration && running.Err() == nil; due += time.Duration(rand.ExpFloat64() / b.rate * 1e9) {
		time.Sleep(due - time.Since(began))
		jobs <- b.newJob(due)
	}
	close(jobs)
	used, seconds := b.cluster.usedSince(before), b.duration.Seconds()
	end()
	if err := asking.Wait(); err != nil {
		return err
	}
	fmt.Printf("%.0f a second: %.1f cores, %.0f MB/s asked, %.0f MB/s disk\n", b.rate, used.cpu/seconds/1000, used.asked/seconds, used.disk/seconds)
	all.print(int(seconds))
	return nil
}

// results has latencies in ms. That of a query that failed is infinite.
type results struct {
	mu       sync.Mutex
	bySecond map[int][]float64
	byKind   map[string][]float64
	failures map[string]int
}

var digits = regexp.MustCompile(`[0-9]+`)

func (r *results) add(j job, took time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	latency, name := took.Seconds()*1000, j.text
	if err != nil {
		latency = math.Inf(1)
		r.failures[digits.ReplaceAllString(err.Error(), "#")]++
	}
	if j.isHot {
		name += " hot"
	}
	second := int(j.due.Seconds())
	r.bySecond[second], r.byKind[name], r.byKind["all"] = append(r.bySecond[second], latency), append(r.byKind[name], latency), append(r.byKind["all"], latency)
}

func quantile(latencies []float64, q float64) float64 {
	if slices.Sort(latencies); len(latencies) == 0 {
		return 0
	}
	return latencies[int(q*float64(len(latencies)-1))]
}

func (r *results) print(seconds int) {
	fmt.Print("  p99 by second:")
	for second := range seconds {
		fmt.Printf(" %.0f", quantile(r.bySecond[second], 0.99))
	}
	fmt.Println()
	for _, name := range slices.Sorted(maps.Keys(r.byKind)) {
		asked := len(r.byKind[name])
		answered := slices.DeleteFunc(r.byKind[name], func(latency float64) bool { return math.IsInf(latency, 1) })
		fmt.Printf("  %-20s %6d asked %6d failed; answered p50 %.1f p99 %.1f\n", name, asked, asked-len(answered), quantile(answered, 0.5), quantile(answered, 0.99))
	}
	for text, n := range r.failures {
		fmt.Printf("  %d of %.110s\n", n, text)
	}
}
