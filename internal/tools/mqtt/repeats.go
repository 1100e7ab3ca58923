package mqtt

import (
	"math"
	"slices"
	"time"
)

// crossingTime is how long after an acknowledgement a copy may arrive that the broker sent before it.
const crossingTime = time.Minute

// repeats knows the messages that a broker sends again because it got no acknowledgement. One with no timestamp would get a second time.
//
// A message that was lost on its way is marked as resent too, and may equal an earlier one. So it counts as
// a repeat only if its id cannot have been given out again. In doubt it is kept as rejected, and so is neither doubled nor lost.
type repeats struct {
	last map[uint16]receipt
	// behind has, in the broker's order, the further messages that got an id while it was in flight, as Mosquitto lets them.
	behind map[uint16][]receipt
	// count is of the messages so far, and connection of the connections. reusesIDs says that the broker does not use up the ids before it starts again.
	count, connection int
	reusesIDs         bool
	// newest is the id of the last new message, and heardOn the connection of the last of any kind.
	newest  uint16
	heardOn int
	// resumed is what heardOn was before, and newOn the last connection that brought a message which was surely new.
	resumed, newOn int
	// renumbered has earlier connections' messages that may come again under other ids, as from RabbitMQ and Aedes.
	renumbered map[fingerprint][]receipt
}

type receipt struct {
	hash               fingerprint
	packetID           uint16
	number, connection int
	// decoded is zero if the message was passed over.
	decoded trace
	// acknowledgedAt is zero until then. isConfirmed says that the message cannot come again.
	acknowledgedAt       time.Time
	isSaved, isConfirmed bool
}

// novelty says what to do with a message.
type novelty uint8

const (
	isNew novelty = iota
	// isRepeat needs only an acknowledgement.
	isRepeat
	// isCopy has or will get one on this connection. A second could meet another message under the same id.
	isCopy
	// isDoubtful is a repeat of a saved message, or a new one that equals it. isTwin is the same for one that may not be saved yet.
	isDoubtful
	isTwin
)

// judge tells whether a message has come before, and notes it.
func (r *repeats) judge(m *message) novelty {
	if r.last == nil {
		r.last, r.behind = map[uint16]receipt{}, map[uint16][]receipt{}
	}
	hash := m.fingerprint()
	last, isKnown := r.last[m.packetID]
	isRecent, isOwed := isKnown && r.count-last.number < math.MaxUint16/2, isKnown && last.acknowledgedAt.IsZero()
	isEqual := isKnown && m.isResent && last.hash == hash
	if r.heardOn != r.connection {
		r.resume(isEqual && !last.isConfirmed || m.packetID == r.newest%math.MaxUint16+1)
	}
	isDue := isEqual && isOwed && last.connection != r.connection
	if judged, isBehind := r.judgeBehind(m, hash, isDue); isBehind {
		return judged
	}
	var judged novelty
	switch {
	case isEqual && last.connection == r.connection && (isOwed || time.Since(last.acknowledgedAt) < crossingTime):
		return isCopy
	case !isEqual || last.isConfirmed:
		judged = r.judgeByHash(m, hash)
	case isOwed || isRecent && !r.reusesIDs:
		r.settle(last)
		r.last[m.packetID] = receipt{hash: hash, packetID: m.packetID, number: last.number, connection: r.connection, decoded: last.decoded, isSaved: last.isSaved}
		return isRepeat
	case isRecent:
		r.settle(last)
		judged = isDoubtful
	}
	r.count, r.newest, r.reusesIDs = r.count+1, m.packetID, r.reusesIDs || isRecent
	if own := (receipt{hash: hash, packetID: m.packetID, number: r.count, connection: r.connection}); isKnown && r.isInFlight(last) || slices.ContainsFunc(r.behind[m.packetID], r.isInFlight) {
		r.behind[m.packetID] = append(r.behind[m.packetID], own)
	} else {
		r.last[m.packetID] = own
		delete(r.behind, m.packetID)
	}
	if judged == isNew {
		r.newOn = r.connection
	}
	return judged
}

func (r *repeats) isInFlight(each receipt) bool {
	return each.acknowledgedAt.IsZero() && each.connection == r.connection
}

// judgeBehind looks for a message among those that an earlier connection brought behind another of its id. firstIsDue says that it is that other.
func (r *repeats) judgeBehind(m *message, hash fingerprint, firstIsDue bool) (_ novelty, isBehind bool) {
	behind := r.behind[m.packetID]
	at := slices.IndexFunc(behind, func(each receipt) bool {
		return each.hash == hash && each.connection != r.connection && !each.isConfirmed
	})
	if at < 0 || firstIsDue || !m.isResent {
		return isNew, false
	}
	wasOwed := behind[at].acknowledgedAt.IsZero()
	if behind[at].connection, behind[at].acknowledgedAt = r.connection, (time.Time{}); wasOwed {
		return isRepeat, true
	}
	return isDoubtful, true
}

