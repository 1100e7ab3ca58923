package refresh

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

const (
	// Period is how often a node looks whether it is the one to refresh, and which views there are.
	Period = 200 * time.Millisecond
	// A refresh that has failed is tried again after firstRetry, and then ever later up to lastRetry, unless its period is shorter.
	firstRetry, lastRetry = time.Second, 16 * time.Second
)

// Schedule refreshes each view as often as it asks, for as long as the node is the one to.
type Schedule struct {
	*Refresher
	IsElected func() bool
	Log       *slog.Logger
	// These count attempts.
	Refreshes, Failures atomic.Uint64

	// running has a *turn as a key for each view.
	running sync.Map
}

// turn is the refreshing of one view at one pace.
type turn struct {
	every time.Duration
	stop  context.CancelFunc
	// unfilled ends a pause after a good refresh.
	unfilled chan struct{}
	// dueAt is the uptime at which the refresh that follows the last good one was to begin.
	dueAt atomic.Int64
}

// hurry is for a view whose rows a recovery has put in doubt.
func (t *turn) hurry() {
	select {
	case t.unfilled <- struct{}{}:
	default:
	}
}

// Lag returns by how much the most overdue of this node's views is behind.
func (s *Schedule) Lag() (lag time.Duration) {
	for key := range s.running.Range {
		lag = max(lag, wait.Uptime()-time.Duration(key.(*turn).dueAt.Load()))
	}
	return lag
}

// Run returns once there are no views, the node is no longer elected, or ctx has ended. Only large views wait for one another.
func (s *Schedule) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	turns, shared := map[catalog.TableID]*turn{}, newRoom(s.Memory)
	for views := s.Schema.Catalog().RefreshedViews(); len(views) > 0 && s.IsElected(); views = s.Schema.Catalog().RefreshedViews() {
		next := make(map[catalog.TableID]*turn, len(views))
		for _, view := range views {
			if t := turns[view.ID]; t != nil && t.every == view.Refresh.Every {
				if next[view.ID] = t; !view.Refresh.Filled {
					t.hurry()
				}
				delete(turns, view.ID)
				continue
			}
			own, stop := context.WithCancel(ctx)
			t := &turn{every: view.Refresh.Every, stop: stop, unfilled: make(chan struct{})}
			next[view.ID] = t
			all.Go(func() { s.repeat(own, t, view, shared) })
		}
		for _, t := range turns {
			t.stop()
		}
		if turns = next; !wait.Tick(ctx, Period) {
			break
		}
	}
	return nil
}

func (s *Schedule) repeat(ctx context.Context, t *turn, view *catalog.View, shared room) {
	t.dueAt.Store(int64(wait.Uptime()))
	s.running.Store(t, nil)
	defer s.running.Delete(t)
	v, failing := &viewRefresher{Refresher: s.Refresher, id: view.ID, room: &claim{room: shared}}, false
	for retry := firstRetry; v.room.enter(ctx) == nil; {
		began, task := wait.Uptime(), s.CPU.Start(ctx, User)
		err := v.refresh(backend.Afresh(task), false)
		task.Pause()
		v.room.settle(ctx, wait.Uptime()-began)
		if v.room.leave(err); errors.Is(err, errCrowded) {
			continue
		}
		pause := t.every
		var unfilled <-chan struct{}
		switch s.Refreshes.Add(1); {
		case ctx.Err() != nil:
			return
		case err == nil:
			failing, unfilled, retry = false, t.unfilled, firstRetry
			t.dueAt.Store(int64(began + t.every))
		case isOvertaken(err), errors.Is(err, ErrDropped):
			pause = min(pause, Period)
		default:
			if s.Failures.Add(1); !failing {
				s.Log.Warn("a materialized view cannot be refreshed, and keeps its rows", "view", view.Name, "error", err)
			}
			failing, pause, retry = true, min(pause, retry), min(2*retry, lastRetry)
		}
		// A view that takes longer than its period still leaves the cluster some rest.
		took := wait.Uptime() - began
		select {
		case <-ctx.Done():
			return
		case <-unfilled:
		case <-time.After(max(pause-took, min(took/4, Period))):
		}
	}
}
