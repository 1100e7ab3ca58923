// Package protocol has the messages that routers exchange, and sends them.
//
// A decoded message aliases the bytes that it came in. docs/internals/formats/peer.md has the layout.
package protocol

import (
	"cmp"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/clock"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Kind is the first byte of a message. The id of a call follows it.
type Kind uint8

// The kinds of message.
const (
	KindRead Kind = iota + 1
	KindWrite
	KindReply
	// KindProbe asks whether a node is alive, and whether it is working on a call.
	KindProbe
	// KindAlive answers a probe.
	KindAlive
	// KindCancel says that nobody waits for a read or an offer any more.
	KindCancel
	// KindOffer announces a large command, and needs version.V8. It is refused by a reply, or else KindInvite asks for
	// the command, which then comes as a KindWrite of the same call.
	KindOffer
	KindInvite
)

// AppendHeader starts a message.
func AppendHeader(dst []byte, kind Kind, id uint64) []byte {
	return wire.AppendFixed(append(dst, byte(kind)), id)
}

// Progress is what a node that is probed says of a call.
type Progress uint8

const (
	// CallTaken means that the node is working on the call.
	CallTaken Progress = iota
	// CallUnknown means that the node is not working on the call.
	CallUnknown
	// CallLong means that it has worked on the call for LongWork.
	CallLong
)

// Task says what a read does with the data that it finds.
type Task uint8

const (
	// TaskQuery runs a fragment.
	TaskQuery Task = iota
	// TaskSettleSealed is TaskSettle for a cluster below version.V7. It also looks up in their segments the repeats that memory has.
	TaskSettleSealed
	// TaskDecision looks up the record of a request to change rows.
	TaskDecision
	// TaskLocate finds the tombstones that would delete some readings.
	TaskLocate
	// TaskLastCorrections finds when each table last had a deletion or a backfill.
	TaskLastCorrections
	// TaskPing reads nothing. Its answer shows that a range has closed the stamp.
	TaskPing
	// TaskPending finds the stamps of the records that are pending.
	TaskPending
	// TaskExportLines lists the lines of a table.
	TaskExportLines
	// TaskExport reads a page of one.
	TaskExport
	// TaskClassic finds the sensors whose stored statuses are OPC DA's. It needs cluster version 7.
	TaskClassic Task = 76
	// TaskDeviceCodes is TaskClassic, and also says what the other statuses of their devices show. It needs version.V8.
	TaskDeviceCodes Task = 115
	// TaskNewestTime finds the latest time at which a table has had a reading. It needs version.V8.
	TaskNewestTime Task = 80
	// TaskReceipts finds the times at which some texts are stored. It needs version.V8.
	TaskReceipts Task = 120
	// TaskSettle compares readings with those that are stored. It needs version.V7.
	TaskSettle Task = 72
)

// Query is the part of a read that is the same for every node.
type Query struct {
	Task           Task
	Ordered, Heavy bool
	// Window is that of a backend.Read.
	Window time.Duration
	// User is whom the read is for, and Worked what its statement has cost so far.
	User   string
	Worked time.Duration
	// Cost is the same for queries that should cost the same, or 0.
	Cost cpu.CostKey
	// Costly says that the query is, over all its parts, or that its like have been.
	Costly bool
	// Begun is that of admission.Work. It needs version.V7, and is a last byte that is sent only if it is set.
	Begun bool
	// Depth is the number of relays that the read has passed.
	Depth uint8
	// Stamp is 0 if a relay is to read the clock.
	Stamp topology.Stamp
	// Extent runs from the first key of the whole read to its last.
	Extent         keys.Span
	Fragment, Args []byte
}

// Piece is a span that the asker believes to lie in one range.
type Piece struct {
	Span keys.Span
	// Generation is that of the asker's description of the range.
	Generation uint64
}

// ReadRequest asks one node for its share of a read.
type ReadRequest struct {
	Query
	// Relay asks the node to have the pieces read wherever they are.
	Relay bool
	// Age and long describe the client's request.
	Age  time.Duration
	Long bool
	// Park is how long to wait for replicas that have not closed the stamp.
	Park   time.Duration
	Pieces []Piece
}

// Append encodes the message.
func (m *ReadRequest) Append(dst []byte) []byte {
	dst = wire.AppendInt(wire.AppendInt(append(dst, byte(m.Task), m.Depth), int64(m.Age)), int64(m.Park))
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, m.Ordered), m.Heavy), m.Relay)
	dst = wire.AppendInt(dst, int64(m.Window))
	dst = wire.AppendInt(wire.AppendBytes(wire.AppendBool(wire.AppendBool(dst, m.Long), m.Costly), m.User), int64(m.Worked))
	dst = keys.AppendSpan(wire.AppendUint(wire.AppendUint(dst, m.Cost), m.Stamp), m.Extent)
	dst = wire.AppendBytes(wire.AppendBytes(dst, m.Fragment), m.Args)
	dst = wire.AppendUint(dst, len(m.Pieces))
	for _, asked := range m.Pieces {
		dst = wire.AppendUint(keys.AppendSpan(dst, asked.Span), asked.Generation)
	}
	if m.Begun {
		dst = wire.AppendBool(dst, true)
	}
	return dst
}

