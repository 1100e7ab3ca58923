package clock

import (
	"time"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// value is the pair of counters that keepers hold. Neither ever falls.
type value struct {
	stamp   topology.Stamp
	version uint64
}

func (v *value) raise(to value) {
	v.stamp, v.version = max(v.stamp, to.stamp), max(v.version, to.version)
}

func (v value) covers(other value) bool { return v.stamp >= other.stamp && v.version >= other.version }

// tenure is a keeper's word that it has had a version from the stamp since up to the value's stamp.
// It gives no stamp above since with an older version, and none below the value's with a newer.
type tenure struct {
	value
	since topology.Stamp
}

func (t tenure) includes(v value) bool {
	return t.version == v.version && t.since <= v.stamp && v.stamp <= t.stamp
}

// advance takes a keeper's word, unless it has given a later one.
func (t *tenure) advance(to tenure) {
	if to.covers(t.value) {
		*t = to
	}
}

type messageKind uint8

const (
	// askKeeper raises a keeper to the value sent, and asks for its own.
	askKeeper messageKind = iota
	keeperAnswer
	// askRelay asks any node to read the clock after this message arrives.
	askRelay
	relayAnswer
	// askRelayAgain is askRelay for a round that is late. The relay also replies at once
	// with relayAlive, so that slow keepers do not make every node turn to them. Its sentAt is the relay's silence.
	askRelayAgain
	relayAlive
	// askReport asks a keeper for a bound on all that it has answered. askSeal also
	// tells it to answer no more.
	askReport
	askSeal
	keeperReport
	// newerSet replies to a node whose set is out of date.
	newerSet
	// keeperBusy replies to askKeeper while the keepers are being replaced. It only shows that the sender is there.
	keeperBusy
)

// question says which question a message asks or answers.
type question struct {
	seed   uint64
	round  uint64
	sentAt time.Duration
}

// message is everything that Clocks send. Each carries its sender's set, which is
// how new keepers start and how readers find them.
type message struct {
	kind messageKind
	set  Set
	question
	value
	// counter is how far the sender of an answer has counted, or thinks that the keepers have.
	counter topology.Stamp
	// sinceTick is how long ago it came to that.
	sinceTick time.Duration
	// known is what the sender knows each keeper to have answered. In a keeperAnswer, its own is the answer.
	known [MaxKeepers]tenure
	// A keeper sends its machine's wall time, and then cluster time as it knows it. A
	// relay sends Reading.Wall, and then Reading.SafeWall.
	wall, otherWall int64
	// sealed and forgetful describe the sender of a keeperReport.
	sealed, forgetful bool
	// A relay that keeps a timetable gives its period, and how long after the question came its next round was due.
	// They come last, and only then. Release 0.5.0 ignores them.
	period, untilDeparture time.Duration
}

func (m *message) append(dst []byte) []byte {
	dst = m.set.append(append(dst, byte(m.kind)))
	dst = wire.AppendInt(wire.AppendUint(wire.AppendFixed(dst, m.seed), m.round), int64(m.sentAt))
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, m.stamp), m.version), m.counter)
	dst = wire.AppendInt(dst, m.sinceTick.Microseconds())
	for _, t := range m.known {
		dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, t.stamp), t.version), t.since)
	}
	dst = wire.AppendInt(wire.AppendInt(dst, m.wall), m.otherWall)
	if dst = wire.AppendBool(wire.AppendBool(dst, m.sealed), m.forgetful); m.period == 0 {
		return dst
	}
	return wire.AppendInt(wire.AppendInt(dst, m.period.Microseconds()), m.untilDeparture.Microseconds())
}

func decodeMessage(encoded []byte) (message, error) {
	in := wire.NewReader(encoded)
	m := message{
		kind:      messageKind(in.Byte()),
		set:       readSet(&in),
		question:  question{in.Fixed(), in.Uint(), time.Duration(in.Int())},
		value:     value{topology.Stamp(in.Uint()), in.Uint()},
		counter:   topology.Stamp(in.Uint()),
		sinceTick: time.Duration(in.Int()) * time.Microsecond,
	}
	for i := range m.known {
		m.known[i] = tenure{value{topology.Stamp(in.Uint()), in.Uint()}, topology.Stamp(in.Uint())}
	}
	m.wall, m.otherWall, m.sealed, m.forgetful = in.Int(), in.Int(), in.Bool(), in.Bool()
	if in.Len() > 0 {
		m.period, m.untilDeparture = time.Duration(in.Int())*time.Microsecond, time.Duration(in.Int())*time.Microsecond
	}
	return m, in.Err()
}
