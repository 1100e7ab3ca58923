package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/writer"
	"shoal/internal/system/durable"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// savedRange is a range's record, with its checkpoint once that is loaded.
type savedRange struct {
	statemachine.Part
	file uint64
	header
	// unpaged counts the first entries, which the record itself had.
	unpaged int
	checkpoint.Loaded
	// damage, if set, is why the range has no groups.
	damage error
}

// Recover implements statemachine.Store.
func (s *Store) Recover() ([]statemachine.Recovered, error) {
	recovered, err := s.recover()
	if err != nil {
		return nil, fmt.Errorf("recover storage in %s: %w", s.options.Dir, disk.Classify(err))
	}
	return recovered, nil
}

func (s *Store) recover() ([]statemachine.Recovered, error) {
	saved, err := readRecords(s.db)
	if err == nil {
		err = s.undoAhead()
	}
	if err != nil {
		return nil, err
	}
	var loading errgroup.Group
	loading.SetLimit(runtime.GOMAXPROCS(0))
	for _, record := range saved {
		s.lastID.Store(max(s.lastID.Load(), record.file, uint64(slices.Max(record.shelves))))
		loading.Go(func() error { return s.loadGroups(record) })
	}
	// Until a range is loaded, its files look like orphans.
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	if err := s.deleteOrphans(saved); err != nil {
		return nil, err
	}
	recovered := make([]statemachine.Recovered, len(saved))
	for i, record := range saved {
		r, err := s.revive(record)
		if err != nil {
			return nil, err
		}
		recovered[i] = statemachine.Recovered{Part: record.Part, Data: r, Damage: record.damage}
	}
	s.writer.Measure()
	return recovered, s.old.CheckOldHistory(recovered)
}

// loadGroups reads a range's checkpoint. What is wrong with one range keeps only that from being used.
func (s *Store) loadGroups(record *savedRange) error {
	marked, err := s.db.Lookup(keyspace.RangeKey(keyspace.KindDamaged, record.ID))
	switch {
	case marked != nil:
		err = fmt.Errorf("%w: some of its rows could not be read", ErrDamaged)
	case err != nil:
		return err
	case record.file != 0:
		record.Loaded, err = s.checkpoints.Read(record.file, record.keepFrom())
	}
	if errors.Is(err, ErrDamaged) || isMalformed(err) {
		record.damage = err
		return nil
	}
	return err
}

// readRecords returns the ranges' records, in the order of their spans.
func readRecords(db *disk.DB) (saved []*savedRange, err error) {
	err = db.Each([]byte{keyspace.KindRange}, []byte{keyspace.KindRange + 1}, func(key, value []byte) error {
		in := wire.NewReader(value)
		id := topology.RangeID(binary.BigEndian.Uint64(key[1:]))
		record := &savedRange{Part: statemachine.Part{ID: id, Span: keys.ReadSpan(&in), State: slices.Clone(in.Bytes())}}
		record.file, record.header = in.Uint(), readHeader(&in)
		if len(record.shelves) == 0 {
			return wire.ErrMalformed
		}
		saved, record.unpaged = append(saved, record), len(record.sealed.Copy().Entries)
		return errors.Join(in.Err(), writer.LoadEntries(db, id, record.sealed))
	})
	slices.SortFunc(saved, func(a, b *savedRange) int { return strings.Compare(string(a.Span.Start), string(b.Span.Start)) })
	return saved, err
}

// revive makes a range from its record.
func (s *Store) revive(record *savedRange) (*Range, error) {
	r := s.newRange(record.ID, record.Span, record.header, record.Groups)
	r.damage, r.retired = record.damage, record.damage != nil
	s.checkpoints.Resume(record.Loaded, r.image(nil).recent)
	s.writer.Resume(r.id, record.sealed.Copy().Entries[record.unpaged:])
	if err := errors.Join(s.deleteTables(r.header, r.span), r.history.Load(), r.measure(r.shelves)); err != nil {
		return nil, err
	}
	err := s.eachUnsettled(r.shelves, r.span, func(key, encoded []byte) error {
		var chain rows.Chain
		err := chain.Decode(encoded)
		if chain.Locked {
			r.intents.Add(chain.Request.ID, keyspace.ParseRowKey(key))
		}
		return err
	})
	r.publish()
	return r, errors.Join(err, r.listRecords())
}

// deleteOrphans deletes the files, rows and blocks that belong to no range: those of
// unfinished saves and snapshots, and those that a crash kept from being swept.
func (s *Store) deleteOrphans(saved []*savedRange) error {
	files := s.options.FS
	names, err := files.List(s.checkpoints.Dir)
	needed := map[string]bool{}
	for _, r := range saved {
		for file := range r.Files {
			needed[s.checkpoints.Path(file)] = true
		}
	}
	// A file that stays must not have its number used again.
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 16, 63); err == nil {
			s.lastID.Store(max(s.lastID.Load(), number))
		}
	}
	if slices.ContainsFunc(saved, func(r *savedRange) bool { return r.damage != nil }) {
		// Nobody knows which files it refers to, and they may be the last copy.
		names = nil
	}
	for _, name := range names {
		if path := files.PathJoin(s.checkpoints.Dir, name); !needed[path] {
			err = errors.Join(err, durable.Discard(files, path))
		}
	}
	for _, span := range uncovered(saved, func(*savedRange) bool { return true }) {
		err = errors.Join(err, s.db.DeleteRuns([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, span))
	}
	for _, kind := range []byte{keyspace.KindRow, keyspace.KindUnsettled} {
		err = errors.Join(err, s.db.EachPrefix([]byte{kind}, keyspace.ShelfPrefixLength, func(_ *pebble.Iterator, prefix []byte) (err error) {
			found := keyspace.Shelf(binary.BigEndian.Uint64(prefix[1:]))
			for _, span := range uncovered(saved, func(r *savedRange) bool { return slices.Contains(r.shelves, found) }) {
				err = errors.Join(err, s.db.DeleteRuns(prefix, keyspace.RowPrefixLength, span))
			}
			return err
		}))
	}
	return err
}

// uncovered returns the spans that lie outside all the ranges that count.
func uncovered(saved []*savedRange, counts func(*savedRange) bool) (spans []keys.Span) {
	start := keys.Min
	for _, r := range saved {
		if counts(r) {
			spans, start = append(spans, keys.Span{Start: start, End: r.Span.Start}), r.Span.End
		}
	}
	return slices.DeleteFunc(append(spans, keys.Span{Start: start, End: keys.Max}), keys.Span.Empty)
}
