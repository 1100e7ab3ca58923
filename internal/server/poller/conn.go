package poller

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/prefetch"
	"shoal/internal/system/cpu"
)

// Conn is a TCP connection that waits through an Intake. It is a net.Conn with no deadlines.
type Conn struct {
	// Waiter, if set, is told when a call has to wait for the client.
	Waiter Waiter
	// MayRest has Read return ErrNoInput in place of waiting.
	MayRest bool
	// LoggingIn has Read wait for no beat.
	LoggingIn bool
	// Job resumes the connection after a Rest. Its owner sets the User.
	Job cpu.Job

	intake        *Intake
	fd            int32
	local, remote net.Addr
	// brimming says that the last read filled its buffer, so that more has probably arrived.
	brimming bool
	woken    chan struct{}
	habit    habit

	// mu hands the fields below to the Intake while the connection waits, and keeps fd from
	// being used once it is closed.
	mu     sync.Mutex
	closed bool
	// watched is what the watcher has last been told, and waiting says that the connection waits for that.
	watched interest
	waiting bool
	// prompt says that the input is to be read as it comes. promptWatched is like watched.
	prompt        bool
	promptWatched interest
	// inputEnded says that this side has shut down reading, which the socket reports as a hang-up.
	inputEnded bool
	// onInput is set from Rest until it is called. arrived[taken:] is what was read meanwhile, and rested says that Read has yet to report that.
	onInput func()
	arrived []byte
	taken   int
	rested  bool
	// into is nil while the wait is for room to write.
	into     []byte
	count    int
	err      error
	snapshot backend.SnapshotFunc
	// batch, unless it is nil, did the last read, of input that had waited for unread.
	batch  *batch
	unread time.Duration

	// likeness is that of the input which ended the last rest.
	likeness uint64

	// These belong to the Intake's tempo. The connection was in each batch from firstBeat to lastBeat.
	talkedIn, firstBeat, lastBeat uint64
}

// Waiter follows a Conn's waits, on the Conn's goroutine.
type Waiter interface {
	// BeginWait comes before a wait for input, or else for room to write. EndWait follows.
	BeginWait(forInput bool)
	EndWait()
}

// Read returns the client's next input, at the next beat unless it continues a large message.
func (c *Conn) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	if c.rested {
		n := copy(into, c.arrived[c.taken:])
		c.taken += n
		if c.rested = c.taken < len(c.arrived); n > 0 {
			return n, nil
		} else if !errors.Is(c.err, syscall.EAGAIN) {
			return 0, cmp.Or(c.err, io.EOF)
		}
	}
	c.snapshot, c.batch, c.err = nil, nil, syscall.EAGAIN
	if c.brimming {
		c.count, c.err = cpu.ReadNow(uintptr(c.fd), into)
	}
	for errors.Is(c.err, syscall.EAGAIN) {
		if c.MayRest {
			return 0, ErrNoInput
		}
		if err := c.await(into); err != nil {
			return 0, err
		}
	}
	c.brimming = c.count == len(into)
	if c.count == 0 && c.err == nil {
		return 0, io.EOF
	}
	return c.count, c.err
}

// ErrNoInput is a timeout, which leaves a TLS stream over the connection usable.
var ErrNoInput = os.ErrDeadlineExceeded

// Rest follows ErrNoInput. Unless it fails, the caller gives the connection up, and some goroutine calls resume once Read has something to report.
// tookSnapshot says whether the last input needed one.
func (c *Conn) Rest(resume func(), tookSnapshot bool) error {
	if c.Waiter != nil {
		c.Waiter.BeginWait(true)
	}
	c.Job.Done()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onInput, c.into, c.prompt = resume, nil, c.habit.note(tookSnapshot)
	return c.watchLocked(forInput)
}

func (c *Conn) resume() {
	prefetch.Value(c)
	prefetch.Slice(c.arrived)
	resume := c.onInput
	if c.onInput = nil; c.Waiter != nil {
		c.Waiter.EndWait()
	}
	resume()
}

// TakeSnapshot returns, once, a snapshot that was asked for after everything that Read has
// returned so far had arrived. It returns nil if there is none.
func (c *Conn) TakeSnapshot() backend.SnapshotFunc {
	snapshot := c.snapshot
	c.snapshot = nil
	return snapshot
}

// InputTimes returns when the last Read's input reached the machine, was read, and was let go on.
// They are zero if it continued a large message.
func (c *Conn) InputTimes() (arrived, read, released time.Time) {
	if c.batch == nil {
		return
	}
	return c.batch.read.Add(-c.unread), c.batch.read, c.batch.answered
}

