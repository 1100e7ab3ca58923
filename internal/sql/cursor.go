package sql

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/settings"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	maxCursors = 16

	// The bits of DeclareCursorStmt.Options that ask for BINARY or SCROLL, and for WITH HOLD.
	unsupportedCursorOptions = 0x1 | 0x2
	holdOption               = 0x20

	// outlivedTransaction is a cursor's savepoints once no rollback can close it.
	outlivedTransaction = -1
)

// cursor is a query that runs as its rows are fetched, until its transaction ends. If it is
// held and that commits, it goes on reading its snapshot until it is closed.
type cursor struct {
	name    string
	columns []Column
	// savepoints is how many the transaction had at the declaration.
	savepoints int
	held       bool
	snapshot   *hold
	used
	// kept is the memory of its statement, and batch that of the rows that it gave last.
	kept, batch memory.Reservation

	next   func() ([][]types.Value, bool)
	stop   func()
	cancel context.CancelFunc
	// settle ends a fetch, which gets the audit entries of the query's calls. It gives back the values of sequences that were taken ahead of the rows.
	settle func(fetch *execution)
	// query is the execution that computes the rows.
	query *execution
	// unread is the rest of the last batch, and err what ended the query.
	unread [][]types.Value
	err    error
	// fetches counts those that have begun. unwanted is how many rows an abandoned one has yet to move past.
	fetches, unwanted int64
}

func (c *cursor) close() {
	c.cancel()
	c.stop()
	c.snapshot.drop()
	c.unread, c.snapshot = nil, nil
	c.batch.Release()
	c.kept.Release()
}

// fail makes every later fetch end with an error.
func (c *cursor) fail(err error) {
	c.close()
	c.err = err
}

func (c *cursor) cutShort() {
	c.fail(sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "cursor %q cannot go on, since an earlier fetch was cut short", c.name))
}

// closeCursors closes the cursors that match.
func (t *transaction) closeCursors(matches func(*cursor) bool) {
	t.cursors = slices.DeleteFunc(t.cursors, func(c *cursor) bool {
		if !matches(c) {
			return false
		}
		c.close()
		return true
	})
}

// holdCursors lets the cursors WITH HOLD outlive a transaction that has committed with the given settings.
func (t *transaction) holdCursors(last *settings.Values) {
	for _, c := range t.cursors {
		if c.held && c.savepoints != outlivedTransaction {
			c.savepoints, c.query.heldSettings = outlivedTransaction, last
		}
	}
}

func everyCursor(*cursor) bool { return true }

func (t *transaction) cursor(name string) *cursor {
	if i := slices.IndexFunc(t.cursors, func(c *cursor) bool { return c.name == name }); i >= 0 {
		return t.cursors[i]
	}
	return nil
}

// CursorColumns returns the columns of a cursor, or nil if there is none with the given name.
func (s *Session) CursorColumns(name string) []Column {
	if c := s.transaction.cursor(name); c != nil {
		return c.columns
	}
	return nil
}

func errNoCursor(name string) error {
	return sqlstate.Errorf(pgerrcode.InvalidCursorName, "cursor %q does not exist", name)
}

func (p *planner) planDeclare(node *pg.DeclareCursorStmt) error {
	if node.Options&unsupportedCursorOptions != 0 {
		return sqlstate.NotSupported("a BINARY or SCROLL cursor")
	}
	query, err := p.planQuery(node.Query)
	if err != nil {
		return err
	}
	if query.locks {
		return sqlstate.NotSupported("a cursor FOR UPDATE or FOR SHARE")
	}
	name, columns, held := node.Portalname, p.columns, node.Options&holdOption != 0
	p.columns, p.needs = nil, max(p.needs, bind.WantsClock)
	p.run = func(x *execution) (string, error) { return "DECLARE CURSOR", x.declare(name, columns, held, query) }
	return nil
}

