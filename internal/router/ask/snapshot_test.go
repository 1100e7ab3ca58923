package ask

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/router/sched"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// silentClock has no majority.
type silentClock struct{ Clock }

func (silentClock) Silence() time.Duration { return time.Minute }

func TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New()
		r := New(Config{Clock: silentClock{}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler, nil)})
		for want, ended := range map[sqlstate.Code]error{
			sqlstate.Unavailable:    context.DeadlineExceeded,
			sqlstate.OutcomeUnknown: sqlstate.Errorf(sqlstate.OutcomeUnknown, "it may have been saved"),
		} {
			request := deadline.WithAge(t.Context(), scheduler, time.Second, false)
			err := r.Within(request, func(ctx context.Context) error {
				<-ctx.Done()
				return ended
			})
			if !sqlstate.Is(err, want) || request.Age() > deadline.EndAfter {
				t.Errorf("the change ended at %v with %v, want %s", request.Age(), err, want)
			}
		}
	})
}

// reachedClock has reached every stamp, and carries the catalog's version 5.
type reachedClock struct{ Clock }

func (reachedClock) Await(context.Context, topology.Stamp) error { return nil }

func (reachedClock) Version() uint64 { return 5 }

// laggingCatalogs learns of a version only by asking for it.
type laggingCatalogs struct {
	Catalogs
	version uint64
}

func (l *laggingCatalogs) Catalog() *catalog.Catalog { return &catalog.Catalog{Version: l.version} }

func (l *laggingCatalogs) CatalogAt(_ context.Context, version uint64) (*catalog.Catalog, error) {
	l.version = version
	return l.Catalog(), nil
}

func TestANodeHasTheCatalogOfAWriteOnceThatIsVisible(t *testing.T) {
	for want, byHub := range map[uint64]*clock.Reading{5: nil, 7: {Stamp: 10, Version: 7}} {
		scheduler := sched.New()
		r := New(Config{Clock: reachedClock{}, Catalogs: &laggingCatalogs{version: 1}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler, nil)})
		r.visible.Store(byHub)
		if err := r.AwaitVisible(t.Context(), 10); err != nil || r.NewestCatalog().Version != want {
			t.Errorf("the catalog is at version %d, want %d: %v", r.NewestCatalog().Version, want, err)
		}
	}
}

// behindClock answers promptly, but never with the catalog's newest version.
type behindClock struct{ Clock }

func (behindClock) Silence() time.Duration { return 0 }

func (behindClock) Raise(topology.Stamp, uint64) {}

func (behindClock) Read(context.Context) (clock.Reading, error) {
	time.Sleep(deadline.PromptAnswer / 2)
	return clock.Reading{Stamp: 1, Version: 1}, nil
}

type oldRequest time.Time

func (r oldRequest) Age() time.Duration { return time.Since(time.Time(r)) }

func TestReadingTheClockAgainAndAgainCountsTowardTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New()
		r := New(Config{Clock: behindClock{}, Catalogs: &laggingCatalogs{version: 2}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler, nil)})
		request := backend.WithArrival(t.Context(), oldRequest(time.Now()))
		time.Sleep(time.Second)
		if _, err := r.Snapshot(request); !sqlstate.Is(err, sqlstate.Overloaded) || request.Age() > 2*time.Second {
			t.Errorf("the request ended at %v with %v", request.Age(), err)
		}
	})
}

// lateClock answers promptly, but reaches a stamp only at a given time.
type lateClock struct {
	behindClock
	reaches time.Time
}

func (lateClock) Version() uint64 { return 0 }

func (c lateClock) Await(ctx context.Context, _ topology.Stamp) error {
	select {
	case <-time.After(time.Until(c.reaches)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type catalogWithLead struct {
	Catalogs
	lead time.Duration
}

func (c catalogWithLead) Catalog() *catalog.Catalog {
	return &catalog.Catalog{Settings: catalog.Settings{Lead: c.lead}}
}

func TestASavedWriteWaitsForALateClockOnlyUntilItsDeadline(t *testing.T) {
	const ms = time.Millisecond
	// A write's age went to no fault, as in a reorder window.
	for name, write := range map[string]struct {
		age, lead, wait time.Duration
		isRefused       bool
	}{
		"a clock that has stopped":      {1000 * ms, 75 * ms, time.Hour, true},
		"the same, met later":           {1400 * ms, 75 * ms, time.Hour, true},
		"a clock that is late":          {0, 75 * ms, 1700 * ms, false},
		"the longest lead":              {1700 * ms, 500 * ms, 500 * ms, false},
		"a late clock in a long script": {time.Minute, 75 * ms, 1200 * ms, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, late := sched.New(), lateClock{reaches: time.Now().Add(write.age + write.wait)}
			r := New(Config{Clock: late, Catalogs: catalogWithLead{lead: write.lead}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler, nil)})
			request := backend.WithArrival(t.Context(), oldRequest(time.Now()))
			time.Sleep(write.age)
			if err := r.AwaitVisible(request, 10); (err != nil) != write.isRefused || err != nil && request.Age() > backend.RefusalLimit {
				t.Errorf("%s: the write ended at %v with %v", name, request.Age(), err)
			}
		})
	}
}

// risingClock carries one more version of the catalog at each read.
type risingClock struct {
	Clock
	version uint64
}

func (c *risingClock) Read(context.Context) (clock.Reading, error) {
	c.version++
	return clock.Reading{Stamp: 1, Version: c.version}, nil
}

func (*risingClock) Raise(topology.Stamp, uint64) {}

func (*risingClock) Version() uint64 { return 0 }

func (*risingClock) Silence() time.Duration { return 0 }

type fixedCatalog struct {
	Catalogs
	current *catalog.Catalog
}

func (c fixedCatalog) Catalog() *catalog.Catalog { return c.current }

func TestACatalogIsNotUsedBeforeTheClockCarriesIt(t *testing.T) {
	keepers, newest := new(risingClock), &catalog.Catalog{Version: 3}
	a := New(Config{Scheduler: sched.New(), Clock: keepers, Catalogs: fixedCatalog{current: newest}})
	if snapshot, err := a.Snapshot(t.Context()); err != nil || snapshot.Catalog != newest || keepers.version != newest.Version {
		t.Errorf("a snapshot ended with %v when the clock carried version %d", err, keepers.version)
	}
	guess := backend.Snapshot{Catalog: newest, Guess: &backend.Guess{At: a.now()}}
	if err := gather.Confirm(&guess, clock.Reading{Stamp: 1, Version: 2}, a.now()); !errors.Is(err, backend.ErrWrongGuess) {
		t.Errorf("a guess that was ahead of the clock gave %v", err)
	}
}
