package kafka

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/bridge"
)

// A reading with no time gets its record's millisecond, and the last three digits of its offset for the microsecond.
// Where that is not after the reading before it, as when the digits start again in a burst, it is moved on to the microsecond after that one.
// This depends only on the partition's records, so a replay gives the same. Where it cannot, as when some are gone, the cluster knows the reading by its receipt.

const (
	microsPerMilli = 1000
	// reach is how many offsets may lie between a record and the one that moves it on. A member that resumes reads as many again.
	reach = 10_000
	// farthest is for how many offsets a sensor is remembered, and how far a member looks back if its commit does not say.
	farthest = 10 * reach
)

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

// untimed is the lines of a record that have got their time from it, and the hashes of their sensors.
type untimed struct {
	entries []bridge.Span
	sensors []uint64
}

// add takes those of a record's lines that have its time and its receipt. It returns what that receipt is good for in a backlog.
func (u *untimed) add(out *bridge.Batch, lines bridge.Span, m *bridge.Message) bridge.Receipts {
	times := make([]int64, 0, 8)
	for _, entry := range out.EntriesOf(lines) {
		line, at := out.Text(entry), out.TimeOf(entry)
		if out.IsSetAside(entry) || !bytes.Contains(line, m.Receipt) {
			continue
		}
		if times = append(times, at); at != m.Arrived {
			continue
		}
		u.entries = append(u.entries, entry)
		for field, sensor := range lineproto.SensorHashes(line) {
			if !bytes.HasSuffix(field, []byte(bridge.ReceiptKey)) {
				u.sensors = append(u.sensors, sensor)
			}
		}
	}
	// SenML's times can be relative to the record's. Either of two may since have been moved by the reach.
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if gap := time.Duration(times[i] - times[i-1]); gap > 0 && gap <= 2*backend.ReceiptReach {
			return bridge.ReceiptsAlike
		}
	}
	return bridge.ReceiptsSought
}

// places has what a partition's later times depend on. It belongs to the reader.
type places struct {
	// last has the last record that gave each sensor a time. kept is how many the last pruning left.
	last map[uint64]place
	kept int
	// roots has the first root of the records in each recent stretch of offsets, by its number.
	roots map[int64]int64
}

// place is where a record's readings have gone.
type place struct {
	offset, millis, nanos int64
	// root is the offset from which a reader finds the same: its own, or the root of the record that has moved it on.
	root int64
	// highest is the latest time that its sensor has got from records of that millisecond.
	highest int64
}

// put takes the partition's records in order, and returns a record's time. It is not isInOrder if one that is out of reach has a later time.
func (p *places) put(record *kgo.Record, sensors []uint64) (nanos int64, isInOrder bool) {
	at := place{offset: record.Offset, millis: record.Timestamp.UnixMilli(), nanos: timeOf(record), root: record.Offset}
	var highest int64
	for _, sensor := range sensors {
		last := p.last[sensor]
		if last.offset >= at.offset || last.millis > at.millis {
			continue
		}
		if at.offset-last.offset <= reach && last.nanos >= at.nanos {
			at.nanos, at.root = last.nanos+int64(time.Microsecond), last.root
		}
		if last.millis == at.millis {
			highest = max(highest, last.highest)
		}
	}
	at.highest = max(highest, at.nanos)
	p.prune(at.offset)
	for _, sensor := range sensors {
		p.last[sensor] = at
	}
	p.noteRoot(at.offset, at.root)
	return at.nanos, at.nanos > highest
}

// prune makes room for the sensors of the record at an offset.
func (p *places) prune(offset int64) {
	const leastPruned = 1000
	if p.last == nil {
		p.last = map[uint64]place{}
	} else if len(p.last) > 2*p.kept+leastPruned {
		maps.DeleteFunc(p.last, func(_ uint64, last place) bool { return offset-last.offset > farthest })
		p.kept = len(p.last)
	}
}

// stretch is how many offsets share a root.
const stretch = reach / 10

func (p *places) noteRoot(offset, root int64) {
	if p.roots == nil {
		p.roots = map[int64]int64{}
	}
	if first, isKnown := p.roots[offset/stretch]; !isKnown || root < first {
		p.roots[offset/stretch] = root
	}
}

// rootOf returns the first offset that the times of the records from some offset on can depend on. It is asked in order.
func (p *places) rootOf(offset int64) int64 {
	root := offset
	for number, first := range p.roots {
		if number < (offset-reach)/stretch {
			delete(p.roots, number)
		} else {
			root = min(root, first)
		}
	}
	return root
}
