package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tests/tier"
)

var (
	seeds     = flag.Uint64("seeds", 200, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	narrate   = flag.Bool("narrate", false, "print what happens in each run")
)

// maxFailures is how many failed seeds end a search.
const maxFailures = 10

// heapPerRun is several times what one run has in use.
const heapPerRun = 128 << 20

func TestSeeds(t *testing.T) {
	// Runs keep so little that the collector would otherwise take half the time. But their routers' pools keep finished runs
	// for one more collection, so a goal in proportion to what is live would grow without end.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0))*heapPerRun + 4*heapPerRun))
	var trace io.Writer
	if *narrate {
		trace = os.Stdout
	}
	var mutex sync.Mutex
	var total Report
	count, failures := tier.Seeds(*seeds), 0
	runs, searching := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && searching.Err() == nil; seed++ {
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
	t.Logf("%d seeds: %+v", count, total)
	if count >= 100 && min(total.Reads, total.Writes, total.Splits, total.Merges, total.Moves, total.Copies, total.FeederSwitches,
		total.Faults, total.DiskLosses, total.CatchUps, total.RecentOnlyReads, total.HubReads, total.WrongGuesses, total.Verdicts,
		total.Postponements) < int(count)/4 {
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
	r.Rollbacks += other.Rollbacks
	r.Vouches += other.Vouches
	r.CatchUps += other.CatchUps
	r.RecentOnlyReads += other.RecentOnlyReads
	r.HubReads += other.HubReads
	r.WrongGuesses += other.WrongGuesses
	r.Corrections += other.Corrections
	r.Locked += other.Locked
	r.Seals += other.Seals
	r.Deletions += other.Deletions
	r.Adoptions += other.Adoptions
	r.Barrings += other.Barrings
	r.Verdicts += other.Verdicts
	r.Postponements += other.Postponements
	r.KeptStamps += other.KeptStamps
	r.LostReads += other.LostReads
	r.Fingerprint ^= other.Fingerprint
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		first, _ := Run(seed, nil)
		if second, _ := Run(seed, io.Discard); first != second {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}

// playSeeds runs one in so many of the seeds, each with an adjusted setup. From 25 runs on, it demands that
// counted, which says how often the test's subject came up in a run, is at least 1 on average.
func playSeeds(t *testing.T, oneIn uint64, adjust func(*simulation), counted func(Report) int) {
	t.Helper()
	var mutex sync.Mutex
	var total Report
	name, count := t.Name(), max(tier.Seeds(*seeds)/oneIn, 1)
	t.Cleanup(func() {
		if t.Logf("%d seeds: %+v", count, total); count >= 25 && counted(total) < int(count) {
			t.Error("the subject has become too rare to be tested")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			if *narrate {
				c.trace = os.Stdout
			}
			c.setup = drawSetup(c.world)
			adjust(c)
			if err := c.play(c.torment); err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/tests/sim -run '%s$' -seeds 1 -seed %d -narrate", seed, err, name, seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.add(c.report)
		})
	}
}

// TestPosts has many gateways whose posts share beats, and rounds of the clock's relays.
func TestPosts(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) {
		c.setup.patientPosts, c.setup.writePause = pick(c.world, 0.7, 1), pick(c.world, 10*time.Millisecond, 30*time.Millisecond)
	}, func(r Report) int { return r.Writes / 100 })
}

func TestTimetables(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) { c.setup.patientPosts, c.setup.hubs, c.setup.timetables = 0.5, true, true }, func(r Report) int { return r.Writes / 100 })
}

// TestTempos has nodes of every tempo side by side, whose patient clients' posts and commits wait for rounds, beats and other packets.
// In half of the runs, replicas rest between ticks as they do on a node with thousands.
func TestTempos(t *testing.T) {
	playSeeds(t, 4, func(c *simulation) { c.setup.tempos, c.setup.tuning.TickedReplicas = true, pick(c.world, 0, 1) }, func(r Report) int { return r.Writes / 20 })
}
