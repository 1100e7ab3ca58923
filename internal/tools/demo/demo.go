// Package demo starts a throw-away local cluster and shows it at work under a
// small, checked benchmark. Run blocks until the demo has ended and been cleaned up.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"shoal/internal/tools/bench"
	"shoal/internal/tools/bench/team"
	"shoal/internal/tools/bench/workload"
	"shoal/internal/tools/local"
)

// Config describes a demo.
type Config struct {
	// Program is the path of the shoal program.
	Program string
	// BasePort is the first of the cluster's ports; 0 picks free ones.
	BasePort int
	// Cores is how many the machine has.
	Cores    int
	Duration time.Duration
	Output   io.Writer
}

// Run runs the demo until its time is up or ctx ends. A wrong answer is an error.
func Run(ctx context.Context, config Config) error {
	nodes, settings, err := sizeFor(config.Cores)
	if err != nil {
		return err
	}
	settings.Duration = config.Duration
	dir, err := os.MkdirTemp("", "shoal-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	fmt.Fprintf(config.Output, "starting %d nodes in %s\n", nodes, dir)
	cluster, err := local.Start(ctx, local.Config{Program: config.Program, Dir: dir, Nodes: nodes, BasePort: config.BasePort})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	manifest := cluster.Manifest()
	target, processes := bench.TargetOf(&manifest)
	result, err := bench.Run(ctx, bench.Config{
		Settings: settings, Target: target, Processes: processes, Team: team.Solo(),
		Progress: config.Output, ShowEvents: true,
		Measuring: func() { printDirections(config.Output, &manifest) },
	})
	if ctx.Err() != nil {
		err = nil // An interrupt is the usual way to end a demo.
	}
	if result == nil {
		return err
	}
	fmt.Fprint(config.Output, "\n", result)
	return errors.Join(err, result.Err())
}

// sizeFor keeps the fleet small, so that its history loads in seconds, and the
// load at a level that leaves the machine usable. A range can move only if
// there are more nodes than replicas.
func sizeFor(cores int) (nodes int, settings bench.Settings, err error) {
	cores = min(cores, 12)
	nodes, settings = min(max(2*cores, 4), 8), bench.DefaultSettings()
	settings.Scale, settings.WarmUp = float64(max(cores, 3))/80, time.Second
	// With more, each node would at once take a read replica of the hot range, and no piece would need to move.
	settings.QueryRates = []float64{180 * float64(nodes)}
	// People try things on a demo, such as killing a node.
	settings.Faults, settings.ClockSlack = true, 100*time.Millisecond
	settings.Workload, err = workload.Load("veltra", "fleet.devices_per_line = 400",
		"hot_spot.devices = 300", "hot_spot.zipf = 0.5", "hot_spot.ramp = '3s'", "hot_spot.jump_every = '20s'")
	if err != nil {
		return 0, settings, err
	}
	// A line that is mostly asked as a whole would get read replicas rather than cuts.
	for i := range settings.Workload.Queries {
		if query := &settings.Workload.Queries[i]; query.Scope == workload.ScopeLine || query.Scope == workload.ScopePlant {
			query.Share /= 40
		} else if query.Scope == workload.ScopeNeighbours {
			query.Share *= 6
		}
	}
	return nodes, settings, nil
}

func printDirections(w io.Writer, manifest *local.Manifest) {
	node := manifest.Nodes[0]
	fmt.Fprintf(w, `
Console  %s  (log in with the user and password below)
SQL      psql '%s'
         SELECT * FROM shoal.ranges ORDER BY queries_per_s DESC LIMIT 10;
Write    curl -H 'Authorization: Token %s' %s/api/v2/write \
           --data-binary 'readings,plant=mine,line=l1,device=d1 vibration=0.42'
Fault    kill -9 %d   (node %d)

The queries are those of the veltra workload, with far fewer over whole lines.
Every answer is checked. Ctrl-C ends the demo and deletes its data.

`, node.HTTPURL, node.SQLURL, manifest.Token, node.HTTPURL, manifest.Nodes[1].PID, manifest.Nodes[1].ID)
}
