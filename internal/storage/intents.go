package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/google/btree"

	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// intents finds the rows that each request has locked. The rows' chains are the truth, and
// this index is rebuilt from them. It is ordered, so that all replicas resolve the same part
// of a large request at each step. The zero value is empty.
type intents struct {
	requests map[command.RequestID]*btree.BTreeG[rowID]
}

func (id rowID) less(other rowID) bool {
	return cmp.Or(cmp.Compare(id.device, other.device), cmp.Compare(id.table, other.table), cmp.Compare(id.key, other.key)) < 0
}

func (x *intents) set(id command.RequestID, locked *btree.BTreeG[rowID]) {
	if x.requests == nil {
		x.requests = map[command.RequestID]*btree.BTreeG[rowID]{}
	}
	x.requests[id] = locked
}

func (x *intents) add(id command.RequestID, row rowID) {
	const degree = 16
	if x.requests[id] == nil {
		x.set(id, btree.NewG(degree, rowID.less))
	}
	x.requests[id].ReplaceOrInsert(row)
}

// remove reports whether the request had locked the row.
func (x *intents) remove(id command.RequestID, row rowID) (found bool) {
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
func (x *intents) first(id command.RequestID, limit int) (ids []rowID) {
	if locked := x.requests[id]; locked != nil {
		locked.Ascend(func(row rowID) bool {
			ids = append(ids, row)
			return len(ids) != limit
		})
	}
	return ids
}

// firstOf returns a request's first row of a table.
func (x *intents) firstOf(id command.RequestID, table catalog.TableID) (first rowID, found bool) {
	x.requests[id].Ascend(func(row rowID) bool {
		first, found = row, row.table == table
		return !found
	})
	return first, found
}

// inherit takes a request's rows at no cost if they are all in the span, as one device's are.
func (x *intents) inherit(from *intents, span keys.Span) {
	for id, locked := range from.requests {
		lowest, _ := locked.Min()
		highest, _ := locked.Max()
		if x.requests[id] == nil && span.Contains(lowest.device) && span.Contains(highest.device) {
			x.set(id, locked.Clone())
			continue
		}
		locked.AscendRange(rowID{device: span.Start}, rowID{device: span.End}, func(row rowID) bool {
			x.add(id, row)
			return true
		})
	}
}

func (x *intents) dropTable(table catalog.TableID) {
	for id := range x.requests {
		for _, row := range x.first(id, 0) {
			if row.table == table {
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
	if !slices.Contains(v.contents.tables, requestTable) {
		return nil
	}
	var shelves []shelf
	for _, e := range v.contents.groups {
		shelves = union(shelves, e.shelf)
	}
	var chain rows.Chain
	for _, s := range shelves {
		from, end := bounds(rowPrefix(s, requestTable), v.span)
		err = errors.Join(err, v.scanChains(from, end, func(key, encoded []byte) (bool, error) {
			err := chain.Decode(encoded)
			if record := decodeRecord(chain.At(v.stamp)); record.Outcome != command.Undecided {
				id := parseRowKey(key)
				visit(command.Request{ID: command.RequestID([]byte(id.key)), Anchor: id.device}, record)
			}
			return true, err
		}))
	}
	return err
}
