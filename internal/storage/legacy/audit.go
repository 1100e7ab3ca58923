package legacy

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

func raise(times map[catalog.TableID]int64, table catalog.TableID, time int64) {
	if old, found := times[table]; !found || old < time {
		times[table] = time
	}
}

// findHole returns a gap that covers the blocks and rollups which the range lacks within another, or nil.
func (h *History) findHole(task *cpu.Task, within Gap) (*Gap, error) {
	a, err := h.audit(task, within)
	return a.hole, err
}

// Audit returns the devices that lack some blocks or rollups, if any, and a time before which none of those ends.
func (h *History) Audit() (_ keys.Span, since int64, _ error) {
	hole, err := h.findHole(nil, Gap{span: h.span, since: math.MinInt64})
	if hole == nil {
		return keys.Span{}, nothingMissed, err
	}
	return hole.span, hole.since, err
}

func (h *History) audit(task *cpu.Task, within Gap) (audit, error) {
	a := audit{store: h.store, task: task, since: within.since, until: map[catalog.TableID]int64{}, newest: map[catalog.TableID]int64{}}
	err := h.owner.EachArchived(task, within.span, a.check)
	if a.hole != nil {
		a.hole.appends = h.owner.Contents().Appends
	}
	return a, err
}

// audit compares sensors' blocks with their rollups.
type audit struct {
	store  *Store
	task   *cpu.Task
	cursor Cursor
	// since is the time before which no block that ends need be checked.
	since   int64
	hole    *Gap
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

func (a *audit) check(s Archived) error {
	if s.Column.Leaving() {
		a.task.Pause()
		if err := a.store.awaitArchived([]series.Snapshot{s.Column}); err != nil {
			return err
		}
	}
	archived, _ := s.Column.Archived(s.Slot)
	if archived < a.since {
		return nil
	}
	raise(a.newest, s.Table, archived)
	lacking, err := a.checkSensor(s, nil)
	if lacking != nothingMissed && err == nil {
		// This also takes account of an expiry that came meanwhile.
		var dead corrections.DeadTimes
		if dead, err = s.Dead(); err == nil {
			lacking, err = a.checkSensor(s, dead)
		}
	}
	if lacking == nothingMissed || err != nil {
		return err
	}
	hole := Gap{span: keys.Point(s.Device), since: lacking, hole: true, doubted: true}
	if a.hole != nil {
		hole = hole.joined(*a.hole)
	}
	a.hole = &hole
	raise(a.until, s.Table, a.sensorUntil)
	return nil
}

// checkSensor returns a time at or before the end of every block and rollup that a sensor lacks, or nothingMissed.
func (a *audit) checkSensor(s Archived, dead corrections.DeadTimes) (lacking int64, _ error) {
	blocks, err := s.Blocks()
	if err != nil {
		return 0, err
	}
	archived, _ := s.Column.Archived(s.Slot)
	times := a.store.Expired.Load()
	expired := max(times.Of(keyspace.LayerOwner(s.Table)), times.Of(anyTable))
	from := max(a.since, expired)
	if err := a.loadRollups(blocks, s.Sensor, scan.Window{From: from, To: archived}); err != nil || from > archived {
		return nothingMissed, err
	}
	if last := s.Column.Unfinished(s.Slot); last.Count > 0 {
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
	a.cursor.Seek(blocks, s.Sensor, window, archived, false)
	lacking, a.sensorUntil = nothingMissed, math.MinInt64
	// A retention takes whole blocks, so it has taken no reading from keptFrom on.
	keptFrom := expired
	for rest, next := a.rollups, window.From; ; {
		_ = a.task.Yield() // Nothing cancels it.
		b, err := a.cursor.Next()
		if err != nil {
			return 0, a.store.Db.ReadFailed(err)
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

func (a *audit) loadRollups(blocks *pebble.Iterator, sensor Sensor, kept scan.Window) error {
	a.rollups = a.rollups[:0]
	a.cursor.Seek(blocks, sensor, kept, kept.To, false)
	return a.cursor.EachRollup(func(s scan.Summary, keptAt int64) {
		a.rollups = append(a.rollups, countedRollup{Window: scan.Window{From: s.FirstTime, To: s.LastTime}, keptAt: keptAt, count: s.Count})
	})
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
