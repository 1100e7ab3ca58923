package backend

import (
	"hash/maphash"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// mostDeferredSensors bounds what a request remembers on a node that is short of memory.
const mostDeferredSensors = 1 << 17

// DeferredSensors has the sensors of a request that there was no room for. Their newer readings must wait too, even once
// there is room, or the refused ones would be late when they come again. The zero value is empty, and nil stays so.
type DeferredSensors struct{ hashes map[uint64]struct{} }

var deferredSeed = maphash.MakeSeed()

func hashSensor(r *Reading) uint64 {
	type sensor struct {
		device keys.Key
		table  catalog.TableID
		name   string
	}
	return maphash.Comparable(deferredSeed, sensor{r.Device, r.Table, r.Sensor})
}

// Add takes a reading that was refused.
func (d *DeferredSensors) Add(r *Reading) {
	if d == nil || len(d.hashes) == mostDeferredSensors {
		return
	}
	if d.hashes == nil {
		d.hashes = map[uint64]struct{}{}
	}
	d.hashes[hashSensor(r)] = struct{}{}
}

// IsEmpty reports whether nothing has been refused.
func (d *DeferredSensors) IsEmpty() bool { return d == nil || len(d.hashes) == 0 }

// Has reports whether a reading must wait.
func (d *DeferredSensors) Has(r *Reading) bool {
	if d.IsEmpty() {
		return false
	}
	_, has := d.hashes[hashSensor(r)]
	return has
}
