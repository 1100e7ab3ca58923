package readreplica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// standAgainAfter is the least time between two tries to load a standing copy of one range.
	standAgainAfter = 3 * time.Second
	// maxRest bounds the pause after loading one.
	maxRest = 2 * time.Second
	// fullRest is the pause after a node has had no room for one.
	fullRest = 500 * time.Millisecond
	// rehomeInterval is how often a standing copy with another feeder than its own tries to return.
	rehomeInterval = 10 * time.Second
	// It does not while a report has hotReport reads, which would all wait for the search.
	hotReport = 25
)

// Place is a node's part in its zone's standing copies. Those are kept whether or not they are
// read, so a range that suddenly becomes hot has its copies already. Its methods must not block.
type Place interface {
	// Ranges lists the ranges that the node knows of.
	Ranges() []*topology.Range
	// Keeps reports whether the node should have a standing copy of a range.
	Keeps(*topology.Range) bool
	// HasRoom reports whether the node has memory and time for one more that nobody reads.
	HasRoom() bool
	// Feeders returns the nodes to follow a range through, best first.
	Feeders(*topology.Range) []topology.NodeID
}

// standing is the state of a node's standing copies, which it loads one at a time.
type standing struct {
	// place may be nil.
	place Place
	// missing holds the ranges that are yet to be looked at, and tried when each was last asked for.
	missing []*topology.Range
	tried   map[topology.RangeID]time.Duration
	// loading, unless it is nil, was asked for at loadingSince. The next is not before restUntil.
	loading                 *feed
	loadingSince, restUntil time.Duration
}

// UsePlace is called every second or two while the node has a place, and then once with nil.
func (h *Host) UsePlace(place Place) {
	h.post(func() {
		h.place, h.missing = place, nil
		for _, f := range h.feeds {
			if f.readReplica != nil {
				f.readReplica.stands = h.keeps(f.described())
				h.rehome(f)
			}
		}
		if place != nil {
			h.missing = slices.DeleteFunc(place.Ranges(), func(r *topology.Range) bool { return h.feed(r.ID) != nil || !place.Keeps(r) })
		}
		maps.DeleteFunc(h.tried, func(_ topology.RangeID, at time.Duration) bool { return h.now-at >= standAgainAfter })
		h.loadMissing()
	})
}

// DropCopies ends all the node's read replicas.
func (h *Host) DropCopies(reason string) {
	h.post(func() {
		for _, f := range h.feeds {
			if f.readReplica != nil {
				h.giveUp(f, reason)
			}
		}
	})
}

func (h *Host) keeps(described *topology.Range) bool {
	return h.place != nil && h.place.Keeps(described)
}

func (h *Host) feeders(described *topology.Range) []topology.NodeID {
	if h.place == nil {
		return nil
	}
	return h.place.Feeders(described)
}

// loadMissing starts the next standing copy, if that is due. It would only deepen an overload.
func (h *Host) loadMissing() {
	if f := h.loading; f != nil {
		if !f.removed && f.readReplica.data == nil {
			return
		}
		ended := cmp.Or(f.readReplica.savedAt, h.now)
		h.loading, h.restUntil = nil, ended+min(time.Duration(h.config.Tuning.StandingRest*float64(ended-h.loadingSince)), maxRest)
	}
	for len(h.missing) > 0 && h.loading == nil && h.now >= h.restUntil && h.config.Backlog() < urgentBacklog {
		if !h.place.HasRoom() {
			h.restUntil = h.now + fullRest
			return
		}
		next := h.missing[0]
		h.missing = h.missing[1:]
		// The directory may be older than a copy that has split or merged.
		newer := func(f *feed) bool {
			known := f.described()
			return known != nil && known.Span.Overlaps(next.Span) && known.Generation >= next.Generation
		}
		if _, tried := h.tried[next.ID]; !tried && !slices.ContainsFunc(h.feeds, newer) {
			h.tried[next.ID], h.loadingSince = h.now, h.now
			h.loading = h.follow(next, wish{})
		}
	}
}

// loadFor starts a standing copy out of turn, for another server that this one is to feed. It returns nil if that is not missing.
// One that the other's readers wait for is loaded whatever the node's load.
func (h *Host) loadFor(m *message) *feed {
	i := slices.IndexFunc(h.missing, func(r *topology.Range) bool { return r.ID == m.rangeID })
	if i < 0 || m.demand.Reads == 0 && !h.place.HasRoom() {
		return nil
	}
	described := h.missing[i]
	h.missing = slices.Delete(h.missing, i, i+1)
	return h.follow(described, wish{reads: float64(m.demand.Reads)})
}

// rehome takes a standing copy back to its own feeder, so that a node's entries share frames and stay in its zone.
// It leaves the other first, since a read replica that is being fed cannot tell which nodes are below it.
func (h *Host) rehome(f *feed) {
	c := f.readReplica
	if !c.stands || c.data == nil || c.feeder == 0 || h.now < c.rehomeAt {
		return
	}
	if own := h.feeders(f.head.Range); len(own) > 0 && !slices.Contains(own, c.feeder) && f.child(own[0]) == nil {
		c.rehomeAt = h.now + rehomeInterval
		h.tellFeeder(f, message{kind: kindLeave})
		h.loseFeeder(f)
	}
}
