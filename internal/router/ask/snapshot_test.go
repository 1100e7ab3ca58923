package ask

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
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
		r := New(Config{Clock: silentClock{}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler)})
		defer r.Close()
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
		r := New(Config{Clock: reachedClock{}, Catalogs: &laggingCatalogs{version: 1}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler)})
		r.visible.Store(byHub)
		if err := r.AwaitVisible(t.Context(), 10); err != nil || r.NewestCatalog().Version != want {
			t.Errorf("the catalog is at version %d, want %d: %v", r.NewestCatalog().Version, want, err)
		}
		r.Close()
	}
}
