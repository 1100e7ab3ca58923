package pgwire

import (
	"context"
	"errors"
	"iter"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql"
	"shoal/internal/sql/load"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// maxPortals bounds the portals that one transaction holds open.
	maxPortals = 1000
	// coroutineBytes is the stack and the operators of a statement that is under way.
	coroutineBytes = 32 << 10
)

// portal is a prepared statement with its arguments. It lasts until its
// transaction ends.
type portal struct {
	statement *sql.Prepared
	// statementName is the name that it was bound by.
	statementName string
	arguments     []types.Value
	rounded       load.RoundedIntegers
	// bytes is the portal's share of its connection's memory. Of that, bound is for what Bind sent.
	bytes, bound int64
	sink         resultSink
	// These are set once the portal has been opened, or has run under a row limit. Its
	// statement then lives in a coroutine, which yields each time it fills the limit.
	resume  func() (struct{}, bool)
	abandon func()
	cancel  context.CancelCauseFunc
	// savepoints is how many the transaction had at the Bind. A rollback to one of those ends the portal.
	savepoints int
	undone     bool
	// failure is what ended the statement early. done says that it has ended well.
	failure error
	done    bool
}

func (c *connection) addPortal(name string, bound portal) error {
	c.closePortal(name)
	if err := c.openPortal(); err != nil {
		return err
	}
	p := &c.unnamed
	if name != "" {
		p = new(portal)
	}
	*p = bound
	p.bound = int64(len(name)+2*len(p.sink.formats)) + sql.Footprint([][]types.Value{p.arguments}) + p.rounded.Footprint()
	if err := c.resizePortal(p, p.bound); err != nil {
		return err
	}
	c.session.Keep(p.statement)
	c.portals[name], p.savepoints = p, c.session.Savepoints()
	if c.session.CanOpen(p.statement) {
		c.unopened = p
	}
	return nil
}

func (c *connection) resizePortal(p *portal, bytes int64) error {
	err := c.portalMemory.Resize(c.portalMemory.Bytes() - p.bytes + bytes)
	if err == nil {
		p.bytes = bytes
	}
	return err
}

// openPortal gives a query that is bound its snapshot. It comes before anything else runs or is
// answered, so a portal shows the rows as of its Bind. One that is executed at once needs none of this.
func (c *connection) openPortal() error {
	p := c.unopened
	c.unopened = nil
	if p == nil || c.session.Status() == sql.FailedTransaction {
		return nil
	}
	if err := c.resizePortal(p, p.bound+coroutineBytes); err != nil {
		c.session.Fail()
		p.failure = err
		return err
	}
	c.startCoroutine(p, func(ctx context.Context, wait func(struct{}) bool) error {
		return c.session.Open(ctx, p.statement, p.arguments, &p.sink, wait)
	})
	c.advance(p)
	return p.failure
}

// runPortal sends up to limit rows, or all if that is 0.
func (c *connection) runPortal(p *portal, limit int) (err error) {
	if p.failure != nil {
		// A ROLLBACK TO can let its transaction go on. The rows that it did not send must not seem to be none.
		return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the portal cannot be run, since it has failed")
	}
	defer func() {
		if err != nil {
			p.failure, p.done = err, false
		}
	}()
	p.sink.limit, p.sink.sent = limit, 0
	if later, known := c.in.executesBeforeSync(); known {
		c.session.Expect(1 + later)
	}
	c.ahead = pipeline{c, p}
	c.session.SetLookahead(&c.ahead)
	defer func() {
		c.ahead.running = nil
		c.session.SetLookahead(nil)
	}()
	c.session.SetRounded(p.rounded)
	defer c.session.SetRounded(nil)
	whole := limit == 0 || p.statement.Columns == nil
	switch {
	case p.resume != nil:
	case (whole || c.session.Status() == sql.Idle) && c.syncIsNext():
		// Under a limit, the Sync ends the portal along with its transaction.
		p.done, p.sink.atLimit = true, func([][]types.Value) error { return sql.ErrAbandoned }
		err = c.session.ExecuteAndSync(c.statement, p.statement, p.arguments, &p.sink)
		if p.sink.abandoned && (err == nil || errors.Is(err, sql.ErrAbandoned)) {
			c.send(&pgproto3.PortalSuspended{})
			return nil
		}
		return err
	case c.broken != nil:
		return c.broken
	case whole:
		p.done, p.sink.limit = true, 0
		return c.session.Execute(c.statement, p.statement, p.arguments, &p.sink)
	default:
		c.startCoroutine(p, func(ctx context.Context, _ func(struct{}) bool) error {
			return c.session.Execute(ctx, p.statement, p.arguments, &p.sink)
		})
	}
	if c.advance(p); !p.done && p.failure == nil {
		c.send(&pgproto3.PortalSuspended{})
	}
	return p.failure
}

func (c *connection) startCoroutine(p *portal, run func(ctx context.Context, wait func(struct{}) bool) error) {
	var ctx context.Context
	ctx, p.cancel = context.WithCancelCause(c.base)
	p.resume, p.abandon = iter.Pull(func(wait func(struct{}) bool) {
		p.sink.atLimit = func(rows [][]types.Value) error {
			// The first fetch from a batch is the one that has all of it to count.
			if p.sink.batchIsNew {
				p.sink.batchIsNew = false
				if err := c.resizePortal(p, p.bound+coroutineBytes+sql.Footprint(rows)); err != nil {
					return err
				}
			}
			return c.session.Suspend(wait)
		}
		p.failure = run(ctx, wait)
	})
}

// advance runs a coroutine until it is suspended or done. A cancel reaches it only meanwhile.
func (c *connection) advance(p *portal) {
	// The callback has a goroutine of its own, and may run after p has been closed or bound anew.
	statement, cancel := c.statement, p.cancel
	defer context.AfterFunc(statement, func() { cancel(context.Cause(statement)) })()
	if _, suspended := p.resume(); !suspended {
		p.done = p.failure == nil
		_ = c.resizePortal(p, p.bound) // Shrinking cannot fail.
	}
}

func (c *connection) portal(name string) (*portal, error) {
	if p := c.portals[name]; p != nil {
		return p, nil
	}
	return nil, sqlstate.Errorf(pgerrcode.InvalidCursorName, "portal %q does not exist", name)
}

func (c *connection) closePortal(name string) {
	p := c.portals[name]
	if p == nil {
		return
	}
	if p.abandon != nil {
		p.abandon()
		p.cancel(nil)
	}
	if c.unopened == p {
		c.unopened = nil
	}
	_ = c.resizePortal(p, 0) // Shrinking cannot fail.
	c.session.Release(p.statement)
	delete(c.portals, name)
	*p = portal{sink: resultSink{connection: c}} // Its transaction may still send notices.
}

// followSavepoints comes after a RELEASE or a ROLLBACK. Portals cannot be closed while that still runs.
func (c *connection) followSavepoints(rolledBack bool) {
	left := c.session.Savepoints()
	for _, p := range c.portals {
		p.undone = p.undone || rolledBack && p.savepoints >= left
		p.savepoints = min(p.savepoints, left)
	}
	c.hasUndone = c.hasUndone || rolledBack
}

func (c *connection) closeUndonePortals() {
	if !c.hasUndone {
		return
	}
	c.hasUndone = false
	for name, p := range c.portals {
		if p.undone {
			c.closePortal(name)
		}
	}
}

func (c *connection) closePortals() {
	for name := range c.portals {
		c.closePortal(name)
	}
}
