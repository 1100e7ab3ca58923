// Package offers lets a node choose how many large commands come to it. The others wait at their senders.
//
// Invariants:
//   - An offer leaves the waiting ones once: it is invited, or else refused or withdrawn. So a refusal never crosses its command.
//   - Nothing here affects an answer. A command that comes without an invitation is served as any other, and takes up room too.
//
// It does no I/O, and is told the time. Any goroutine may use a Line.
package offers

import (
	"slices"
	"sort"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/values/topology"
)

const (
	// An invited command is late after lateAfter, and byteTime more for each byte. It then takes up no room, and its sender gets no more.
	// A write that is not large cannot wait so long, and gives any command only lateAfter.
	lateAfter, byteTime = 250 * time.Millisecond, 250 * time.Nanosecond
	// lapseAfter is how much longer its invitation stands.
	lapseAfter = protocol.TransitLimit - lateAfter
	// shortPatience is how long the offer of a write that is not large waits, which leaves its request time to hear of that.
	shortPatience = time.Second
	// A large write's offer lets those pass for giveWay.
	giveWay = deadline.BulkLimit / 2
)

// Windows bound a node's invited commands, in bytes. Each may be passed by one command, so none is too large.
type Windows struct {
	// Transit bounds those that are on their way. They share the node's network port with Raft and the clock.
	Transit int
	// Range bounds those of one range that have not been answered, and Node those of all, beyond one for each.
	Range, Node int
}

// WindowsFor returns those of a node with so many cores. Its logs take 1 MiB at once, and a quick node needs as much again
// that has arrived to keep them busy.
func WindowsFor(cores int) Windows {
	ofRange := min(cores, 4) << 20
	return Windows{Transit: min(cores, 8) * 256 << 10, Range: ofRange, Node: 4 * ofRange}
}

// Call names an offer, and the command that follows it.
type Call struct {
	From topology.NodeID
	ID   uint64
}

// Offer is a command that has yet to be answered.
type Offer struct {
	protocol.Offer
	Call
	Came time.Duration
	// Range is where the command would be logged, and Ready says whether the node could take it now.
	Range topology.RangeID
	Ready bool

	// lateAt is 0 until it is invited.
	invitedAt, lateAt time.Duration
	arrived           bool
}

// passes reports whether the command takes up room only on its way, since others bound what is passed on or held.
func (o *Offer) passes() bool { return o.Relay || o.Hold > 0 }

func (o *Offer) waits() bool { return o.lateAt == 0 && !o.arrived }

func (o *Offer) due() time.Duration {
	if o.Large {
		return o.Came + giveWay
	}
	return o.Came
}

func (o *Offer) expired(now time.Duration) bool {
	return now-o.Came >= deadline.BulkLimit || !o.Large && now-o.Came >= shortPatience
}

func (o *Offer) lapsed(now time.Duration) bool {
	return o.lateAt != 0 && !o.arrived && now >= o.lateAt+lapseAfter
}

// Line holds one node's offers. The methods that make room return the calls that are to be invited.
type Line struct {
	windows Windows

	mutex sync.Mutex
	// byCall has the offers of waiting, which is in the order of due, and those of invited.
	byCall           map[Call]*Offer
	waiting, invited []*Offer
	reviewed         bool
	// silent has the senders that have let an invitation lapse, and have said nothing since. They get no more.
	silent map[topology.NodeID]bool
	// These are scratch space: what is used as large writes see it, and as others do.
	forLarge, forShort usage
}

// NewLine returns an empty Line.
func NewLine(windows Windows) *Line {
	newUsage := func() usage { return usage{inRange: map[topology.RangeID]int{}} }
	return &Line{windows: windows, byCall: map[Call]*Offer{}, silent: map[topology.NodeID]bool{}, forLarge: newUsage(), forShort: newUsage()}
}

// Add takes an offer. If it says so, the caller must call Review now and then, until nothing waits.
func (l *Line) Add(offer *Offer, now time.Duration) (invited []Call, needsReviews bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.silent, offer.From)
	place := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].due() > offer.due() })
	l.waiting, l.byCall[offer.Call] = slices.Insert(l.waiting, place, offer), offer
	invited = l.inviteLocked(now)
	needsReviews = len(l.waiting) > 0 && !l.reviewed
	l.reviewed = l.reviewed || needsReviews
	return invited, needsReviews
}

// Has tells a sender whether its call waits, or its invitation stands.
func (l *Line) Has(call Call, now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.silent, call.From)
	offer := l.byCall[call]
	return offer != nil && !offer.lapsed(now)
}

