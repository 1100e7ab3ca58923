package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Link is a connection to a Target that is made when it is needed, and again after any failure. It belongs to one goroutine at a time.
type Link struct {
	Target Target
	// Nth is the node to try first.
	Nth int
	// IsPrompt leaves a node after one unanswered ping. It suits short work that costs little to repeat.
	IsPrompt   bool
	connection *pgx.Conn
}

// Close leaves the link ready for further use.
func (l *Link) Close() {
	if l.connection != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = l.connection.Close(ctx) // Its work has ended.
		l.connection = nil
	}
}

func (l *Link) with(ctx context.Context, work func(*pgx.Conn) error) (err error) {
	if l.connection == nil {
		if l.connection, err = l.Target.Connect(ctx, l.Nth); err != nil {
			return err
		}
	}
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	config, socket := l.connection.Config(), l.connection.PgConn().Conn()
	pings := silentPings
	if l.IsPrompt {
		pings = 1
	}
	go func() {
		if awaitSilence(watching, config, pings) {
			stop(ErrSilent)
			_ = socket.Close()
		}
	}()
	if err = work(l.connection); err != nil && errors.Is(context.Cause(watching), ErrSilent) {
		return fmt.Errorf("%s: %w", socket.RemoteAddr(), ErrSilent)
	}
	return err
}

// With runs work on a connection of its own. It cuts that, and returns ErrSilent, if the node stops answering.
func (t Target) With(ctx context.Context, nth int, work func(*pgx.Conn) error) error {
	l := Link{Target: t, Nth: nth}
	defer l.Close()
	return l.with(ctx, work)
}

// Retry is With for work that is safe to repeat. It tries again, on the next node,
// while the cluster is overloaded or is getting over a failure.
func (t Target) Retry(ctx context.Context, nth int, work func(*pgx.Conn) error) error {
	l := Link{Target: t, Nth: nth}
	defer l.Close()
	return l.Retry(ctx, work)
}

// Retry is that of Target.
func (l *Link) Retry(ctx context.Context, work func(*pgx.Conn) error) error {
	return l.retry(ctx, true, work)
}

// RetryUnlessSilent is Retry for work that does harm if an earlier try takes effect long afterwards.
func (t Target) RetryUnlessSilent(ctx context.Context, nth int, work func(*pgx.Conn) error) error {
	l := Link{Target: t, Nth: nth}
	defer l.Close()
	return l.retry(ctx, false, work)
}

type reachedKey struct{}

// Reached returns a context for work on a cluster that has answered. In it, retries also wait for nodes that take no connection.
func Reached(ctx context.Context) context.Context { return context.WithValue(ctx, reachedKey{}, true) }

func (l *Link) retry(ctx context.Context, afterSilence bool, work func(*pgx.Conn) error) error {
	reached := ctx.Value(reachedKey{}) != nil
	for deadline := (time.Time{}); ; l.Nth++ {
		lost := false
		err := l.with(ctx, func(connection *pgx.Conn) error {
			err := work(connection)
			reached, lost = true, err != nil && connection.IsClosed() && !errors.As(err, new(visitError))
			return err
		})
		if err == nil {
			return nil
		}
		l.Close()
		reached = reached || Code(err) != ""
		if _, unreached := errors.AsType[*pgconn.ConnectError](err); unreached && Code(err) == "" {
			lost = reached
		}
		if errors.Is(err, ErrSilent) {
			lost = afterSilence
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(retryFor)
		}
		if !lost && !isPassing(err) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryPause):
		}
	}
}
