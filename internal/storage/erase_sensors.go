package storage

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/topology"
)

// A sensor whose readings are all deleted leaves memory, but its corrections stay on disk: some replica may
// still hold its blocks, or pull them. Each of its layers is then one tombstone at stamp 0. If the sensor comes
// back, each layer first takes a reading at the end of that tombstone. So it goes on as if it had never left,
// and no new block has the key of an old one.

// applyReclamation carries out a Reclaim.
func (a *appender) applyReclamation(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	c, err := command.DecodeReclamation(encoded)
	r := a.r
	switch {
	case err != nil:
		return command.Result{}, err
	case slices.ContainsFunc(c.Sensors, func(s command.Reclaimed) bool { return !r.span.Contains(s.Device) }):
		return status(command.OutOfSpan), nil
	case !slices.Contains(r.tables, c.Table):
		return status(command.Done), nil
	}
	defer a.end()
	gone := map[*group.Group]map[group.Sensor]bool{}
	for _, named := range c.Sensors {
		if _, found := a.enter([]byte(named.Device)); !found {
			continue
		}
		if gone[a.group] == nil {
			gone[a.group] = map[group.Sensor]bool{}
		}
		if err = a.eraseSensor(stamp, c, named, gone[a.group]); err != nil {
			break
		}
	}
	a.leaveGroup()
	for i, e := range r.groups {
		if sensors := gone[e.Group]; len(sensors) > 0 {
			r.replaceGroup(i, e.Part(e.Current().Names, group.Expiry{Gone: sensors}, &a.writer))
		}
	}
	return status(command.Done), err
}

// eraseSensor acts on a sensor of the current device. It adds the layers that are to leave memory to gone.
func (a *appender) eraseSensor(stamp topology.Stamp, c *command.Reclamation, named command.Reclaimed, gone map[group.Sensor]bool) error {
	r, g := a.r, a.group
	s, err := a.loadCorrections(c.Table, named.Sensor)
	if err != nil || s.Deleted == 0 || s.Changed != named.Changed {
		return err
	}
	newest := make([]int64, len(s.Layers))
	for layer := range newest {
		newest[layer] = a.newestIn(s, layer)
	}
	whole := named.Whole && newest[0] != math.MinInt64 && s.AllDeleted(newest)
	if whole || len(named.Dictionaries) > 0 {
		r.noteFreed(freeing{c.Table, allTimes, s.Deleted})
		r.store.noteExpired(keyspace.LayerTable(c.Table), int64(s.Deleted))
	}
	prefix := g.SensorPrefix(c.Table, g.Current().Names[a.device], named.Sensor)
	for _, code := range named.Dictionaries {
		row, err := r.getHidden(group.DictionaryKey(prefix, code))
		if err != nil {
			return err
		}
		r.freeHidden(g, group.DictionaryKey(prefix, code), len(row))
	}
	if !whole {
		if s.DropExpired(c.Before) {
			r.noteFreed(freeing{c.Table, c.Before, stamp})
			r.store.noteExpired(c.Table, c.Before)
			a.saveCorrections(s, stamp)
		}
		return nil
	}
	for layer, last := range newest {
		if last != math.MinInt64 {
			gone[group.Sensor{Column: a.findLayer(s, layer), Slot: g.Current().Slots[a.device]}] = true
			s.Layers[layer] = []corrections.Tombstone{{Window: scan.Window{From: corrections.Earliest, To: last}}}
		}
	}
	if g.Current().IdleThrough != nil && slices.Contains(r.tables, keyspace.IdleTable(c.Table)) {
		r.noteFreedRows(freeing{c.Table, allTimes, s.Deleted})
		r.setHidden(g, idleKey(g, c.Table, g.Current().Names[a.device], named.Sensor), nil)
	}
	a.saveCorrections(s, stamp)
	return r.scanHidden(prefix, keyspace.PrefixEnd(prefix), func(key []byte, chain *rows.Chain) bool {
		r.freeHidden(g, key, len(chain.At(noStamp)))
		return true
	})
}

// recall gives the current run's sensor, which has no reading in memory, the layers that a Reclaim took from it.
func (a *appender) recall(sensor group.Sensor, stamp topology.Stamp) error {
	table := a.runTable()
	if keyspace.IsLayerTable(table) || !slices.Contains(a.r.tables, keyspace.LayerTable(table)) {
		return nil
	}
	s, err := a.loadCorrections(table, string(a.runs.Sensors[a.runs.Sensor].Name))
	if err != nil {
		return err
	}
	for layer, tombstones := range s.Layers {
		switch {
		case len(tombstones) == 0 || tombstones[0].Stamp != 0:
		case layer == 0:
			a.appendTo(sensor, []int64{tombstones[0].To}, []float64{0}, stamp, func(int) {})
		default:
			a.appendToLayer(s, layer, []int64{tombstones[0].To}, []float64{0}, stamp)
		}
	}
	return nil
}
