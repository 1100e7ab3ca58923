package feed

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	// A tail pauses between its reads for leastPause, or for pausePerNode for each node that it asks.
	leastPause, pausePerNode = 10 * time.Millisecond, time.Millisecond
	// linger keeps what a tail knows for its readers' next calls.
	linger = time.Second
	// lastRead is how long a reader waits for the read that follows the end of its wait.
	lastRead = 100 * time.Millisecond
)

// Tails waits for changes on behalf of a node's readers. All who wait for one feed share one series of reads, and
// nothing is read or kept while nobody waits. Reader is set before it is used.
type Tails struct {
	Reader backend.Reader

	mu    sync.Mutex
	tails map[tailKey]*tail
}

type tailKey struct {
	table  catalog.TableID
	tag    uint32
	plants string
	every  bool
}

// tail is the readers of one feed. Tails.mu guards it.
type tail struct {
	Feed
	waiters []*waiter
	joined  chan struct{}
	// The feed has no change above quiet, up to end.
	quiet topology.Stamp
	end   Position
}

type waiter struct {
	// given is the reader's position, and after how far it is known to have no changes. That belongs to the tail's goroutine.
	given, after Position
	until        time.Time
	// gone ends when the reader no longer waits.
	gone   context.Context
	result *wait.Future[Page]
	// quiet is the last read for the reader that found no changes, if there has been one.
	quiet atomic.Pointer[Page]
}

func (f Feed) key() tailKey {
	return tailKey{f.Table.ID, f.wholeTag, strings.Join(f.Plants, "\x00"), f.Plants == nil}
}

// Await is Feed.Read, except that it waits for some time for there to be changes. The page may be of a later snapshot.
func (t *Tails) Await(ctx context.Context, f Feed, snapshot backend.Snapshot, given Position, patience time.Duration, beforeWait func()) (Page, error) {
	w := &waiter{given: given, after: given, result: wait.NewFuture[Page]()}
	if patience <= 0 || !t.isAtEnd(f, given.Stamp) {
		page, err := f.Read(ctx, t.Reader, snapshot, given)
		if err != nil || len(page.Changes) > 0 || patience <= 0 {
			return page, err
		}
		w.after = page.End
		w.quiet.Store(&page)
	} else if err := f.check(snapshot.Catalog, given.Stamp); err != nil {
		return Page{}, err
	}
	beforeWait()
	gone, leave := context.WithCancel(context.Background())
	defer leave()
	w.until, w.gone = time.Now().Add(patience), gone
	t.join(f, w)
	return w.await(ctx)
}

// await keeps to the request's own deadline, of which the tail's reads know nothing. Once a read has been made for the
// request, that is its answer if the next is held up past the end of its wait.
func (w *waiter) await(ctx context.Context) (Page, error) {
	for limit := backend.TimesheetOf(ctx).Left(); ; limit = time.Until(w.until) + lastRead {
		brief, cancel := context.WithTimeout(ctx, limit)
		page, err := w.result.Get(brief)
		isLate := brief.Err() != nil && ctx.Err() == nil
		cancel()
		switch quiet := w.quiet.Load(); {
		case err == nil || !isLate:
			return page, err
		case quiet == nil:
			return Page{}, backend.OutOfTime()
		case time.Now().After(w.until):
			return *quiet, nil
		}
	}
}

// isAtEnd reports whether a stamp is known to follow all the changes that the feed's tail has met.
func (t *Tails) isAtEnd(f Feed, after topology.Stamp) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.tails[f.key()]
	return known != nil && known.quiet <= after && after <= known.end.Stamp
}

func (t *Tails) join(f Feed, w *waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.tails[f.key()]
	if own == nil {
		if t.tails == nil {
			t.tails = map[tailKey]*tail{}
		}
		own = &tail{Feed: f, joined: make(chan struct{}, 1), quiet: w.after.Stamp, end: w.after}
		if f.Payer != nil {
			// The tail outlasts the session that began it.
			own.Payer = &memory.Owner{Budget: f.Payer.Budget}
		}
		t.tails[f.key()] = own
		go t.follow(own)
	}
	if own.quiet <= w.after.Stamp && w.after.Stamp < own.end.Stamp {
		w.after = Position{Stamp: own.end.Stamp, ReadAt: min(w.after.ReadAt, own.end.ReadAt)}
	}
	own.waiters = append(own.waiters, w)
	select {
	case own.joined <- struct{}{}:
	default:
	}
}

// follow reads for a tail's waiters until it has had none for a while.
func (t *Tails) follow(own *tail) {
	var waiting []*waiter
	for {
		idle := false
		if len(waiting) == 0 {
			select {
			case <-own.joined:
			case <-time.After(linger):
				idle = true
			}
		}
		t.mu.Lock()
		waiting, own.waiters = slices.DeleteFunc(append(waiting, own.waiters...), func(w *waiter) bool { return w.gone.Err() != nil }), nil
		if idle && len(waiting) == 0 {
			delete(t.tails, own.key())
			t.mu.Unlock()
			return
		}
		t.mu.Unlock()
		if len(waiting) > 0 {
			var pause time.Duration
			waiting, pause = t.poll(own, waiting)
			time.Sleep(pause)
		}
	}
}

// poll reads once, at a snapshot that is taken after the waiters came. It returns those who wait on.
func (t *Tails) poll(own *tail, waiting []*waiter) (_ []*waiter, pause time.Duration) {
	// Each read has the deadline of a request, so its waiters are refused as promptly.
	ctx, began := backend.Afresh(context.Background()), time.Now()
	from := waiting[0].after
	for _, w := range waiting {
		from = Position{Stamp: min(from.Stamp, w.after.Stamp), ReadAt: min(from.ReadAt, w.after.ReadAt)}
	}
	var page Page
	snapshot, err := t.Reader.Snapshot(ctx)
	if err == nil {
		page, err = own.read(ctx, t.Reader, snapshot, from)
	}
	if err == nil {
		t.mu.Lock()
		own.learn(from.Stamp, page)
		t.mu.Unlock()
	}
	// One waiter's position may have expired, and not another's.
	isEnded := func(p Position) bool { return snapshot.Catalog != nil && own.check(snapshot.Catalog, p.Stamp) != nil }
	return slices.DeleteFunc(waiting, func(w *waiter) bool {
		switch part := page.after(w.after.Stamp); {
		case err != nil && (isEnded(from) && !isEnded(w.after) || backend.IsSnapshotLost(err)):
			return false
		case err != nil:
			w.result.Set(Page{}, err)
		case page.doubts.touch(w.after) && w.after != w.given:
			w.after = w.given
			w.quiet.Store(nil)
			return false
		case page.doubts.touch(w.after):
			w.result.Set(Page{}, errDoubted())
		case len(part.Changes) == 0 && began.Before(w.until):
			w.after = part.End
			w.quiet.Store(&part)
			return false
		default:
			w.result.Set(part, nil)
		}
		return true
	}), max(leastPause, time.Duration(page.nodes)*pausePerNode)
}

func (own *tail) learn(from topology.Stamp, page Page) {
	if n := len(page.Changes); n > 0 {
		own.quiet = page.Changes[n-1].Stamp
	} else if from < own.quiet || from > own.end.Stamp || len(page.doubts) > 0 {
		own.quiet = from
	}
	own.end = page.End
}
