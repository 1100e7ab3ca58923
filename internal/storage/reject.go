package storage

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// rejecter applies one Reject.
type rejecter struct {
	changer
	command.Rejection
	result  command.Result
	overlay rows.Overlay
	disk    *pebble.Iterator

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
func (c *changer) guard(table catalog.TableID, v *rows.Version) {
	if len(v.Row) == 0 && table < keyspace.LayerBit && slices.Contains(c.r.tables, keyspace.GuardMarker(table)) {
		v.Expires = v.Stamp + command.RejectLifetime
	}
}

func (r *Range) applyRejection(stamp topology.Stamp, encoded []byte) (_ command.Result, err error) {
	a := r.appender
	j := rejecter{changer: changer{r: r, stamp: stamp, number: r.store.nextChange()}, overlay: r.rows.Layers().Overlay()}
	if j.Rejection, err = command.DecodeRejection(encoded, &a.envelope); err != nil {
		return command.Result{}, err
	}
	var runs command.Runs
	runs.Reset(a.envelope.Append)
	if !r.span.Contains(keys.Key(runs.FirstDevice)) || !r.span.Contains(keys.Key(runs.LastDevice)) {
		return status(command.OutOfSpan), runs.Err()
	}
	if j.Since != 0 && stamp > j.Since+command.RejectLifetime {
		return status(command.Expired), nil
	}
	for _, text := range a.envelope.Texts {
		j.texts = append(j.texts, types.NewText(string(text)))
	}
	err = r.store.db.Iterate(nil, nil, func(disk *pebble.Iterator) error {
		for j.disk = disk; j.err == nil && runs.Next(); {
			if blocked, fenced := j.fencedOut(runs.Sensors[runs.Sensor].Table, command.RequestID{}); fenced {
				j.result = blocked
			} else if j.startRun(&runs, &a.envelope); j.err == nil {
				j.addRun()
			}
		}
		j.close()
		return errors.Join(j.err, runs.Err())
	})
	a.end()
	r.publish()
	return j.result, err
}

func (j *rejecter) startRun(runs *command.Runs, envelope *command.Envelope) {
	named := runs.Sensors[runs.Sensor]
	j.run, j.sensor, j.arriving = keyspace.RowID{Table: named.Table, Device: keys.Key(runs.Device)}, string(named.Name), j.arriving[:0]
	if j.Since != 0 && !slices.Contains(j.r.dropped, named.Table) {
		j.r.noteTable(keyspace.GuardMarker(named.Table))
	}
	holdsText := envelope.HoldsText(named.Table)
	for i, time := range runs.Times {
		value := types.NewFloat(runs.Values[i])
		if holdsText {
			if _, ok := envelope.Text(runs.Values[i]); !ok {
				j.note(wire.ErrMalformed)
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
	if g := j.r.groups.Holding(j.run.Device); g != nil && len(rest) > 0 && slices.Contains(j.r.tables, j.run.Table) {
		prefix, next := slices.Clip(j.run.DiskKey(g.Shelf)), j.keyOf(rest[0], 1)
		from := append(prefix, next...)
		advance := func() {
			if rest = rest[1:]; len(rest) > 0 {
				next = j.keyOf(rest[0], 1)
			}
		}
		j.note(j.overlay.Scan(j.disk, from, sensorEnd(from), func(key, chain []byte) bool {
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
			j.note(err)
			if u := &j.unpacker; packed && err == nil {
				u.start(key)
				for i, more := 0, true; more && i < len(u.times); i++ {
					more = meet(u.keyAt(i), u.Received >= j.Cutoff)
				}
			} else {
				meet(key, false)
			}
			return len(rest) > 0 && j.err == nil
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
		j.r.noteTable(keyspace.PackMarker(j.run.Table))
	}
	p.times, p.values, p.texts = p.times[:0], p.values[:0], p.texts[:0]
}

func (j *rejecter) idOf(row arrivingRow) keyspace.RowID {
	return keyspace.RowID{Table: j.run.Table, Device: j.run.Device, Key: string(j.keyOf(row, 0))}
}

func (j *rejecter) putRow(row arrivingRow, chain *rows.Chain, encoded []byte) bool {
	chain.Add(rows.Version{Stamp: j.stamp, Row: encoded})
	_, ok := j.put(j.idOf(row), chain, j.stamp)
	return ok
}

func (j *rejecter) addSingle(row arrivingRow) {
	switch chain := j.get(j.idOf(row)); {
	case chain.Locked:
		j.result = command.Result{Status: command.Blocked, Blocker: chain.Request}
	case j.deletedSince(&chain):
	case chain.At(j.stamp) == nil || j.receivedBefore(chain.At(j.stamp), j.Cutoff):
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

// receivedBefore reports whether a rejected reading's row, or a pack of them, arrived before a time.
func (c *changer) receivedBefore(row []byte, time int64) bool {
	if isPack(row) {
		in := wire.NewReader(row[1:])
		return in.Int() < time
	}
	values := c.decodeRow(row)
	return len(values) > catalog.ReceivedColumn && !values[catalog.ReceivedColumn].IsNull() && values[catalog.ReceivedColumn].Int() < time
}

// forgetRejected deletes the span's rejected readings that arrived before the command's time. No
// snapshot shows them, so a pack goes without being unpacked.
func (c *changer) forgetRejected() {
	if !slices.Contains(c.r.tables, c.Table) {
		return
	}
	noted := false
	for _, e := range c.r.groups.Overlapping(c.Span) {
		l := e.Current()
		first, end := l.Below(e.Line, c.Span.Start), l.Below(e.Line, c.Span.End)
		if first >= end {
			continue
		}
		from, to := e.DeviceRows(c.Table, l.Names[first], l.Names[end-1])
		c.note(c.r.scanHidden(from, to, func(key []byte, chain *rows.Chain) bool {
			switch row := chain.At(c.stamp); {
			case row == nil || chain.Locked || !c.receivedBefore(row, c.Before):
			case isPack(row):
				if !noted {
					c.r.noteFreedRows(freeing{c.Table, c.Before, c.stamp})
					noted = true
				}
				c.r.freeHidden(e.Group, key, len(row))
			default:
				chain.Add(rows.Version{Stamp: c.stamp})
				c.put(keyspace.ParseRowKey(key), chain, c.stamp)
			}
			return c.err == nil
		}))
	}
}
