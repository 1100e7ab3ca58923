package storage

import (
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/values/topology"
)

// applyAdoption carries out a command.Adopt. A sensor then stands as one that is idle: memory has only its last reading.
func (a *appender) applyAdoption(stamp topology.Stamp, encoded []byte) (command.Result, error) {
	c, err := command.DecodeAdoption(encoded)
	if err != nil {
		return command.Result{}, err
	}
	r := a.r
	next, outcome := c.Apply(r.sealed, stamp, r.span)
	if outcome != command.Done {
		return status(outcome), nil
	}
	fresh, alone := a.sensorsToAdopt(c)
	if !alone || slices.Contains(r.tables, keyspace.LayerTable(c.Table)) || !r.noteTable(c.Table) {
		return status(command.Conflicted), nil
	}
	r.sealed = next
	// Readers must find the segments before their sensors.
	r.publish()
	if len(fresh) > 0 {
		err = a.adoptSensors(stamp, c, fresh)
	}
	return status(command.Done), err
}

// sensorsToAdopt leaves out those that an earlier try has added. It reports false if one has other readings.
func (a *appender) sensorsToAdopt(c *command.Adoption) (fresh []command.AdoptedSensor, alone bool) {
	defer a.leaveGroup()
	for _, s := range c.Sensors {
		newest := int64(math.MinInt64)
		if _, found := a.enter([]byte(s.Device)); found {
			newest = a.newestIn(correctedSensor{table: c.Table, name: s.Name}, 0)
		}
		if newest == math.MinInt64 {
			fresh = append(fresh, s)
		} else if s.Window.From <= s.Window.To && newest != s.Window.To {
			return nil, false
		}
	}
	return fresh, true
}

func (a *appender) adoptSensors(stamp topology.Stamp, c *command.Adoption, sensors []command.AdoptedSensor) error {
	r := a.r
	var last []backend.Reading
	var firsts []int64
	for _, s := range sensors {
		if !a.seek([]byte(s.Device)) {
			continue
		}
		for _, d := range s.Dictionaries {
			prefix := a.group.SensorPrefix(c.Table, a.group.Current().Names[a.device], s.Name)
			r.setHidden(a.group, group.DictionaryKey(prefix, d.First), (&group.Dictionary{First: d.First, Texts: d.Texts, LastUse: d.LastUse}).Encode())
		}
		if s.Window.From <= s.Window.To {
			last, firsts = append(last, backend.Reading{Table: c.Table, Device: s.Device, Sensor: s.Name, Time: s.Window.To, Value: s.Last}), append(firsts, s.Window.From)
		}
	}
	if a.end(); len(last) == 0 {
		return r.store.Err()
	}
	if _, err := a.apply(stamp, command.EncodeReadings(nil, last)); err != nil {
		return err
	}
	defer a.end()
	adopted := map[int]map[string][]series.Adopted{}
	for i, reading := range last {
		if a.enter([]byte(reading.Device)); adopted[a.position] == nil {
			adopted[a.position] = map[string][]series.Adopted{}
		}
		own := adopted[a.position]
		own[reading.Sensor] = append(own[reading.Sensor], series.Adopted{Slot: a.group.Current().Slots[a.device], First: firsts[i]})
	}
	a.leaveGroup()
	for position, own := range adopted {
		g := r.groups[position].Group
		for sensor, slots := range own {
			column, _ := g.FindColumn(c.Table, []byte(sensor))
			a.archiver.Point(r.sealed, g.Line, g.Current(), c.Table, sensor)
			a.writer.Adopt(column, slots, stamp, r.horizon, &a.archiver)
		}
		r.replaceGroup(position, g.Part(g.Current().Names, group.Expiry{}, &a.writer))
	}
	return nil
}