// Decode reads what Append wrote.
func (m *ReadRequest) Decode(body []byte) error {
	in := wire.NewReader(body)
	m.Task, m.Depth = Task(in.Byte()), in.Byte()
	m.Age, m.Park = time.Duration(in.Int()), time.Duration(in.Int())
	m.Ordered, m.Heavy, m.Relay, m.Window, m.Long, m.Costly = in.Bool(), in.Bool(), in.Bool(), time.Duration(in.Int()), in.Bool(), in.Bool()
	m.User, m.Worked, m.Cost = in.Text(), time.Duration(in.Int()), cpu.CostKey(in.Uint())
	m.Stamp, m.Extent = topology.Stamp(in.Uint()), keys.ReadSpan(&in)
	m.Fragment, m.Args = in.Bytes(), in.Bytes()
	m.Pieces = make([]Piece, in.Count())
	for i := range m.Pieces {
		m.Pieces[i] = Piece{Span: keys.ReadSpan(&in), Generation: in.Uint()}
	}
	m.Begun = in.Len() > 0 && in.Bool()
	return in.Err()
}

// Part is one partial result, and the keys that it covers.
type Part struct {
	Spans  []keys.Span
	Result []byte
}

// Refusal names keys that a node could not serve.
type Refusal struct {
	Span keys.Span
	// Lasting is the reason if asking the node again soon will not help. It is nil
	// if the node is merely behind, or does not hold the keys.
	Lasting *sqlstate.Error
	Absence Absence
}

// Absence says why a node is no part of a majority for some keys.
type Absence uint8

const (
	// Present means that it may be part of one.
	Present Absence = iota
	// Stranded means that its replica is unsound, lacks history, or has long heard from no majority.
	Stranded
	// NoReplica means that it holds none. It may have lost one, or the range may have moved.
	NoReplica
)

// ErrCutOff is the refusal of a relay that has briefly heard from nobody, so that another is asked
// in time. It does not show that a majority is missing, and never reaches a client.
var ErrCutOff = sqlstate.Errorf(pgerrcode.ConnectionFailure, "the relay gets no answer")

// Hint is a description of a range that may be newer than the asker's.
type Hint struct {
	Described *topology.Range
	Leader    topology.NodeID
}

// ReadReply answers a ReadRequest. Keys that it neither covers nor refuses did
// not fit, and may be asked of the same node again.
type ReadReply struct {
	// Failure is the query's own error, which any replica would give.
	Failure  *sqlstate.Error
	Parts    []Part
	Refusals []Refusal
	Hints    []Hint
	// Work is how long the read itself took.
	Work time.Duration
	// Busy is the share of its cores that the node spends on reads, in 255ths.
	Busy uint8
	// Backlog is how long a light read would now wait at the node.
	Backlog time.Duration
	// Waited is how long the node held the read for others: for a range to close the stamp,
	// or as a relay.
	Waited time.Duration
	// Waits says where the time went that was not Work.
	Waits waits.Times
	// Relayed is the number of other nodes that a relay asked, for so many Ranges.
	Relayed, Ranges int
	// Reading is what a relay read from the clock, without its SafeWall, if the query had no stamp. Its Wall is that of the reply.
	Reading clock.Reading
}

