package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/wait"
	"shoal/internal/tools/bench"
	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/local"
)

const (
	// recoveryTime is how long a healed cluster may take to serve and repair everything.
	recoveryTime = 90 * time.Second
	// examplesKept is how many violations of one kind are spelled out in a lap.
	examplesKept = 3
)

// arena is one scenario's cluster. Any goroutine may use it, except for the
// fields that belong to the one that runs the laps.
type arena struct {
	Config
	dir   string
	began time.Time
	// interrupted is closed once the run is given up. Ctrl-C also reaches the nodes, so nothing is judged after that.
	interrupted <-chan struct{}
	// cluster is nil if the nodes run elsewhere.
	cluster *local.Cluster
	clients *client.Cluster
	nodes   []*node
	tally   *tally
	lastID  atomic.Int64
	// majorityKept says that every range has its majority, so that only a node
	// which is itself in trouble may say otherwise.
	majorityKept atomic.Bool
	// flooded lasts while the cluster gets more than it can do, and may refuse late.
	flooded spell
	// retention is the cluster's, or 0 if nothing expires.
	retention time.Duration
	archive   archive
	fleeting  fleeting
	tracks    []*track
	serials   serials
	// hold belongs to the client that keeps a snapshot.
	hold hold

	// These belong to the goroutine that runs the laps.
	random *rand.Rand
	past   past

	mutex    sync.Mutex
	log      *os.File
	problems []error
	// kinds counts violations by their message's format.
	kinds map[string]int
}

func newArena(config Config, dir string, nodes int) (*arena, error) {
	a := &arena{Config: config, dir: dir, began: time.Now(), tally: newTally(), random: rand.New(rand.NewPCG(config.Seed, 0)), past: newPast(), kinds: map[string]int{}}
	a.serials.seen = map[int64]bool{}
	for index := range nodes {
		a.nodes = append(a.nodes, &node{arena: a, index: index, faultsFile: filepath.Join(dir, fmt.Sprintf("faults-%d.json", index+1))})
	}
	var err error
	a.log, err = os.Create(filepath.Join(dir, "torture.log"))
	return a, err
}

func startArena(ctx context.Context, config Config, dir string, nodes int, args []string) (*arena, error) {
	a, err := newArena(config, dir, nodes)
	if err != nil {
		return nil, err
	}
	a.interrupted = ctx.Done()
	a.cluster, err = local.Start(ctx, local.Config{
		Program: config.Program, Dir: dir, Nodes: nodes, BasePort: config.BasePort,
		OnExit: func(node local.Node, err error) {
			a.logf("  process %d of %s has ended: %v", node.PID, filepath.Base(node.Dir), cmp.Or[any](err, "exit status 0"))
		},
		ExtraArgs: func(index int, _ local.Addresses) []string {
			return append([]string{"--seal-soon", "--faults-file", a.nodes[index].faultsFile}, args...)
		},
	})
	if err != nil {
		return nil, errors.Join(err, a.log.Close())
	}
	for _, n := range a.nodes {
		n.watch()
	}
	manifest := a.cluster.Manifest()
	target, _ := bench.TargetOf(&manifest)
	if a.clients, err = client.Open(target); err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

func (a *arena) close() {
	if a.cluster != nil {
		kill(a.nodes...)
		a.cluster.Stop()
	}
	a.hold.end(context.Background())
	if a.clients != nil {
		a.clients.Close()
	}
	a.log.Close()
}

// now is the time base of the record.
func (a *arena) now() time.Duration { return time.Since(a.began) }

func (a *arena) logf(format string, args ...any) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	fmt.Fprintf(io.MultiWriter(a.Output, a.log), "%s %8.3fs  %s\n",
		time.Now().UTC().Format("15:04:05.000"), a.now().Seconds(), fmt.Sprintf(format, args...))
}

// violated notes a broken promise. The lap goes on, and fails at its end.
func (a *arena) violated(format string, args ...any) {
	select {
	case <-a.interrupted:
		return
	default:
	}
	problem := fmt.Errorf(format, args...)
	a.tally.add("violations")
	a.mutex.Lock()
	a.kinds[format]++
	kept := a.kinds[format] <= examplesKept
	if kept {
		a.problems = append(a.problems, problem)
	}
	a.mutex.Unlock()
	if kept {
		a.logf("VIOLATION: %v", problem)
	}
}

// endLap returns the number of violations since it was last called.
func (a *arena) endLap() (violations int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, count := range a.kinds {
		violations += count
	}
	clear(a.kinds)
	return violations
}

func (a *arena) verdict() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return errors.Join(a.problems...)
}

// eventually repeats an attempt until it succeeds, for at most recoveryTime.
func eventually(ctx context.Context, what string, attempt func() error) error {
	for giveUp := time.Now().Add(recoveryTime); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(giveUp) || !wait.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("could not %s within %v: %w", what, recoveryTime, err)
		}
	}
}

// anyNode draws a node whose process is running.
func (a *arena) anyNode() *node {
	for range 4 * len(a.nodes) {
		if n := a.nodes[rand.IntN(len(a.nodes))]; !n.stopped.Load() {
			return n
		}
	}
	return a.nodes[rand.IntN(len(a.nodes))]
}

// insist runs a statement that is safe to repeat, on any nodes, until it succeeds.
func (a *arena) insist(ctx context.Context, sql string) ([][]string, error) {
	return insistOn(ctx, a.anyNode, sql)
}

func insistOn(ctx context.Context, choose func() *node, sql string) (rows [][]string, err error) {
	err = eventually(ctx, "run "+sql, func() error {
		result, err := choose().query(ctx, sql)
		rows = result.Rows
		return err
	})
	return rows, err
}

// command runs one of the program's commands to its end.
func (a *arena) command(ctx context.Context, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	if output, err := exec.CommandContext(ctx, a.Program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("shoal %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

// others returns the nodes that are not among some.
func (a *arena) others(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return slices.Contains(some, n) })
}

// heal ends every fault, and waits until every node serves and every range has its replicas.
func (a *arena) heal(ctx context.Context) error {
	for _, n := range a.nodes {
		n.clearEffects()
		n.resume()
		n.start()
	}
	began := time.Now()
	for _, n := range a.nodes {
		if err := n.awaitReady(ctx, recoveryTime); err != nil {
			return fmt.Errorf("%v did not serve again after every fault had ended: %w", n, err)
		}
	}
	err := a.awaitReplicas(ctx)
	a.logf("healed in %v", time.Since(began).Round(time.Millisecond))
	return err
}

// tally counts what happened, to show that a run which found nothing did something.
type tally struct {
	mutex  sync.Mutex
	counts map[string]int
}

func newTally() *tally { return &tally{counts: map[string]int{}} }

func (t *tally) add(what string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[what]++
}

func (t *tally) count(what string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.counts[what]
}

func (t *tally) String() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", what, t.counts[what]))
	}
	return strings.Join(parts, ", ")
}
