// Package expiry says which readings a store may have deleted for good.
package expiry

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// Times holds, for each series table that has one, the time below which its readings may
// have been deleted. Under its keyspace.LayerTable is the stamp of the newest deletion that has been
// purged. It is immutable once published.
type Times map[catalog.TableID]int64

// Of returns math.MinInt64 for a table that has none.
func (x Times) Of(table catalog.TableID) int64 {
	if time, ok := x[table]; ok {
		return time
	}
	return math.MinInt64
}

// Append encodes the times.
func (x Times) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(x))
	for _, table := range slices.Sorted(maps.Keys(x)) {
		dst = wire.AppendInt(wire.AppendUint(dst, table), x[table])
	}
	return dst
}

// Read undoes Append.
func Read(in *wire.Reader) Times {
	x := Times{}
	for range in.Count() {
		table := catalog.TableID(in.Uint())
		x[table] = in.Int()
	}
	return x
}

// List holds a store's times, which only rise. Any goroutine may use it.
type List struct{ atomic.Pointer[Times] }

// Raise makes views refuse the readings before some times.
func (l *List) Raise(times Times) {
	for {
		old, risen := l.Load(), false
		next := maps.Clone(*old)
		for table, time := range times {
			if time > next.Of(table) {
				next[table], risen = time, true
			}
		}
		if !risen || l.CompareAndSwap(old, &next) {
			return
		}
	}
}

// Save adds the times to a batch.
func (l *List) Save(batch *pebble.Batch) error {
	disk.Set(batch, []byte{keyspace.KindExpired}, l.Load().Append(nil))
	return nil
}