func (c *Conn) Write(data []byte) (int, error) {
	for sent := 0; ; {
		n, err := cpu.WriteNow(uintptr(c.fd), data[sent:])
		sent += n
		if !errors.Is(err, syscall.EAGAIN) {
			return sent, err
		}
		err = c.await(nil)
		// This one was asked for in the middle of a statement.
		c.snapshot = nil
		if err != nil {
			return sent, err
		}
	}
}

// await waits until the Intake has read into the buffer or, if that is nil, found room to write.
func (c *Conn) await(into []byte) error {
	if c.Waiter != nil {
		c.Waiter.BeginWait(into != nil)
		defer c.Waiter.EndWait()
	}
	c.Job.StepAside()
	c.mu.Lock()
	c.into, c.prompt = into, into != nil && c.LoggingIn
	wanted := forInput
	if into == nil {
		wanted = forRoom
	}
	err := c.watchLocked(wanted)
	c.mu.Unlock()
	if err == nil {
		<-c.woken
	}
	return err
}

func (c *Conn) watchLocked(wanted interest) error {
	err := c.intake.watcher.watch(c.fd, c.watched, wanted)
	if err == nil {
		c.watched, c.waiting = wanted, true
		c.intake.engaged.Add(-1)
	}
	// If this fails, the next beat reads the input.
	if err == nil && c.prompt && c.intake.prompt.watch(c.fd, c.promptWatched, forOneInput) == nil {
		c.promptWatched = forOneInput
	}
	return err
}

// fill is the Intake's part of await and Rest. It reports whether the connection was waiting.
func (c *Conn) fill(from *watcher, b *batch, late bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from == c.intake.prompt && (!c.prompt || !c.waiting) {
		return false
	}
	if !c.waiting {
		// Input has come for a connection that is busy. If this fails, the next beat tries again.
		if !c.closed && c.intake.watcher.watch(c.fd, c.watched, forNothing) == nil {
			c.watched = forNothing
		}
		return false
	}
	c.waiting = false
	c.intake.engaged.Add(1)
	switch scratch := from.scratch[:]; {
	case c.onInput != nil:
		c.count, c.err = cpu.ReadNow(uintptr(c.fd), scratch)
		c.arrived, c.taken, c.rested, c.brimming = append(c.arrived[:0], scratch[:c.count]...), 0, true, c.count == len(scratch)
		c.likeness = likenessOf(scratch[:c.count])
		if c.count == 0 && !errors.Is(c.err, syscall.EAGAIN) {
			// A client that has left keeps its seat until its job has run, so that does not wait behind its user's others.
			c.Job.User = ""
		}
	case c.into != nil:
		c.count, c.err = cpu.ReadNow(uintptr(c.fd), c.into)
	default:
		return true
	}
	c.snapshot, c.batch, c.unread = nil, b, 0
	if !late {
		return true
	}
	if waited := cpu.SinceInput(uintptr(c.fd)); waited > longGap {
		c.unread = waited
	}
	return true
}

// EndInput makes Read return io.EOF in place of waiting. Any goroutine may call it.
func (c *Conn) EndInput() { c.shutDown(syscall.SHUT_RD) }

// Break ends the stream both ways, so that no call waits. Any goroutine may call it.
func (c *Conn) Break() { c.shutDown(syscall.SHUT_RDWR) }

func (c *Conn) shutDown(how int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.inputEnded = true
		_ = syscall.Shutdown(int(c.fd), how) // It fails only if the stream has ended already.
	}
}

// HungUp reports whether the client has ended its side of the stream. After EndInput it can tell
// only of a stream that is broken. Any goroutine may call it.
func (c *Conn) HungUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return true
	}
	watched := unix.PollFd{Fd: c.fd, Events: unix.POLLRDHUP}
	if c.inputEnded {
		watched.Events = 0
	}
	ready, _ := unix.Poll([]unix.PollFd{watched}, 0) // After an error the caller asks again.
	return ready > 0
}

// Close must be the owner's last call.
func (c *Conn) Close() error {
	c.intake.engaged.Add(-1)
	c.intake.mu.Lock()
	delete(c.intake.conns, c.fd)
	c.intake.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	return syscall.Close(int(c.fd))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline is not supported. Use Break.
func (*Conn) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline is not supported. Use EndInput.
func (*Conn) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline is not supported. Use Break.
func (*Conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
