package reorder

import (
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

const forever = time.Duration(math.MaxInt64)

// write is one held command.
type write struct {
	request protocol.WriteRequest
	encoded []byte
	answer  func(*protocol.WriteReply)
	due     time.Duration
	// bytes is its weight: what it takes in memory, or to apply, whichever is more.
	bytes int

	terms    command.Terms
	readings []backend.Reading
	runs     []run
	taken    bool
}

type sensor struct {
	device keys.Key
	table  catalog.TableID
	name   string
}

// run is the times that one write has of one sensor.
type run struct {
	sensor
	oldest, newest int64
}

// encodedWeight keeps a merged command's length under a quarter of its weight.
func encodedWeight(encoded []byte) int { return 256 + 4*len(encoded) }

func (w *write) decode() error {
	const readingBytes, runBytes = 64, 200
	var envelope command.Envelope
	if err := envelope.Reset(w.encoded); err != nil || len(envelope.Late) > 0 || len(envelope.Append) == 0 {
		return wire.ErrMalformed
	}
	texts := make([]backend.Detail, len(envelope.Texts))
	for i, text := range envelope.Texts {
		texts[i] = backend.Detail{Text: string(text), IsText: true}
	}
	var runs command.Runs
	var device keys.Key
	var names []string
	for runs.Reset(envelope.Append); runs.Next() && len(runs.Times) > 0; {
		if string(device) != string(runs.Device) {
			device = keys.Key(runs.Device)
		}
		for _, named := range runs.Sensors[len(names):] {
			names = append(names, string(named.Name))
		}
		of := sensor{device, runs.Sensors[runs.Sensor].Table, names[runs.Sensor]}
		w.runs, w.bytes = append(w.runs, run{of, slices.Min(runs.Times), slices.Max(runs.Times)}), w.bytes+runBytes+len(device)+len(of.name)
		for i, at := range runs.Times {
			r := backend.Reading{Device: device, Sensor: of.name, Table: of.table, Time: at, Value: runs.Values[i]}
			if envelope.HoldsText(of.table) {
				if _, known := envelope.Text(r.Value); !known {
					return wire.ErrMalformed
				}
				r.Detail = &texts[int(r.Value)]
				w.bytes += len(r.Detail.Text)
			}
			w.readings, w.bytes = append(w.readings, r), w.bytes+readingBytes
		}
	}
	if w.terms, w.encoded = envelope.Terms, nil; len(w.readings) == 0 {
		return wire.ErrMalformed
	}
	return runs.Err()
}

// window is the writes that wait in one range, in the order of their arrival.
type window struct {
	writes []*write
	bytes  int
	// bySensor lists the writes that have each sensor, with their oldest times of it.
	bySensor map[sensor][]claim
}

type claim struct {
	*write
	oldest int64
}

func (q *window) add(w *write) {
	if q.bySensor == nil {
		q.bySensor = map[sensor][]claim{}
	}
	q.writes, q.bytes = append(q.writes, w), q.bytes+w.bytes
	for _, r := range w.runs {
		q.bySensor[r.sensor] = append(q.bySensor[r.sensor], claim{w, r.oldest})
	}
}

func (q *window) firstDue() time.Duration {
	first := forever
	for _, w := range q.writes {
		first = min(first, w.due)
	}
	return first
}

// take removes the first writes that are due, and every other that those would make late. It keeps their order.
// A write stays whole, since a device's readings must appear together.
func (q *window) take(now time.Duration) (all []*write) {
	var added []*write
	for bytes, i := 0, 0; bytes < usualBytes && i < len(q.writes); i++ {
		if w := q.writes[i]; w.due <= now {
			w.taken, added, bytes = true, append(added, w), bytes+w.bytes
		}
	}
	for len(added) > 0 {
		// Those that an earlier round left are newer than all that it took, so only this round's times can matter.
		newest := map[sensor]int64{}
		for _, w := range added {
			for _, r := range w.runs {
				if known, ok := newest[r.sensor]; !ok || r.newest > known {
					newest[r.sensor] = r.newest
				}
			}
		}
		added = nil
		for of, limit := range newest {
			left := slices.DeleteFunc(q.bySensor[of], func(c claim) bool {
				if !c.taken && c.oldest < limit {
					c.taken, added = true, append(added, c.write)
				}
				return c.taken
			})
			if q.bySensor[of] = left; len(left) == 0 {
				delete(q.bySensor, of)
			}
		}
	}
	q.writes = slices.DeleteFunc(q.writes, func(w *write) bool {
		if w.taken {
			all, q.bytes = append(all, w), q.bytes-w.bytes
		}
		return w.taken
	})
	return all
}
