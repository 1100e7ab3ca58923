package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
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
	// Record has the counts of all laps, and the violations of this one. Their kind is their message's format.
	record.Record
	dir   string
	began time.Time
	// interrupted is closed once the run is given up. Ctrl-C also reaches the nodes, so nothing is judged after that.
	interrupted <-chan struct{}
	// cluster is nil if the nodes run elsewhere.
	cluster *runner.Cluster
	clients *client.Cluster
	nodes   []*node
	lastID  atomic.Int64
	// majorityKept says that every range has its majority, so that only a node
	// which is itself in trouble may say otherwise.
	majorityKept atomic.Bool
	// flooded lasts while the cluster gets more than it can do, and may refuse late.
	flooded faults.Spell
	reboots rebootLog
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

	mutex sync.Mutex
	log   *os.File
	// problems holds the examples of violations that all laps have kept.
	problems []error
}

func newArena(config Config, dir string, nodes int) (*arena, error) {
	a := &arena{Config: config, dir: dir, began: time.Now(), random: rand.New(rand.NewPCG(config.Seed, 0)), past: newPast()}
	a.serials.seen = map[int64]bool{}
	for index := range nodes {
		a.nodes = append(a.nodes, &node{arena: a, index: index, Machine: new(faults.Machine)})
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
	a.cluster, err = runner.Start(ctx, runner.Config{
		Program: config.Program, Dir: dir, Nodes: nodes, BasePort: config.BasePort, NodeFlags: append([]string{"--seal-soon"}, args...),
	})
	if err != nil {
		return nil, errors.Join(err, a.log.Close())
	}
	target := client.Target{Token: a.cluster.Token, CAFile: a.cluster.CA}
	for i, n := range a.nodes {
		n.Node, n.SyncDelay = a.cluster.Nodes[i], config.SyncDelay
		n.HeedEffects()
		n.must(n.ClearEffects())
		target.Nodes = append(target.Nodes, client.Node{SQLURL: n.SQLURL, HTTPURL: n.HTTPURL})
	}
	if err = a.cluster.RestartEach(ctx, recoveryTime); err == nil {
		a.clients, err = client.Open(target)
	}
	if err != nil {
		a.close()
		return nil, err
	}
	for _, n := range a.nodes {
		n.watch()
	}
	return a, nil
}

func (a *arena) close() {
	if a.cluster != nil {
		kill(a.nodes...)
		a.cluster.Close()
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
	a.Count("violations")
	if a.Note(record.Violation{Kind: format, Detail: problem.Error()}) > examplesKept {
		return
	}
	a.logf("VIOLATION: %v", problem)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.problems = append(a.problems, problem)
}

// endLap returns the number of violations since it was last called.
func (a *arena) endLap() int { return len(a.TakeViolations()) }

func (a *arena) verdict() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return errors.Join(a.problems...)
}

// eventually repeats an attempt until it succeeds, for at most recoveryTime.
func eventually(ctx context.Context, what string, attempt func() error) error {
	if err := runner.Retry(ctx, recoveryTime, attempt); err != nil {
		return fmt.Errorf("could not %s within %v: %w", what, recoveryTime, err)
	}
	return nil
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
	return a.cluster.Command(ctx, recoveryTime, args...)
}

// others returns the nodes that are not among some.
func (a *arena) others(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return slices.Contains(some, n) })
}

// heal ends every fault, and waits until every node serves and every range has its replicas.
func (a *arena) heal(ctx context.Context) error {
	for _, n := range a.nodes {
		n.must(n.ClearEffects())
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

func (a *arena) tally() string { return a.Tally("%s %d", ", ") }
