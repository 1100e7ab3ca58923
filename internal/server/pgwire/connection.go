package pgwire

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/clock"
	"shoal/internal/router/admission"
	"shoal/internal/server/poller"
	"shoal/internal/sql"
	"shoal/internal/sql/activity"
	"shoal/internal/system/cpu"
	"shoal/internal/system/lobby"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
)

const (
	// flushBytes is how much output may gather before it is sent.
	flushBytes = 32 << 10
	// pieceBytes is how much of a large message is read or copied at once.
	pieceBytes = 128 << 10
	// farewellTimeout bounds the sending of a connection's last error.
	farewellTimeout = time.Second
	// discardTimeout bounds the arrival of the rest of a refused message, which may be large and come over a slow link.
	discardTimeout = time.Minute
)

// connection is one client.
type connection struct {
	server *Server
	guest  *lobby.Guest
	// raw is the TCP socket, and socket is it or the TLS stream over it.
	raw    *poller.Conn
	socket net.Conn
	resume func()
	in     input
	peeked pgproto3.FrontendMessage
	out    []byte
	// borrowed is where in and out have their memory from, or nil while the connection rests with neither in use.
	borrowed *buffers
	// reading is what a wait for input is for, and waits tells other goroutines of the current one.
	reading activity.Wait
	waits   atomic.Uint64
	// broken is the failure that leaves the stream unusable, if there was one.
	broken error
	// cutShort means that a write failed, perhaps within a message.
	cutShort bool

	session *sql.Session
	// statement is the context of every statement until one is cancelled.
	statement, base context.Context
	// readyAt is when the last transaction was answered, until the next input.
	rhythm  wait.Rhythm
	readyAt time.Time
	simple  resultSink
	portals map[string]*portal
	unnamed portal
	// portalMemory is the sum of the portals' bytes. unopened is the last query bound, until it has a snapshot.
	portalMemory memory.Reservation
	unopened     *portal
	// justBound, unless it is nil, has at most been described since its Bind, whose reply is out[boundAt:].
	justBound *portal
	// ahead is set while a portal runs.
	ahead   pipeline
	boundAt int
	// hasUndone says that a rollback has marked portals to be closed.
	hasUndone bool
	// mayEnd says that the current Execute began in a block, or is a COMMIT or ROLLBACK.
	mayEnd bool
	// skipping is set from an error in the extended protocol until the next Sync.
	skipping bool

	mu         sync.Mutex
	cancel     context.CancelCauseFunc
	canceledAt time.Time
	// idle is set while the client is between transactions and has sent nothing.
	idle    bool
	closing bool
	// terminated is why the session must end at once, or nil.
	terminated error
}

func newConnection(server *Server, socket *poller.Conn) *connection {
	c := &connection{server: server, reading: activity.ForCommand, raw: socket, socket: socket, portals: map[string]*portal{}}
	c.base = cpu.WithJob(wait.WithRhythm(context.Background(), &c.rhythm), &socket.Job)
	c.statement, c.cancel = context.WithCancelCause(c.base)
	c.simple.connection, c.resume = c, c.serve
	return c
}

// serve handles messages until the connection rests or ends. It is called again at the next input.
func (c *connection) serve() {
	rests := false
	defer func() {
		// A bug that one statement reaches must not take the node's replicas down.
		if cause := recover(); cause != nil {
			c.server.config.Log.Error("a statement crashed", "panic", cause, "stack", string(debug.Stack()))
			c.out = c.out[:0]
			c.sayFarewell(sqlstate.Errorf(sqlstate.Internal, "internal error: %v", cause))
		}
		if !rests {
			c.raw.Close()
			c.server.remove(c)
		}
	}()
	defer func() {
		if !rests {
			c.endSession()
		}
	}()

	var err error
	if c.borrowBuffers(); c.session == nil {
		err = c.startUp()
	}
	for err == nil {
		err = c.serveMessage()
	}
	if errors.Is(err, poller.ErrNoInput) {
		c.returnBuffers()
		if err = c.raw.Rest(c.resume, c.session.TookSnapshot()); err == nil {
			rests = true
			return
		}
	}
	c.raw.Job.StepAside()
	c.mu.Lock()
	err = cmp.Or(c.terminated, err)
	c.mu.Unlock()
	if !errors.Is(err, io.EOF) && !c.cutShort {
		c.sayFarewell(err)
	}
}

func (c *connection) endSession() {
	c.closePortals()
	c.in.held.Release()
	if c.session != nil {
		c.session.Close()
	}
}

// serveMessage handles one message. An error ends the connection, and io.EOF does
// so silently.
func (c *connection) serveMessage() error {
	c.raw.MayRest = c.peeked == nil
	message, err := c.receive()
	if err != nil {
		return err
	}
	if err := c.beginWork(); err != nil {
		return err
	}
	switch message := message.(type) {
	case *pgproto3.Terminate:
		return io.EOF
	case *pgproto3.Sync:
		c.sync()
	case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail:
		// These trail a COPY that has failed already.
	default:
		if !c.skipping {
			c.dispatch(message)
		}
	}
	return c.flushIfFull()
}

