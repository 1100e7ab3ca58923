package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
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

	// run is the current run's sensor, and arriving its readings in the order of their keys.
	run      rowID
	sensor   string
	arriving []arrivingRow
	keys     []byte

	// open is the pack being filled, and last the row that it ends with.
	open      pack
	last      arrivingRow
	textBytes int
	encoder   block.Encoder
	unpacker  unpacker
}

type arrivingRow struct {
	key   []byte
	time  int64
	value types.Value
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
	err = r.store.iterate(nil, nil, func(disk *pebble.Iterator) error {
		for j.disk = disk; j.err == nil && runs.Next(); {
			j.startRun(&runs, &a.envelope)
			j.addRun()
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
	j.run, j.sensor, j.arriving, j.keys = rowID{table: named.Table, device: keys.Key(runs.Device)}, string(named.Name), j.arriving[:0], j.keys[:0]
	for i, time := range runs.Times {
		value, start := envelope.Datum(runs, runs.Values[i]), len(j.keys)
		j.keys = command.AppendRejectedKey(j.keys, j.sensor, time, value)
		j.arriving = append(j.arriving, arrivingRow{j.keys[start:], time, value})
	}
	slices.SortStableFunc(j.arriving, func(a, b arrivingRow) int { return bytes.Compare(a.key, b.key) })
	j.arriving = slices.CompactFunc(j.arriving, func(a, b arrivingRow) bool { return bytes.Equal(a.key, b.key) })
}

// addRun walks the arriving rows beside the stored ones. Those that come between two stored
// chains are packed, and the few that meet one are added singly.
func (j *rejecter) addRun() {
	rest := j.arriving
	var singles []arrivingRow
	// until takes the arriving rows whose keys are below a stored one's.
	until := func(stored []byte, take func(arrivingRow)) {
		for ; len(rest) > 0 && bytes.Compare(rest[0].key, stored) < 0; rest = rest[1:] {
			take(rest[0])
		}
	}
	single := func(row arrivingRow) { singles = append(singles, row) }
	if g := j.r.groups.holding(j.run.device); g != nil && slices.Contains(j.r.tables, j.run.table) {
		prefix := slices.Clip(j.run.diskKey(g.shelf))
		j.note(j.overlay.Scan(j.disk, append(prefix, rest[0].key...), prefixEnd(prefix), func(key, chain []byte) bool {
			between := j.addToPack
			meet := func(key []byte, shown bool) bool {
				until(key[len(prefix):], between)
				j.endPack()
				if len(rest) > 0 && bytes.Equal(rest[0].key, key[len(prefix):]) {
					if !shown {
						single(rest[0])
					}
					rest = rest[1:]
				}
				between = single
				return len(rest) > 0
			}
			packed, err := j.unpacker.load(chain)
			j.note(err)
			if packed && err == nil {
				j.unpacker.each(key, nil, func(key, _ []byte) bool { return meet(key, j.unpacker.Received >= j.Cutoff) })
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
	p := &j.open
	if len(p.times) > 0 && (row.time == j.last.time || len(p.times) == packRows || j.textBytes >= packTextBytes) {
		j.endPack()
	}
	var value float64
	if row.value.Kind() != types.KindText {
		value = row.value.Float()
	} else if position := slices.Index(p.texts, row.value.Text()); position >= 0 {
		value = float64(position)
	} else {
		value, p.texts, j.textBytes = float64(len(p.texts)), append(p.texts, row.value.Text()), j.textBytes+len(row.value.Text())
	}
	p.times, p.values, j.last = append(p.times, row.time), append(p.values, value), row
}

func (j *rejecter) endPack() {
	p := &j.open
	if len(p.times) == 0 {
		return
	}
	p.Rejection, p.sensor = j.Rejection, j.sensor
	if j.putRow(j.last, &rows.Chain{}, p.encode(&j.encoder)) {
		j.r.noteTable(packMarker(j.run.table))
	}
	p.times, p.values, p.texts, j.textBytes = p.times[:0], p.values[:0], p.texts[:0], 0
}

func (j *rejecter) idOf(row arrivingRow) rowID {
	return rowID{j.run.table, j.run.device, string(row.key)}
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
	case chain.At(j.stamp) == nil || j.receivedBefore(chain.At(j.stamp), j.Cutoff):
		j.putRow(row, &chain, types.AppendRow(nil, j.Row(j.run.device, j.sensor, row.time, row.value)))
	}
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
	var singles []rowID
	for _, e := range c.r.groups.overlapping(c.Span) {
		l := e.current()
		first, end := l.below(e.line, c.Span.Start), l.below(e.line, c.Span.End)
		if first >= end {
			continue
		}
		from, to := e.deviceRows(c.Table, l.names[first], l.names[end-1])
		c.note(c.r.scanHidden(from, to, func(key []byte, chain *rows.Chain) bool {
			switch row := chain.At(c.stamp); {
			case row == nil || chain.Locked || !c.receivedBefore(row, c.Before):
			case isPack(row):
				c.r.setHidden(e.group, key, nil)
			default:
				singles = append(singles, parseRowKey(key))
			}
			return c.err == nil
		}))
	}
	for _, id := range singles {
		chain := c.get(id)
		chain.Add(rows.Version{Stamp: c.stamp})
		c.put(id, &chain, c.stamp)
	}
}
