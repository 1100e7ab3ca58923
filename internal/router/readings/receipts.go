package readings

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// A line whose time its sender has chosen may have been saved at a slightly different one. Its receipt tells:
// the line takes the time at which that is stored, and is then a repeat like any other.

// A receipt is looked for from receiptLead microseconds before its line's time, for receiptSpan in all.
const (
	receiptLead = int64(backend.ReceiptLead / time.Microsecond)
	receiptSpan = receiptLead + int64(backend.ReceiptReach/time.Microsecond)
)

// isReceipt reports whether a reading is the text of a field that has some key, alone or after a dot. Tags may follow that in its sensor's name.
func isReceipt(r *backend.Reading, key string) bool {
	if _, isText := r.Text(); !isText || r.IsStatus() {
		return false
	}
	isFirst := true
	for part := range strings.SplitSeq(r.Sensor, ",") {
		if isTag := !isFirst && strings.Contains(part, "="); !isTag && part[strings.LastIndexByte(part, '.')+1:] == key {
			return true
		}
		isFirst = false
	}
	return false
}

// followReceipts moves each line whose receipt is stored to the time of that.
func (s *readingStream) followReceipts(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) error {
	if s.options.ReceiptKey == "" || snapshot.Catalog.ClusterVersion < version.V8 {
		return nil
	}
	var asked []backend.Reading
	for i := range readings {
		if r := readings[i]; isReceipt(&r, s.options.ReceiptKey) {
			r.Time -= receiptLead
			asked = append(asked, r)
		}
	}
	if len(asked) == 0 {
		return nil
	}
	sortForAppend(asked)
	// shifts has, for each line, the way to the nearest of its stored receipts.
	shifts := map[int32]int64{}
	err := s.askAbout(ctx, protocol.TaskReceipts, max(snapshot.Stamp, s.highest), command.Terms{}, asked, func(first, count int, result []byte) error {
		in := wire.NewReader(result)
		for in.Len() > 0 {
			position, shift := in.Uint(), in.Int()-receiptLead
			if position >= uint64(count) {
				return wire.ErrMalformed
			}
			line := asked[first+int(position)].Line
			if other, isKnown := shifts[line]; !isKnown || max(shift, -shift) < max(other, -other) {
				shifts[line] = shift
			}
		}
		return in.Err()
	})
	for i := 0; i < len(readings) && len(shifts) > 0 && err == nil; i++ {
		readings[i].Time += shifts[readings[i].Line]
	}
	return err
}

// FindReceipts looks for the texts of a Write command in the views, each from its time on for receiptSpan.
// For each that it finds, it appends the reading's position, and how much later the stored one is.
func FindReceipts(encoded []byte, views []scan.View, out []byte) ([]byte, error) {
	f := receiptFinder{comparer: comparer{out: out}}
	return f.walk(encoded, views, f.searchRun)
}

type receiptFinder struct {
	comparer
	// wanted has the places of each text in the current run.
	wanted map[string][]int
}

func (f *receiptFinder) searchRun(batch scan.Batch, device int32) error {
	named, times := f.runs.Sensors[f.runs.Sensor], f.runs.Times
	sensor, found := slices.BinarySearch(batch.Sensors(named.Table), string(named.Name))
	if !found || !f.envelope.HoldsText(named.Table) {
		return nil
	}
	var isListed bool
	var failure error
	window := scan.Window{From: times[0], To: times[len(times)-1] + receiptSpan}
	err := batch.Readings(named.Table, sensor, device, window, false, func(storedTimes []int64, stored []float64) bool {
		if !isListed {
			f.listWanted()
			isListed = true
		}
		f.texts, failure = batch.Texts(named.Table, sensor, device, stored, f.texts[:0])
		for i := 0; i < len(f.texts) && failure == nil; i++ {
			for _, place := range f.wanted[f.texts[i]] {
				if later := storedTimes[i] - times[place]; later >= 0 && later <= receiptSpan {
					f.out = wire.AppendInt(wire.AppendUint(f.out, f.position+place), later)
				}
			}
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

func (f *receiptFinder) listWanted() {
	f.wanted = make(map[string][]int, len(f.runs.Times))
	for place := range f.runs.Times {
		text, _ := f.envelope.Text(f.runs.Values[place])
		f.wanted[string(text)] = append(f.wanted[string(text)], place)
	}
}