func (c *connection) dispatch(message pgproto3.FrontendMessage) {
	err := c.in.canceled
	if _, isSimple := message.(*pgproto3.Query); err == nil || isSimple {
		err = c.handle(message)
	}
	c.settleBind(message, err)
	c.closeUndonePortals()
	if err != nil {
		c.session.Fail()
		c.sendError("ERROR", err)
		c.skipping = true
		// The client may be waiting on a Flush, which is about to be skipped.
		if _, isSync := c.peeked.(*pgproto3.Sync); !isSync {
			_ = c.flush()
		}
	}
}

func (c *connection) handle(message pgproto3.FrontendMessage) (err error) {
	switch message := message.(type) {
	case *pgproto3.Query:
		c.runSimple(message.String)
	case *pgproto3.Parse:
		err = c.parse(message)
	case *pgproto3.Bind:
		err = c.bind(message)
	case *pgproto3.Describe:
		err = c.describe(message)
	case *pgproto3.Execute:
		c.mayEnd = c.session.Status() != sql.Idle
		err = c.execute(message)
		if c.mayEnd && c.session.Status() == sql.Idle {
			c.closePortals()
		}
	case *pgproto3.Close:
		c.closeObject(message)
	case *pgproto3.Flush:
		if err = c.openPortal(); err == nil {
			err = c.flush()
		}
	default:
		c.broken = sqlstate.Errorf(pgerrcode.ProtocolViolation, "message %T is not supported here", message)
	}
	return err
}

func (c *connection) runSimple(text string) {
	c.closePortal("")
	c.simple.sawIdle = false
	err := c.openPortal()
	if c.in.canceled != nil {
		c.session.Fail()
		err = c.in.canceled
	} else if err == nil {
		err = c.session.Run(c.statement, text, &c.simple)
	}
	if c.simple.sawIdle {
		// Their transaction has ended, even if the text went on to begin another.
		c.closePortals()
	}
	if err != nil {
		c.sendError("ERROR", err)
	}
	c.sendReady()
}

func (c *connection) sync() {
	c.skipping = false
	if c.session.Status() == sql.Idle {
		c.closePortals()
	}
	if err := cmp.Or(c.openPortal(), c.session.Sync(c.statement)); err != nil {
		c.sendError("ERROR", err)
	}
	c.sendReady()
}

func (c *connection) sendReady() {
	status := c.session.Status()
	if status == sql.Idle {
		c.closePortals()
	}
	c.in.settle()
	c.session.EndInput()
	c.session.ReportParameters(func(name, value string) {
		c.send(&pgproto3.ParameterStatus{Name: name, Value: value})
	})
	c.out, _ = (&pgproto3.ReadyForQuery{TxStatus: byte(status)}).Encode(c.out)
	if c.flush() != nil || status != sql.Idle {
		return
	}
	c.readyAt = time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = true
	if c.closing {
		c.broken = shuttingDown()
	}
}

// beginWork marks the connection busy. A cancel that came while it was idle is
// forgotten.
func (c *connection) beginWork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = false
	if c.statement.Err() != nil {
		c.statement, c.cancel = context.WithCancelCause(c.base)
	}
	return c.terminated
}

func (c *connection) closeWhenIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing = true
	if c.idle {
		c.raw.EndInput()
	}
}

func (c *connection) cutOff() {
	c.Cancel(shuttingDown())
	c.raw.Break()
}

func shuttingDown() error {
	return sqlstate.Errorf(pgerrcode.AdminShutdown, "this node is stopping; connect to another")
}

// Read takes input from the socket, and tells the session that input has arrived.
func (c *connection) Read(into []byte) (int, error) {
	if len(into) > pieceBytes {
		// Only after a large message is there so large a buffer.
		into = into[:pieceBytes]
		defer c.session.TakeTurn(c.statement)()
	}
	n, err := c.socket.Read(into)
	if prefetched := c.raw.TakeSnapshot(); c.session != nil && n > 0 {
		c.session.Received(prefetched)
		arrived, read, released := c.raw.InputTimes()
		c.session.NoteInput(arrived, read, released)
		if !c.readyAt.IsZero() {
			// Input may lie unread for a round.
			c.rhythm.Note(arrived.Sub(c.readyAt), clock.Full.Round())
			c.readyAt = time.Time{}
		}
		if job := &c.raw.Job; job.Waited >= admission.LateFrom {
			c.session.MarkLate(job.Waited)
			job.Waited = 0
		}
	}
	return n, err
}

// receive returns the next message, which is valid until the next call.
func (c *connection) receive() (pgproto3.FrontendMessage, error) {
	if message := c.peeked; message != nil {
		c.peeked = nil
		return message, nil
	}
	message, err := c.nextMessage()
	if err == nil || errors.Is(err, poller.ErrNoInput) {
		return message, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if coded, ok := errors.AsType[*sqlstate.Error](err); ok {
		c.broken = coded
	} else if c.closing {
		c.broken = shuttingDown()
	} else {
		c.broken = errUnreadable(err)
	}
	return nil, c.broken
}

// syncIsNext looks at the next message. A client that wants a reply to Execute must
// follow it with Sync or Flush, so this cannot hold one up. Past a Flush or a Close, which run
// nothing, it looks only at what has arrived.
func (c *connection) syncIsNext() bool {
	c.peeked, _ = c.receive() // A failure is kept in broken.
	switch c.peeked.(type) {
	case *pgproto3.Sync:
		return true
	case *pgproto3.Flush, *pgproto3.Close:
		return c.in.onlySyncIsAhead()
	default:
		return false
	}
}
