package changelog

import (
	"maps"
	"math"
	"slices"
	"sync"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Index spares a reader the logs of those devices of one group that have not changed. It is only in memory. The applier tells it of
// all that is logged while the group exists, before it stores that, and the first reader of what was there already.
// Any goroutine may call it. The zero Index knows nothing.
type Index struct {
	mu     sync.Mutex
	tables []*tableIndex
}

type tableIndex struct {
	id catalog.TableID
	// No entry of a device is above both floor and its newest. highest is the highest of the newest.
	floor, highest topology.Stamp
	newest         map[keys.Key]topology.Stamp
	// pending has the devices that may have a notice, with the number of the change that left the last.
	pending map[keys.Key]uint64
}

func (x *Index) tableLocked(id catalog.TableID) *tableIndex {
	for _, t := range x.tables {
		if t.id == id {
			return t
		}
	}
	t := &tableIndex{id: id, floor: math.MaxUint64, newest: map[keys.Key]topology.Stamp{}, pending: map[keys.Key]uint64{}}
	x.tables = append(x.tables, t)
	return t
}

func (t *tableIndex) raise(device keys.Key, stamp topology.Stamp) {
	t.newest[device], t.highest = max(t.newest[device], stamp), max(t.highest, stamp)
}

// Note records an entry or a notice, which the change of some number is about to store. It keeps device.
func (x *Index) Note(table catalog.TableID, device keys.Key, stamp topology.Stamp, change uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if t := x.tableLocked(table); stamp == Pending {
		t.pending[device] = change
	} else {
		t.raise(device, stamp)
	}
}

// Changed lists the devices that may have a notice, or an entry above a stamp. If it does not know, any may.
func (x *Index) Changed(table catalog.TableID, after topology.Stamp) (devices []keys.Key, known bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	t := x.tableLocked(table)
	if after < t.floor {
		return nil, false
	}
	if len(t.pending) > 0 {
		devices = slices.Collect(maps.Keys(t.pending))
	}
	if t.highest > after {
		for device, newest := range t.newest {
			if _, listed := t.pending[device]; newest > after && !listed {
				devices = append(devices, device)
			}
		}
	}
	return devices, true
}

// Survey is what a reader has found in some devices' logs.
type Survey struct {
	// Ceiling is at or above the stamps of all their entries.
	Ceiling topology.Stamp
	// Pending lists those that have a notice.
	Pending []keys.Key
}

// LearnAll takes a survey of the whole group.
func (x *Index) LearnAll(table catalog.TableID, s Survey) {
	x.mu.Lock()
	defer x.mu.Unlock()
	t := x.tableLocked(table)
	if s.Ceiling >= t.floor {
		return
	}
	t.floor = s.Ceiling
	for _, device := range s.Pending {
		t.pending[device] = max(t.pending[device], 0)
	}
}

// Learn takes a survey of one device, by a reader that has the changes up to some number.
func (x *Index) Learn(table catalog.TableID, device keys.Key, s Survey, change uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	t := x.tableLocked(table)
	if left, listed := t.pending[device]; listed && left <= change && len(s.Pending) == 0 {
		delete(t.pending, device)
		// The group that has replaced this one may have turned the notice into an entry.
		t.raise(device, s.Ceiling)
	}
}

// DropTable forgets a table.
func (x *Index) DropTable(id catalog.TableID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.tables = slices.DeleteFunc(x.tables, func(t *tableIndex) bool { return t.id == id })
}
