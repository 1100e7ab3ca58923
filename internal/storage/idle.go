package storage

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// An idle sensor first keeps only its last reading. Where there are many, a column whose sensors are all idle leaves memory,
// and each of them is listed in a hidden row with that reading. No answer depends on either, so replicas need not agree.
//
// Invariants:
//   - If a group has a column in memory, that has all the group's sensors of its name, and their rows mean nothing.
//   - A row stays when its sensor comes back, for the views that hold an older group. It goes when the sensor does.

// Beside its readings, a column takes about idleColumnBytes, and a sensor idleSensorBytes.
const idleColumnBytes, idleSensorBytes = 1700, 140

// An Evict takes about evictedAtOnce sensors to the disk, so that other writes do not wait for it.
const evictedAtOnce = 2048

// NextEvictions returns the commands that would free memory of sensors with no reading from a time on. They go to the disk if
// that frees at least some bytes. Any goroutine may call it.
func (r *Range) NextEvictions(since, leastBytes int64) (all []command.Eviction) {
	var idleBytes int
	var untrimmed []command.Eviction
	contents := r.published.Load()
	for _, span := range r.SmallSpans() {
		leaving, worthTrimming := 0, false
		for _, e := range contents.groups.Overlapping(span) {
			spare := 0
			for _, t := range e.Layout.Load().Tables() {
				for _, column := range t.Columns {
					s := column.Snapshot()
					idle, bytes := s.Idleness(since)
					if spare += bytes; idle > 0 && s.Extent().To < since && idle == s.SealedSlots() && !keyspace.IsLayerTable(t.ID) {
						idleBytes, leaving = idleBytes+idleColumnBytes+idle*idleSensorBytes, leaving+idle
					}
				}
			}
			worthTrimming = worthTrimming || isWorthTrimming(e.Group, spare)
		}
		if worthTrimming {
			untrimmed = append(untrimmed, command.Eviction{Span: span, Since: since})
		}
		for more := worthTrimming; more || leaving > 0; more, leaving = false, leaving-evictedAtOnce {
			all = append(all, command.Eviction{Span: span, Since: since, ToDisk: true})
		}
	}
	if int64(idleBytes) < leastBytes {
		return untrimmed
	}
	return all
}

// isWorthTrimming is false unless that frees a good part of a group, as it copies the group and drops its index.
func isWorthTrimming(g *group.Group, freedBytes int) bool {
	const leastShare = 4
	return freedBytes > 0 && int64(leastShare*freedBytes) >= g.Bytes.Load()
}

// applyEviction carries out an Evict.
func (a *appender) applyEviction(encoded []byte) (command.Result, error) {
	c, err := command.DecodeEviction(encoded)
	if err != nil {
		return command.Result{}, err
	}
	r, left := a.r, evictedAtOnce
	for i := max(0, group.Locate(r.groups, c.Span.Start)); i < len(r.groups) && r.groups[i].Start < c.Span.End; i++ {
		if c.ToDisk {
			left -= a.evictIdle(i, c.Since, left)
		}
		if left > 0 {
			a.trimIdle(i, c.Since)
		}
	}
	r.publish()
	return status(command.Done), nil
}

func (a *appender) trimIdle(position int, since int64) {
	g, trims, freed := a.r.groups[position].Group, map[*series.Column]map[series.Slot]series.Trim{}, 0
	for _, t := range g.Current().Tables() {
		for _, column := range t.Columns {
			a.pacer.Step()
			if own := column.Idle(since, a.r.horizon); len(own) > 0 {
				_, bytes := column.Snapshot().Idleness(since)
				trims[column], freed = own, freed+bytes
			}
		}
	}
	if isWorthTrimming(g, freed) {
		a.r.replaceGroup(position, g.Part(g.Current().Names, group.Expiry{Trimmed: trims}, &a.writer))
	}
}

