package spool

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"shoal/internal/contract/backend"
)

// place is where a reading is among some segments, and what orders it.
type place struct {
	sensor                   uint64
	time                     int64
	segment, position, bytes int
}

// InOrder yields one device's readings in batches with about batchBytes of names and texts, so that no sensor has
// an earlier reading in a later batch. It reads a segment once to sort, and again for each batch that it has a part in.
func InOrder(segments []Segment, batchBytes int) iter.Seq2[[]backend.Reading, error] {
	return func(yield func([]backend.Reading, error) bool) {
		places, err := sortedPlaces(segments)
		for err == nil && len(places) > 0 {
			length := 0
			for size := 0; length < len(places) && size < batchBytes; length++ {
				size += places[length].bytes
			}
			var batch []backend.Reading
			if batch, err = gather(segments, places[:length]); err == nil && !yield(batch, nil) {
				return
			}
			places = places[length:]
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// sortedPlaces sorts two sensors with one hash as one, which keeps each in order.
func sortedPlaces(segments []Segment) (places []place, err error) {
	var readings []backend.Reading
	seed := maphash.MakeSeed()
	for i := 0; i < len(segments) && err == nil; i++ {
		readings, err = segments[i].AppendTo(readings[:0])
		for position := range readings {
			r := &readings[position]
			text, _ := r.Text()
			places = append(places, place{maphash.String(seed, r.Sensor), r.Time, i, position, len(r.Sensor) + len(text)})
		}
	}
	slices.SortFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.sensor, b.sensor), cmp.Compare(a.time, b.time), byArrival(a, b))
	})
	return places, err
}

func byArrival(a, b place) int {
	return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.position, b.position))
}

// gather returns the readings at some places, in the order of their arrival.
func gather(segments []Segment, places []place) (batch []backend.Reading, err error) {
	var readings []backend.Reading
	slices.SortFunc(places, byArrival)
	for i, p := range places {
		if i == 0 || p.segment != places[i-1].segment {
			if readings, err = segments[p.segment].AppendTo(readings[:0]); err != nil {
				return nil, err
			}
		}
		batch = append(batch, readings[p.position])
	}
	return batch, nil
}
