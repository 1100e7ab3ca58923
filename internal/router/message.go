package router

import (
	"time"

	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// messageKind is the first byte of a message. The id of a call follows it.
type messageKind uint8

const (
	kindRead messageKind = iota + 1
	kindWrite
	kindReply
	// kindProbe asks whether a node is alive, and whether it is working on a call.
	kindProbe
	// kindAlive answers a probe.
	kindAlive
	// kindCancel says that nobody waits for a read any more.
	kindCancel
)

func appendHeader(dst []byte, kind messageKind, id uint64) []byte {
	return wire.AppendFixed(append(dst, byte(kind)), id)
}

// task says what a read does with the data that it finds.
type task uint8

const (
	// taskQuery runs a fragment.
	taskQuery task = iota
	// taskSettle compares readings with those that are stored.
	taskSettle
	// taskDecision looks up the record of a request to change rows.
	taskDecision
)

// query is the part of a read that is the same for every node.
type query struct {
	task           task
	ordered, heavy bool
	// depth is the number of relays that the read has passed.
	depth  uint8
	stamp  topology.Stamp
	cutoff int64
	// extent runs from the first key of the whole read to its last.
	extent         keys.Span
	fragment, args []byte
}

// piece is a span that the asker believes to lie in one range.
type piece struct {
	span keys.Span
	// generation is that of the asker's description of the range.
	generation uint64
}

// readRequest asks one node for its share of a read.
type readRequest struct {
	query
	// relay asks the node to have the pieces read wherever they are.
	relay bool
	// age and long describe the client's request.
	age  time.Duration
	long bool
	// park is how long to wait for replicas that have not closed the stamp.
	park   time.Duration
	pieces []piece
}

func (m *readRequest) append(dst []byte) []byte {
	dst = wire.AppendInt(wire.AppendInt(append(dst, byte(m.task), m.depth), int64(m.age)), int64(m.park))
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, m.ordered), m.heavy), m.relay)
	dst = wire.AppendBool(dst, m.long)
	dst = keys.AppendSpan(wire.AppendInt(wire.AppendUint(dst, m.stamp), m.cutoff), m.extent)
	dst = wire.AppendBytes(wire.AppendBytes(dst, m.fragment), m.args)
	dst = wire.AppendUint(dst, len(m.pieces))
	for _, asked := range m.pieces {
		dst = wire.AppendUint(keys.AppendSpan(dst, asked.span), asked.generation)
	}
	return dst
}

func (m *readRequest) decode(body []byte) error {
	in := wire.NewReader(body)
	m.task, m.depth = task(in.Byte()), in.Byte()
	m.age, m.park = time.Duration(in.Int()), time.Duration(in.Int())
	m.ordered, m.heavy, m.relay, m.long = in.Bool(), in.Bool(), in.Bool(), in.Bool()
	m.stamp, m.cutoff, m.extent = topology.Stamp(in.Uint()), in.Int(), keys.ReadSpan(&in)
	m.fragment, m.args = in.Bytes(), in.Bytes()
	m.pieces = make([]piece, in.Count())
	for i := range m.pieces {
		m.pieces[i] = piece{span: keys.ReadSpan(&in), generation: in.Uint()}
	}
	return in.Err()
}

// part is one partial result, and the keys that it covers.
type part struct {
	spans  []keys.Span
	result []byte
}

// refusal names keys that a node could not serve.
type refusal struct {
	span keys.Span
	// lasting is the reason if asking the node again soon will not help. It is nil
	// if the node is merely behind, or does not hold the keys.
	lasting *sqlstate.Error
}

// hint is a description of a range that may be newer than the asker's.
type hint struct {
	described *topology.Range
	leader    topology.NodeID
}

// readReply answers a readRequest. Keys that it neither covers nor refuses did
// not fit, and may be asked of the same node again.
type readReply struct {
	// failure is the query's own error, which any replica would give.
	failure  *sqlstate.Error
	parts    []part
	refusals []refusal
	hints    []hint
	// work is how long the read itself took.
	work time.Duration
	// busy is the share of its cores that the node spends on reads, in 255ths.
	busy uint8
	// backlog is how long a light read would now wait at the node. rest is how long the
	// asker is to send it none.
	backlog, rest time.Duration
	// relayed is the number of other nodes that a relay asked.
	relayed int
}

