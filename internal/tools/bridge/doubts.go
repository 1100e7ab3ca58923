package bridge

import (
	"bytes"
	"errors"
	"fmt"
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
	doubtReasons
)

var rejectReasons = [doubtReasons]backend.RejectReason{doubtfulName: backend.RejectedDoubtfulName, doubtfulTime: backend.RejectedDoubtfulTime, doubtfulStatus: backend.RejectedDoubtfulStatus}

func (r doubtReason) appendMark(lines []byte) []byte { return append(lines, "   "[:r]...) }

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

func (d *doubt) isOfName() bool { return d != nil && d.reason == doubtfulName }

func newDoubt(reason doubtReason, key, format string, args ...any) *doubt {
	return &doubt{reason, key, fmt.Sprintf(format, append([]any{key}, args...)...)}
}

// notedDoubts keeps a stream that is in doubt from filling the refused lines. It counts the records of each key and reason in the minute from since.
type notedDoubts struct {
	since int64
	keys  map[doubt]int
}

// noteDoubts records the causes of a message's doubts.
func (f *JSONFormat) noteDoubts() {
	const mostKeys, mostOfEach = 100, 5
	for _, d := range f.doubts {
		if d == nil {
			continue
		}
		if f.noted.keys == nil || time.Duration(f.m.Arrived-f.noted.since) > time.Minute {
			f.noted = notedDoubts{f.m.Arrived, map[doubt]int{}}
		}
		if kind := (doubt{reason: d.reason, key: fmt.Sprintf("%.100s", d.key)}); f.noted.keys[kind] < mostOfEach && len(f.noted.keys) < mostKeys {
			f.noted.keys[kind]++
			f.out.Record(f.m.Topic, f.m.Payload, errors.New(string(rejectReasons[d.reason])+", kept in rejected_readings: "+d.cause))
		}
	}
}
