package ask

import (
	"cmp"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/router/tiling"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

const (
	// The pause between a node's requests to the meta range doubles while they go on.
	minRefreshPause, maxRefreshPause = 25 * time.Millisecond, 500 * time.Millisecond
	// Once it knows any range, a node also pauses for so long for each node of the cluster.
	// Trouble at a hot range reaches them all, and the meta range would be buried.
	refreshPausePerNode = 2 * time.Millisecond
	// refreshTimeout lets a request find out whether the meta range has its majority.
	refreshTimeout = missingAfter + deadline.Grace
)

// Locate returns the leading part of span that seems to lie in one range, and
// that range. For keys that the directory lacks it returns a neighbouring range,
// whose nodes may know more, or else an Entry with no Range.
func (a *Asker) Locate(span keys.Span) (protocol.Piece, directory.Entry) {
	entry := a.config.Directory.Nearest(span.Start)
	if entry.Span.Contains(span.Start) {
		return protocol.Piece{Span: span.Intersect(entry.Span), Generation: entry.Range.Generation}, entry
	}
	if entry.Span.Start > span.Start {
		span.End = min(span.End, entry.Span.Start)
	}
	// A node with hubs learns from them, so that the meta range is asked by few.
	if !a.Forwards() {
		a.refresh(span)
	}
	return protocol.Piece{Span: span}, entry
}

// learn passes a reply's hints to the directory.
func (a *Asker) learn(hints []protocol.Hint) {
	for _, h := range hints {
		a.config.Directory.Learn(h.Described, h.Leader)
	}
}

// refresher holds the keys about which the meta range is to be asked.
type refresher struct {
	mutex   sync.Mutex
	wanted  tiling.SpanSet
	running bool
	// failingSince is when the first of the requests began that have found no meta range, or 0.
	failingSince time.Duration
}

// refresh updates the directory in the background. Nobody waits for it, so reads
// and writes go on while the meta range is down.
func (a *Asker) refresh(span keys.Span) {
	f := &a.refresher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wanted.Add(span)
	if !f.running {
		f.running = true
		a.config.Scheduler.Go(a.runRefresher)
	}
}

func (a *Asker) runRefresher() {
	pause := minRefreshPause
	for wanted := a.refresher.take(); len(wanted) > 0; wanted = a.refresher.take() {
		ctx, cancel := a.config.Scheduler.WithTimeout(a.background, refreshTimeout)
		for _, span := range wanted {
			// A fetch that still needs the answer will ask again.
			began := a.now()
			err := a.config.Directory.Refresh(ctx, span)
			if a.refresher.noteOutcome(began, err); err != nil {
				break
			}
		}
		cancel()
		if a.config.Nodes != nil && a.config.Directory.Nearest(keys.Min).Range != nil {
			pause = max(pause, time.Duration(a.config.Nodes())*refreshPausePerNode)
		}
		if sched.Sleep(a.background, a.config.Scheduler, pause) != nil {
			return
		}
		pause = min(2*pause, maxRefreshPause)
	}
}

func (f *refresher) take() tiling.SpanSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wanted := f.wanted
	f.wanted, f.running = nil, len(wanted) > 0
	if !f.running {
		f.failingSince = 0
	}
	return wanted
}

func (f *refresher) noteOutcome(began time.Duration, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil || sqlstate.Is(err, sqlstate.Overloaded) {
		f.failingSince = 0
	} else {
		f.failingSince = cmp.Or(f.failingSince, began)
	}
}

// failingFor returns how long the meta range has been asked in vain.
func (f *refresher) failingFor(now time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return now - cmp.Or(f.failingSince, now)
}
