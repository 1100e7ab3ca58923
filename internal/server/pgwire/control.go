package pgwire

import (
	"time"

	"shoal/internal/sql/activity"
	"shoal/internal/storage/prefetch"
)

// A connection is an activity.Client, and an poller.Waiter once it has a session.

// Cancel ends the statement that is running, or a plain query that waits long in line.
func (c *connection) Cancel(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.canceledAt = time.Now()
	c.cancel(cause)
}

// Terminate ends the connection. A client that is still listening is told why.
func (c *connection) Terminate(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.terminated != nil {
		return
	}
	c.terminated = cause
	c.cancel(cause)
	c.raw.EndInput()
	time.AfterFunc(farewellTimeout, c.raw.Break)
}

// waitBits is the part of connection.waits that holds an activity.Wait. The rest counts waits.
const waitBits = 2

// Waiting says what the connection's goroutine is waiting for.
func (c *connection) Waiting() (wait activity.Wait, count uint64) {
	waits := c.waits.Load()
	return activity.Wait(waits % (1 << waitBits)), waits >> waitBits
}

// Gone reports whether the client has hung up.
func (c *connection) Gone() bool { return c.raw.HungUp() }

// BeginWait frees the statement's core for as long as the client takes.
func (c *connection) BeginWait(forInput bool) {
	c.session.BeginClientWait()
	wait := activity.ForRoom
	if forInput {
		wait = c.reading
	}
	c.waits.Add(uint64(wait))
}

// EndWait counts the wait, and starts to load what has left the core's caches meanwhile.
func (c *connection) EndWait() {
	prefetch.Value(c)
	prefetch.Value(c.session)
	c.session.Prefetch()
	c.session.EndClientWait()
	c.waits.Store((c.waits.Load()>>waitBits + 1) << waitBits)
}
