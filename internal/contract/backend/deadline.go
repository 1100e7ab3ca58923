package backend

import (
	"context"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Deadline is the last stamp at which a sender lets its write begin, or 0 if it has set none. A paused node reads what waits
// in its sockets whenever it goes on. Without this it would take that for new, and save it over any deletion since.
type Deadline topology.Stamp

// Check fails if a write that begins at a stamp is too late.
func (d Deadline) Check(begins topology.Stamp) error {
	if d == 0 || begins <= topology.Stamp(d) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.Overloaded, "the write's deadline %d has passed, since the cluster clock is at %d", d, begins)
}

// Sender is the client of a write.
type Sender interface {
	// Gone reports whether it has closed its connection, and so may have sent the write another way.
	Gone() bool
}

// CheckWanted fails if the sender may have given the write up before a stamp, which the clock has reached.
func (a Author) CheckWanted(now topology.Stamp) error {
	if a.Sender != nil && a.Sender.Gone() {
		return sqlstate.Errorf(sqlstate.Overloaded, "the write's sender has closed its connection")
	}
	return a.Deadline.Check(now)
}

// CheckWantedNow is CheckWanted. It reads the clock only if there is a deadline.
func (a Author) CheckWantedNow(ctx context.Context, snapshot func(context.Context) (Snapshot, error)) error {
	if a.Deadline == 0 {
		return a.CheckWanted(0)
	}
	now, err := snapshot(ctx)
	if err != nil {
		return err
	}
	return a.CheckWanted(now.Stamp)
}

type wantedKey struct{}

// WhileWanted returns a context whose change of the catalog is sent again only while a check passes.
func WhileWanted(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, wantedKey{}, check)
}

// IsGivenUp reports whether a context has such a check, which fails.
func IsGivenUp(ctx context.Context) bool {
	check, has := ctx.Value(wantedKey{}).(func() error)
	return has && check() != nil
}
