package refresh

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// StaleError refuses to read a view that is failing or far behind, since its rows would pass for the present.
type StaleError struct {
	View    string
	Lag     time.Duration
	Failure string
	// HidesFailure leaves that out of the message.
	HidesFailure bool
}

func (e *StaleError) Error() string { return e.Unwrap().Error() }

func (e *StaleError) Unwrap() error {
	cause := "is far behind"
	if e.Failure != "" {
		if cause = "is failing"; !e.HidesFailure {
			cause += ": " + e.Failure
		}
	}
	err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "materialized view %q %s", e.View, cause)
	err.Detail = fmt.Sprintf("It was last refreshed %v ago.", e.Lag.Round(time.Second))
	err.Hint = "Try again: a position in its feed stays good. An admin finds the cause in shoal.refreshed_views."
	return err
}

// Freshness remembers how recent some views are, so that few of their readers need their states. The zero value is ready.
type Freshness struct {
	mu    sync.RWMutex
	known map[catalog.TableID]sighting
}

// sighting is what a snapshot at some stamp had of a view's last refresh.
type sighting struct {
	stamp topology.Stamp
	at    int64
}

// AreKnownFresh reports whether Check would pass with no read. The snapshot may be a guess, which proves to be no older than any before it.
func (f *Freshness) AreKnownFresh(snapshot backend.Snapshot, names []string) bool {
	for _, name := range names {
		if view := snapshot.Catalog.Views[name]; !view.IsRefreshed() || !f.isKnownFresh(snapshot, view) {
			return false
		}
	}
	return true
}

func (f *Freshness) isKnownFresh(snapshot backend.Snapshot, view *catalog.View) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	seen, found := f.known[view.ID]
	return found && (snapshot.Guess != nil || seen.stamp <= snapshot.Stamp) && !view.Refresh.MayBeStale(seen.at, snapshot.Now)
}

// Check fails with a StaleError if a snapshot shows one of some views failing or far behind.
func (f *Freshness) Check(ctx context.Context, r *Refresher, snapshot backend.Snapshot, names []string) error {
	for _, name := range names {
		view := snapshot.Catalog.Views[name]
		if !view.IsRefreshed() || !view.Refresh.Filled || f.isKnownFresh(snapshot, view) {
			continue
		}
		state, err := r.State(ctx, snapshot, view)
		if err != nil {
			return err
		}
		if view.Refresh.IsStale(state, snapshot.Now) {
			return &StaleError{View: name, Lag: time.UnixMicro(snapshot.Now).Sub(time.UnixMicro(state.At)), Failure: state.Failure}
		}
		f.note(view.ID, sighting{snapshot.Stamp, state.At})
	}
	return nil
}

func (f *Freshness) note(view catalog.TableID, seen sighting) {
	// Dropped views would otherwise add up.
	const most = 16384
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.known == nil || len(f.known) >= most {
		f.known = map[catalog.TableID]sighting{}
	}
	if old := f.known[view]; seen.stamp > old.stamp && seen.at != old.at {
		f.known[view] = seen
	}
}