// Arrived counts a command that has come, in place of its offer if it had one. End must follow.
func (l *Line) Arrived(command *Offer, now time.Duration) (invited []Call) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.silent, command.From)
	l.dropLocked(command.Call)
	if command.arrived = true; !command.passes() {
		l.invited, l.byCall[command.Call] = append(l.invited, command), command
	}
	return l.inviteLocked(now)
}

// End forgets a call that has been answered or withdrawn. It also reports whether no offer was waiting.
func (l *Line) End(call Call, now time.Duration) (invited []Call, isFree bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isFree = len(l.waiting) == 0; l.dropLocked(call) {
		invited = l.inviteLocked(now)
	}
	return invited, isFree
}

func (l *Line) dropLocked(call Call) (found bool) {
	offer, found := l.byCall[call]
	if !found {
		return false
	}
	list := &l.invited
	if offer.waits() {
		list = &l.waiting
	}
	*list = l.withoutLocked(*list, func(other *Offer) bool { return other == offer })
	return true
}

// Forget drops the offers of a node whose commands have not come, or those of all nodes if it is 0.
func (l *Line) Forget(node topology.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ends := func(offer *Offer) bool { return !offer.arrived && (node == 0 || offer.From == node) }
	l.waiting, l.invited = l.withoutLocked(l.waiting, ends), l.withoutLocked(l.invited, ends)
}

// Review is what has become of the offers that waited.
type Review struct {
	Invited []Call
	// These have left the line, and are to be refused.
	Misplaced, Expired []*Offer
	// Waiting says that there are more.
	Waiting bool
}

// Review has place bring each waiting offer up to date, and say whether it may stay. place must not block.
func (l *Line) Review(now time.Duration, place func(*Offer) bool) (review Review) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiting = l.withoutLocked(l.waiting, func(offer *Offer) bool {
		switch {
		case !place(offer):
			review.Misplaced = append(review.Misplaced, offer)
		case offer.expired(now):
			review.Expired = append(review.Expired, offer)
		default:
			return false
		}
		return true
	})
	review.Invited = l.inviteLocked(now)
	l.reviewed = len(l.waiting) > 0
	review.Waiting = l.reviewed
	return review
}

func (l *Line) withoutLocked(list []*Offer, ends func(*Offer) bool) []*Offer {
	return slices.DeleteFunc(list, func(offer *Offer) bool {
		ended := ends(offer)
		if ended {
			delete(l.byCall, offer.Call)
		}
		return ended
	})
}

// inviteLocked goes through the waiting offers in order. Those of a range that is full hold up no others.
func (l *Line) inviteLocked(now time.Duration) (calls []Call) {
	if len(l.waiting) == 0 {
		return nil
	}
	l.invited = l.withoutLocked(l.invited, func(offer *Offer) bool {
		lapsed := offer.lapsed(now)
		if lapsed {
			l.silent[offer.From] = true
		}
		return lapsed
	})
	l.forLarge.reset()
	l.forShort.reset()
	var late []topology.NodeID
	for _, offer := range l.invited {
		if !offer.arrived && now >= offer.lateAt {
			late = append(late, offer.From)
		} else {
			l.countLocked(offer, now)
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(offer *Offer) bool {
		used := &l.forShort
		if offer.Large {
			used = &l.forLarge
		}
		if !offer.Ready || !used.leavesRoom(offer, l.windows) || l.silent[offer.From] || slices.Contains(late, offer.From) {
			return false
		}
		offer.invitedAt, offer.lateAt = now, now+lateAfter+time.Duration(offer.Bytes)*byteTime
		l.invited, calls = append(l.invited, offer), append(calls, offer.Call)
		l.countLocked(offer, now)
		return true
	})
	return calls
}

// countLocked takes a command that is not late.
func (l *Line) countLocked(offer *Offer, now time.Duration) {
	if l.forLarge.count(offer); offer.arrived || now < offer.invitedAt+lateAfter {
		l.forShort.count(offer)
	}
}

// usage is what invited commands take up of each window.
type usage struct {
	transit, node int
	inRange       map[topology.RangeID]int
}

func (u *usage) reset() {
	u.transit, u.node = 0, 0
	clear(u.inRange)
}

func (u *usage) count(offer *Offer) {
	if !offer.arrived {
		u.transit += offer.Bytes
	}
	if !offer.passes() {
		u.node += offer.Bytes
		u.inRange[offer.Range] += offer.Bytes
	}
}

func (u *usage) leavesRoom(offer *Offer, windows Windows) bool {
	if u.transit >= windows.Transit {
		return false
	}
	ahead := u.inRange[offer.Range]
	return offer.passes() || ahead == 0 || ahead < windows.Range && u.node < windows.Node
}
