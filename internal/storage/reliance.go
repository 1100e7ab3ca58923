package storage

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A write that leaves out a repeated, conflicting or late reading relies on stored ones, and so comes before their deletion.
// If it also adds readings, a DELETE with an earlier snapshot must start again to see those. So such a write leaves a note.

// namedSensor is a sensor of the range.
type namedSensor struct {
	device keys.Key
	table  catalog.TableID
	name   string
}

// metDevice is what the current Write or Reveal has done to a device.
type metDevice struct {
	device keys.Key
	adds   bool
	relied []metSensor
}

// metSensor is a sensor on whose readings from a time on it relies.
type metSensor struct {
	namedSensor
	from int64
}

func (s namedSensor) reliancesKey(g *group.Group) []byte {
	return keyspace.RowID{Table: keyspace.StagedTable, Device: s.device, Key: string(wire.AppendUint(wire.AppendBytes(nil, s.name), s.table))}.DiskKey(g.Shelf)
}

func (r *Range) loadReliances(s namedSensor, stamp topology.Stamp) (corrections.Reliances, error) {
	g := r.groups.Holding(s.device)
	if g == nil || !slices.Contains(r.tables, keyspace.StagedTable) {
		return corrections.Reliances{}, nil
	}
	row, err := r.getHiddenAt(s.reliancesKey(g), stamp)
	if err != nil {
		return corrections.Reliances{}, err
	}
	return corrections.DecodeReliances(row)
}

// editReliances stores a sensor's row if edit reports a change.
func (r *Range) editReliances(s namedSensor, stamp topology.Stamp, edit func(*corrections.Reliances) bool) error {
	all, err := r.loadReliances(s, stamp)
	if g := r.groups.Holding(s.device); err == nil && g != nil && edit(&all) && r.noteTable(keyspace.StagedTable) {
		r.setHiddenUntil(g, s.reliancesKey(g), all.Encode(), stamp+corrections.RelianceLifetime)
	}
	return err
}

func (a *appender) meet(device []byte) *metDevice {
	if n := len(a.met); n == 0 || string(a.met[n-1].device) != string(device) {
		a.met = append(a.met, metDevice{device: keys.Key(device)})
	}
	return &a.met[len(a.met)-1]
}

// findMet follows the applying of the current Write, whose Append starts at a position.
func (a *appender) findMet(position int, skipped []int) error {
	err := a.eachDeletion(a.envelope.Kept, func(d *command.Deletion) error {
		for _, named := range d.Sensors {
			met := a.meet([]byte(named.Device))
			met.adds = !a.held[named.Device]
			from := int64(math.MaxInt64)
			for _, t := range named.Tombstones {
				if t.Barred > 0 {
					t.From = t.FirstDeleted()
				}
				from = min(from, t.From)
			}
			met.relied = append(met.relied, metSensor{namedSensor{named.Device, d.Table, named.Sensor}, from})
		}
		return nil
	})
	if err != nil || len(a.envelope.Append) == 0 || len(skipped) == 0 && !a.revealing {
		return err
	}
	runs := &a.runs
	for runs.Reset(a.envelope.Append); runs.Next(); position += len(runs.Times) {
		first, _ := slices.BinarySearch(skipped, position)
		end, _ := slices.BinarySearch(skipped, position+len(runs.Times))
		met, named := a.meet(runs.Device), runs.Sensors[runs.Sensor]
		met.adds = met.adds || end-first < len(runs.Times)
		if first < end {
			met.relied = append(met.relied, metSensor{namedSensor{met.device, named.Table, string(named.Name)}, runs.Times[skipped[first]-position]})
		}
	}
	return runs.Err()
}

// noteMet ends a Write or a Reveal.
func (a *appender) noteMet(stamp topology.Stamp) (err error) {
	for _, met := range a.met {
		for i := 0; met.adds && i < len(met.relied) && err == nil; i++ {
			err = a.r.editReliances(met.relied[i].namedSensor, stamp, func(all *corrections.Reliances) bool {
				all.Add(met.relied[i].from, stamp)
				return true
			})
		}
	}
	return err
}

// holdReliedOn holds the devices of a Checked Delete whose doomed readings a later write has relied on. It also keeps their turns.
func (a *appender) holdReliedOn(d *command.Deletion, stamp topology.Stamp) error {
	wasHeld := make([]bool, len(d.Sensors))
	for i, named := range d.Sensors {
		all, err := a.r.loadReliances(namedSensor{named.Device, d.Table, named.Sensor}, stamp)
		if err != nil {
			return err
		}
		if wasHeld[i] = all.Held != 0; slices.ContainsFunc(named.Tombstones, func(t scan.Tombstone) bool { return all.On(t.To, d.Checked) }) {
			a.hold(named.Device)
		}
	}
	for i, named := range d.Sensors {
		held := a.held[named.Device]
		if !held && !wasHeld[i] {
			continue
		}
		err := a.r.editReliances(namedSensor{named.Device, d.Table, named.Sensor}, stamp, func(all *corrections.Reliances) bool {
			if all.NoteHeld(d.Checked, stamp); !held {
				all.Held, all.TurnEnds = 0, 0
			}
			// Only a range with such a table holds any write back.
			return a.r.noteTable(keyspace.LayerTable(d.Table))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitsForDelete reports whether the current Write must leave a sensor's stored readings to a Delete that keeps starting again.
func (a *appender) waitsForDelete(device keys.Key, s correctedSensor, stamp topology.Stamp) (bool, error) {
	if !a.envelope.Notes || a.revealing {
		return false, nil
	}
	all, err := a.r.loadReliances(namedSensor{device, s.table, s.name}, stamp)
	return stamp <= all.TurnEnds, err
}