// Append encodes the message.
func (m *ReadReply) Append(dst []byte) []byte {
	dst = appendHints(appendError(dst, m.Failure), m.Hints)
	dst = wire.AppendUint(append(wire.AppendInt(dst, int64(m.Work)), m.Busy), m.Relayed)
	dst = wire.AppendInt(wire.AppendInt(dst, int64(m.Backlog)), int64(m.Waited))
	dst = wire.AppendUint(wire.AppendUint(dst, m.Ranges), m.Reading.Stamp)
	dst = wire.AppendInt(wire.AppendUint(dst, m.Reading.Version), m.Reading.Wall)
	for _, waited := range m.Waits {
		dst = wire.AppendUint(dst, uint64(waited.Microseconds()))
	}
	dst = wire.AppendUint(dst, len(m.Refusals))
	for _, refused := range m.Refusals {
		dst = append(appendError(keys.AppendSpan(dst, refused.Span), refused.Lasting), byte(refused.Absence))
	}
	dst = wire.AppendUint(dst, len(m.Parts))
	for _, served := range m.Parts {
		dst = wire.AppendUint(dst, len(served.Spans))
		for _, span := range served.Spans {
			dst = keys.AppendSpan(dst, span)
		}
		dst = wire.AppendBytes(dst, served.Result)
	}
	return dst
}

// Decode reads what Append wrote.
func (m *ReadReply) Decode(body []byte) error {
	in := wire.NewReader(body)
	m.Failure, m.Hints = readError(&in), readHints(&in)
	m.Work, m.Busy, m.Relayed = time.Duration(in.Int()), in.Byte(), int(in.Uint())
	m.Backlog, m.Waited, m.Ranges = time.Duration(in.Int()), time.Duration(in.Int()), int(in.Uint())
	m.Reading = clock.Reading{Stamp: topology.Stamp(in.Uint()), Version: in.Uint(), Wall: in.Int()}
	for kind := range m.Waits {
		m.Waits[kind] = time.Duration(in.Uint()) * time.Microsecond
	}
	m.Refusals = make([]Refusal, in.Count())
	for i := range m.Refusals {
		m.Refusals[i] = Refusal{Span: keys.ReadSpan(&in), Lasting: readError(&in), Absence: Absence(in.Byte())}
	}
	m.Parts = make([]Part, in.Count())
	for i := range m.Parts {
		spans := make([]keys.Span, in.Count())
		for j := range spans {
			spans[j] = keys.ReadSpan(&in)
		}
		m.Parts[i] = Part{Spans: spans, Result: in.Bytes()}
	}
	return in.Err()
}

// WriteRequest asks a range's leader to log a command. The command follows it.
type WriteRequest struct {
	// Piece holds every key that the command touches.
	Piece
	Floor topology.Stamp
	// Urgent asks for an entry at once, instead of at the range's next beat.
	Urgent bool
	// Patient lets the command wait for the beat even if the range is not read.
	Patient bool
	// Interim marks one of many steps, whose writer does not wait for it to be visible.
	Interim bool
	// KeepsPlace asks for a place in the queues of the command's rows.
	KeepsPlace bool
	// Hold, unless it is 0, is how long the leader keeps a Write for older readings to come.
	Hold time.Duration
	// Count is the number of readings or rows in the command.
	Count int
	// Relay asks a server to find the leader. The others describe the client's request, as gather.Write does.
	Relay, Long, Large, Bulk bool
	Age                      time.Duration
}

// Append encodes the message.
func (m *WriteRequest) Append(dst []byte) []byte {
	dst = wire.AppendUint(keys.AppendSpan(dst, m.Span), m.Generation)
	dst = wire.AppendInt(wire.AppendBool(wire.AppendBool(dst, m.Relay), m.Long), int64(m.Age))
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, m.Large), m.Bulk), m.KeepsPlace)
	dst = wire.AppendBool(wire.AppendInt(dst, int64(m.Hold)), m.Patient)
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(wire.AppendUint(dst, m.Floor), m.Urgent), m.Interim), m.Count)
}

// Decode reads what Append wrote.
func (m *WriteRequest) Decode(body []byte) (command []byte, err error) {
	in := wire.NewReader(body)
	m.Span, m.Generation = keys.ReadSpan(&in), in.Uint()
	m.Relay, m.Long, m.Age = in.Bool(), in.Bool(), time.Duration(in.Int())
	m.Large, m.Bulk, m.KeepsPlace = in.Bool(), in.Bool(), in.Bool()
	m.Hold, m.Patient = time.Duration(in.Int()), in.Bool()
	m.Floor, m.Urgent, m.Interim, m.Count = topology.Stamp(in.Uint()), in.Bool(), in.Bool(), int(in.Uint())
	return in.Take(in.Len()), in.Err()
}

