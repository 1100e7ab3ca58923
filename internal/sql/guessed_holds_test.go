package sql_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

// behindHub is a cluster as a node with hubs sees it: a query's first read brings its stamp.
type behindHub struct {
	*sqltest.Cluster
	guesses int
}

func (h *behindHub) Guess(context.Context) (backend.Snapshot, bool) {
	h.guesses++
	return backend.Snapshot{Now: h.Now(), Catalog: h.Catalog(), Guess: new(backend.Guess)}, true
}

func (h *behindHub) Confirm(ctx context.Context, snapshot *backend.Snapshot) error {
	if !snapshot.Unconfirmed() {
		return nil
	}
	taken, err := h.Snapshot(ctx)
	snapshot.Guess.Stamp = taken.Stamp
	return err
}

func (h *behindHub) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if err := h.Confirm(ctx, &read.Snapshot); err != nil {
		return backend.ReadStats{}, err
	}
	stamped := *read
	stamped.Snapshot.Stamp = read.Snapshot.KnownStamp()
	return h.Cluster.Read(ctx, &stamped, consume)
}

func TestALongResultHoldsASnapshotThatBeganAsAGuess(t *testing.T) {
	hub := &behindHub{Cluster: sqltest.New(t)}
	hub.Session(t).Must("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 500)")
	hub.Engine = sql.NewEngine(sql.Config{Reader: hub, Guesser: hub, Writer: hub, Schema: hub, Admin: hub})
	held := false
	sink := &watchedSink{during: func() { held = hub.Engine.OldestSnapshot(time.Now()).Stamp != 0 }}
	if err := hub.Session(t).Session.Run(t.Context(), "TABLE t", sink); err != nil || !held || hub.guesses != 1 {
		t.Errorf("after %d guesses the query ended with %v, and holding its snapshot was %v", hub.guesses, err, held)
	}
}

// staleHub is a node that guesses from a catalog which has heard of no change.
type staleHub struct{ laggingSchema }

func (h staleHub) Guess(context.Context) (backend.Snapshot, bool) {
	return backend.Snapshot{Now: h.Now(), Catalog: h.own, Guess: new(backend.Guess)}, true
}

func (staleHub) Confirm(context.Context, *backend.Snapshot) error { return backend.ErrWrongGuess }

func (h staleHub) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if read.Snapshot.Unconfirmed() {
		return backend.ReadStats{}, backend.ErrWrongGuess
	}
	return h.Cluster.Read(ctx, read, consume)
}

func TestAWrongGuessLeavesNoOldLimitToPlants(t *testing.T) {
	for plants, want := range map[string]string{"ARRAY['a']": "1", "ARRAY['a', 'b', 'c']": "3", "NULL": "4"} {
		c := sqltest.New(t)
		admin := c.Session(t)
		admin.Must("INSERT INTO equipment SELECT unnest(ARRAY['a', 'b', 'c', 'd']), 'l', 'd'")
		admin.Must("CREATE USER planner PASSWORD 'secret'; SELECT shoal.limit_to_plants('planner', ARRAY['a', 'b'])")
		hub := staleHub{laggingSchema{c, c.Catalog()}}
		c.Engine = sql.NewEngine(sql.Config{Reader: hub, Guesser: hub, Writer: c, Schema: hub, Admin: c})
		planner := c.SessionOf(t, "planner")
		admin.Must("SELECT shoal.limit_to_plants('planner', " + plants + ")")
		expect(t, planner, "SELECT count(*) FROM equipment", want)
	}
}
