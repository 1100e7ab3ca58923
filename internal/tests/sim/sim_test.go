package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	seeds     = flag.Uint64("seeds", 200, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	narrate   = flag.Bool("narrate", false, "print what happens in each run")
)

// maxFailures is how many failed seeds end a search.
const maxFailures = 10

func TestSeeds(t *testing.T) {
	// Runs keep so little that the collector would otherwise take half the time.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var trace io.Writer
	if *narrate {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	var total Report
	failures := 0
	runs, searching := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seeds && searching.Err() == nil; seed++ {
		runs.Go(func() error {
			report, err := Run(seed, trace)
			mutex.Lock()
			defer mutex.Unlock()
			total.add(report)
			if err == nil {
				return nil
			}
			t.Errorf("seed %d: %v\nreplay: go test ./internal/tests/sim -run TestSeeds -seeds 1 -seed %d -narrate", seed, err, seed)
			failures++
			if failures < maxFailures {
				return nil
			}
			return err
		})
	}
	if runs.Wait() != nil {
		t.Fatalf("stopped after %d failures", failures)
	}
	t.Logf("%d seeds: %+v", *seeds, total)
	if *seeds >= 100 && min(total.Reads, total.Writes, total.Splits, total.Merges, total.Moves, total.Copies, total.FeederSwitches,
		total.Faults, total.DiskLosses, total.CatchUps, total.RecentOnlyReads, total.HubReads, total.WrongGuesses, total.Verdicts,
		total.Postponements) < int(*seeds)/4 {
		t.Errorf("some kind of event has become too rare to be tested: %+v", total)
	}
}

func (r *Report) add(other Report) {
	r.Reads += other.Reads
	r.Writes += other.Writes
	r.Splits += other.Splits
	r.Merges += other.Merges
	r.Moves += other.Moves
	r.Copies += other.Copies
	r.FeederSwitches += other.FeederSwitches
	r.Faults += other.Faults
	r.DiskLosses += other.DiskLosses
	r.CatchUps += other.CatchUps
	r.RecentOnlyReads += other.RecentOnlyReads
	r.HubReads += other.HubReads
	r.WrongGuesses += other.WrongGuesses
	r.Verdicts += other.Verdicts
	r.Postponements += other.Postponements
	r.KeptStamps += other.KeptStamps
	r.LostReads += other.LostReads
	r.Fingerprint ^= other.Fingerprint
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := Run(seed, nil)
		if second, _ := Run(seed, io.Discard); first != second {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}
