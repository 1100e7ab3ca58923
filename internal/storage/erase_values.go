package storage

import (
	"cmp"
	"errors"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// A slow or silent sensor's readings stay in memory, and so in checkpoints, for any length of time. Each replica therefore
// blanks the values of deleted ones, which none of its readers can see any more. Replicas need not agree on when.
//
// Invariant: no blanked reading reaches a segment, which other replicas may read at older stamps. See erasableBelow.

// A range looks for deletions every erasePeriod.
const erasePeriod topology.Stamp = 10 * 60_000

func (s *Store) erasePeriod() topology.Stamp { return cmp.Or(s.options.ErasePeriod, erasePeriod) }

// erasableBelow returns the stamp of the last deletion that a range with some floor may have blanked. That is
// so far back that a seal usually leaves those readings out in any case.
func (s *Store) erasableBelow(floor topology.Stamp) topology.Stamp {
	return floor - min(floor, s.erasePeriod()/10)
}

// valueErasure is how far a range has got with that.
type valueErasure struct {
	through topology.Stamp
	// change is the number of the first change whose checkpoint may be built on.
	change uint64
	// inherited says that the checkpoint may rest on files which also hold other ranges' readings.
	inherited bool
}

// eraseValues blanks what has been deleted, if that is due, and has the range saved whole.
func (r *Range) eraseValues() {
	s, through := r.store, r.store.erasableBelow(r.horizon)
	if through < r.erased.through+s.erasePeriod() || s.options.Volatile || r.damage != nil || !r.sealed.Covers(r.span) {
		return
	}
	stale := r.erased.inherited
	for position := range r.groups {
		deleted, err := r.eraseGroup(position, through)
		if err != nil {
			s.options.Logger.Warn("cannot erase deleted readings", "range", r.id, "error", err)
			through = r.erased.through
			break
		}
		stale = stale || deleted
	}
	if r.erased.through, r.erased.inherited = through, false; stale {
		r.memoryChange = s.nextChange()
		r.erased.change = r.memoryChange
		if s.options.NeedsSave != nil {
			s.options.NeedsSave(r.id)
		}
	}
	r.publish()
}

// eraseGroup reports whether the group has had a deletion since the last look.
func (r *Range) eraseGroup(position int, through topology.Stamp) (deleted bool, err error) {
	g, a := r.groups[position].Group, r.appender
	l, found := g.Current(), map[*series.Column]series.Deleted{}
	for _, layers := range r.tables {
		if !keyspace.IsLayerTable(layers) {
			continue
		}
		table := keyspace.LayerOwner(layers)
		idle := map[string]corrections.DeadTimes{}
		var malformed error
		scanErr := r.eachHidden(g, layers, 0, len(l.Names), func(_ []byte, device int, sensor string, encoded []byte) {
			a.pacer.Step()
			row, err := corrections.Decode(encoded)
			if malformed = errors.Join(malformed, err); err != nil || row.Deleted <= r.erased.through {
				return
			}
			deleted = true
			for layer := range row.Layers {
				dead := row.Dead(layer, through)
				if layer == 0 && r.hasIdleRows(table) {
					idle[string(idleKey(g, table, l.Names[device], sensor))] = dead
				}
				if column := l.Find(corrections.LayerColumn(table, sensor, layer)); column != nil && len(dead) > 0 {
					if found[column] == nil {
						found[column] = series.Deleted{}
					}
					found[column][l.Slots[device]] = func(first, last int64) bool { return dead.Touches(scan.Window{From: first, To: last}) }
				}
			}
		})
		if err = errors.Join(scanErr, malformed, r.eraseIdle(g, idle)); err != nil {
			return false, err
		}
	}
	blanked := map[*series.Column]*series.Column{}
	for column, dead := range found {
		a.pacer.Step()
		if next := a.writer.Blank(column, dead); next != nil {
			blanked[column] = next
		}
	}
	if len(blanked) > 0 {
		r.replaceGroup(position, g.Part(l.Names, group.Expiry{Replaced: blanked}, &a.writer))
	}
	return deleted, nil
}

func (r *Range) hasIdleRows(table catalog.TableID) bool {
	return slices.Contains(r.tables, keyspace.IdleTable(table))
}

// eraseIdle blanks the last readings that idle sensors' rows hold, given the deleted times for each key.
func (r *Range) eraseIdle(g *group.Group, deleted map[string]corrections.DeadTimes) error {
	for key, dead := range deleted {
		row, err := r.getHidden([]byte(key))
		if err != nil {
			return err
		}
		// Whoever needs the sensor reports a row that makes no sense.
		if last, err := decodeIdle(row, 0); err == nil && last.Value != 0 && dead.Touches(scan.Window{From: last.Time, To: last.Time}) {
			r.freeHidden(g, []byte(key), len(row))
			r.setHidden(g, []byte(key), encodeIdle(series.Last{Time: last.Time}))
		}
	}
	return nil
}
