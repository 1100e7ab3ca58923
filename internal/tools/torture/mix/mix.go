// Package mix runs a chosen mix of loads and faults against a local cluster. It records what clients send and get
// throughout, and judges that record at the end. A process can make one run at a time, as a run may set its environment.
package mix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/loads"
	"shoal/internal/tools/torture/mix/nemesis"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// Config describes a run.
type Config struct {
	// Cluster is the folder of a cluster that already runs. If it is empty, the run starts the New one.
	Cluster string
	New     runner.Config
	// Disks gives each new node a disk image of its own, as power cuts need.
	Disks bool
	// Faults and Work are "all", "none", or names with commas between them.
	Faults, Work string
	// Duration is extended until each fault has had a turn.
	Duration time.Duration
	Seed     uint64
	// QPS is the number of queries a second, over all nodes.
	QPS int
	// Starved says that the nodes lack CPU, so that missed deadlines are only counted.
	Starved bool
	// Lead, if set, is the value of shoal.lead.
	Lead string
	// NetDelay is added to every message between nodes, in whole milliseconds.
	NetDelay time.Duration
	// Retention is that of the table of the load expiry, and BenchFlags are further flags for the load bench.
	Retention  time.Duration
	BenchFlags string
	// UpgradeTo is the program of the next release, for the fault release.
	UpgradeTo string
	Output    io.Writer
}

// Run makes a run and prints what it found. Its last line is the verdict, and anything but PASS is an error too.
func Run(ctx context.Context, config Config) error {
	kinds, unknownFault := choose("fault", config.Faults, nemesis.Usual, nemesis.Names())
	work, unknownLoad := choose("load", config.Work, loads.Names(), loads.Names())
	switch {
	case unknownFault != nil || unknownLoad != nil:
		return errors.Join(unknownFault, unknownLoad)
	case config.QPS < 1:
		return errors.New("a run needs at least one query a second")
	case config.NetDelay < 0 || config.NetDelay%time.Millisecond != 0:
		return errors.New("--net-delay must be whole milliseconds, such as 2ms")
	case slices.Contains(kinds, "release") != (config.UpgradeTo != ""):
		return errors.New("the fault release and --upgrade-to need each other")
	}
	running, err := open(ctx, config, len(kinds) > 0)
	if err != nil {
		fmt.Fprintln(config.Output, "INCONCLUSIVE:", strings.ReplaceAll(err.Error(), "\n", "; "))
		return errNoPass
	}
	r := &traffic.Run{Cluster: traffic.Connect(running), Seed: config.Seed, Began: time.Now(), HTTP: &http.Transport{MaxIdleConnsPerHost: traffic.Gateways}}
	defer r.Shut()
	defer r.HTTP.CloseIdleConnections()
	r.Fleet = fleet.Fleet("chk" + strconv.FormatInt(r.Began.UnixMicro(), 36))
	r.Retention, r.Starved, r.Works = config.Retention, config.Starved, map[string]*traffic.Work{}
	r.Duration, r.BenchFlags, r.UpgradeTo = config.Duration, config.BenchFlags, config.UpgradeTo
	fmt.Fprintf(config.Output, "seed %d, %d nodes, plants %s*, from %s\n", r.Seed, len(r.Nodes), r.Fleet, r.Began.UTC().Format("15:04:05.000"))
	if err = prepare(ctx, r, kinds, work, config); err == nil {
		drive(ctx, r, kinds, config.Duration, config.QPS)
		err = ctx.Err()
	}
	if conclude(r, config.Output, kinds, err) != 0 {
		return errNoPass
	}
	return nil
}

var errNoPass = errors.New("the run did not pass")