// resume takes a connection's first message. keepsIDs says that its id follows from those before.
func (r *repeats) resume(keepsIDs bool) {
	// The last connection may have broken before it had brought them all. One that was never acknowledged must still come.
	awaited := map[fingerprint][]receipt{}
	for hash, equal := range r.renumbered {
		if equal = slices.DeleteFunc(equal, func(each receipt) bool { return r.newOn == r.heardOn && !each.acknowledgedAt.IsZero() }); len(equal) > 0 {
			awaited[hash] = equal
		}
	}
	r.renumbered, r.resumed = awaited, r.heardOn
	for _, last := range r.last {
		if !keepsIDs && last.connection == r.heardOn && !last.isConfirmed {
			r.renumbered[last.hash] = append(r.renumbered[last.hash], last)
		}
	}
	// The newest are the likeliest to come again.
	for _, equal := range r.renumbered {
		slices.SortFunc(equal, func(a, b receipt) int { return b.number - a.number })
	}
	r.heardOn = r.connection
}

// judgeByHash is for a message whose id tells nothing. Aedes marks none as resent.
func (r *repeats) judgeByHash(m *message, hash fingerprint) novelty {
	equal := r.renumbered[hash]
	if len(equal) == 0 || !m.isResent && !m.mayBeQueued {
		return isNew
	}
	first := equal[0]
	switch r.settle(first); {
	case !first.isSaved:
		return isTwin
	case m.isResent && first.acknowledgedAt.IsZero() && first.connection == r.resumed:
		return isRepeat
	}
	return isDoubtful
}

// settle notes that an earlier connection's message has come again, so that it accounts for no other.
func (r *repeats) settle(earlier receipt) {
	equal := r.renumbered[earlier.hash]
	if at := slices.IndexFunc(equal, func(other receipt) bool { return other.number == earlier.number }); at >= 0 {
		copy(equal[1:], equal[:at])
		r.renumbered[earlier.hash] = equal[1:]
	}
	if earlier.isConfirmed = true; r.last[earlier.packetID].number == earlier.number {
		r.last[earlier.packetID] = earlier
	}
}

// noteSaved returns the trace of a message that is.
func (r *repeats) noteSaved(packetID uint16) trace {
	last, isKnown := r.last[packetID]
	if last.isSaved = true; isKnown {
		r.last[packetID] = last
	}
	return last.decoded
}

// noteDecoded adds a message's trace to its receipt.
func (r *repeats) noteDecoded(packetID uint16, decoded trace) {
	if last := r.last[packetID]; last.hash == decoded.fingerprint {
		last.decoded = decoded
		r.last[packetID] = last
	}
}

func (r *repeats) acknowledge(packetIDs []uint16) {
	now := time.Now()
	for _, id := range packetIDs {
		last, isKnown := r.last[id]
		if at := slices.IndexFunc(r.behind[id], r.isInFlight); at >= 0 && !r.isInFlight(last) {
			r.behind[id][at].acknowledgedAt = now
		} else if isKnown {
			last.acknowledgedAt = now
			r.last[id] = last
		}
	}
}

func (r *repeats) confirm(packetIDs []uint16, by time.Time) {
	for _, id := range packetIDs {
		if last, isKnown := r.last[id]; isKnown {
			last.confirm(by)
			r.last[id] = last
		}
		for i := range r.behind[id] {
			r.behind[id][i].confirm(by)
		}
	}
}

func (r *receipt) confirm(by time.Time) {
	r.isConfirmed = r.isConfirmed || !r.acknowledgedAt.IsZero() && !r.acknowledgedAt.After(by)
}

// twins knows the messages that fit several of a session's filters, since a broker may send one for each. It is zero unless the session has such filters.
type twins struct {
	// The session has the current filters beside the outdated ones. It may have all of given, which overlap each other.
	outdated, current, given []string
	// owed counts the copies that may still come of each message.
	owed map[fingerprint]int
}

// copies returns how many a topic's messages may have.
func (t twins) copies(topic string) int {
	count, isWidened := 0, t.outdated != nil && fitsAny(t.current, topic)
	for _, filter := range t.given {
		if overlap(filter, topic) {
			count, isWidened = count+1, isWidened && !slices.Contains(t.current, filter)
		}
	}
	if isWidened {
		count++
	}
	if fitsAny(t.outdated, topic) && fitsAny(t.current, topic) {
		return max(count, 2)
	}
	return count
}

// pair reports whether a message may be a further copy of one.
func (t twins) pair(m *message) bool {
	if t.owed == nil || m.retained {
		return false
	}
	hash := m.fingerprint()
	owed := t.owed[hash]
	switch copies := t.copies(m.topic); {
	case owed > 1:
		t.owed[hash]--
	case owed == 1:
		delete(t.owed, hash)
	case copies > 1:
		t.owed[hash] = copies - 1
	}
	return owed > 0
}
