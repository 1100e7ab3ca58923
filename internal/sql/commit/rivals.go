package commit

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// readingID is what readings share that cannot all be saved.
type readingID struct {
	table  catalog.TableID
	device keys.Key
	sensor string
	time   int64
}

func idOf(r *backend.Reading) readingID { return readingID{r.Table, r.Device, r.Sensor, r.Time} }

// rivals finds a WriteSet's readings by their ids. The zero value has seen none.
type rivals struct {
	// newest is the latest time among the first seen readings.
	seen   int
	newest int64
	// winners holds the position of the one that counts, among the first indexed readings with each id: the last that overwrites, or else the first.
	indexed int
	winners map[readingID]int
}

// WithRivals returns a copy of the readings from a position on, after the earlier ones that they meet.
func (w *WriteSet) WithRivals(first int) (all []backend.Reading) {
	r, own := &w.rivals, w.Readings[first:]
	for ; r.seen < first; r.seen++ {
		if time := w.Readings[r.seen].Time; r.seen == 0 || time > r.newest {
			r.newest = time
		}
	}
	met := map[int]bool{}
	for i := 0; i < len(own) && first > 0; i++ {
		if own[i].Time > r.newest {
			continue
		}
		r.index(w.Readings[:first])
		if position, found := r.winners[idOf(&own[i])]; found && !met[position] {
			met[position], all = true, append(all, w.Readings[position])
		}
	}
	return slices.Concat(all, own)
}

func (r *rivals) index(readings []backend.Reading) {
	if r.winners == nil {
		r.winners = map[readingID]int{}
	}
	for ; r.indexed < len(readings); r.indexed++ {
		reading := &readings[r.indexed]
		if _, taken := r.winners[idOf(reading)]; !taken || reading.Overwrites() {
			r.winners[idOf(reading)] = r.indexed
		}
	}
}
