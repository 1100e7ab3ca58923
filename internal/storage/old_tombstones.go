package storage

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/values/catalog"
)

// A tombstone starts just after the reading before it, which a write takes for the sensor's newest. Under a retention, releases
// up to 0.2.0 started it no earlier than the cutoff, so that newer readings than any that remain could seem late.

// lengthenedTombstone returns the Delete that mends such a tombstone of a sensor's newest reading, or nil. It covers no
// further reading, whenever it is applied: a layer gains only newer ones, and a flattening voids it.
func (b *batch) lengthenedTombstone(table catalog.TableID, name string, device int32, c *corrections.Row, newest int64) (*command.Deletion, error) {
	dead, found := c.Dead(0, noStamp).Covering(newest)
	key, freed := b.group.Line.Device(b.Devices()[device]), max(b.view.store.expired.Load().Of(table), corrections.Earliest)
	// History that is still in Pebble may have a hole.
	if !found || dead.From <= freed || c.Flattened != 0 || !b.view.contents.sealed.Holds(key) {
		return nil, nil //nolint:nilnil // Nothing is to be done.
	}
	sensor, _ := slices.BinarySearch(b.Sensors(table), name)
	before, err := b.lastBefore([]layer{{table: table, sensor: sensor}}, device, dead.From)
	if err != nil || before+1 == dead.From {
		return nil, err
	}
	longer := scan.Tombstone{Window: scan.Window{From: before + 1, To: dead.To}}
	return &command.Deletion{Table: table, Sensors: []command.SensorTombstones{{Device: key, Sensor: name, Tombstones: []scan.Tombstone{longer}}}}, nil
}
