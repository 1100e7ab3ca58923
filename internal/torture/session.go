package torture

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/bench/client"
	"shoal/internal/torture/history"
)

// silenceFactor times Patience is how long a client waits for any reply.
const silenceFactor = 5

// session is a connection on which every reply is held to what errors promise.
type session struct {
	node *node
	conn *pgconn.PgConn
}

func (n *node) withSession(ctx context.Context, use func(session) error) error {
	ctx, cancel := context.WithTimeout(ctx, silenceFactor*n.arena.Patience)
	defer cancel()
	return n.arena.clients.With(ctx, n.index, func(conn *pgconn.PgConn) error { return use(session{n, conn}) })
}

// run sends a statement. It may fail as documented, or with one of the expected SQLSTATEs.
func (s session) run(ctx context.Context, sql string, expected ...string) (result client.Result, err error) {
	err = s.node.timed(ctx, sql, func(ctx context.Context) error {
		result, err = client.Run(ctx, s.conn, sql)
		return err
	})
	if !client.Temporary(err) && !slices.Contains(expected, client.Code(err)) {
		s.node.arena.violated("%v gave an undocumented error: %v, for: %s", s.node, err, sql)
	}
	return result, err
}

// query is one statement in a session of its own.
func (n *node) query(ctx context.Context, sql string, expected ...string) (result client.Result, err error) {
	err = n.withSession(ctx, func(s session) error {
		result, err = s.run(ctx, sql, expected...)
		return err
	})
	return result, err
}

// post sends line protocol.
func (n *node) post(ctx context.Context, body string) error {
	err := n.timed(ctx, "a post of readings", func(ctx context.Context) error {
		return n.arena.clients.Post(ctx, n.index, []byte(body), false)
	})
	if reply, ok := errors.AsType[*client.StatusError](err); ok && reply.Status == http.StatusServiceUnavailable && reply.RetryAfter == "" {
		n.arena.violated("%v answered 503 without Retry-After", n)
	}
	return err
}

func status(err error) int {
	if reply, ok := errors.AsType[*client.StatusError](err); ok {
		return reply.Status
	}
	return 0
}

// timed checks that a node which was not paused meanwhile replied at all, and
// that it told of a missing majority in time, and only if one could be missing.
func (n *node) timed(ctx context.Context, what string, request func(context.Context) error) error {
	a := n.arena
	limited, cancel := context.WithTimeout(ctx, silenceFactor*a.Patience)
	defer cancel()
	wasPaused, wasTroubled, sent := n.paused.watch(), n.troubled.watch(), time.Now()
	err := request(limited)
	if err == nil || ctx.Err() != nil {
		return err
	}
	a.tally.add(client.Class(err))
	took := time.Since(sent)
	refused := client.Code(err) == pgerrcode.SystemError || status(err) == http.StatusServiceUnavailable
	switch {
	case wasPaused():
	case limited.Err() != nil:
		a.violated("%v gave no reply within %v to: %s", n, took, what)
	case refused && took > a.Patience:
		a.violated("%v took %v to refuse (%v): %s", n, took.Round(time.Microsecond), err, what)
	case refused && a.majorityKept.Load() && !wasTroubled():
		a.violated("every range has its majority, yet after %v %v refused (%v): %s", took, n, err, what)
	}
	return err
}

// outcomeOf says what the reply to a statement that commits promises.
func outcomeOf(err error) history.Outcome {
	refusals := []string{pgerrcode.SystemError, pgerrcode.SerializationFailure, pgerrcode.InsufficientResources, pgerrcode.UniqueViolation}
	switch {
	case err == nil:
		return history.Done
	case errors.Is(err, client.ErrNotSent) || slices.Contains(refusals, client.Code(err)):
		return history.Refused
	}
	return history.Unknown
}
