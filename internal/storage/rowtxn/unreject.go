package rowtxn

import (
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
)

// Unreject deletes the rows of some rejected readings. A pack that they cover goes whole. stored is as for Reject.
//
// It leaves no guard, which only some replicas would keep for a pack's rows. So a stray repeat of a Reject may bring
// back the row of a reading that has been saved.
func (r Range) Unreject(terms command.Rejection, envelope *command.Envelope, stored Scan) command.Result {
	j := rejecter{Range: r, Rejection: terms, stored: stored}
	return j.eachRun(envelope, false, j.removeRun)
}

func (j *rejecter) removeRun() {
	shelf, found := j.Shelf(j.run.Device)
	if !found || !j.Holds(j.run.Table) {
		return
	}
	// The last row of a pack stands for it.
	type doomed struct {
		row  arrivingRow
		pack []byte
	}
	var all []doomed
	rest, u := j.arriving, &j.unpacker
	singly := func(count int) {
		for _, row := range rest[:count] {
			all = append(all, doomed{row: row})
		}
		rest = rest[count:]
	}
	from := append(slices.Clip(j.run.DiskKey(shelf)), j.keyOf(rest[0], 0)...)
	j.Note(j.stored(from, sensorEnd(from), func(_, chain []byte) bool {
		packed, err := u.load(chain)
		if j.Note(err); !packed || err != nil {
			return err == nil
		}
		first, _ := slices.BinarySearchFunc(rest, arrivingRow{u.times[0], u.value(0)}, j.compare)
		singly(first)
		count := 0
		for count < min(len(u.times), len(rest)) && j.compare(rest[count], arrivingRow{u.times[count], u.value(count)}) == 0 {
			count++
		}
		if count == len(u.times) {
			all, rest = append(all, doomed{rest[count-1], slices.Clone(chain)}), rest[count:]
		}
		return len(rest) > 0
	}))
	singly(len(rest))
	for _, d := range all {
		var chain rows.Chain
		if d.pack == nil {
			chain = j.Get(j.idOf(d.row))
		} else {
			j.Note(chain.Decode(d.pack))
		}
		if !chain.Locked && chain.At(j.Stamp) != nil && chain.Stamp() <= j.Since {
			j.putRow(d.row, &chain, nil)
		}
	}
}
