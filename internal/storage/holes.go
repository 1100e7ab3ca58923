package storage

import (
	"errors"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// A replica can tell by itself whether it lacks a block. Every archived reading is counted by one
// rollup: a stored one, or the unfinished one in memory. A block that ends a rollup also starts the
// next, so the last of any run of missing blocks is counted by a rollup that is there.
//
// What it lacks is its hole: a gap that it asks of each voter in turn, and that does not keep it
// from serving a peer's pull, since the peer checks as well.
//
// The counts prove nothing where a retention or a purge may have taken blocks. A range that may have a hole there
// is doubted, until it has compared its keys with a replica that is sure of its own, or with every voter. While some
// are silent, the doubt is only excused: see legacy.go.

var _ statemachine.Mender = (*history)(nil)

// Holed implements statemachine.Mender.
func (h *history) Holed() bool { return h.holed.Load() }

var errUnmended = errors.New("no voter has some archived readings")

// Settle implements statemachine.Mender. What the audit finds becomes lost keys, because a deletion
// or a retention may blind the audit long before the missing readings are due to go.
func (h *history) Settle() error { return h.settle(false) }

// Excuse implements statemachine.Mender.
func (h *history) Excuse() error { return h.settle(true) }

func (h *history) settle(keepDoubt bool) error {
	h.mu.Lock()
	gaps := h.gaps
	h.mu.Unlock()
	if len(gaps) != 1 || !gaps[0].hole {
		return nil
	}
	s, hole := h.owner.store, gaps[0]
	live := blockKeys(h.owner.published.Load().tables, *s.expired.Load())
	lost := hole.lost.Intersect(live)
	if len(lost) > 0 && h.settled.Load() != nil {
		return errUnmended
	}
	task := s.transfer(false)
	a, err := h.owner.audit(task, hole)
	task.Pause()
	if err != nil {
		return err
	}
	// Damage may cover keys that were never used. Those of tables of rows, or of times to come, would never expire.
	suspect, span := keysThrough(a.until), hole.span
	if lost = lost.Intersect(keysThrough(a.newest)); len(lost) == 0 {
		if a.hole == nil && keepDoubt {
			return h.excuse(hole)
		} else if a.hole == nil {
			return h.advance(writer.NewJob(nil), hole, nil, nil)
		}
		lost, span = suspect, a.hole.span
	}
	left := gap{span: span, appends: hole.appends, hole: true, lost: lost}
	if keepDoubt {
		left.span, left.doubted = hole.span, true
	}
	if err := h.advance(writer.NewJob(nil), hole, nil, &left); err != nil {
		return err
	}
	s.options.Logger.Error("no voter has some archived readings; reads that may need them are refused until they expire, "+
		"their table is dropped or truncated, or shoal recover gives them up", "range", h.owner.id, "devices", span)
	h.settled.Store(&gap{span: span, lost: lost.Union(suspect)})
	return errUnmended
}

// hides reports whether a settled hole may hold blocks or rollups of a device that end at or after a time.
func (g *gap) hides(table catalog.TableID, device keys.Key, from int64) bool {
	return g.span.Contains(device) && slices.ContainsFunc([]catalog.TableID{table, keyspace.RollupTable(table)}, func(id catalog.TableID) bool {
		return len(g.lost.Intersect(partitionsFrom(id, from))) > 0
	})
}

// withHole returns gaps with a further hole. There is at most one, and it comes last. It is of
// all times, as the audit sees only the newest of several missing rollups.
func withHole(gaps []gap, hole gap) []gap {
	hole.since = math.MinInt64
	n := len(gaps)
	if n > 0 && gaps[n-1].hole {
		n--
		hole = hole.joined(gaps[n])
	}
	return append(gaps[:n:n], hole)
}

// joined returns a hole that covers both.
func (g gap) joined(other gap) gap {
	span := keys.Span{Start: min(g.span.Start, other.span.Start), End: max(g.span.End, other.span.End)}
	return gap{
		span: span, appends: max(g.appends, other.appends), since: min(g.since, other.since), hole: true,
		lost: g.lost.Union(other.lost), doubted: g.doubted || other.doubted, excused: g.excused && other.excused,
	}
}

func (h *history) warnOf(hole *gap) {
	h.owner.store.options.Logger.Warn("a replica may lack archived readings, and asks its peers for them",
		"range", h.owner.id, "devices", hole.span, "since_unix_micros", hole.since)
}

// mayHideHoles reports whether a retention or a purge may have taken some of the range's blocks.
func (r *Range) mayHideHoles() bool {
	expired := *r.store.expired.Load()
	has := func(table catalog.TableID) bool { return expired.Of(table) != math.MinInt64 }
	return r.Corrected() || has(anyTable) || slices.ContainsFunc(r.published.Load().tables, has)
}

// keysThrough returns the keys of some tables' blocks and rollups, each up to the end of a time's partition.
func keysThrough(times map[catalog.TableID]int64) (all keyspace.Runs) {
	for table, time := range times {
		all = slices.Concat(all, partitionsThrough(table, time), partitionsThrough(keyspace.RollupTable(table), time))
	}
	return all.Union(nil)
}

func raise(times map[catalog.TableID]int64, table catalog.TableID, time int64) {
	if old, found := times[table]; !found || old < time {
		times[table] = time
	}
}

// findHole returns a gap that covers the blocks and rollups which the range lacks within another, or nil.
func (r *Range) findHole(task *cpu.Task, within gap) (*gap, error) {
	a, err := r.audit(task, within)
	return a.hole, err
}

func (r *Range) audit(task *cpu.Task, within gap) (audit, error) {
	v, err := r.Open(Read{Span: within.span, Stamp: noStamp, Task: task})
	if err != nil {
		return audit{}, err
	}
	defer v.Close()
	// The audit reads whatever is on disk, and allows for expiry itself.
	v.partial, v.hole, v.from = false, nil, math.MaxInt64
	a := audit{view: v, since: within.since, until: map[catalog.TableID]int64{}, newest: map[catalog.TableID]int64{}}
	err = v.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		for _, t := range b.layout.Tables() {
			for i, column := range t.Columns {
				if err := a.checkColumn(b, target{b.group.Line, b.layout, t.ID, t.Sensors[i]}, column.Snapshot()); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if a.hole != nil {
		a.hole.appends = r.publishedAppends.Load()
	}
	return a, err
}

// audit compares sensors' blocks with their rollups.
type audit struct {
	view *View
	// since is the time before which no block that ends need be checked.
	since   int64
	hole    *gap
	rollups []countedRollup
	// until holds, by table, a time after which nothing that is missing ends. sensorUntil is that of the last sensor.
	until       map[catalog.TableID]int64
	sensorUntil int64
	// newest holds, by table, the end of the last archived block.
	newest map[catalog.TableID]int64
}

// countedRollup is a rollup, and how many of its readings were found in blocks.
type countedRollup struct {
	scan.Window
	// keptAt is where the block that ended it ends.
	keptAt       int64
	count, found int64
	// thinned says that some of its blocks may have expired or been purged.
	thinned bool
}

func (a *audit) checkColumn(b *batch, column target, snapshot series.Snapshot) error {
	if snapshot.Leaving() {
		a.view.task.Pause()
		if err := a.view.store.awaitArchived([]series.Snapshot{snapshot}); err != nil {
			return err
		}
	}
	for device, name := range b.Devices() {
		slot := b.slot(int32(device))
		archived, any := snapshot.Archived(slot)
		if !any || archived < a.since || a.view.sealedAt(column.line.Device(name)).Holds(column.line.Device(name)) {
			continue
		}
		raise(a.newest, column.table, archived)
		lacking, err := a.checkSensor(column, slot, snapshot, nil)
		if lacking != nothingMissed && err == nil {
			// This also takes account of an expiry that came meanwhile.
			var dead corrections.DeadTimes
			if dead, err = b.deadIn(column, slot); err == nil {
				lacking, err = a.checkSensor(column, slot, snapshot, dead)
			}
		}
		if err != nil {
			return err
		}
		if lacking != nothingMissed {
			hole := gap{span: keys.Point(column.line.Device(name)), since: lacking, hole: true, doubted: true}
			if a.hole != nil {
				hole = hole.joined(*a.hole)
			}
			a.hole = &hole
			raise(a.until, column.table, a.sensorUntil)
		}
	}
	return nil
}

// checkSensor returns a time at or before the end of every block and rollup that a sensor lacks, or nothingMissed.
func (a *audit) checkSensor(column target, slot series.Slot, snapshot series.Snapshot, dead corrections.DeadTimes) (lacking int64, _ error) {
	c := &a.view.blocks
	archived, _ := snapshot.Archived(slot)
	times := a.view.store.expired.Load()
	expired := max(times.Of(keyspace.LayerOwner(column.table)), times.Of(anyTable))
	from := max(a.since, expired)
	if err := a.loadRollups(column, slot, scan.Window{From: from, To: archived}); err != nil || from > archived {
		return nothingMissed, err
	}
	if last := snapshot.Unfinished(slot); last.Count > 0 {
		a.rollups = append(a.rollups, countedRollup{Window: scan.Window{From: last.FirstTime, To: archived}, keptAt: archived, count: last.Count})
	}
	if len(a.rollups) == 0 {
		return nothingMissed, nil
	}
	// Readers need no rollup before a sensor's first.
	window := scan.Window{From: a.rollups[0].From, To: archived}
	if a.since > expired {
		window.From = min(window.From, from)
	}
	c.target = column
	if err := c.Seek(slot, window, archived, false); err != nil {
		return 0, err
	}
	lacking, a.sensorUntil = nothingMissed, math.MinInt64
	// A retention takes whole blocks, so it has taken no reading from keptFrom on.
	keptFrom := expired
	for rest, next := a.rollups, window.From; ; {
		b, err := c.Next()
		if err != nil {
			return 0, err
		}
		if b.Header == nil || b.Last > archived {
			thin(rest, scan.Window{From: next, To: archived}, dead)
			break
		}
		if b.Last >= expired {
			keptFrom = min(keptFrom, b.First)
		}
		thin(rest, scan.Window{From: next, To: b.First - 1}, dead)
		for len(rest) > 0 && rest[0].To < b.First {
			rest = rest[1:]
		}
		if countIn(rest, b) < int(b.Count)-b.Through(max(window.From, math.MinInt64+1)-1) && b.Last >= from && !endedDead(rest, b, dead) {
			lacking, a.sensorUntil = min(lacking, b.Last), b.Last
		}
		next = b.Last + 1
	}
	for _, rollup := range a.rollups {
		if rollup.found < rollup.count && !rollup.thinned && rollup.From >= keptFrom {
			lacking, a.sensorUntil = min(lacking, rollup.From), max(a.sensorUntil, rollup.keptAt)
		}
	}
	return lacking, nil
}

func (a *audit) loadRollups(column target, slot series.Slot, kept scan.Window) error {
	c := &a.view.blocks
	a.rollups, c.target = a.rollups[:0], column
	if err := c.Seek(slot, kept, kept.To, false); err != nil {
		return err
	}
	c.target = column.rollups()
	for c.step() && keyspace.BlockTime(c.iterator.Key()) <= kept.To {
		value, err := c.iterator.ValueAndErr()
		in, keptAt := wire.NewReader(value), keyspace.BlockTime(c.iterator.Key())
		s := block.ReadRollup(&in, keptAt)
		if err := errors.Join(err, in.Err()); err != nil {
			return err
		}
		a.rollups = append(a.rollups, countedRollup{Window: scan.Window{From: s.FirstTime, To: s.LastTime}, keptAt: keptAt, count: s.Count})
	}
	return c.iterator.Error()
}

// countIn credits a block's readings to their rollups, and returns how many have one.
func countIn(rollups []countedRollup, b block.Block) (covered int) {
	for i := 0; i < len(rollups) && rollups[i].From <= b.Last; i++ {
		count := b.Through(rollups[i].To) - b.Through(rollups[i].From-1)
		rollups[i].found, covered = rollups[i].found+int64(count), covered+count
	}
	return covered
}

// thin marks the rollups that reach into the times between two blocks, if a purge may have taken a block there.
func thin(rollups []countedRollup, between scan.Window, dead corrections.DeadTimes) {
	if !dead.Touches(between) {
		return
	}
	for i := 0; i < len(rollups) && rollups[i].From <= between.To; i++ {
		rollups[i].thinned = rollups[i].thinned || rollups[i].To >= between.From
	}
}

// endedDead reports whether a purge may have taken the rollup of some of a block's readings. That one
// was ended by this block or a later one, and at the latest by the one that started the next rollup.
func endedDead(rollups []countedRollup, b block.Block, dead corrections.DeadTimes) bool {
	for _, next := range rollups {
		if next.From > b.First {
			return dead.Touches(scan.Window{From: b.Last, To: next.keptAt})
		}
	}
	return true
}

// deadIn returns the times that are deleted from a device's column, which may be a further layer.
func (b *batch) deadIn(column target, slot series.Slot) (corrections.DeadTimes, error) {
	s, layer, err := b.layerCorrections(column, slot)
	if s == nil {
		return nil, err
	}
	return s.AllDead[layer], nil
}
