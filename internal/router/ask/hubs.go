package ask

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// usualHubs is how many of a node's hubs get its requests, and have their links kept open.
	// The rest stand in for those that are down.
	usualHubs = 2
	// The second hub is asked while the first is slower than secondHubHandicap percent of it. So a slow machine gets less work.
	secondHubHandicap = 175
	// keepWarm is how long the link to a usual hub may be idle.
	keepWarm = 20 * time.Second
	// guessSlack is how far a guess of the wall time may lie outside the wait for its stamp.
	guessSlack = 5 * time.Millisecond
)

// UseHubs makes the node hand its requests to the given nodes, best first, or to none. It
// is called every second or two, and then keeps their links open.
func (a *Asker) UseHubs(hubs []topology.NodeID) {
	hubs = slices.Clone(hubs)
	a.hubs.Store(&hubs)
	up := 0
	for _, hub := range hubs {
		if a.KeepLink(hub); !a.peers.isSuspect(hub) {
			up++
		}
		if up == usualHubs {
			break
		}
	}
}

// KeepLink keeps the link to a node open, if it is called every second or two.
func (a *Asker) KeepLink(node topology.NodeID) {
	if now := a.now(); node != 0 && (a.peers.isSuspect(node) || !a.peers.heardAfter(node, max(now-keepWarm, 0))) {
		a.probe(node, 0, now)
	}
}

// SetLarge says whether the cluster is large enough to have hubs, even if this node uses none.
func (a *Asker) SetLarge(large bool) { a.large.Store(large) }

func (a *Asker) currentHubs() []topology.NodeID {
	if hubs := a.hubs.Load(); hubs != nil {
		return *hubs
	}
	return nil
}

// Reaches reports whether any of the nodes is thought to be up. It probes those that are not.
func (a *Asker) Reaches(nodes ...topology.NodeID) bool {
	if slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return !a.peers.isSuspect(node) }) {
		return true
	}
	for _, node := range nodes {
		a.probe(node, 0, a.now())
	}
	return false
}

// chooseHub returns the hub to ask for key, or 0 if none is left in this round. It passes
// over one whose link is not open yet, or that the other has lately outrun. full is a hub
// that has no room for a bounded request, or 0.
func (e *fetch) chooseHub(key keys.Key, now time.Duration, bounded bool) (chosen, full topology.NodeID) {
	peers, considered := &e.asker.peers, 0
	var quick, far topology.NodeID
	for _, hub := range e.hubs {
		if considered == usualHubs {
			break
		}
		if peers.isSuspect(hub) && e.isDown(hub, now) {
			continue
		}
		considered++
		switch {
		case e.isPassed(hub, key):
		case bounded && peers.full(hub, now, false):
			full = hub
		case peers.isAvoided(hub, now) || !peers.heardAfter(hub, 0):
			chosen = cmp.Or(chosen, hub)
		case !bounded && e.asker.farCost(hub, now) > 0:
			far = cmp.Or(far, hub)
		case quick == 0 || peers.cost(hub, now, 0)*secondHubHandicap/100 < peers.cost(quick, now, 0):
			quick = hub
		}
	}
	if quick != 0 {
		return quick, 0
	}
	return cmp.Or(far, chosen), full
}

// Guess returns a snapshot with no stamp, as backend.Guesser describes, if the node has hubs.
func (a *Asker) Guess(context.Context) (backend.Snapshot, bool) {
	wall, safe := a.config.Clock.Walls()
	if len(a.currentHubs()) == 0 || wall == 0 {
		return backend.Snapshot{}, false
	}
	guess := &backend.Guess{At: a.now()}
	return backend.Snapshot{Now: wall, SafeNow: safe, Catalog: a.config.Catalogs.Catalog(), Guess: guess}, true
}

// Forwards reports whether the node has hubs.
func (a *Asker) Forwards() bool { return len(a.currentHubs()) > 0 }

// Confirm gives a guess its stamp, as backend.Guesser describes.
func (a *Asker) Confirm(ctx context.Context, snapshot *backend.Snapshot) error {
	if !snapshot.Unconfirmed() {
		return nil
	}
	reading, err := a.ReadClock(ctx)
	if err != nil {
		return err
	}
	return a.confirm(snapshot, reading)
}

// confirm takes a read of the clock that began after the guess was made.
func (a *Asker) confirm(snapshot *backend.Snapshot, reading clock.Reading) error {
	behind := time.Duration(reading.Wall-snapshot.Now) * time.Microsecond
	if reading.Version != snapshot.Catalog.Version || behind < -guessSlack || behind > a.now()-snapshot.Guess.At+guessSlack {
		return backend.ErrWrongGuess
	}
	snapshot.Guess.Stamp = reading.Stamp
	return nil
}

// ReadClockFor reads the clock for a node whose request has arrived. It soon gives up, since
// that node has other hubs to ask.
func (a *Asker) ReadClockFor(ctx context.Context) (clock.Reading, error) {
	reading, err := within(ctx, a, relayLimit, a.config.Clock.Read)
	if sqlstate.Is(err, sqlstate.Overloaded) {
		return reading, protocol.ErrCutOff
	}
	return reading, err
}
