package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"sort"
	"strconv"
	"sync/atomic"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
	"shoal/internal/values/topology"
)

// BatchBytes is where a batch ends, unless one message is larger. No message may take it far past mostBatchBytes.
const BatchBytes, mostBatchBytes = 4 << 20, 1 << 30

var errOverfull = fmt.Errorf("the message makes over %d MiB of line protocol", mostBatchBytes>>20)

// Batch is what some consecutive messages hold.
type Batch struct {
	Lines      []byte
	Refused    []ingest.Refusal
	Deliveries []Delivery
	// Counts has the messages, and those that were missed. refusedBytes is the size of refused.
	Counts       Counts
	refusedBytes int
	// lastRefusal is the cause of the last, and untimed counts those for ErrRetained.
	lastRefusal string
	untimed     int64
}

// Delivery is a message that the broker keeps until it is acknowledged.
type Delivery struct {
	Span
	PacketID uint16
	// IsKept is false if leaving it with the broker would save nothing more. IsOwed is false once its connection has ended.
	IsKept, IsOwed bool
	// HeldSince, unless it is 0, is the stamp since which an earlier reader may have saved it.
	HeldSince topology.Stamp
	// isKeptWhole says that the cluster has its lines as text, and the broker no longer.
	isKeptWhole bool
	// doubtful, unless it is 0, is the time of its lines that may repeat another message's.
	Doubtful int64
	// Untimed, unless it is 0, is the time of its lines to which another reader would give another.
	Untimed  int64
	Receipts Receipts
	// Withdrawn, unless it is nil, is set once the message has passed to another reader.
	Withdrawn *atomic.Bool
}

func (d Delivery) isWithdrawn() bool { return d.Withdrawn != nil && d.Withdrawn.Load() }

// AnyTime makes all of a delivery's lines doubtful.
const AnyTime = -1

// Span is some whole entries of a batch's lines.
type Span struct{ From, To int }

func compareSpans(a, b Span) int { return a.From - b.From }

// Leftover is an entry that is not saved yet. If it cannot be saved as it is, the lines of instead take its place.
type Leftover struct {
	Span
	instead []byte
}

// Size is about the bytes that it holds.
func (b *Batch) Size() int {
	return len(b.Lines) + b.refusedBytes + 24*len(b.Deliveries)
}

// CheckRoom fails once a message has made too many lines.
func (b *Batch) CheckRoom() error {
	if len(b.Lines) > mostBatchBytes {
		return errOverfull
	}
	return nil
}

// Refuse notes what cannot be read of a message, which KeepWhole must then keep. Past what a node would record, it only counts.
func (b *Batch) Refuse(topic string, text []byte, cause error) {
	b.Counts.Refused, b.lastRefusal = b.Counts.Refused+1, fmt.Sprintf("%.500v", cause)
	if errors.Is(cause, ErrRetained) {
		b.untimed++
	}
	b.Record(topic, text, cause)
}

// Record is Refuse for a note, which counts as no refusal.
func (b *Batch) Record(topic string, text []byte, cause error) {
	if len(b.Refused) < lineproto.MaxBadLines {
		r := ingest.Refusal{Reason: fmt.Sprintf("%.200s: %.500v", topic, cause), Text: lineproto.Storable(text, ingest.KeptLineBytes)}
		b.Refused, b.refusedBytes = append(b.Refused, r), b.refusedBytes+len(r.Reason)+len(r.Text)
	}
}

// Add copies in another batch.
func (b *Batch) Add(other *Batch) {
	b.addDeliveries(other)
	b.Lines, b.Refused = append(b.Lines, other.Lines...), append(b.Refused, other.Refused...)
	b.Refused, b.refusedBytes = b.Refused[:min(len(b.Refused), lineproto.MaxBadLines)], b.refusedBytes+other.refusedBytes
	b.Counts.add(other.Counts)
}

// followedBy returns the lines and deliveries of two batches. Neither may be used again.
func (b *Batch) followedBy(next *Batch) *Batch {
	if len(b.Lines) == 0 {
		return next
	}
	b.addDeliveries(next)
	return &Batch{Lines: append(b.Lines, next.Lines...), Deliveries: b.Deliveries}
}

