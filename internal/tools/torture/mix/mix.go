// Package mix runs a chosen mix of loads and faults against a local cluster. It records what clients send and get
// throughout, and judges that record at the end.
package mix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/faults"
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
	// Retention is that of the table of the load expiry, and BenchFlags are further flags for the load bench.
	Retention  time.Duration
	BenchFlags string
	// UpgradeTo is the program of the next release, for the fault release.
	UpgradeTo string
	Output    io.Writer
}

// Faults lists the names of all faults.
func Faults() []string { return slices.Concat(faultKinds, machineFaults, []string{badDisk, zombie}) }

// Loads lists the names of all loads.
func Loads() []string { return slices.Sorted(maps.Keys(workloads)) }

// Run makes a run and prints what it found. Its last line is the verdict, and anything but PASS is an error too.
func Run(ctx context.Context, config Config) error {
	kinds, unknownFault := choose("fault", config.Faults, faultKinds, Faults())
	loads, unknownLoad := choose("load", config.Work, Loads(), Loads())
	switch {
	case unknownFault != nil || unknownLoad != nil:
		return errors.Join(unknownFault, unknownLoad)
	case config.QPS < 1:
		return errors.New("a run needs at least one query a second")
	case slices.Contains(kinds, "release") != (config.UpgradeTo != ""):
		return errors.New("the fault release and --upgrade-to need each other")
	}
	running, err := open(ctx, config, len(kinds) > 0)
	if err != nil {
		fmt.Fprintln(config.Output, "INCONCLUSIVE:", strings.ReplaceAll(err.Error(), "\n", "; "))
		return errNoPass
	}
	r := &run{cluster: connect(running), seed: config.Seed, began: time.Now(), http: &http.Transport{MaxIdleConnsPerHost: gateways}}
	defer r.close()
	defer r.http.CloseIdleConnections()
	r.fleet = fleet("chk" + strconv.FormatInt(r.began.UnixMicro(), 36))
	r.retention, r.starved, r.works = config.Retention, config.Starved, map[string]*work{}
	r.duration, r.benchFlags, r.upgradeTo = config.Duration, config.BenchFlags, config.UpgradeTo
	fmt.Fprintf(config.Output, "seed %d, %d nodes, plants %s*, from %s\n", r.seed, len(r.Nodes), r.fleet, r.began.UTC().Format("15:04:05.000"))
	if err = r.prepare(ctx, kinds, loads, config.Lead); err == nil {
		r.drive(ctx, kinds, config.Duration, config.QPS)
		err = ctx.Err()
	}
	if r.conclude(config.Output, kinds, err) != 0 {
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

func (r *run) prepare(ctx context.Context, kinds, loads []string, lead string) (err error) {
	if slices.Contains(kinds, "nobucket") || slices.Contains(kinds, "coldbucket") {
		err = r.startBucket(ctx)
	}
	for _, name := range loads {
		r.works[name] = workloads[name](r)
	}
	if err == nil && (r.bucket != nil || slices.ContainsFunc(kinds, cutsNetwork) || slices.ContainsFunc(kinds, usesFile)) {
		err = r.wire(ctx)
	}
	if err == nil {
		err = r.setUp(ctx)
	}
	if err == nil && lead != "" {
		_, err = r.sql(ctx, "setup", r.Nodes[0], "ALTER SYSTEM SET shoal.lead = '%s'", lead)
	}
	if err == nil {
		err = r.setUpWork(ctx)
	}
	return err
}

// conclude judges a run that has ended, early if doubt says why, and gives the exit status.
func (r *run) conclude(out io.Writer, kinds []string, doubt error) (exit int) {
	r.check()
	r.checkLogs()
	r.example.Range(func(code, err any) bool { fmt.Fprintf(out, "first %s error: %.300q\n", code, err); return true })
	r.figures(out)
	r.leads(out)
	fmt.Fprint(out, r.Tally("count %s: %d\n", ""))
	if doubt == nil {
		doubt = errors.Join(r.meaningful(kinds), r.enoughWork())
	}
	return r.verdict(out, doubt)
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

func (r *run) drive(ctx context.Context, kinds []string, duration time.Duration, qps int) {
	var clients sync.WaitGroup
	stop, stopLoad := context.WithCancel(ctx)
	r.load(ctx, stop, &clients, qps)
	r.startWork(ctx, stop, &clients)
	clients.Go(func() { r.watchStalls(stop) })
	m := nemesis{run: r, rng: r.rng(-1), machines: map[string]*node{}, ids: map[int]*node{}}
	m.inject(ctx, kinds, r.now()+duration)
	r.stopTime.Store(int64(r.now()))
	r.stopped.Store(true)
	stopLoad()
	clients.Wait()
	if slices.ContainsFunc(r.Violations(), func(v record.Violation) bool { return v.Kind == "recovery" }) { // This tells overload from a lasting fault.
		r.Count(fmt.Sprint("recovered once the load had stopped, with the error ", retry(ctx, func() error { return m.healthy(ctx, nil) })))
	}
	if err := errors.Join(r.audit(ctx), r.auditWork(ctx), r.auditReplicas(ctx), r.finishWork(ctx)); err != nil && ctx.Err() == nil {
		r.violate("audit", "could not finish: %v", err)
		m.keepEvidence(ctx)
	}
	m.countEvents(ctx)
}

// touches reports whether the fault overlaps the whole seconds that hold from and to.
func (f *fault) touches(from, to instant) bool {
	return from/time.Second <= f.end/time.Second && to/time.Second >= f.start/time.Second
}

func (h *history) quiet(from, to instant) bool {
	return from != never && !slices.ContainsFunc(h.faults, func(f *fault) bool { return f.touches(from, to) })
}

// figures prints what clients felt. An error counts as infinitely slow.
func (h *history) figures(out io.Writer) {
	row := func(name string, start instant, during func(from, to instant) bool, victims []int, note string) {
		hit := func(id int) bool { return slices.Contains(victims, id) }
		windows, failed := map[instant][]instant{}, 0
		for _, r := range h.reads {
			if during(r.due, r.replied) && !hit(r.node) {
				latency := r.replied - r.due
				if r.err != "" {
					latency, failed = never, failed+1
				}
				second := max(r.due, start) / time.Second // Those in flight join the first window.
				windows[second] = append(windows[second], latency)
			}
		}
		var p99, stall, survivors instant
		for _, w := range windows {
			slices.Sort(w)
			p99 = max(p99, w[(99*len(w)+99)/100-1])
		}
		for _, w := range slices.Concat(h.writes[:]...) {
			if !during(w.sent, w.acked) {
				continue
			}
			if stall = max(stall, w.acked-w.sent); !slices.ContainsFunc(w.nodes, hit) {
				survivors = max(survivors, w.acked-w.sent)
			}
		}
		fmt.Fprintf(out, "%-26s %12s %7d %12s %14s  %s\n", name, millis(p99), failed, millis(stall), millis(survivors), note)
	}
	fmt.Fprintf(out, "%-26s %12s %7s %12s %14s\n", "fault, start, nodes", "worst 1s p99", "errors", "write stall", "via survivors")
	row("none", 0, h.quiet, nil, "")
	for _, f := range h.faults {
		note := f.note
		if f.skipped != nil {
			note = fmt.Sprintf("not counted: %q", f.skipped)
		}
		row(fmt.Sprintf("%s %.1fs %v", f.kind, f.start.Seconds(), f.victims), f.start, f.touches, f.victims, note)
	}
}

func millis(d time.Duration) string {
	if d == 0 {
		return "-"
	} else if d > never/2 {
		return "inf"
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}

// meaningful says why a history with no violation still proves too little, if it does.
func (h *history) meaningful(kinds []string) error {
	answered, calm, failed := map[string]int{}, 0, 0
	for _, r := range h.reads {
		if r.err == "" {
			answered[r.kind]++
		}
		if h.quiet(r.due, r.replied) {
			if calm++; r.err != "" && !h.starved {
				failed++
			}
		}
	}
	for _, q := range queries {
		if answered[q.kind] < 10 {
			return fmt.Errorf("only %d %s queries were answered", answered[q.kind], q.kind)
		}
	}
	if 10*failed > calm {
		return fmt.Errorf("%d of %d queries outside faults failed", failed, calm)
	}
	for s, ws := range h.writes {
		if len(ws) < 3 {
			return fmt.Errorf("stream %d had only %d writes", s, len(ws))
		}
	}
	if slices.Contains(kinds, "release") && h.Counted(finalized) == 0 {
		return errors.New("the upgrade was never finalized")
	}
	for _, kind := range kinds {
		if !slices.ContainsFunc(h.faults, func(f *fault) bool { return f.kind == kind && f.skipped == nil }) {
			return fmt.Errorf("no %s fault counted", kind)
		}
	}
	return nil
}

// verdict prints the first violations of each kind and the last line, and gives the exit status.
func (h *history) verdict(out io.Writer, doubt error) (exit int) {
	found, acked, answers := map[string]int{}, 0, 0
	for _, v := range h.Violations() {
		if found[v.Kind]++; found[v.Kind] <= 200 {
			fmt.Fprintf(out, "violation %s: %s\n", v.Kind, v.Detail)
		}
	}
	for _, w := range slices.Concat(h.writes[:]...) {
		if w.acked != never {
			acked++
		}
	}
	for _, r := range h.reads {
		if r.err == "" {
			answers++
		}
	}
	word, tail := "PASS", ""
	for _, kind := range slices.Sorted(maps.Keys(found)) {
		word, exit, tail = "FAIL", 1, tail+fmt.Sprintf(" %s=%d", kind, found[kind])
	}
	if exit == 0 && doubt != nil {
		word, exit, tail = "INCONCLUSIVE", 1, fmt.Sprintf(" reason=%q", doubt)
	}
	if h.starved { // Such a PASS says nothing of deadlines, and must not look like one that does.
		missed := 0
		for _, kind := range untimely {
			missed += h.Counted(unjudged + kind)
		}
		tail += fmt.Sprintf(" starved unjudged=%d", missed)
	}
	fmt.Fprintf(out, "%s: writes=%d answers=%d errors=%d faults=%d violations=%d%s\n",
		word, acked, answers, len(h.reads)-answers, len(h.faults), len(h.Violations()), tail)
	return exit
}
