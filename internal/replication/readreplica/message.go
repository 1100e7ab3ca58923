package readreplica

import (
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// messageKind says what a message means, and which of its fields are used.
type messageKind uint8

// From a read replica.
const (
	// kindSubscribe asks for the entries after index and term, which closes number, of a feeder that has closed
	// demand.Stamp. If that is not 0, only flag says that a snapshot will do instead. If index is 0,
	// it asks for a snapshot of the span whose digest is number: demand.Reads is then
	// how often a second the sender asks, and flag says that it has done so for a while. node is
	// a feeder that is not to be suggested, and hops counts the nodes that were asked before. A
	// payload is from release 0.5.0, and is ignored.
	kindSubscribe messageKind = iota + 1
	// kindStandby asks a voter to keep recent entries, in case the sender's feeder fails.
	kindStandby
	// kindReport brings the demand of the sender's subtree, whose last entry is index and closes number. flag says that
	// a later one came out of turn. With urgent, the sender wants marks unasked only for the next hops milliseconds.
	kindReport
	// kindPull says that the sender has index chunks of snapshot number. flag asks for the next again.
	kindPull
	// kindLeave ends a subscription.
	kindLeave
)

// From a feeder.
const (
	// kindOffer starts snapshot number, which is of the entry in payload, on a feeder that is hops
	// away from a voter.
	kindOffer messageKind = iota + 16
	// kindResume says that the entries after index follow, from a feeder that is hops away from a voter.
	kindResume
	// kindRedirect suggests node as the feeder. hops is that of the subscription. A sender that names itself can now help a late copy.
	kindRedirect
	// kindDecline says that a copy would not repay its cost, or with flag that it would be too large.
	kindDecline
	// kindGone says that the sender does not feed the receiver.
	kindGone
	// kindChunk is chunk index of snapshot number. flag marks the end, which has no payload.
	kindChunk
	// kindEntry has an entry in payload.
	kindEntry
	// kindClosed says that entry index of term closes number by now. node is the leader, and flag says that the range closes ahead.
	kindClosed
)

type message struct {
	kind    messageKind
	rangeID topology.RangeID
	// from is the sender. It is not encoded.
	from topology.NodeID

	index, term, number uint64
	node                topology.NodeID
	hops                int
	flag                bool
	// urgent goes with the messages of a snapshot that readers should wait for, and with the subscription and standby of a standing copy.
	urgent  bool
	demand  replica.Demand
	payload []byte
}

func (m *message) append(dst []byte) []byte {
	dst = wire.AppendBool(wire.AppendBool(append(dst, byte(m.kind)), m.flag), m.urgent)
	for _, v := range [...]uint64{
		uint64(m.rangeID), m.index, m.term, m.number, uint64(m.node), uint64(m.hops), m.demand.Reads, m.demand.Waits, uint64(m.demand.Stamp),
	} {
		dst = wire.AppendUint(dst, v)
	}
	return wire.AppendBytes(dst, m.payload)
}

// decodeFrame returns messages that alias the frame.
func decodeFrame(from topology.NodeID, data []byte) (messages []message, _ error) {
	in := wire.NewReader(data)
	for in.Len() > 0 {
		messages = append(messages, message{
			kind: messageKind(in.Byte()), flag: in.Bool(), urgent: in.Bool(), from: from, rangeID: topology.RangeID(in.Uint()),
			index: in.Uint(), term: in.Uint(), number: in.Uint(), node: topology.NodeID(in.Uint()), hops: int(in.Uint()),
			demand:  replica.Demand{Reads: in.Uint(), Waits: in.Uint(), Stamp: topology.Stamp(in.Uint())},
			payload: in.Bytes(),
		})
	}
	return messages, in.Err()
}

// encodeEntry leaves out the range's description if it is still the previous one, which may be nil.
func encodeEntry(e *replica.Entry, previous *topology.Range) []byte {
	size := 48
	for _, w := range e.Writes {
		size += len(w.Command) + 16
	}
	dst := wire.AppendBool(make([]byte, 0, size), e.Ahead)
	for _, v := range [...]uint64{e.Index, e.Term, uint64(e.Closed), uint64(e.Oldest), uint64(e.Leader)} {
		dst = wire.AppendUint(dst, v)
	}
	dst = e.Uncertain.Append(dst)
	var described []*topology.Range
	if previous == nil || previous.Generation != e.Range.Generation {
		described = append(append(described, e.Range), e.Pieces...)
	}
	dst = wire.AppendUint(dst, len(described))
	for _, r := range described {
		dst = r.Append(dst)
	}
	dst = wire.AppendUint(dst, len(e.Writes))
	for _, w := range e.Writes {
		dst = wire.AppendBytes(wire.AppendUint(dst, w.Stamp), w.Command)
	}
	return dst
}

// decodeEntry returns an entry that aliases data.
func decodeEntry(data []byte, previous *topology.Range) (replica.Entry, error) {
	in := wire.NewReader(data)
	e := replica.Entry{
		Ahead: in.Bool(), Index: in.Uint(), Term: in.Uint(), Closed: topology.Stamp(in.Uint()), Oldest: topology.Stamp(in.Uint()),
		Leader: topology.NodeID(in.Uint()), Uncertain: replica.ReadUncertain(&in), Range: previous,
	}
	for i := range in.Count() {
		if described := topology.ReadRange(&in); i == 0 {
			e.Range = described
		} else {
			e.Pieces = append(e.Pieces, described)
		}
	}
	for range in.Count() {
		e.Writes = append(e.Writes, replica.StampedWrite{Stamp: topology.Stamp(in.Uint()), Command: in.Bytes()})
	}
	if e.Range == nil {
		in.Fail()
	}
	return e, in.Err()
}
