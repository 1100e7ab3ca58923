package clock

import (
	"cmp"
	"time"

	"shoal/internal/values/topology"
)

// Where packets are costly, a relay can afford a round only every several milliseconds, and so can a node below it. Their two pauses
// would add up. So the relay's rounds leave by a timetable, which its answers tell, and a node asks just in time for the next
// departure of any of its relays. All of this only chooses when to ask, and whom.

const (
	// A relay with shorter pauses than leastPeriod keeps no timetable.
	leastPeriod               = 3 * time.Millisecond
	leastSpacing, mostSpacing = Tick / 16, Tick
	// Rounds are spaced by at most sparsest, at which a one-core keeper is about a third busy.
	sparsest = 3 * Tick / 4
	// A round takes a relay as long as it takes a keeper to answer fewestRelays.
	fewestRelays = 12
	// Each usual relay gets one of every refreshRounds, so that what is known of it stays true.
	refreshRounds = 48
)

// Seat says that a node is the Nth of so many relays that keep timetables. It is zero for any other.
type Seat struct{ Nth, Of int }

// UseSeat changes the node's.
func (c *Clock) UseSeat(seat Seat) {
	c.lock()
	defer c.unlock()
	c.reader.seat = seat
}

// timetable is a relay's own. Its rounds leave at origin and each period after, unless that is 0.
type timetable struct {
	seat           Seat
	origin, period time.Duration
	// spacing is the time between two of all relays' rounds.
	spacing time.Duration
}

// planRounds spaces all relays' rounds by about a third of a round trip, or less for quick ones. A busy keeper's round trips
// are longer, so it gets fewer. The spacing only halves or doubles, so that relays mostly agree on it, and keep their turns.
func (r *reader) planRounds(now time.Duration) {
	wanted := r.typical / 3
	if r.quick {
		wanted = wanted * 2 / 3
	}
	if r.spacing = cmp.Or(r.spacing, leastSpacing); wanted > 3*r.spacing/2 && r.spacing < mostSpacing {
		r.spacing *= 2
	} else if wanted < 3*r.spacing/5 && r.spacing > leastSpacing {
		r.spacing /= 2
	}
	period := Ticks(time.Duration(max(r.seat.Of, fewestRelays)) * min(r.spacing, sparsest))
	if r.period = time.Duration(period) * Tick; r.seat.Of == 0 || len(r.relays) > 0 || r.period < leastPeriod {
		r.period = 0
		return
	}
	// Turns go by the golden ratio, which spreads any few neighbouring seats evenly.
	_, in := r.next(now, period, 0)
	origin := now + in + time.Duration(r.seat.Nth)*r.period*618/1000
	if drift := nextMultiple(origin-r.period/2, r.origin, r.period) - origin; max(drift, -drift) > max(r.period/8, 2*Tick) {
		r.origin = origin
	}
}

// nextMultiple returns the first moment after the given one that is a whole number of periods from origin.
func nextMultiple(after, origin, period time.Duration) time.Duration {
	return after + period - ((after-origin)%period+period)%period
}

// route is what a node knows of one relay.
type route struct {
	node topology.NodeID
	// period is 0 unless the relay keeps a timetable. A question that leaves at call, or some periods later, just makes a departure.
	period, call time.Duration
	// trip is a moving mean of the time from a call to its answer.
	trip time.Duration
	// askedIn is the last round that it was sent. lateAt, unless it is 0, is when an answer that it owes is overdue.
	askedIn uint64
	lateAt  time.Duration
}

// margin is how long before a call a question should leave.
func (t *route) margin() time.Duration { return t.trip / 8 }

// learn takes an answer. usual is how long the node's answers take: one that an extra round brought says nothing of trips.
func (t *route) learn(m *message, now, usual time.Duration) {
	call := m.sentAt + m.untilDeparture
	trip := max(now-call, usual/2)
	switch t.lateAt = 0; {
	case m.period == 0 || t.trip == 0:
		t.call, t.trip = call, trip
	case m.period != t.period:
		t.call = call
	case trip <= t.trip+t.margin():
		// A slower one may have been held up on its way there, which says nothing of the timetable.
		t.call = call + (nextMultiple(call-m.period/2, t.call, m.period)-call)/2
	}
	t.period = m.period
	t.trip = min(t.trip+(min(trip, 3*t.trip)-t.trip)/16, 3*trip/2)
}

// nextCall returns the relay with a timetable that should answer first if it is asked after the given moment, and its call.
// That leaves a percentage of its margin. It returns nil if there is no such relay, or all are late.
func (r *reader) nextCall(after, percent time.Duration) (best *route, call time.Duration) {
	for i := range r.relays[:r.usual] {
		t := &r.relays[i]
		if t.period == 0 || t.lateAt != 0 && after >= t.lateAt {
			continue
		}
		if next := nextMultiple(after+t.margin()*percent/100, t.call, t.period); best == nil || next+t.trip < call+best.trip {
			best, call = t, next
		}
	}
	return best, call
}

// board returns the relay for a round that leaves now, and when its answer is overdue. It returns nil if no timetable says.
func (r *reader) board(now time.Duration) (*route, time.Duration) {
	// A timer that was a little late has used some of the margin.
	best, call := r.nextCall(now, 50)
	if best == nil {
		return nil, 0
	}
	lateAt := call + best.trip*5/4
	best.lateAt = cmp.Or(best.lateAt, lateAt)
	return best, lateAt
}

// departure returns when a round should leave that may from earliest on, and reports whether a timetable says so.
func (r *reader) departure(earliest time.Duration) (time.Duration, bool) {
	if r.period > 0 {
		return nextMultiple(max(earliest, r.sentAt), r.origin, r.period), true
	}
	if best, call := r.nextCall(max(earliest, r.sentAt), 100); best != nil {
		return call - best.margin(), true
	}
	return 0, false
}

// relief is the least time from an unanswered round to the next. A timetable offers a departure every few milliseconds however late
// the answers are, and each late one is asked for again. So relays that fell behind would get ever more questions, and stay behind.
// It grows with the part of the usual wait that queues explain, and with the time for which no round has been answered.
func (r *reader) relief() time.Duration {
	if r.served >= r.sent || len(r.relays) == 0 || r.relays[r.relay].period == 0 {
		return 0
	}
	const queueRatio = 3
	queued := r.typical - 3*r.distance/2
	return min(max(queueRatio*queued, r.sentAt-r.waitingSince, 0), maxHedgeAfter)
}

// headStart is how long before a stamp is due a node may ask for it. Its relay hears of the keepers' counters sooner, and asks them later.
func (r *reader) headStart() time.Duration {
	if len(r.relays) == 0 || r.relays[r.relay].period == 0 {
		return 0
	}
	return r.distance / 2
}
