package rowtxn

import (
	"slices"

	"github.com/google/btree"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Intents finds the rows that each request has locked. The rows' chains are the truth, and
// this index is rebuilt from them. It is ordered, so that all replicas resolve the same part
// of a large request at each step. The zero value is empty.
type Intents struct {
	requests map[command.RequestID]*btree.BTreeG[keyspace.RowID]
}

func (x *Intents) set(id command.RequestID, locked *btree.BTreeG[keyspace.RowID]) {
	if x.requests == nil {
		x.requests = map[command.RequestID]*btree.BTreeG[keyspace.RowID]{}
	}
	x.requests[id] = locked
}

// Add notes that a request has locked a row.
func (x *Intents) Add(id command.RequestID, row keyspace.RowID) {
	const degree = 16
	if x.requests[id] == nil {
		x.set(id, btree.NewG(degree, keyspace.RowID.Less))
	}
	x.requests[id].ReplaceOrInsert(row)
}

// remove reports whether the request had locked the row.
func (x *Intents) remove(id command.RequestID, row keyspace.RowID) (found bool) {
	locked := x.requests[id]
	if locked == nil {
		return false
	}
	_, found = locked.Delete(row)
	if locked.Len() == 0 {
		delete(x.requests, id)
	}
	return found
}

// First returns a request's first rows, or all of them if limit is 0.
func (x *Intents) First(id command.RequestID, limit int) (ids []keyspace.RowID) {
	if locked := x.requests[id]; locked != nil {
		locked.Ascend(func(row keyspace.RowID) bool {
			ids = append(ids, row)
			return len(ids) != limit
		})
	}
	return ids
}

// firstOf returns the first locked row of any of some tables.
func (x *Intents) firstOf(tables []catalog.TableID) (first keyspace.RowID, found bool) {
	for _, locked := range x.requests {
		locked.Ascend(func(row keyspace.RowID) bool {
			wanted := slices.Contains(tables, row.Table)
			if wanted && (!found || row.Less(first)) {
				first, found = row, true
			}
			return !wanted
		})
	}
	return first, found
}

// Inherit takes a request's rows at no cost if they are all in the span, as one device's are.
func (x *Intents) Inherit(from *Intents, span keys.Span) {
	for id, locked := range from.requests {
		lowest, _ := locked.Min()
		highest, _ := locked.Max()
		if x.requests[id] == nil && span.Contains(lowest.Device) && span.Contains(highest.Device) {
			x.set(id, locked.Clone())
			continue
		}
		locked.AscendRange(keyspace.RowID{Device: span.Start}, keyspace.RowID{Device: span.End}, func(row keyspace.RowID) bool {
			x.Add(id, row)
			return true
		})
	}
}

// DropTable forgets the intents on a table's rows.
func (x *Intents) DropTable(table catalog.TableID) {
	for id := range x.requests {
		for _, row := range x.First(id, 0) {
			if row.Table == table {
				x.remove(id, row)
			}
		}
	}
}

// Requests returns how many requests have intents.
func (x *Intents) Requests() int { return len(x.requests) }