// OfferBytes is the size from which a command is offered before it is sent.
const OfferBytes = 16 << 10

// Offer is a WriteRequest with the length of its command in place of that.
type Offer struct {
	WriteRequest
	Bytes int
}

// Append encodes the message.
func (m *Offer) Append(dst []byte) []byte {
	return wire.AppendUint(m.WriteRequest.Append(dst), m.Bytes)
}

// Decode reads what Append wrote.
func (m *Offer) Decode(body []byte) error {
	rest, err := m.WriteRequest.Decode(body)
	in := wire.NewReader(rest)
	m.Bytes = int(in.Uint())
	return cmp.Or(err, in.Err())
}

// WriteOutcome is what became of a command.
type WriteOutcome uint8

// The outcomes of a command.
const (
	WriteApplied WriteOutcome = iota
	// WriteRefused means that the command was not logged, and never will be.
	WriteRefused
	WriteUnknown
)

// WriteReply answers a WriteRequest.
type WriteReply struct {
	Outcome WriteOutcome
	// Reason says why the command was refused, unless it only came to the wrong node.
	Reason *sqlstate.Error
	Hints  []Hint
	Stamp  topology.Stamp
	Result []byte
	// Doubtful means that a server has sent a copy of the command whose outcome it does not know.
	Doubtful bool
	// Visible means that a server has seen the clock reach Stamp. The catalog of that stamp is no newer than Version.
	Visible bool
	Version uint64
	Absence Absence
	// HasRoom says that a command as large may come without an offer. It needs version.V8, and is a last byte that is sent only if it is set.
	HasRoom bool
}

// Append encodes the message.
func (m *WriteReply) Append(dst []byte) []byte {
	dst = appendHints(appendError(append(dst, byte(m.Outcome)), m.Reason), m.Hints)
	dst = wire.AppendUint(wire.AppendBytes(wire.AppendUint(dst, m.Stamp), m.Result), m.Version)
	dst = append(wire.AppendBool(wire.AppendBool(dst, m.Doubtful), m.Visible), byte(m.Absence))
	if m.HasRoom {
		dst = wire.AppendBool(dst, true)
	}
	return dst
}

// Decode reads what Append wrote.
func (m *WriteReply) Decode(body []byte) error {
	in := wire.NewReader(body)
	m.Outcome, m.Reason, m.Hints = WriteOutcome(in.Byte()), readError(&in), readHints(&in)
	m.Stamp, m.Result, m.Version = topology.Stamp(in.Uint()), in.Bytes(), in.Uint()
	m.Doubtful, m.Visible, m.Absence = in.Bool(), in.Bool(), Absence(in.Byte())
	m.HasRoom = in.Len() > 0 && in.Bool()
	return in.Err()
}

func appendHints(dst []byte, hints []Hint) []byte {
	dst = wire.AppendUint(dst, len(hints))
	for _, h := range hints {
		dst = wire.AppendUint(h.Described.Append(dst), h.Leader)
	}
	return dst
}

func readHints(in *wire.Reader) []Hint {
	hints := make([]Hint, in.Count())
	for i := range hints {
		hints[i] = Hint{Described: topology.ReadRange(in), Leader: topology.NodeID(in.Uint())}
	}
	return hints
}

func appendError(dst []byte, err *sqlstate.Error) []byte {
	dst = wire.AppendBool(dst, err != nil)
	if err == nil {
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

// RefuseAll refuses every one of pieces.
func (m *ReadReply) RefuseAll(pieces []Piece, lasting *sqlstate.Error) {
	for _, asked := range pieces {
		m.Refusals = append(m.Refusals, Refusal{Span: asked.Span, Lasting: lasting})
	}
}

// IsFault reports whether an error is internal, or of the class of failed storage and missing majorities. Another node might not give it.
func IsFault(err *sqlstate.Error) bool { return IsInternal(err) || strings.HasPrefix(err.Code, "58") }

// IsInternal reports whether an error may be the fault of the one replica that gave it.
func IsInternal(err *sqlstate.Error) bool {
	return strings.HasPrefix(err.Code, "XX")
}
