package storage

import (
	"errors"
	"slices"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/values/topology"
)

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

// listRecords finds those that the disk has of a range that is being loaded.
func (r *Range) listRecords() (err error) {
	for i := 0; i < len(r.shelves) && err == nil && r.damage == nil && slices.Contains(r.tables, keyspace.RequestTable); i++ {
		var chain rows.Chain
		from, end := keyspace.Bounds(keyspace.RowPrefix(r.shelves[i], keyspace.RequestTable), r.span)
		err = r.store.db.Each(from, end, func(key, encoded []byte) error {
			err := chain.Decode(encoded)
			r.records.Note(keyspace.ParseRowKey(key), &chain)
			return err
		})
	}
	return err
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
			if record := rowtxn.DecodeRecord(chain.At(v.stamp)); record.Outcome != command.Undecided {
				id := keyspace.ParseRowKey(key)
				visit(command.Request{ID: command.RequestID([]byte(id.Key)), Anchor: id.Device}, record)
			}
			return true, err
		}))
	}
	return err
}