// addDeliveries comes before the adding of another batch's lines.
func (b *Batch) addDeliveries(next *Batch) {
	for _, d := range next.Deliveries {
		d.From, d.To = d.From+len(b.Lines), d.To+len(b.Lines)
		b.Deliveries = append(b.Deliveries, d)
	}
}

// withoutWithdrawn returns the lines and deliveries that are still this reader's.
func (b *Batch) withoutWithdrawn() *Batch {
	left, from := new(Batch), 0
	for _, d := range b.Deliveries {
		if left.Lines, from = append(left.Lines, b.Lines[from:d.From]...), d.To; !d.isWithdrawn() {
			start := len(left.Lines)
			left.Lines = append(left.Lines, b.Text(d.Span)...)
			d.Span = Span{start, len(left.Lines)}
			left.Deliveries = append(left.Deliveries, d)
		}
	}
	left.Lines = append(left.Lines, b.Lines[from:]...)
	return left
}

// Entries returns each of its lines. One can have line breaks in its strings.
func (b *Batch) Entries() []Span { return b.EntriesOf(Span{0, len(b.Lines)}) }

// EntriesOf is Entries for some of them.
func (b *Batch) EntriesOf(some Span) (entries []Span) {
	for from := some.From; from < some.To; {
		length, _ := lineproto.EntryLength(b.Lines[from:])
		entries, from = append(entries, Span{from, from + length}), from+length
	}
	return entries
}

// Text returns that of some entries.
func (b *Batch) Text(of Span) []byte { return b.Lines[of.From:of.To] }

func (b *Batch) textOf(left Leftover) []byte {
	if left.instead != nil {
		return left.instead
	}
	return b.Text(left.Span)
}

// isKept reports whether the broker keeps an entry's message until it is acknowledged.
func (b *Batch) isKept(entry Span) bool {
	at := sort.Search(len(b.Deliveries), func(i int) bool { return b.Deliveries[i].To >= entry.To })
	return at < len(b.Deliveries) && b.Deliveries[at].From <= entry.From && b.Deliveries[at].IsKept
}

// TimeOf returns that of the last of some entries, or 0 if there are none.
func (b *Batch) TimeOf(entries Span) int64 {
	text := b.Text(entries)
	if len(text) == 0 {
		return 0
	}
	nanos, _ := strconv.ParseInt(string(text[bytes.LastIndexByte(text, ' ')+1:len(text)-1]), 10, 64) // appendTime has ended each.
	return nanos
}

// SetTime replaces an entry's by one with as many digits.
func (b *Batch) SetTime(entry Span, nanos int64) {
	text := b.Text(entry)
	digits := text[bytes.LastIndexByte(text, ' ')+1 : len(text)-1]
	strconv.AppendInt(digits[:0:len(digits)], nanos, 10)
}

// KeepOnly takes back the entries from some offset on, but for those of one time.
func (b *Batch) KeepOnly(from int, nanos int64) {
	for _, entry := range b.EntriesOf(Span{from, len(b.Lines)}) {
		if b.TimeOf(entry) == nanos {
			from += copy(b.Lines[from:], b.Text(entry))
		}
	}
	b.Lines = b.Lines[:from]
}

// Without returns the ids of the messages that are saved once all entries are but some, which are in order, and a batch of those.
func (b *Batch) Without(deferred []Leftover) (saved []uint16, waiting Batch) {
	isWaiting := map[uint16]bool{}
	moveUpTo := func(end int) int {
		for ; len(deferred) > 0 && deferred[0].To <= end; deferred = deferred[1:] {
			waiting.Lines = append(waiting.Lines, b.textOf(deferred[0])...)
		}
		return len(waiting.Lines)
	}
	for _, d := range b.Deliveries {
		d.Span = Span{moveUpTo(d.From), moveUpTo(d.To)}
		switch {
		// A broker would take the acknowledgement of a later message with the same id for that of the one which waits.
		case d.From < d.To, d.IsOwed && isWaiting[d.PacketID]:
			waiting.Deliveries, isWaiting[d.PacketID] = append(waiting.Deliveries, d), true
		case d.IsOwed:
			saved = append(saved, d.PacketID)
		}
	}
	moveUpTo(len(b.Lines))
	return saved, waiting
}
