package router

import (
	"sync"
	"time"

	"shoal/internal/directory"
	"shoal/internal/keys"
)

const (
	// The pause between a node's requests to the meta range doubles while they go on.
	minRefreshPause, maxRefreshPause = 25 * time.Millisecond, 500 * time.Millisecond
	// Once it knows any range, a node also pauses for so long for each node of the cluster.
	// Trouble at a hot range reaches them all, and the meta range would be buried.
	refreshPausePerNode = 2 * time.Millisecond
	refreshTimeout      = time.Second
	// maxHints bounds what a reply says about keys that the node does not hold.
	maxHints = 64
)

// locate returns the leading part of span that seems to lie in one range, and
// that range. For keys that the directory lacks it returns a neighbouring range,
// whose nodes may know more, or else an Entry with no Range.
func (r *Router) locate(span keys.Span) (piece, directory.Entry) {
	entry := r.config.Directory.Nearest(span.Start)
	if entry.Span.Contains(span.Start) {
		return piece{span: span.Intersect(entry.Span), generation: entry.Range.Generation}, entry
	}
	if entry.Span.Start > span.Start {
		span.End = min(span.End, entry.Span.Start)
	}
	r.refresh(span)
	return piece{span: span}, entry
}

// learn passes a reply's hints to the directory.
func (r *Router) learn(hints []hint) {
	for _, h := range hints {
		r.config.Directory.Learn(h.described, h.leader)
	}
}

// appendCachedHints appends what this node's directory knows of span.
func (r *Router) appendCachedHints(hints []hint, span keys.Span) []hint {
	for entry := range r.config.Directory.Overlapping(span) {
		if len(hints) >= maxHints {
			break
		}
		hints = append(hints, hint{entry.Range, entry.Leader()})
	}
	return hints
}

// refresher holds the keys about which the meta range is to be asked.
type refresher struct {
	mutex   sync.Mutex
	wanted  spanSet
	running bool
}

// refresh updates the directory in the background. Nobody waits for it, so reads
// and writes go on while the meta range is down.
func (r *Router) refresh(span keys.Span) {
	f := &r.refresher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wanted.add(span)
	if !f.running {
		f.running = true
		r.config.Scheduler.Go(r.runRefresher)
	}
}

func (r *Router) runRefresher() {
	pause := minRefreshPause
	for wanted := r.refresher.take(); len(wanted) > 0; wanted = r.refresher.take() {
		ctx, cancel := r.config.Scheduler.WithTimeout(r.background, refreshTimeout)
		for _, span := range wanted {
			// An errand that still needs the answer will ask again.
			if r.config.Directory.Refresh(ctx, span) != nil {
				break
			}
		}
		cancel()
		if r.config.Nodes != nil && r.config.Directory.Nearest(keys.Min).Range != nil {
			pause = max(pause, time.Duration(r.config.Nodes())*refreshPausePerNode)
		}
		if r.sleep(r.background, pause) != nil {
			return
		}
		pause = min(2*pause, maxRefreshPause)
	}
}

func (f *refresher) take() spanSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wanted := f.wanted
	f.wanted, f.running = nil, len(wanted) > 0
	return wanted
}
