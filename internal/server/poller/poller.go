// Package poller reads a node's client connections in batches, one for each round of the
// cluster clock.
//
// A statement cannot run before a clock read that began after it arrived, and those are
// paced. So nothing is gained by waking a thread when a request arrives. Once a beat, one
// goroutine reads every connection that has input, asks for one snapshot, and resumes them
// when the clock has answered. Input that is likely to need no snapshot is read as it comes.
//
// A batch's snapshot is asked for after all its input was read, and while none of its
// connections was running a statement.
//
// Any goroutine may call an Intake. A Conn belongs to one goroutine, except where it says otherwise.
package poller

import (
	"cmp"
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
)

// maxUnsentBytes is what the kernel takes for a client beyond its window. Otherwise a node would encode
// megabytes for each one that has stopped reading, and they would lie outside its memory budget.
const maxUnsentBytes = 256 << 10

// Config says what an Intake keeps time with.
type Config struct {
	// Prefetch begins to take a snapshot, and calls ready when the clock has answered.
	// Neither may block.
	Prefetch func(ready func()) backend.SnapshotFunc
	// Beat returns the time from one batch to the next. holdsBack says that some client has been in each of the last few dozen.
	Beat func(holdsBack bool) time.Duration
	// Hurry, if set, is called before a batch that finds nearly all clients waiting for answers.
	Hurry func()
	// Hurries, if set, reports whether every batch is to be taken for such a one.
	Hurries func() bool
	// Line resumes the connections that rest.
	Line *cpu.Line
}

// Intake watches a set of connections.
type Intake struct {
	config Config
	// watcher has all connections that wait, and prompt also those whose input should wait for no beat.
	watcher, prompt *watcher
	running         sync.WaitGroup
	// engaged counts the connections that are not waiting for their clients.
	engaged atomic.Int64
	// silent says that the clock has not answered since a batch gave up on it.
	silent atomic.Bool

	mu sync.Mutex
	// conns is keyed by descriptor.
	conns map[int32]*Conn
}

// New starts an Intake.
func New(config Config) (*Intake, error) {
	watcher, err := newWatcher()
	if err != nil {
		return nil, err
	}
	prompt, err := newWatcher()
	if err != nil {
		watcher.close()
		return nil, err
	}
	in := &Intake{config: config, watcher: watcher, prompt: prompt, conns: map[int32]*Conn{}}
	in.running.Go(in.run)
	in.running.Go(in.runPrompt)
	return in, nil
}

// Close stops the Intake. Its connections must have been closed.
func (in *Intake) Close() {
	in.watcher.stop()
	in.prompt.stop()
	in.running.Wait()
	in.prompt.close()
	in.watcher.close()
	in.config.Line.Dismiss()
}

// Adopt takes a socket away from Go's network poller. It closes socket, also if it fails. It is slow while the line is long.
func (in *Intake) Adopt(socket *net.TCPConn) (*Conn, error) {
	defer socket.Close()
	in.config.Line.MeterNewcomer()
	fd, err := duplicate(socket)
	if err != nil {
		return nil, err
	}
	// It only saves work, so a kernel may refuse it.
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	c := &Conn{intake: in, fd: fd, local: socket.LocalAddr(), remote: socket.RemoteAddr(), woken: make(chan struct{}, 1)}
	c.Job.Run = c.resume
	in.engaged.Add(1)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.conns[fd] = c
	return c, nil
}

// batch is the connections that one beat found ready.
type batch struct {
	conns []*Conn
	// hurried says that nearly all clients are waiting for answers.
	hurried  bool
	released atomic.Bool
	// read is when they were read, and answered when they were released.
	read, answered time.Time
}

var likenessSeed = maphash.MakeSeed()

// likenessOf returns a number by which a batch is ordered. Inputs that start alike then run one after another, on
// warm caches, and so do equal ones, which can share their reads.
func likenessOf(input []byte) uint64 {
	// A message starts with its length, which varies with its literals.
	const skipped, start = 5, 48
	head := input[min(skipped, len(input)):min(start, len(input))]
	return maphash.Bytes(likenessSeed, head)<<48 | uint64(len(input))<<32 | maphash.Bytes(likenessSeed, input)>>32
}