func (x *execution) declare(name string, columns []Column, held bool, query *program) error {
	t := &x.session.transaction
	switch {
	case x.last && !t.explicit && !held:
		return errNoBlock("DECLARE CURSOR")
	case t.cursor(name) != nil:
		return sqlstate.Errorf(pgerrcode.DuplicateCursor, "cursor %q already exists", name)
	case len(t.cursors) == maxCursors:
		return sqlstate.Errorf(sqlstate.PastLimit, "a session can have at most %d open cursors", maxCursors)
	}
	changes := x.session.Reserve(memory.Results)
	defer changes.Release()
	query, err := x.withChanges(query, &changes)
	if err != nil {
		return err
	}
	compiled, err := x.compile(query)
	if err != nil {
		return err
	}
	c, own := &cursor{name: name, columns: columns, savepoints: len(t.savepoints), held: held, used: x.used, batch: x.session.Reserve(memory.Results)}, *x
	c.kept = x.session.Reserve(memory.Statements)
	if err := c.kept.Resize(changes.Bytes() + int64(x.session.textBytes+shapeBytes*len(x.source.Shape)+types.RowFootprint(x.args))); err != nil {
		return err
	}
	own.ctx, c.cancel = context.WithCancel(context.WithoutCancel(x.ctx))
	x.session.Pause()
	task := x.config().CPU.Start(own.ctx, x.session.user)
	own.ctx, own.env.Session, c.query = task, &own, &own
	// The session scans its next statement into x.source.
	own.source, own.parameters = &parse.Statement{Text: x.source.Text}, slices.Clone(x.parameters)
	c.settle = func(fetch *execution) {
		own.settleSequences(task)
		fetch.audited.TakeOver(&own.audited)
	}
	env, err := own.queryEnv(query)
	if task.Pause(); err != nil {
		c.cancel()
		c.kept.Release()
		return err
	}
	env.InParts = true
	c.next, c.stop = iter.Pull(func(yield func([][]types.Value) bool) {
		c.err = compiled.Run(own.ctx, env, func(rows [][]types.Value) error {
			task.Pause()
			if !yield(rows) {
				return context.Canceled
			}
			return nil
		})
	})
	t.cursors = append(t.cursors, c)
	c.snapshot = x.session.hold(x.snapshot)
	return nil
}

func (p *planner) planFetch(node *pg.FetchStmt) error {
	if node.Direction != pg.FetchDirection_FETCH_FORWARD || node.HowMany <= 0 {
		return sqlstate.NotSupported("moving a cursor other than forward")
	}
	if !node.Ismove {
		p.borrowedColumns = func(s *Session) []Column { return s.CursorColumns(node.Portalname) }
	}
	p.run = func(x *execution) (string, error) {
		if node.Ismove {
			err := x.divert(func(x *execution) (string, error) { return "", x.fetch(node) }, func([]types.Value) error { return nil })
			return countTag("MOVE", x.rows), err
		}
		err := x.fetch(node)
		return countTag("FETCH", x.rows), err
	}
	return nil
}

func (x *execution) fetch(node *pg.FetchStmt) (err error) {
	c := x.session.transaction.cursor(node.Portalname)
	if c == nil {
		return errNoCursor(node.Portalname)
	}
	x.plants, x.smallReads = c.plants, c.smallReads
	if err := x.reauthorize(c.role); err != nil {
		return err
	}
	spare := context.AfterFunc(x.ctx, c.cancel)
	defer func() {
		// What has ended the cursor's query is this fetch's error, and not a later one's.
		if !spare() && err == nil {
			c.cutShort()
			err = x.ctx.Err()
		}
	}()
	defer c.settle(x)
	c.fetches++
	own := c.fetches
	for x.rows < node.HowMany {
		if len(c.unread) == 0 {
			var more bool
			c.unread, more = c.next()
			if !more {
				c.batch.Release()
				return c.err
			}
			if err := c.batch.Resize(Footprint(c.unread)); err != nil {
				c.fail(err)
				return err
			}
		}
		if passed := min(int64(len(c.unread)), c.unwanted); passed > 0 {
			c.unread, c.unwanted = c.unread[passed:], c.unwanted-passed
			continue
		}
		count := min(int64(len(c.unread)), node.HowMany-x.rows)
		// The sink may suspend, and the cursor move on meanwhile.
		rows := plan.Map(c.unread[:count], slices.Clone)
		c.unread = c.unread[count:]
		if err := x.emit(rows); errors.Is(err, ErrAbandoned) && (c.fetches == own || x.rows == node.HowMany) {
			c.unwanted += node.HowMany - x.rows
			return err
		} else if err != nil {
			c.cutShort()
			return err
		}
	}
	return nil
}

func (x *execution) closeCursor(name string) (tag string, err error) {
	t := &x.session.transaction
	if name == "" {
		t.closeCursors(everyCursor)
		return "CLOSE CURSOR ALL", nil
	}
	if t.cursor(name) == nil {
		return "", errNoCursor(name)
	}
	t.closeCursors(func(c *cursor) bool { return c.name == name })
	return "CLOSE CURSOR", nil
}
