package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"shoal/internal/contract/backend"
)

// A reading whose sensor, time or status is in doubt is neither guessed at nor dropped: the cluster is asked to keep it as rejected.
// In a batch, its line starts with as many spaces as its reason's number. Line protocol ignores those, and they stay with it wherever it waits.

type doubtReason uint8

const (
	notInDoubt doubtReason = iota
	doubtfulName
	doubtfulTime
	doubtfulStatus
	// unreadable marks the lines that keep a whole message: see unreadable.go.
	unreadable
	doubtReasons
)

var rejectReasons = [doubtReasons]backend.RejectReason{
	doubtfulName: backend.RejectedDoubtfulName, doubtfulTime: backend.RejectedDoubtfulTime,
	doubtfulStatus: backend.RejectedDoubtfulStatus, unreadable: backend.RejectedUnreadable,
}

func (r doubtReason) appendMark(lines []byte) []byte { return append(lines, "    "[:r]...) }

// MarkDoubtfulName starts a line whose readings are to be kept as rejected for that reason.
func MarkDoubtfulName(lines []byte) []byte { return doubtfulName.appendMark(lines) }

// IsSetAside reports whether an entry has a mark.
func (b *Batch) IsSetAside(entry Span) bool { return reasonOf(b.Text(entry)) != notInDoubt }

// DoubtTimes marks some entries that have none, and are in order.
func (b *Batch) DoubtTimes(entries []Span) {
	if len(entries) == 0 {
		return
	}
	var marked []byte
	from := 0
	for _, entry := range entries {
		marked, from = doubtfulTime.appendMark(append(marked, b.Lines[from:entry.From]...)), entry.From
	}
	b.Lines = append(marked, b.Lines[from:]...)
	moved := func(at int) int {
		before, _ := slices.BinarySearchFunc(entries, Span{From: at}, compareSpans)
		return at + before*int(doubtfulTime)
	}
	for i, d := range b.Deliveries {
		b.Deliveries[i].Span = Span{moved(d.From), moved(d.To)}
	}
}

// path is where lines with the mark are posted. A node that is yet to be upgraded may know only the reason "repeat".
func (r doubtReason) path() string {
	if r == notInDoubt {
		return writePath
	}
	return repeatPath + "&reject=" + url.QueryEscape(string(rejectReasons[r]))
}

func reasonOf(entry []byte) doubtReason {
	return doubtReason(len(entry) - len(bytes.TrimLeft(entry, " ")))
}

// mayHaveDoubts is false only for lines that have no mark.
func mayHaveDoubts(lines []byte) bool {
	return bytes.HasPrefix(lines, []byte(" ")) || bytes.Contains(lines, []byte("\n "))
}

// doubt is why some readings are set aside. Its cause names the flag that settles it.
type doubt struct {
	reason     doubtReason
	key, cause string
}

var doubtOfStamp = &doubt{doubtfulTime, "timestamp", "a reading has no time, and its record has no timestamp in milliseconds since 2001; mend the producer, or name the time's key with --key ts=KEY"}

func (d *doubt) isOfName() bool { return d != nil && d.reason == doubtfulName }

func newDoubt(reason doubtReason, key, format string, args ...any) *doubt {
	return &doubt{reason, key, fmt.Sprintf(format, append([]any{key}, args...)...)}
}

// notedDoubts keeps a stream that is in doubt from filling the refused lines. It counts the records of each key and reason in the minute from since.
type notedDoubts struct {
	since int64
	keys  map[doubt]int
}

// note records the cause of a message's doubt, which may be nil.
func (n *notedDoubts) note(out *Batch, m *Message, d *doubt) {
	const mostKeys, mostOfEach = 100, 5
	if d == nil {
		return
	}
	if n.keys == nil || time.Duration(m.Arrived-n.since) > time.Minute {
		*n = notedDoubts{m.Arrived, map[doubt]int{}}
	}
	if kind := (doubt{reason: d.reason, key: fmt.Sprintf("%.100s", d.key)}); n.keys[kind] < mostOfEach && len(n.keys) < mostKeys {
		n.keys[kind]++
		out.Record(m.Topic, m.Payload, errors.New(string(rejectReasons[d.reason])+", kept in rejected_readings: "+d.cause))
	}
}
