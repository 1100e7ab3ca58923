package rowtxn

import (
	"bytes"
	"cmp"
	"slices"

	"shoal/internal/storage/block"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// rejecter applies one Reject.
type rejecter struct {
	Range
	command.Rejection
	result command.Result
	stored Scan

	// texts holds each of the command's once, for all the readings that have it.
	texts []types.Value

	// run is the current run's sensor, and arriving its readings in the order of their keys.
	run      keyspace.RowID
	sensor   string
	arriving []arrivingRow
	// A key holds its row's text, so only these two are ever built at once.
	keys [2][]byte

	// open is the pack being filled, and last the row that it ends with.
	open     pack
	last     arrivingRow
	encoder  block.Encoder
	unpacker unpacker
}

type arrivingRow struct {
	time  int64
	value types.Value
}

// guard keeps a deletion from being pruned while a Reject from before it can still be applied.
func (r Range) guard(table catalog.TableID, v *rows.Version) {
	if len(v.Row) == 0 && table < keyspace.LayerBit && r.Holds(keyspace.GuardMarker(table)) {
		v.Expires = v.Stamp + command.RejectLifetime
	}
}

// Reject adds the rows of some rejected readings. stored shows the chains as they were before the command.
func (r Range) Reject(terms command.Rejection, envelope *command.Envelope, stored Scan) command.Result {
	j := rejecter{Range: r, Rejection: terms, stored: stored}
	return j.eachRun(envelope, j.Since != 0 && r.Stamp > j.Since+command.RejectLifetime, j.addRun)
}

func (j *rejecter) eachRun(envelope *command.Envelope, expired bool, act func()) command.Result {
	r := j.Range
	var runs command.Runs
	runs.Reset(envelope.Append)
	if !r.Span.Contains(keys.Key(runs.FirstDevice)) || !r.Span.Contains(keys.Key(runs.LastDevice)) {
		r.Note(runs.Err())
		return status(command.OutOfSpan)
	}
	if expired || j.Guard.IsPast(r.Stamp) {
		return status(command.Expired)
	}
	for _, text := range envelope.Texts {
		j.texts = append(j.texts, types.NewText(string(text)))
	}
	for r.Err() == nil && runs.Next() {
		if blocked, fenced := r.fencedOut(runs.Sensors[runs.Sensor].Table, command.RequestID{}); fenced {
			j.result = blocked
		} else if j.startRun(&runs, envelope); r.Err() == nil {
			act()
		}
	}
	r.Note(runs.Err())
	return j.result
}

func (j *rejecter) startRun(runs *command.Runs, envelope *command.Envelope) {
	named := runs.Sensors[runs.Sensor]
	j.run, j.sensor, j.arriving = keyspace.RowID{Table: named.Table, Device: keys.Key(runs.Device)}, string(named.Name), j.arriving[:0]
	if j.Since != 0 && !j.Dropped(named.Table) {
		j.Add(keyspace.GuardMarker(named.Table))
	}
	holdsText := envelope.HoldsText(named.Table)
	for i, time := range runs.Times {
		value := types.NewFloat(runs.Values[i])
		if holdsText {
			if _, ok := envelope.Text(runs.Values[i]); !ok {
				j.Note(wire.ErrMalformed)
				return
			}
			value = j.texts[int(runs.Values[i])]
		}
		j.arriving = append(j.arriving, arrivingRow{time, value})
	}
	slices.SortStableFunc(j.arriving, j.compare)
	j.arriving = slices.CompactFunc(j.arriving, func(a, b arrivingRow) bool { return j.compare(a, b) == 0 })
}

// compare orders the current run's rows as their keys do.
func (j *rejecter) compare(a, b arrivingRow) int {
	if a.time != b.time || a.value == b.value {
		return cmp.Compare(a.time, b.time)
	}
	return bytes.Compare(j.keyOf(a, 0), j.keyOf(b, 1))
}

// keyOf returns a row's key, in one of the two places for that.
func (j *rejecter) keyOf(row arrivingRow, place int) []byte {
	j.keys[place] = command.AppendRejectedKey(j.keys[place][:0], j.sensor, row.time, row.value)
	return j.keys[place]
}

// addRun walks the arriving rows beside the stored ones. Those that come between two stored
// chains are packed, and the few that meet one are added singly.
func (j *rejecter) addRun() {
	rest := j.arriving
	var singles []arrivingRow
	single := func(row arrivingRow) { singles = append(singles, row) }
	if shelf, found := j.Shelf(j.run.Device); found && len(rest) > 0 && j.Holds(j.run.Table) {
		prefix, next := slices.Clip(j.run.DiskKey(shelf)), j.keyOf(rest[0], 1)
		from := append(prefix, next...)
		advance := func() {
			if rest = rest[1:]; len(rest) > 0 {
				next = j.keyOf(rest[0], 1)
			}
		}
		j.Note(j.stored(from, sensorEnd(from), func(key, chain []byte) bool {
			between := j.addToPack
			meet := func(key []byte, shown bool) bool {
				for ; len(rest) > 0 && bytes.Compare(next, key[len(prefix):]) < 0; advance() {
					between(rest[0])
				}
				j.endPack()
				if len(rest) > 0 && bytes.Equal(next, key[len(prefix):]) {
					if !shown {
						single(rest[0])
					}
					advance()
				}
				between = single
				return len(rest) > 0
			}
			packed, err := j.unpacker.load(chain)
			j.Note(err)
			if u := &j.unpacker; packed && err == nil {
				u.start(key)
				for i, more := 0, true; more && i < len(u.times); i++ {
					more = meet(u.keyAt(i), u.Received >= j.Cutoff && u.chain.At(j.Stamp) != nil)
				}
			} else {
				meet(key, false)
			}
			return len(rest) > 0 && j.Err() == nil
		}))
	}
	for _, row := range rest {
		j.addToPack(row)
	}
	j.endPack()
	for _, row := range singles {
		j.addSingle(row)
	}
}

func (j *rejecter) addToPack(row arrivingRow) {
	if !j.open.takes(row.time, row.value) {
		j.endPack()
	}
	j.open.add(row.time, row.value)
	j.last = row
}

func (j *rejecter) endPack() {
	p := &j.open
	if len(p.times) == 0 {
		return
	}
	p.Rejection, p.sensor = j.Rejection, j.sensor
	if j.putRow(j.last, &rows.Chain{}, p.encode(&j.encoder)) {
		j.Add(keyspace.PackMarker(j.run.Table))
	}
	p.times, p.values, p.texts = p.times[:0], p.values[:0], p.texts[:0]
}

func (j *rejecter) idOf(row arrivingRow) keyspace.RowID {
	return keyspace.RowID{Table: j.run.Table, Device: j.run.Device, Key: string(j.keyOf(row, 0))}
}

func (j *rejecter) putRow(row arrivingRow, chain *rows.Chain, encoded []byte) bool {
	if j.Holds(keyspace.LoggingMarker(j.run.Table, false)) {
		j.logEntry(j.idOf(row), j.Stamp, changelog.Entry{Old: chain.At(j.Stamp), New: encoded}, true)
	}
	chain.Add(rows.Version{Stamp: j.Stamp, Row: encoded})
	return j.Put(j.idOf(row), chain, j.Stamp)
}

func (j *rejecter) addSingle(row arrivingRow) {
	switch chain := j.Get(j.idOf(row)); {
	case chain.Locked:
		j.result = command.Result{Status: command.Blocked, Blocker: chain.Request}
	case j.deletedSince(&chain):
	case chain.At(j.Stamp) == nil || ReceivedBefore(j.Rows, chain.At(j.Stamp), j.Cutoff):
		j.putRow(row, &chain, types.AppendRow(nil, j.Row(j.run.Device, j.sensor, row.time, row.value)))
	}
}

// deletedSince reports whether a statement has deleted a row after the command's request arrived.
// Only a guarded deletion counts, as only that is on every replica.
func (j *rejecter) deletedSince(chain *rows.Chain) bool {
	if j.Since == 0 || chain.Stamp() <= j.Since {
		return false
	}
	newest := chain.Versions[len(chain.Versions)-1]
	return len(newest.Row) == 0 && newest.Expires != 0
}

// ReceivedBefore reports whether a rejected reading's row, or a pack of them, arrived before a time.
func ReceivedBefore(from Rows, row []byte, time int64) bool {
	if IsPack(row) {
		in := wire.NewReader(row[1:])
		return in.Int() < time
	}
	values := decodeRow(from, row)
	return len(values) > catalog.ReceivedColumn && !values[catalog.ReceivedColumn].IsNull() && values[catalog.ReceivedColumn].Int() < time
}
