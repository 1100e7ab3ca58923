package storage

import (
	"errors"
	"slices"

	"github.com/google/btree"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// intents finds the rows that each request has locked. The rows' chains are the truth, and
// this index is rebuilt from them. It is ordered, so that all replicas resolve the same part
// of a large request at each step. The zero value is empty.
type intents struct {
	requests map[command.RequestID]*btree.BTreeG[keyspace.RowID]
}

func (x *intents) set(id command.RequestID, locked *btree.BTreeG[keyspace.RowID]) {
	if x.requests == nil {
		x.requests = map[command.RequestID]*btree.BTreeG[keyspace.RowID]{}
	}
	x.requests[id] = locked
}

func (x *intents) add(id command.RequestID, row keyspace.RowID) {
	const degree = 16
	if x.requests[id] == nil {
		x.set(id, btree.NewG(degree, keyspace.RowID.Less))
	}
	x.requests[id].ReplaceOrInsert(row)
}

// remove reports whether the request had locked the row.
func (x *intents) remove(id command.RequestID, row keyspace.RowID) (found bool) {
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

// first returns a request's first rows, or all of them if limit is 0.
func (x *intents) first(id command.RequestID, limit int) (ids []keyspace.RowID) {
	if locked := x.requests[id]; locked != nil {
		locked.Ascend(func(row keyspace.RowID) bool {
			ids = append(ids, row)
			return len(ids) != limit
		})
	}
	return ids
}

// firstOf returns the first locked row of any of some tables.
func (x *intents) firstOf(tables []catalog.TableID) (first keyspace.RowID, found bool) {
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

// inherit takes a request's rows at no cost if they are all in the span, as one device's are.
func (x *intents) inherit(from *intents, span keys.Span) {
	for id, locked := range from.requests {
		lowest, _ := locked.Min()
		highest, _ := locked.Max()
		if x.requests[id] == nil && span.Contains(lowest.Device) && span.Contains(highest.Device) {
			x.set(id, locked.Clone())
			continue
		}
		locked.AscendRange(keyspace.RowID{Device: span.Start}, keyspace.RowID{Device: span.End}, func(row keyspace.RowID) bool {
			x.add(id, row)
			return true
		})
	}
}

func (x *intents) dropTable(table catalog.TableID) {
	for id := range x.requests {
		for _, row := range x.first(id, 0) {
			if row.Table == table {
				x.remove(id, row)
			}
		}
	}
}

// Unreleased returns the requests that committed intents or became pending before a stamp, and whose
// records nobody has released. Their Deadline is the record's stamp. Any goroutine may call it.
func (r *Range) Unreleased(before topology.Stamp) (requests []command.Request, err error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return nil, err
	}
	defer v.Close()
	err = v.Records(func(request command.Request, record command.Decision) {
		if record.Stamp < before {
			request.Deadline = record.Stamp
			requests = append(requests, request)
		}
	})
	return requests, err
}

// Records visits the records in the view's span that have not expired by its stamp. Their requests have no Deadline.
func (v *View) Records(visit func(command.Request, command.Decision)) (err error) {
	if !slices.Contains(v.contents.tables, keyspace.RequestTable) {
		return nil
	}
	var shelves []keyspace.Shelf
	for _, e := range v.contents.groups {
		shelves = union(shelves, e.Shelf)
	}
	var chain rows.Chain
	for _, s := range shelves {
		from, end := keyspace.Bounds(keyspace.RowPrefix(s, keyspace.RequestTable), v.span)
		err = errors.Join(err, v.scanChains(from, end, func(key, encoded []byte) (bool, error) {
			err := chain.Decode(encoded)
			if record := decodeRecord(chain.At(v.stamp)); record.Outcome != command.Undecided {
				id := keyspace.ParseRowKey(key)
				visit(command.Request{ID: command.RequestID([]byte(id.Key)), Anchor: id.Device}, record)
			}
			return true, err
		}))
	}
	return err
}
