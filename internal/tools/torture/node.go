package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/tools/local"
)

// node is one place in the cluster, and whichever process runs in it.
type node struct {
	arena      *arena
	index      int
	faultsFile string

	// claim is held by a fault that stops or pauses the process, from its start
	// to its end. Several are taken in the order of index.
	claim sync.Mutex
	// stopped says that the process was killed and not yet started again.
	stopped atomic.Bool
	// starts counts those after the first.
	starts atomic.Int64
	// mayEnd says that the process has a reason to end by itself.
	mayEnd           atomic.Bool
	paused, troubled spell
	// watching ends when the process has ended and that has been judged.
	watching sync.WaitGroup

	mutex   sync.Mutex
	effects []*effect
}

// spell is a state that comes and goes. Its count is odd while it lasts.
type spell struct{ count atomic.Int64 }

func (s *spell) toggle()  { s.count.Add(1) }
func (s *spell) on() bool { return s.count.Load()%2 == 1 }

// watch returns a function that reports whether the state has held at any time since.
func (s *spell) watch() func() bool {
	before := s.count.Load()
	return func() bool { return before%2 == 1 || s.count.Load() != before }
}

func (n *node) String() string { return fmt.Sprintf("node%d", n.index+1) }

func (n *node) id() int { return n.arena.cluster.Manifest().Nodes[n.index].ID }

func (n *node) dir() string { return n.arena.cluster.Manifest().Nodes[n.index].Dir }

// watch reports a process that ends without having been killed.
func (n *node) watch() {
	exited := n.arena.cluster.Exited(n.index)
	n.watching.Go(func() {
		<-exited
		if !n.stopped.Swap(true) && !n.mayEnd.Load() {
			n.arena.violated("%v ended by itself; see %s", n, n.arena.cluster.Manifest().Nodes[n.index].Log)
		}
	})
}

// signal ignores errors: watch reports a process that has gone.
func (n *node) signal(signal syscall.Signal) { _ = n.arena.cluster.Signal(n.index, signal) }

// kill ends the nodes' processes at the same moment.
func kill(nodes ...*node) {
	for _, n := range nodes {
		n.stopped.Store(true)
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.watching.Wait()
		n.resume()
	}
}

// terminate asks the process to end, and waits for it.
func (n *node) terminate() {
	n.stopped.Store(true)
	n.signal(syscall.SIGTERM)
	select {
	case <-n.arena.cluster.Exited(n.index):
	case <-time.After(recoveryTime):
		n.arena.violated("%v did not end within %v of SIGTERM", n, recoveryTime)
	}
	kill(n)
}

// start runs the node again if it is stopped.
func (n *node) start() {
	if !n.stopped.Load() {
		return
	}
	n.starts.Add(1)
	if err := n.arena.cluster.Restart(n.index); err != nil {
		n.arena.violated("%v did not start: %v", n, err)
		return
	}
	n.stopped.Store(false)
	n.watch()
}

func (n *node) pause() {
	n.paused.toggle()
	n.signal(syscall.SIGSTOP)
	// Threads stop one by one, each when its system call returns.
	time.Sleep(20 * time.Millisecond)
}

func (n *node) resume() {
	if n.paused.on() {
		n.signal(syscall.SIGCONT)
		n.paused.toggle()
	}
}

func (n *node) awaitReady(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return n.arena.cluster.AwaitReady(ctx, n.index)
}

func (n *node) copyDir() string { return n.dir() + ".copy" }

// must fails the run if a fault could not be caused.
func (n *node) must(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		n.arena.violated("could not cause a fault on %v: %v", n, err)
	}
}

// copyDisk copies the folder of a node that is stopped or paused.
func (n *node) copyDisk() {
	n.must(os.RemoveAll(n.copyDir()), os.CopyFS(n.copyDir(), os.DirFS(n.dir())))
}

// restoreDisk puts the copy in place of a stopped node's folder.
func (n *node) restoreDisk() {
	n.must(os.RemoveAll(n.dir()), os.Rename(n.copyDir(), n.dir()))
}

// loseAnchor deletes the anchor that a stopped node keeps outside its folder.
func (n *node) loseAnchor() {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(n.dir()), local.AnchorsDir, fmt.Sprint("*-", n.id())))
	n.must(err)
	for _, path := range paths {
		n.must(os.Remove(path))
	}
}

func (n *node) emptyDisk() { n.must(os.RemoveAll(n.dir()), os.Mkdir(n.dir(), 0o700)) }

// damageDisk inverts a byte in one of a stopped node's files, and says where.
// It spares trailing zeros, which may be space that was set aside.
func (n *node) damageDisk(random *rand.Rand) string {
	var paths []string
	n.must(filepath.WalkDir(n.dir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	for _, i := range random.Perm(len(paths)) {
		content, err := os.ReadFile(paths[i])
		if used := len(bytes.TrimRight(content, "\x00")); used > 0 {
			offset := random.IntN(used)
			content[offset] ^= 0xff
			n.must(err, os.WriteFile(paths[i], content, 0o600))
			return fmt.Sprintf("byte %d of %s", offset, paths[i])
		}
	}
	return "no file"
}

// effect is what a node's faults file says. It holds across restarts.
type effect struct {
	DropTo           []int `json:"drop_to,omitempty"`
	NetDelayMillis   int64 `json:"net_delay_ms,omitempty"`
	SyncDelayMillis  int64 `json:"sync_delay_ms,omitempty"`
	DiskFull         bool  `json:"disk_full,omitempty"`
	WallOffsetMillis int64 `json:"wall_offset_ms,omitempty"`
	OwnReplicas      bool  `json:"own_replicas,omitempty"`
}

// suffer adds an effect to those that the node has, until undo is called.
func (n *node) suffer(e effect) (undo func()) {
	n.changeEffects(func() { n.effects = append(n.effects, &e) })
	return func() {
		n.changeEffects(func() { n.effects = slices.DeleteFunc(n.effects, func(other *effect) bool { return other == &e }) })
	}
}

func (n *node) clearEffects() { n.changeEffects(func() { n.effects = nil }) }

func (n *node) changeEffects(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	var sum effect
	for _, e := range n.effects {
		sum.DropTo = append(sum.DropTo, e.DropTo...)
		sum.NetDelayMillis += e.NetDelayMillis
		sum.SyncDelayMillis += e.SyncDelayMillis
		sum.DiskFull = sum.DiskFull || e.DiskFull
		sum.WallOffsetMillis += e.WallOffsetMillis
		sum.OwnReplicas = sum.OwnReplicas || e.OwnReplicas
	}
	text, err := json.Marshal(sum)
	n.must(err, os.WriteFile(n.faultsFile+".new", text, 0o600), os.Rename(n.faultsFile+".new", n.faultsFile))
}

// cut drops what the senders send to the receivers, until undo is called.
func cut(senders, receivers []*node) (undo func()) {
	var ids []int
	for _, n := range receivers {
		ids = append(ids, n.id())
	}
	var undos []func()
	for _, n := range senders {
		undos = append(undos, n.suffer(effect{DropTo: ids}))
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
