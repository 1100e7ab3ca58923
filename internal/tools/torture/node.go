package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

// node is a machine on which a fault that cannot be caused, and a process that ends by itself, fail the run.
type node struct {
	// Machine has no Node if the cluster runs elsewhere.
	*faults.Machine
	arena *arena
	index int

	// claim is held by a fault that stops or pauses the process, from its start
	// to its end. Several are taken in the order of index.
	claim sync.Mutex
	// stopped says that the process was killed and not yet started again.
	stopped atomic.Bool
	// starts counts those after the first.
	starts atomic.Int64
	// mayEnd says that the process has a reason to end by itself.
	mayEnd   atomic.Bool
	troubled faults.Spell
	// watching ends when the process has ended and that has been judged.
	watching sync.WaitGroup
	// pinging orders what pings find out.
	pinging sync.Mutex
}

func (n *node) String() string { return fmt.Sprintf("node%d", n.index+1) }

// watch reports a process that ends without having been killed.
func (n *node) watch() {
	p := n.Process()
	n.watching.Go(func() {
		<-p.Ended
		n.arena.logf("  process %d of %v has ended: %v", p.Pid, n, cmp.Or[any](p.Err, "exit status 0"))
		if !n.stopped.Swap(true) && !n.mayEnd.Load() {
			n.arena.violated("%v ended by itself; see %s", n, n.arena.cluster.Log(n.Node))
		}
	})
}

// signal reports only a process that does not obey: watch reports one that has gone.
func signal(signal syscall.Signal, nodes ...*node) {
	var machines []*faults.Machine
	for _, n := range nodes {
		machines = append(machines, n.Machine)
		if signal != syscall.SIGSTOP {
			n.stopped.Store(true)
		}
	}
	if err := faults.Signal(signal, recoveryTime, machines...); errors.Is(err, runner.ErrDeaf) {
		nodes[0].arena.violated("%w", err)
	}
}

// kill ends the nodes' processes at the same moment.
func kill(nodes ...*node) {
	signal(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		n.watching.Wait()
		n.resume()
	}
}

// terminate asks the process to end, and waits for it.
func (n *node) terminate() {
	signal(syscall.SIGTERM, n)
	kill(n)
}

// start runs the node again if it is stopped.
func (n *node) start() {
	if !n.stopped.Load() {
		return
	}
	n.starts.Add(1)
	if err := n.arena.cluster.Launch(n.Node); err != nil {
		n.arena.violated("%v did not start: %v", n, err)
		return
	}
	n.stopped.Store(false)
	n.watch()
}

func (n *node) pause() { signal(syscall.SIGSTOP, n) }

func (n *node) resume() { _ = n.Resume() } // watch reports a process that has gone.

func (n *node) awaitReady(ctx context.Context, timeout time.Duration) error {
	return n.arena.cluster.AwaitReady(ctx, n.Node, timeout)
}

// must fails the run if a fault could not be caused.
func (n *node) must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		n.arena.violated("could not cause a fault on %v: %v", n, err)
	}
}

// damageDisk inverts a byte in one of a stopped node's files, and says where.
func (n *node) damageDisk(random *rand.Rand) string {
	paths, unlisted := n.Files()
	where, err := n.Damage(paths, random, func() byte { return 0xff })
	if n.must(unlisted); !errors.Is(err, faults.ErrNothingToDamage) {
		n.must(err)
	}
	return where
}

// suffer adds an effect to those that the node has, until undo is called.
func (n *node) suffer(e faults.Effect) (undo func()) {
	end, err := n.Suffer(e)
	n.must(err)
	return func() { n.must(end()) }
}

// cut drops what the senders send to the receivers, until undo is called.
func cut(senders, receivers []*node) (undo func()) {
	var ids []int
	for _, n := range receivers {
		ids = append(ids, n.Member())
	}
	var undos []func()
	for _, n := range senders {
		undos = append(undos, n.suffer(faults.Effect{DropTo: ids}))
	}
	return all(undos...)
}

// separate cuts both ways.
func separate(some, others []*node) (undo func()) { return all(cut(some, others), cut(others, some)) }

func all(actions ...func()) func() {
	return func() {
		for _, action := range actions {
			action()
		}
	}
}
