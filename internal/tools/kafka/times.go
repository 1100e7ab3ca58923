package kafka

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"
)

// This file gives each record the time of its readings that have none. A change to its rules would make a replay double them.

const (
	// latestMillis is in 2255, and still fits nanoseconds. The cluster rejects it as it does any time that is far ahead.
	latestMillis   = 9e12
	microsPerMilli = 1000
	// mostRuns fit the 4 KiB that a broker allows a commit's metadata, at up to 16 bytes each.
	mostRuns       = 250
	metadataPrefix = "shoal "
	shiftBits      = 9
)

// isStamped reports whether its producer or broker gave a record a timestamp.
func isStamped(record *kgo.Record) bool { return record.Timestamp.UnixMilli() >= 0 }

// shift is added to all of a partition's times. However many a topic has, they are spread evenly over about half a millisecond.
func (id partitionID) shift() time.Duration {
	micros := bits.Reverse16(uint16(id.number))>>(16-shiftBits) ^ uint16(xxhash.Sum64String(id.topic)%(1<<shiftBits))
	return time.Duration(micros) * time.Microsecond
}

// run is some microseconds in a row. It starts at a whole millisecond, and ends before to.
type run struct{ from, to int64 }

// taken has the microseconds that a partition's latest records got. Its runs do not overlap, and the last one was used last.
// It is committed with the offset, so that whoever reads on counts the same.
type taken []run

// take returns the first free microsecond from a timestamp on. So records of one millisecond stay apart, and in order.
func (t *taken) take(millis int64) (micros int64) {
	micros = min(millis, latestMillis) * microsPerMilli
	joined := run{micros, micros}
	// A run can end only in another that starts at a whole millisecond.
	for joined.to%microsPerMilli == 0 {
		at := len(*t) - 1
		for at >= 0 && ((*t)[at].to <= joined.to || (*t)[at].from > joined.to) {
			at--
		}
		if at < 0 {
			break
		}
		joined = run{min(joined.from, (*t)[at].from), (*t)[at].to}
		*t = slices.Delete(*t, at, at+1)
	}
	*t = append((*t)[max(len(*t)+1-mostRuns, 0):], run{joined.from, joined.to + 1})
	return joined.to
}

// metadata spells it for a commit.
func (t taken) metadata() string {
	var packed []byte
	var last int64
	for _, r := range t {
		packed, last = binary.AppendVarint(binary.AppendVarint(packed, (r.from-last)/microsPerMilli), r.to-r.from), r.from
	}
	return metadataPrefix + base64.RawStdEncoding.EncodeToString(packed)
}

// takenOf reads a commit's metadata. An offset that some tool has set gives nothing.
func takenOf(metadata string) (t taken) {
	text, isOurs := strings.CutPrefix(metadata, metadataPrefix)
	packed, err := base64.RawStdEncoding.DecodeString(text)
	if !isOurs || err != nil {
		return nil
	}
	for rest, from := bytes.NewReader(packed), int64(0); rest.Len() > 0; {
		step, stepErr := binary.ReadVarint(rest)
		length, lengthErr := binary.ReadVarint(rest)
		if stepErr != nil || lengthErr != nil {
			return nil
		}
		from += step * microsPerMilli
		t = append(t, run{from, from + length})
	}
	return t
}
