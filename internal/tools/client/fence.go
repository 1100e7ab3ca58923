package client

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// tick is about how long the cluster clock takes for one stamp.
const tick = time.Millisecond

// Fence keeps a try at a write from beginning after a later try, and so from undoing a deletion of what that one saved.
// Each try gets a deadline on the cluster clock, and none is sent until the deadline of an unanswered one has passed.
// The zero value is ready for use. It belongs to one goroutine at a time.
type Fence struct {
	// open is the deadline of a try that a node may have yet to read, or 0. It was window ahead of the clock.
	open, window topology.Stamp
	// slowest is the longest that a node has taken to answer a statement.
	slowest time.Duration
}

// Deadline returns that of the next try, which has so long to begin. now returns a recent stamp.
// If that is 0, as from a node of release 0.5.0, so is the deadline.
func (f *Fence) Deadline(ctx context.Context, patience time.Duration, now func() (topology.Stamp, error)) (topology.Stamp, error) {
	for {
		switch stamp, err := now(); {
		case err != nil || stamp == 0:
			return 0, err
		// A clock that has gone back is another cluster's.
		case stamp > f.open || stamp+f.window < f.open:
			f.window = topology.Stamp(patience / tick)
			f.open = stamp + f.window
			return f.open, nil
		case !wait.Sleep(ctx, time.Duration(f.open+1-stamp)*tick):
			return 0, ctx.Err()
		}
	}
}

// Close says that no node has yet to read the last try, since one has answered it or it was never sent.
func (f *Fence) Close() { f.open = 0 }

// Write makes a try that is one statement. That must follow setting in one message, or in one batch, so that a pooler cannot part
// the two. setting has statements that each end with a semicolon, or is empty.
func (f *Fence) Write(ctx context.Context, connection *pgx.Conn, statement func(setting string) error) error {
	// A statement must have all its input, and have found the readings that it rejects, in time. That takes longer on a slow link.
	const leastPatience = 5 * time.Second
	isLocal := true
	deadline, err := f.Deadline(ctx, max(leastPatience, 2*f.slowest), func() (stamp topology.Stamp, err error) {
		err = connection.QueryRow(ctx, "SELECT shoal.stamp() + shoal.set_deadline(0, true)", pgx.QueryExecModeExec).Scan(&stamp)
		if isLocal = Code(err) != pgerrcode.UndefinedFunction; !isLocal {
			err = connection.QueryRow(ctx, "SELECT shoal.stamp()").Scan(&stamp)
		}
		if Code(err) == pgerrcode.UndefinedFunction {
			return 0, nil
		}
		return stamp, err
	})
	var setting string
	switch {
	case err != nil:
		return err
	case deadline == 0:
	case isLocal:
		// At a higher level the SELECT would fix a snapshot, and the statement would no longer be alone in its transaction.
		setting = fmt.Sprintf("SET TRANSACTION ISOLATION LEVEL READ COMMITTED;SELECT shoal.set_deadline(%d, true);", deadline)
	default:
		// A node of release 0.6.0 keeps one for its whole session.
		if _, err := connection.Exec(ctx, "SELECT shoal.set_deadline($1)", deadline); err != nil {
			f.Close()
			return err
		}
		defer clearDeadline(ctx, connection)
	}
	sent := time.Now()
	if err = statement(setting); err == nil || Code(err) != "" {
		f.Close()
		f.slowest = max(f.slowest, time.Since(sent))
	}
	return err
}

// clearDeadline keeps a session's from refusing whatever the connection changes next.
func clearDeadline(ctx context.Context, connection *pgx.Conn) {
	if _, err := connection.Exec(ctx, "SELECT shoal.set_deadline(0)"); err != nil {
		_ = connection.Close(ctx)
	}
}
