package kafka

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/bridge"
)

// A reading with no time gets its record's millisecond, and the last three digits of its offset for the microsecond.
// That depends on no other record, so a replay gives the same. A change to this rule would make a replay double them.

// mostPlaces bounds the sensors that a lane remembers, at about 40 bytes each.
const microsPerMilli, mostPlaces = 1000, 1 << 19

func now() int64 { return time.Now().Truncate(time.Microsecond).UnixNano() }

// timeOf returns that of a record's readings that have none, in Unix nanoseconds, or 0 if its timestamp cannot be believed.
//
// The client multiplies the milliseconds by a million. A finer unit overflows there, and leaves a time that is hardly ever a whole millisecond.
func timeOf(record *kgo.Record) int64 {
	nanos := record.Timestamp.UnixNano()
	if nanos%int64(time.Millisecond) != 0 || record.Timestamp.Unix() < bridge.LeastUnixTime {
		return 0
	}
	return nanos + record.Offset%microsPerMilli*int64(time.Microsecond)
}

// places has the last record that gave each sensor of a partition a time, by their hash. Where the digits start again within a millisecond,
// the later reading would come before the earlier one, so it is set aside.
type places map[uint64]place

type place struct{ nanos, offset int64 }

// check takes a record's lines, which are a batch's from some offset on, and the time that it has given them.
func (p *places) check(out *bridge.Batch, from int, record *kgo.Record, nanos int64) {
	if *p == nil || len(*p) >= mostPlaces {
		*p = places{}
	}
	entries := out.EntriesOf(bridge.Span{From: from, To: len(out.Lines)})
	// Setting one aside moves those behind it.
	for i := len(entries) - 1; i >= 0; i-- {
		if out.TimeOf(entries[i]) == nanos && !out.IsSetAside(entries[i]) && !p.add(out.Text(entries[i]), record, nanos) {
			out.DoubtTime(entries[i])
		}
	}
}

// add reports whether a line's sensors come in order.
func (p *places) add(line []byte, record *kgo.Record, nanos int64) bool {
	series, _, _ := bytes.Cut(line[:lineproto.KeyLength(line)], []byte(",quality="))
	owner := xxhash.Sum64(series) + xxhash.Sum64String(record.Topic) + uint64(record.Partition)
	for field := range lineproto.FieldKeys(line) {
		if bytes.HasSuffix(field, []byte(receiptKey)) {
			continue
		}
		sensor := owner ^ xxhash.Sum64(field)
		last := (*p)[sensor]
		if isSameMilli := last.nanos/int64(time.Millisecond) == nanos/int64(time.Millisecond); isSameMilli && last.offset < record.Offset && last.nanos >= nanos {
			return false
		}
		(*p)[sensor] = place{nanos, record.Offset}
	}
	return true
}
