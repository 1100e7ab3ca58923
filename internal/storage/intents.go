package storage

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/google/btree"

	"shoal/internal/catalog"
	"shoal/internal/keys"
	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
	"shoal/internal/topology"
)

// intents finds the rows that each request has locked. The rows' chains are the truth, and
// this index is rebuilt from them. It is ordered, so that all replicas resolve the same part
// of a large request at each step. The zero value is empty.
type intents struct {
	locks *btree.BTreeG[lock]
}

type lock struct {
	request command.RequestID
	rowID
}

func (a lock) less(b lock) bool {
	if a.request != b.request {
		return bytes.Compare(a.request[:], b.request[:]) < 0
	}
	return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.table, b.table), cmp.Compare(a.key, b.key)) < 0
}

func (x *intents) add(id command.RequestID, row rowID) {
	const degree = 16
	if x.locks == nil {
		x.locks = btree.NewG(degree, lock.less)
	}
	x.locks.ReplaceOrInsert(lock{id, row})
}

// remove reports whether the request had locked the row.
func (x *intents) remove(id command.RequestID, row rowID) (found bool) {
	if x.locks != nil {
		_, found = x.locks.Delete(lock{id, row})
	}
	return found
}

// first returns a request's first rows, or all of them if limit is 0.
func (x *intents) first(id command.RequestID, limit int) (locked []rowID) {
	if x.locks != nil {
		x.locks.AscendGreaterOrEqual(lock{request: id}, func(l lock) bool {
			if l.request == id {
				locked = append(locked, l.rowID)
			}
			return l.request == id && len(locked) != limit
		})
	}
	return locked
}

func (x *intents) all() (locks []lock) {
	if x.locks != nil {
		x.locks.Ascend(func(l lock) bool {
			locks = append(locks, l)
			return true
		})
	}
	return locks
}

func (x *intents) inherit(from *intents, span keys.Span) {
	for _, l := range from.all() {
		if span.Contains(l.device) {
			x.add(l.request, l.rowID)
		}
	}
}

func (x *intents) dropTable(table catalog.TableID) {
	for _, l := range x.all() {
		if l.table == table {
			x.locks.Delete(l)
		}
	}
}

// Unreleased returns the requests that Decide committed before a stamp, and whose records
// nobody has released. Their Deadline is the commit's stamp. Any goroutine may call it.
func (r *Range) Unreleased(before topology.Stamp) (requests []command.Request, err error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp, Cutoff: math.MaxInt64})
	if err != nil {
		return nil, err
	}
	defer v.Close()
	if !slices.Contains(v.contents.tables, requestTable) {
		return nil, nil
	}
	var shelves []shelf
	for _, e := range v.contents.groups {
		shelves = union(shelves, e.shelf)
	}
	var chain rows.Chain
	for _, s := range shelves {
		from, end := bounds(rowPrefix(s, requestTable), r.span)
		err = errors.Join(err, v.scanChains(from, end, func(key, encoded []byte) (bool, error) {
			err := chain.Decode(encoded)
			if decision := decodeRecord(chain.At(noStamp)); decision.Outcome == command.Committed && decision.Stamp < before {
				id := parseRowKey(key)
				requests = append(requests, command.Request{ID: command.RequestID([]byte(id.key)), Anchor: id.device, Deadline: decision.Stamp})
			}
			return true, err
		}))
	}
	return requests, err
}