func (m *readReply) append(dst []byte) []byte {
	dst = appendHints(appendError(dst, m.failure), m.hints)
	dst = wire.AppendUint(append(wire.AppendInt(dst, int64(m.work)), m.busy), m.relayed)
	dst = wire.AppendInt(wire.AppendInt(dst, int64(m.backlog)), int64(m.rest))
	dst = wire.AppendUint(dst, len(m.refusals))
	for _, refused := range m.refusals {
		dst = appendError(keys.AppendSpan(dst, refused.span), refused.lasting)
	}
	dst = wire.AppendUint(dst, len(m.parts))
	for _, served := range m.parts {
		dst = wire.AppendUint(dst, len(served.spans))
		for _, span := range served.spans {
			dst = keys.AppendSpan(dst, span)
		}
		dst = wire.AppendBytes(dst, served.result)
	}
	return dst
}

func (m *readReply) decode(body []byte) error {
	in := wire.NewReader(body)
	m.failure, m.hints = readError(&in), readHints(&in)
	m.work, m.busy, m.relayed = time.Duration(in.Int()), in.Byte(), int(in.Uint())
	m.backlog, m.rest = time.Duration(in.Int()), time.Duration(in.Int())
	m.refusals = make([]refusal, in.Count())
	for i := range m.refusals {
		m.refusals[i] = refusal{span: keys.ReadSpan(&in), lasting: readError(&in)}
	}
	m.parts = make([]part, in.Count())
	for i := range m.parts {
		spans := make([]keys.Span, in.Count())
		for j := range spans {
			spans[j] = keys.ReadSpan(&in)
		}
		m.parts[i] = part{spans: spans, result: in.Bytes()}
	}
	return in.Err()
}

// writeRequest asks a range's leader to log a command. The command follows it.
type writeRequest struct {
	// piece holds every key that the command touches.
	piece
	floor topology.Stamp
	// urgent asks for an entry at once, instead of at the range's next tick.
	urgent bool
	// count is the number of readings or rows in the command.
	count int
}

func (m *writeRequest) append(dst []byte) []byte {
	dst = wire.AppendUint(keys.AppendSpan(dst, m.span), m.generation)
	return wire.AppendUint(wire.AppendBool(wire.AppendUint(dst, m.floor), m.urgent), m.count)
}

func (m *writeRequest) decode(body []byte) (command []byte, err error) {
	in := wire.NewReader(body)
	m.span, m.generation = keys.ReadSpan(&in), in.Uint()
	m.floor, m.urgent, m.count = topology.Stamp(in.Uint()), in.Bool(), int(in.Uint())
	return in.Take(in.Len()), in.Err()
}

// writeOutcome is what became of a command.
type writeOutcome uint8

const (
	writeApplied writeOutcome = iota
	// writeRefused means that the command was not logged, and never will be.
	writeRefused
	writeUnknown
)

// writeReply answers a writeRequest.
type writeReply struct {
	outcome writeOutcome
	// reason says why the command was refused, unless it only came to the wrong node.
	reason *sqlstate.Error
	hints  []hint
	stamp  topology.Stamp
	result []byte
}

func (m *writeReply) append(dst []byte) []byte {
	dst = appendHints(appendError(append(dst, byte(m.outcome)), m.reason), m.hints)
	return wire.AppendBytes(wire.AppendUint(dst, m.stamp), m.result)
}

func (m *writeReply) decode(body []byte) error {
	in := wire.NewReader(body)
	m.outcome, m.reason, m.hints = writeOutcome(in.Byte()), readError(&in), readHints(&in)
	m.stamp, m.result = topology.Stamp(in.Uint()), in.Bytes()
	return in.Err()
}

func appendHints(dst []byte, hints []hint) []byte {
	dst = wire.AppendUint(dst, len(hints))
	for _, h := range hints {
		dst = wire.AppendUint(h.described.Append(dst), h.leader)
	}
	return dst
}

func readHints(in *wire.Reader) []hint {
	hints := make([]hint, in.Count())
	for i := range hints {
		hints[i] = hint{described: topology.ReadRange(in), leader: topology.NodeID(in.Uint())}
	}
	return hints
}

func appendError(dst []byte, err *sqlstate.Error) []byte {
	if dst = wire.AppendBool(dst, err != nil); err == nil {
		return dst
	}
	return err.Append(dst)
}

func readError(in *wire.Reader) *sqlstate.Error {
	if !in.Bool() {
		return nil
	}
	return sqlstate.Read(in)
}
