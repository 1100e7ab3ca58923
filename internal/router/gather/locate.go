package gather

import (
	"sync"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/deadline"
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
	// Each span is a request, and one request brings hundreds of ranges. So more spans than this are asked about as one.
	maxRefreshedSpans = 32
	// refreshTimeout lets a request find out whether the meta range has its majority.
	refreshTimeout = clock.MissingAfter + deadline.Grace
)

// learn passes a reply's hints to the directory.
func (g *Gatherer) learn(hints []protocol.Hint) {
	for _, h := range hints {
		g.view.Directory.Learn(h.Described, h.Leader)
	}
}

// refresher holds the keys about which the meta range is to be asked.
type refresher struct {
	mutex   sync.Mutex
	wanted  tiling.SpanSet
	running bool
}

// refresh updates the directory in the background. Nobody waits for it, so reads
// and writes go on while the meta range is down.
func (g *Gatherer) refresh(span keys.Span) {
	f := &g.refresher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.wanted.Add(span)
	if !f.running {
		f.running = true
		g.config.Scheduler.Go(g.runRefresher)
	}
}

func (g *Gatherer) runRefresher() {
	pause := minRefreshPause
	for wanted := g.takeWanted(); len(wanted) > 0; wanted = g.takeWanted() {
		if len(wanted) > maxRefreshedSpans {
			wanted = tiling.SpanSet{{Start: wanted[0].Start, End: wanted[len(wanted)-1].End}}
		}
		ctx, cancel := g.config.Scheduler.WithTimeout(g.background, refreshTimeout)
		for _, span := range wanted {
			// A fetch that still needs the answer will ask again.
			began := g.now()
			err := g.view.Directory.Refresh(ctx, span)
			if err == nil || sqlstate.Is(err, sqlstate.Overloaded) {
				g.view.MetaFailingSince.Store(0)
			} else {
				g.view.MetaFailingSince.CompareAndSwap(0, int64(began))
			}
			if err != nil {
				break
			}
		}
		cancel()
		if g.config.Nodes != nil && g.view.Directory.Nearest(keys.Min).Range != nil {
			pause = max(pause, time.Duration(g.config.Nodes())*refreshPausePerNode)
		}
		if sched.Sleep(g.background, g.config.Scheduler, pause) != nil {
			return
		}
		pause = min(2*pause, maxRefreshPause)
	}
}

// takeWanted ends the refresher's run if nothing is.
func (g *Gatherer) takeWanted() tiling.SpanSet {
	f := &g.refresher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wanted := f.wanted
	if f.wanted, f.running = nil, len(wanted) > 0; !f.running {
		g.view.MetaFailingSince.Store(0)
	}
	return wanted
}
