package mqtt

import (
	"bytes"
	"fmt"
	"strconv"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
)

// batchBytes is where a batch ends, unless one message is larger. No message may take it far past mostBatchBytes.
const batchBytes, mostBatchBytes = 4 << 20, 1 << 30

var errOverfull = fmt.Errorf("the message makes over %d MiB of line protocol", mostBatchBytes>>20)

// batch is what some consecutive messages hold.
type batch struct {
	lines      []byte
	refused    []ingest.Refusal
	deliveries []delivery
	// counts has the messages, and those that were missed. refusedBytes is the size of refused.
	counts       Counts
	refusedBytes int
	// unkept has the messages of QoS 0.
	unkept []trace
}

// delivery is a message that the broker keeps until it is acknowledged.
type delivery struct {
	span
	packetID uint16
	// isOwed is false once its connection has ended.
	isOwed bool
	// doubtful, unless it is 0, is the time of its lines that may repeat another message's.
	doubtful int64
}

// anyTime makes all of a delivery's lines doubtful.
const anyTime = -1

// span is some whole entries of a batch's lines.
type span struct{ from, to int }

func compareSpans(a, b span) int { return a.from - b.from }

func (b *batch) size() int {
	return len(b.lines) + b.refusedBytes + 24*(len(b.deliveries)+len(b.unkept))
}

func (b *batch) checkRoom() error {
	if len(b.lines) > mostBatchBytes {
		return errOverfull
	}
	return nil
}

// refuse keeps what cannot be read of a message. Past what a node would record, it only counts.
func (b *batch) refuse(m *message, text []byte, cause error) {
	b.counts.Refused++
	b.record(m, text, cause)
}

func (b *batch) record(m *message, text []byte, cause error) {
	if len(b.refused) < lineproto.MaxBadLines {
		r := ingest.Refusal{Reason: fmt.Sprintf("%.200s: %.500v", m.topic, cause), Text: lineproto.Storable(text, ingest.KeptLineBytes)}
		b.refused, b.refusedBytes = append(b.refused, r), b.refusedBytes+len(r.Reason)+len(r.Text)
	}
}

// followedBy returns the lines and deliveries of two batches. Neither may be used again.
func (b *batch) followedBy(next *batch) *batch {
	if len(b.lines) == 0 {
		return next
	}
	for _, d := range next.deliveries {
		d.from, d.to = d.from+len(b.lines), d.to+len(b.lines)
		b.deliveries = append(b.deliveries, d)
	}
	return &batch{lines: append(b.lines, next.lines...), deliveries: b.deliveries}
}

func (b *batch) entries() []span { return b.entriesOf(span{0, len(b.lines)}) }

func (b *batch) entriesOf(some span) (entries []span) {
	for from := some.from; from < some.to; {
		length, _ := lineproto.EntryLength(b.lines[from:])
		entries, from = append(entries, span{from, from + length}), from+length
	}
	return entries
}

func (b *batch) text(of span) []byte { return b.lines[of.from:of.to] }

// timeOf returns that of the last of some entries, or 0 if there are none.
func (b *batch) timeOf(entries span) int64 {
	text := b.text(entries)
	if len(text) == 0 {
		return 0
	}
	nanos, _ := strconv.ParseInt(string(text[bytes.LastIndexByte(text, ' ')+1:len(text)-1]), 10, 64) // appendTime has ended each.
	return nanos
}

// keepOnly takes back the entries from some offset on, but for those of one time.
func (b *batch) keepOnly(from int, nanos int64) {
	for _, entry := range b.entriesOf(span{from, len(b.lines)}) {
		if b.timeOf(entry) == nanos {
			from += copy(b.lines[from:], b.text(entry))
		}
	}
	b.lines = b.lines[:from]
}

// without returns the ids of the messages that are saved once all entries are but some, which are in order, and a batch of those.
func (b *batch) without(deferred []span) (saved []uint16, waiting batch) {
	isWaiting := map[uint16]bool{}
	moveUpTo := func(end int) int {
		for ; len(deferred) > 0 && deferred[0].to <= end; deferred = deferred[1:] {
			waiting.lines = append(waiting.lines, b.text(deferred[0])...)
		}
		return len(waiting.lines)
	}
	for _, d := range b.deliveries {
		d.span = span{moveUpTo(d.from), moveUpTo(d.to)}
		switch {
		// A broker would take the acknowledgement of a later message with the same id for that of the one which waits.
		case d.from < d.to, d.isOwed && isWaiting[d.packetID]:
			waiting.deliveries, isWaiting[d.packetID] = append(waiting.deliveries, d), true
		case d.isOwed:
			saved = append(saved, d.packetID)
		}
	}
	moveUpTo(len(b.lines))
	return saved, waiting
}
