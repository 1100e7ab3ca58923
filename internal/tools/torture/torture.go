// Package torture checks Shoal's promises from outside. It starts a local
// cluster of real processes, loads it through real clients while it breaks it,
// records what the clients sent and got, and checks that record. This package has
// the scenarios, and mix has the free mixes of loads and faults. Both stand on
// runner, faults and record, and none imports anything of the store.
//
// A scenario runs in laps. In each, clients work while a script causes faults;
// then everything is healed, the cluster must serve again by itself, and the
// lap's record is checked. A lap that breaks a promise fails the run and
// leaves its record and the nodes' logs behind.
//
// The same clients and checks can also run against a cluster that runs
// elsewhere, while its operator causes the faults.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/bench/client"
)

// Config describes a run.
type Config struct {
	// Program is the path of the shoal program.
	Program string
	// NextProgram is that to which the scenario "upgrade" goes. If it is empty, the nodes only restart.
	NextProgram string
	// Dir receives a folder for each scenario, which is kept if it fails.
	Dir string
	// Bucket, if set, is where the clusters move all history that they have sealed.
	Bucket string
	// Scenarios names those to run; none means all.
	Scenarios []string
	// Seed fixes the choice of faults, though not their timing.
	Seed uint64
	// Nodes and Duration apply to the scenarios that draw their faults at random.
	Nodes    int
	Duration time.Duration
	// ErrorLimit is the time within which an explicit error must come.
	ErrorLimit time.Duration
	// SyncDelay is added to every sync, for a Dir that is in memory.
	SyncDelay time.Duration
	// KeepGoing runs further laps after one that broke a promise.
	KeepGoing bool
	// BasePort is the first of the cluster's ports; 0 picks free ones.
	BasePort int
	Output   io.Writer
}

// PromisedErrorLimit is the time within which Shoal promises an explicit error.
const PromisedErrorLimit = 2 * time.Second

// Scenarios lists the scenarios' names.
func Scenarios() []string {
	var names []string
	for _, s := range scenarios() {
		names = append(names, s.name)
	}
	return names
}

// Run runs the scenarios, each on a new cluster, and returns the promises that were broken.
func Run(ctx context.Context, config Config) error {
	for _, name := range config.Scenarios {
		if !slices.Contains(Scenarios(), name) {
			return fmt.Errorf("unknown scenario %q; there are %s", name, strings.Join(Scenarios(), ", "))
		}
	}
	if config.Nodes < 3 {
		return errors.New("a cluster needs at least 3 nodes to survive a fault")
	}
	var failures []error
	for _, s := range scenarios() {
		if len(config.Scenarios) > 0 && !slices.Contains(config.Scenarios, s.name) || ctx.Err() != nil {
			continue
		}
		name := fmt.Sprintf("%s, seed %d", s.name, config.Seed)
		failures = append(failures, keepingEvidence(ctx, config, name, func(dir string) error { return s.run(ctx, config, dir) }))
	}
	return errors.Join(append(failures, ctx.Err())...)
}

// Observe records and checks a cluster that already runs, for the configured
// duration. Its operator causes the faults, and must have ended them by then.
func Observe(ctx context.Context, config Config, target client.Target) error {
	return errors.Join(keepingEvidence(ctx, config, "running cluster", func(dir string) error { return observe(ctx, config, dir, target) }), ctx.Err())
}

// keepingEvidence gives run a folder, and removes it unless run fails.
func keepingEvidence(ctx context.Context, config Config, name string, run func(dir string) error) error {
	dir, err := os.MkdirTemp(config.Dir, "torture-")
	if err != nil {
		return err
	}
	fmt.Fprintf(config.Output, "=== %s\n", name)
	if err := run(dir); err != nil && ctx.Err() == nil {
		fmt.Fprintf(config.Output, "--- FAILED %s\n", name)
		return fmt.Errorf("%s (the evidence is in %s):\n%w", name, dir, err)
	}
	return os.RemoveAll(dir)
}

// scenario is a way to break a cluster.
type scenario struct {
	name string
	// nodes is the cluster's size, or 0 for the configured one.
	nodes int
	// args are added to each node's.
	args []string
	// prepare, if set, runs before any load.
	prepare func(*arena, context.Context) error
	// script causes one lap's faults. Whatever it leaves broken is healed.
	script func(*lap, context.Context) error
	// endless scripts are repeated for the configured time, beside a benchmark
	// and constant splits, moves and merges.
	endless bool
}

func (s *scenario) run(ctx context.Context, config Config, dir string) error {
	a, err := startArena(ctx, config, dir, cmp.Or(s.nodes, config.Nodes), s.args)
	if err != nil {
		return err
	}
	defer a.close()
	if _, err := a.insist(ctx, fmt.Sprintf("ALTER SYSTEM SET shoal.retention = '%g hours'", localRetention.Hours())); err != nil {
		return err
	}
	if err := a.createTables(ctx); err != nil {
		return err
	}
	if s.prepare != nil {
		if err := s.prepare(a, ctx); err != nil {
			return err
		}
	}
	if err := a.useBucket(ctx); err != nil {
		return err
	}
	if s.endless {
		err = a.runEndlessly(ctx, s.script)
	} else {
		err = a.runLap(ctx, s.script)
	}
	a.logf("in all: %s", a.tally())
	return errors.Join(a.verdict(), err)
}