// release wakes the connections, once.
func (in *Intake) release(b *batch) {
	if b.released.Swap(true) {
		return
	}
	b.answered = time.Now()
	resting := make([]*cpu.Job, 0, 128)
	for _, c := range b.conns {
		if c.onInput == nil {
			c.woken <- struct{}{}
		} else {
			resting = append(resting, &c.Job)
		}
	}
	in.config.Line.Add(resting, b.hurried)
}

func (in *Intake) run() {
	var tempo tempo
	timer, runtime := time.NewTimer(0), cpu.RealRuntime()
	for last := time.Now(); ; {
		ready, open := in.watcher.next()
		if !open {
			return
		}
		now := time.Now()
		next := in.take(in.watcher, ready, now, now.Sub(last) >= longGap)
		if len(next.conns) == 0 {
			continue
		}
		last = now
		next.hurried = tempo.note(now, next.conns, int(in.engaged.Load())) || in.config.Hurries != nil && in.config.Hurries()
		beat := in.config.Beat(tempo.bound > 0)
		if answered := in.start(next); next.hurried {
			timer.Reset(beat)
			select {
			case <-answered:
			case <-timer.C:
			}
			beat = min(beat, time.Since(now)+hurriedPause(in.config.Line.Backlog()))
		}
		if left := beat - time.Since(now); left > 0 {
			// Go's own timers are late by up to a millisecond, and wake a second thread as they are set and as they fire.
			runtime.Sleep(left)
		}
		in.awaitClock(next)
	}
}

func (in *Intake) runPrompt() {
	for ready, open := in.prompt.next(); open; ready, open = in.prompt.next() {
		in.release(in.take(in.prompt, ready, time.Now(), false))
	}
}

// clockPatience is how long a batch waits for the clock. Each statement then waits by itself, which costs more but can be canceled.
const clockPatience = 25 * time.Millisecond

// awaitClock sees that a batch is released, at once if the clock has been silent for the last.
func (in *Intake) awaitClock(b *batch) {
	if in.silent.Load() {
		in.release(b)
	} else if !b.released.Load() {
		time.AfterFunc(clockPatience, func() {
			if !b.released.Load() {
				in.silent.Store(true)
				in.release(b)
			}
		})
	}
}

// longGap is the time between batches from which the kernel is asked how long their input has waited.
const longGap = 10 * time.Millisecond

// take does the reads that the given descriptors' connections are waiting for.
func (in *Intake) take(from *watcher, ready []int32, now time.Time, late bool) *batch {
	taken := &batch{conns: make([]*Conn, len(ready)), read: now}
	in.mu.Lock()
	for i, fd := range ready {
		taken.conns[i] = in.conns[fd]
	}
	in.mu.Unlock()
	taken.conns = slices.DeleteFunc(taken.conns, func(c *Conn) bool { return c == nil || !c.fill(from, taken, late || len(ready) == maxBatch) })
	return taken
}

// start asks for a batch's snapshot. If that is hurried, it returns a channel that is closed
// once the batch has been released.
func (in *Intake) start(b *batch) (answered chan struct{}) {
	hurry := b.hurried
	if hurry {
		answered = make(chan struct{})
	}
	if hurry && in.config.Hurry != nil {
		in.config.Hurry()
	}
	// The answer may come before Prefetch has returned, so whichever is later releases.
	var steps atomic.Int32
	step := func() {
		if steps.Add(1) < 2 {
			return
		}
		in.silent.Store(false)
		in.release(b)
		if hurry {
			close(answered)
		}
	}
	snapshot := in.config.Prefetch(step)
	slices.SortFunc(b.conns, func(x, y *Conn) int { return cmp.Compare(x.likeness, y.likeness) })
	for _, c := range b.conns {
		c.snapshot = snapshot
	}
	step()
	return answered
}
