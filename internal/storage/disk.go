package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"shoal/internal/storage/keyspace"
	"shoal/internal/system/durable"
)

// formatVersion covers the keys and values in Pebble, checkpoint files, and what
// replicas send each other.
// Data of oldestFormat is read as it is.
const formatVersion, oldestFormat = 4, 2

func checkFormat(what string, version byte) error {
	if version < oldestFormat || version > formatVersion {
		return fmt.Errorf("%s has format %d, and this program knows only %d to %d; move the data with shoal backup and shoal restore", what, version, oldestFormat, formatVersion)
	}
	return nil
}

func (s *Store) openDisk() error {
	fs := s.options.FS
	if err := fs.MkdirAll(s.checkpointDir(), 0o700); err != nil {
		return err
	}
	if err := finishRescue(fs, s.options.Dir); err != nil {
		return err
	}
	db, err := s.openPebble(pebbleName, s.pebbleOptions())
	if err != nil {
		return cmp.Or(s.Err(), err)
	}
	s.db = db
	s.room.db.Store(db)
	if err := s.loadChain(); err != nil {
		return errors.Join(err, db.Close())
	}
	if err := errors.Join(durable.SyncDir(fs, s.options.Dir), durable.SyncDir(fs, fs.PathDir(s.options.Dir)), s.loadSettings(), s.loadExpired(), s.Err()); err != nil {
		return errors.Join(err, db.Close())
	}
	if err := s.makeSpares(); err != nil {
		return errors.Join(err, db.Close())
	}
	return nil
}

// openPebble opens a database in the store's folder.
func (s *Store) openPebble(name string, options *pebble.Options) (*pebble.DB, error) {
	fs := s.options.FS
	dir := fs.PathJoin(s.options.Dir, name)
	// Pebble only compares this file with its options, and writes it again. It has no checksum, so
	// damage there would pass for a mismatch.
	names, _ := fs.List(dir) // Pebble reports what is wrong with its folder.
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	db, err := pebble.Open(dir, options)
	if errors.Is(err, pebble.ErrDBNotPristine) {
		// The database has data and no format marker. That is an empty file, and every release has given it the same name.
		s.options.Logger.Warn("the store's format marker is missing; making it again", "folder", dir)
		if err = markFormat(fs, dir, options.FormatMajorVersion); err == nil {
			db, err = pebble.Open(dir, options)
		}
	}
	// Pebble has no mark for a table of the wrong size.
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || err != nil && strings.Contains(err.Error(), "object size mismatch") {
		// The manifest names a table that is gone or cut short, or is gone itself.
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return db, err
}

func markFormat(fs vfs.FS, dir string, version pebble.FormatMajorVersion) error {
	marker, _, err := atomicfs.LocateMarker(fs, dir, "format-version")
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(version.String()), marker.Close())
}

// settle moves what Pebble's log holds to a table. Damage there costs one block, and in the log all that follows.
func (s *Store) settle() error {
	if s.db.Metrics().WAL.Size == 0 {
		return nil
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	// Pebble tries a table that it cannot write for ever.
	for s.Err() == nil {
		select {
		case <-flushed:
			// With no commit in the log, a manifest that has lost its end would look whole.
			return s.commit(s.db.NewBatch(), pebble.Sync)
		case <-time.After(tablePause):
		}
	}
	return nil
}

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          freezingFS{pacedFS{sectorFS{s.options.FS}, s}, s, new(sync.Map), new(atomic.Bool)},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   s.options.Memory.Share(3, 64<<20),
		DisableWAL:                  s.options.Volatile,
		MemTableSize:                8 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       maxDepth,
		Cleaner:                     logDeleter{},
		FlushDelayDeleteRange:       10 * time.Second,
		Logger:                      pebbleLogger{s.options.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: s.backgroundFailed,
			FlushEnd:        func(pebble.FlushInfo) { s.noteNewTables() },
			CompactionEnd:   func(pebble.CompactionInfo) { s.noteNewTables() },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = s.fail(info.Details) },
		},
	}
	// One compaction runs at a time, so the scheduler has no limit to poll for, and an
	// idle node is spared ten wake-ups a second.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if !s.options.Volatile {
		options.Experimental.SpanPolicyFunc = keepKindsApart
		options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newOutliner}
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 64 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			// Nearly all the bytes are blocks of readings, which are compressed already.
			Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	return options
}

// keepKindsApart ends each of Pebble's tables where its kind of keys does. Damage to a table may cost all keys from
// its first to its last, so one that had records and their spares would cost every range.
func keepKindsApart(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	for _, next := range []byte{keyspace.KindUnsettled, keyspace.KindRow, keyspace.KindBlock, keyspace.KindUndo, keyspace.KindSpare} {
		if len(first) == 0 || first[0] < next {
			return pebble.SpanPolicy{}, []byte{next}, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// loadSettings reads the store's own record, and writes it if the store is new.
func (s *Store) loadSettings() error {
	record, err := s.get([]byte{keyspace.KindStore})
	if err != nil {
		return err
	}
	if len(record) > 0 {
		if err := checkFormat("the data folder", record[0]); err != nil || record[0] == formatVersion {
			return err
		}
	}
	// From here on an older program would misread the folder, so it must refuse it.
	batch := s.db.NewBatch()
	set(batch, []byte{keyspace.KindStore}, append([]byte{formatVersion}, record[min(1, len(record)):]...))
	if len(record) == 0 {
		set(batch, []byte{keyspace.KindChecked}, []byte{1})
	}
	return s.commit(batch, pebble.Sync)
}

// get returns a copy of a key's value, or nil if there is none.
func (s *Store) get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// seek is get through an iterator.
func seek(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	return bytes.Clone(value), err
}

// iterate runs use with an iterator over the keys from from up to end.
func (s *Store) iterate(from, end []byte, use func(*pebble.Iterator) error, filters ...pebble.BlockPropertyFilter) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end, PointKeyFilters: filters})
	if err != nil {
		return err
	}
	return errors.Join(use(iterator), iterator.Close())
}

// each visits the keys from from up to end, and stops at the first error.
func (s *Store) each(from, end []byte, visit func(key, value []byte) error, filters ...pebble.BlockPropertyFilter) error {
	return s.iterate(from, end, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visit(iterator.Key(), value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, filters...)
}

// set and remove add to a batch. That can fail only for batches with an index, and
// the store makes none.
func set(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }

func remove(batch *pebble.Batch, key []byte) { _ = batch.Delete(key, nil) }

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }
func (pebbleLogger) Fatalf(format string, args ...any) {
	panic("FATAL: pebble: " + fmt.Sprintf(format, args...))
}