// evictIdle returns how many sensors have left. It starts no column after the most.
func (a *appender) evictIdle(position int, since int64, most int) (count int) {
	r, g := a.r, a.r.groups[position].Group
	l, idle, through := g.Current(), map[*series.Column]bool{}, int64(math.MinInt64)
	for _, t := range l.Tables() {
		for i := 0; i < len(t.Columns) && count < most && !keyspace.IsLayerTable(t.ID); i++ {
			for _, last := range t.Columns[i].Lasts(since, r.horizon) {
				a.pacer.Step()
				r.noteTable(keyspace.IdleTable(t.ID))
				r.setHidden(g, idleKey(g, t.ID, l.NameOf(last.Slot), t.Sensors[i]), encodeIdle(last))
				idle[t.Columns[i]], through, count = true, max(through, last.Time), count+1
			}
		}
	}
	if len(idle) > 0 {
		r.replaceGroup(position, g.Without(idle, through))
	}
	return count
}

func idleKey(g *group.Group, table catalog.TableID, device, sensor string) []byte {
	return g.SensorPrefix(keyspace.IdleTable(table), device, sensor)
}

func encodeIdle(last series.Last) []byte {
	return wire.AppendFloat(wire.AppendInt(nil, last.Time), last.Value)
}

func decodeIdle(row []byte, slot series.Slot) (series.Last, error) {
	in := wire.NewReader(row)
	last := series.Last{Slot: slot, Time: in.Int(), Value: in.Float()}
	return last, in.End()
}

// findColumn is FindColumn of the current group, and brings back a column that has left memory. If it cannot, it sets a.failure.
func (a *appender) findColumn(table catalog.TableID, sensor []byte) (*series.Column, string) {
	g, l := a.group, a.group.Current()
	column, name := g.FindColumn(table, sensor)
	if column != nil || l.IdleThrough == nil || keyspace.IsLayerTable(table) || !slices.Contains(a.r.tables, keyspace.IdleTable(table)) {
		return column, name
	}
	var all []series.Last
	name = string(sensor)
	for i, device := range l.Names {
		a.pacer.Step()
		if last, found := a.findIdle(g, table, device, name); found {
			last.Slot = l.Slots[i]
			all = append(all, last)
		}
	}
	if len(all) == 0 {
		return nil, ""
	}
	column = a.writer.Revive(g.Line.Phase(name), all)
	g.AddColumn(table, name, column)
	a.r.memoryChange = a.r.store.nextChange()
	return column, name
}

func (a *appender) findIdle(g *group.Group, table catalog.TableID, device, sensor string) (last series.Last, found bool) {
	row, err := a.r.getHidden(idleKey(g, table, device, sensor))
	if row != nil && err == nil {
		last, err = decodeIdle(row, 0)
	}
	if err != nil {
		// The command goes on without the sensor, so no reader or save may follow.
		_ = a.r.store.db.Fail(err)
	}
	a.failure = cmp.Or(a.failure, err)
	return last, row != nil && err == nil
}

// hasReading is Layout.Has for a sensor that may have left memory.
func (a *appender) hasReading(g *group.Group, table catalog.TableID, sensor string, device int, since int64) bool {
	l := g.Current()
	if l.IdleThrough == nil || l.Find(table, sensor) != nil {
		return l.Has(table, sensor, device, since)
	}
	last, found := a.findIdle(g, table, l.Names[device], sensor)
	return found && last.Time >= since
}

// forgetIdle deletes the rows of a group's sensors that expire.
func (r *Range) forgetIdle(g *group.Group, x group.Expiry, stamp topology.Stamp) (err error) {
	for _, listed := range r.tables {
		table, isIdle := keyspace.IdleOwner(listed)
		if !isIdle || !x.Covers(table) {
			continue
		}
		announce := sync.OnceFunc(func() { r.noteFreedRows(freeing{x.Table, x.Before, stamp}) })
		err = errors.Join(err, r.sweepHidden(g, listed, x.First, x.End, func(_ int, _ string, row []byte) bool {
			last, _ := decodeIdle(row, 0) // Whoever needs the sensor reports that.
			if last.Time < x.Before {
				announce()
			}
			return last.Time < x.Before
		}))
	}
	return err
}
