package storage

import (
	"bytes"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// image is a range's memory at one moment. It shares everything with the range, and
// any goroutine may read it.
type image struct {
	recent *checkpoint.Image
	span   keys.Span
	state  []byte
	header
}

func (r *Range) image(state []byte) *image {
	recent := checkpoint.NewImage(r.id, r.memoryChange, r.keepFrom(), r.groups)
	recent.Erased = r.erased.change
	return &image{recent, r.span, bytes.Clone(state), r.header}
}

// sealRows has j write the rows that changed since the last save.
func (r *Range) sealRows(j *writer.Job) {
	r.keepAhead(j)
	r.seal(j)
	r.publish()
}

// seal has j write the rows that are only in memory.
func (r *Range) seal(j *writer.Job) *rows.Layer {
	layer, horizon, freed := r.rows.Seal(), r.horizon, freedRows{}
	maps.Copy(freed, r.freedBytes)
	r.freedBytes = nil
	j.After = append(j.After, func() error {
		r.store.offerRows(freed, r.span)
		return nil
	})
	r.store.unsavedBytes.Add(-r.ahead.counted)
	r.ahead.counted = 0
	j.Fills = append(j.Fills, func(batch *pebble.Batch) error {
		var pacer cpu.Pacer
		return layer.Each(func(key string, chain []byte) error {
			pacer.Add(len(chain))
			_, err := storeChain(batch, []byte(key), chain, horizon, freed)
			return err
		})
	})
	j.FillBytes += layer.Bytes()
	j.OnWritten = append(j.OnWritten, layer.Written)
	return layer
}

// capture has j save the range as it is now, and then tidy up after it.
func (r *Range) capture(j *writer.Job, state []byte) {
	s, m, horizon := r.store, r.image(state), r.horizon
	j.Saved = append(j.Saved, writer.Saved{Image: m.recent, Record: m.record, Entries: m.sealed.Copy().Entries})
	s.saveExpired(j)
	if err := r.unusable(); err != nil {
		j.Fills = append(j.Fills, func(*pebble.Batch) error { return err })
	}
	if r.unswept {
		r.unswept = false
		j.Sweep(func() error { return s.deleteTables(m.header, m.span) })
	}
	span, shelves := m.span, m.shelves
	j.After = append(j.After, func() error { return errors.Join(s.pruneRows(shelves, span, horizon), r.measure(shelves)) })
}

// storeChain adds a pruned chain to a batch. A chain that will need pruning or resolving
// later gets a marker, so that it is found without a scan of all rows.
func storeChain(batch *pebble.Batch, key, encoded []byte, horizon topology.Stamp, freed freedRows) (*rows.Chain, error) {
	var chain rows.Chain
	if err := chain.Decode(encoded); err != nil {
		return nil, err
	}
	freed.prune(key, &chain, len(encoded), horizon)
	writeChain(batch, key, &chain)
	if !chain.Settled() {
		disk.Set(batch, keyspace.WithKind(keyspace.KindUnsettled, key), nil)
	}
	return &chain, nil
}

func writeChain(batch *pebble.Batch, key []byte, chain *rows.Chain) {
	if chain.Empty() {
		disk.Remove(batch, key)
	} else {
		disk.Set(batch, key, chain.Append(nil))
	}
}

// eachUnsettled visits the rows of a span that have a marker. A row's chain may be empty.
func (s *Store) eachUnsettled(shelves []keyspace.Shelf, span keys.Span, visit func(key, chain []byte) error) error {
	for _, shelf := range shelves {
		err := s.db.EachRun(keyspace.ShelfPrefix(keyspace.KindUnsettled, shelf), keyspace.RowPrefixLength, span, func(_ *pebble.Iterator, from, end []byte) error {
			// The keys rise, so one iterator finds them several times sooner than a lookup for each.
			return s.db.Iterate(nil, nil, func(stored *pebble.Iterator) error {
				return s.db.Each(from, end, func(marker, _ []byte) error {
					key := keyspace.WithKind(keyspace.KindRow, marker)
					chain, err := disk.Seek(stored, key)
					if err != nil {
						return err
					}
					return visit(key, chain)
				})
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pruneRows drops the versions on disk that no reader at or above horizon can see.
func (s *Store) pruneRows(shelves []keyspace.Shelf, span keys.Span, horizon topology.Stamp) error {
	var pacer cpu.Pacer
	batch, freed := s.db.NewBatch(), freedRows{}
	defer s.offerRows(freed, span)
	err := s.eachUnsettled(shelves, span, func(key, encoded []byte) error {
		pacer.Add(len(encoded))
		var chain rows.Chain
		err := chain.Decode(encoded)
		if err == nil && freed.prune(key, &chain, len(encoded), horizon) {
			writeChain(batch, key, &chain)
		}
		if err == nil && chain.Settled() {
			disk.Remove(batch, keyspace.WithKind(keyspace.KindUnsettled, key))
		}
		if err == nil && batch.Len() > chunks.Bytes {
			err, batch = s.db.Commit(batch, pebble.NoSync), s.db.NewBatch()
		}
		return err
	})
	return errors.Join(err, s.db.Commit(batch, pebble.NoSync))
}

// measure estimates the range's share of Pebble.
func (r *Range) measure(shelves []keyspace.Shelf) error {
	s, total := r.store, uint64(0)
	add := func(_ *pebble.Iterator, from, end []byte) error {
		size, err := s.db.Usage(from, end)
		total += size
		return err
	}
	err := s.db.EachRun([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, r.span, add)
	for _, shelf := range shelves {
		err = errors.Join(err, s.db.EachRun(keyspace.ShelfPrefix(keyspace.KindRow, shelf), keyspace.RowPrefixLength, r.span, add))
	}
	r.pebbleBytes.Store(int64(total))
	return err
}

func (s *Store) deleteRows(from keyspace.Shelf, span keys.Span) error {
	return errors.Join(
		s.db.DeleteRuns(keyspace.ShelfPrefix(keyspace.KindRow, from), keyspace.RowPrefixLength, span),
		s.db.DeleteRuns(keyspace.ShelfPrefix(keyspace.KindUnsettled, from), keyspace.RowPrefixLength, span))
}

// deleteTables deletes a range's data of its dropped tables, and the blocks that it has sealed.
func (s *Store) deleteTables(h header, span keys.Span) (err error) {
	for _, own := range h.sealed.Copy().Spans {
		err = errors.Join(err, s.db.DeleteRuns([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, own))
	}
	for _, table := range h.dropped {
		err = errors.Join(err,
			s.db.DeleteRuns(keyspace.AppendTablePrefix(nil, table), keyspace.BlockPrefixLength, span),
			s.db.DeleteRuns(keyspace.AppendTablePrefix(nil, keyspace.RollupTable(table)), keyspace.BlockPrefixLength, span))
		for _, shelf := range h.shelves {
			prefix := keyspace.RowPrefix(shelf, table)
			err = errors.Join(err,
				s.db.DeleteRuns(prefix, keyspace.RowPrefixLength, span),
				s.db.DeleteRuns(keyspace.WithKind(keyspace.KindUnsettled, prefix), keyspace.RowPrefixLength, span))
		}
	}
	return err
}

// record leaves out the entries of segments.
func (m *image) record(file uint64) []byte {
	h := m.header
	if h.sealed != nil {
		h.sealed = h.sealed.Copy()
		h.sealed.Entries = nil
	}
	return h.appendHeader(wire.AppendUint(wire.AppendBytes(keys.AppendSpan(nil, m.span), m.state), file))
}

func (h *header) appendHeader(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, h.appends), h.oldest)
	dst = h.freed.append(appendList(appendList(appendList(dst, h.shelves), h.tables), h.dropped))
	return h.sealed.Append(h.gate.Append(dst))
}

func readHeader(in *wire.Reader) header {
	return header{
		appends: in.Uint(), oldest: topology.Stamp(in.Uint()),
		shelves: readList[keyspace.Shelf](in), tables: readList[catalog.TableID](in), dropped: readList[catalog.TableID](in),
		freed: readFreeings(in), gate: rowtxn.ReadGate(in), sealed: sealed.ReadState(in),
	}
}

func appendList[T ~uint32 | ~uint64](dst []byte, list []T) []byte {
	dst = wire.AppendUint(dst, len(list))
	for _, item := range list {
		dst = wire.AppendUint(dst, item)
	}
	return dst
}

func readList[T ~uint32 | ~uint64](in *wire.Reader) []T {
	list := make([]T, in.Count())
	for i := range list {
		list[i] = T(in.Uint())
	}
	return list
}

// freedRows holds the bytes of deleted rows, by the prefix of their keys.
type freedRows map[string]int64

// deletesAnything reports whether a chain that is about to be pruned deletes its row, or sets a value to NULL, as the erasing of a dropped column does.
func deletesAnything(table catalog.TableID, chain *rows.Chain, horizon topology.Stamp) bool {
	return table != keyspace.RequestTable && chain.HasDeletion() || table < keyspace.LayerBit && chain.ClearsValue(horizon)
}

// prune is Chain.Prune for a row of some bytes, and notes what is deleted. f may be nil.
func (f freedRows) prune(key []byte, chain *rows.Chain, bytes int, horizon topology.Stamp) bool {
	table := keyspace.TableOfRow(key)
	deleted := deletesAnything(table, chain, horizon)
	pruned := chain.Prune(horizon)
	switch {
	case f == nil || table == keyspace.RequestTable:
	case chain.Empty() && (table < keyspace.LayerBit || table == keyspace.StagedTable):
		f[string(key[:keyspace.RowPrefixLength])] += int64(len(key) + bytes)
	case chain.Empty() || deleted && pruned:
		// These come and go all the time, and free little. They need only be erased.
		f[string(key[:keyspace.RowPrefixLength])] += 0
	}
	return pruned
}

// offerRows is for deletions that have been committed.
func (s *Store) offerRows(freed freedRows, span keys.Span) {
	for prefix, bytes := range freed {
		from, end := keyspace.Bounds([]byte(prefix), span)
		s.db.NoteFreed(from, end, bytes)
	}
}