func open(ctx context.Context, config Config, breaks bool) (c *runner.Cluster, err error) {
	if config.Cluster != "" {
		if c, err = runner.Open(config.Cluster); err == nil && breaks {
			err = c.Adopt()
		}
		return c, err
	}
	if config.New.Dir, err = filepath.Abs(config.New.Dir); err == nil {
		err = os.Mkdir(config.New.Dir, 0o700) // A run destroys data, so it takes no folder that is there.
	}
	if err == nil && config.Disks {
		err = runner.CheckIsolated("a disk image") // Its mount ends with the namespace.
	}
	for i := 1; err == nil && config.Disks && i <= config.New.Nodes; i++ {
		err = faults.MakeDisk(filepath.Join(config.New.Dir, fmt.Sprint("node", i)))
	}
	if err != nil {
		return nil, err
	}
	return runner.Start(ctx, config.New)
}

func prepare(ctx context.Context, r *traffic.Run, kinds, work []string, config Config) (err error) {
	if slices.Contains(kinds, "nobucket") || slices.Contains(kinds, "coldbucket") {
		err = nemesis.StartBucket(ctx, r)
	}
	for _, name := range work {
		r.Works[name] = loads.Workloads[name](r)
	}
	if err == nil && (r.Bucket != nil || config.NetDelay > 0 || slices.ContainsFunc(kinds, nemesis.CutsNetwork) || slices.ContainsFunc(kinds, nemesis.UsesFile)) {
		err = nemesis.Wire(ctx, r)
	}
	for _, n := range r.Nodes {
		if err == nil && config.NetDelay > 0 {
			_, err = n.Suffer(faults.Effect{NetDelayMillis: config.NetDelay.Milliseconds()})
		}
	}
	if err == nil {
		err = r.SetUp(ctx)
	}
	if err == nil && config.Lead != "" {
		_, err = r.SQL(ctx, "setup", r.Nodes[0], "ALTER SYSTEM SET shoal.lead = '%s'", config.Lead)
	}
	if err == nil {
		err = r.SetUpWork(ctx)
	}
	return err
}

// conclude judges a run that has ended, early if doubt says why, and gives the exit status.
func conclude(r *traffic.Run, out io.Writer, kinds []string, doubt error) (exit int) {
	r.Check()
	nemesis.CheckLogs(r)
	r.Example.Range(func(code, err any) bool { fmt.Fprintf(out, "first %s error: %.300q\n", code, err); return true })
	r.Figures(out)
	r.Leads(out)
	fmt.Fprint(out, r.Tally("count %s: %d\n", ""))
	if doubt == nil {
		doubt = errors.Join(r.Meaningful(kinds), r.EnoughWork())
	}
	return r.Verdict(out, doubt)
}

// choose reads a list of names.
func choose(what, list string, all, known []string) ([]string, error) {
	if names, ok := map[string][]string{"": nil, "none": nil, "all": all}[list]; ok {
		return slices.Clone(names), nil
	}
	names := strings.Split(list, ",")
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("unknown %s %q; there are %s", what, name, strings.Join(known, ", "))
		}
	}
	return names, nil
}

func drive(ctx context.Context, r *traffic.Run, kinds []string, duration time.Duration, qps int) {
	var clients sync.WaitGroup
	stop, stopLoad := context.WithCancel(ctx)
	r.Load(ctx, stop, &clients, qps)
	r.StartWork(ctx, stop, &clients)
	clients.Go(func() { r.WatchStalls(stop) })
	m := nemesis.New(r)
	m.Inject(ctx, kinds, r.Now()+duration)
	r.StopTime.Store(int64(r.Now()))
	r.Stopped.Store(true)
	stopLoad()
	clients.Wait()
	if slices.ContainsFunc(r.Violations(), func(v record.Violation) bool { return v.Kind == "recovery" }) { // This tells overload from a lasting fault.
		r.Count(fmt.Sprint("recovered once the load had stopped, with the error ", traffic.Retry(ctx, func() error { return m.Healthy(ctx, nil) })))
	}
	if err := errors.Join(r.Audit(ctx), r.AuditWork(ctx), nemesis.AuditReplicas(ctx, r), r.FinishWork(ctx)); err != nil && ctx.Err() == nil {
		r.Violate("audit", "could not finish: %v", err)
		m.KeepEvidence(ctx)
	}
	m.CountEvents(ctx)
}
