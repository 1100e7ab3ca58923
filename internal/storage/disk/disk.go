// Package disk is the Pebble database under a store. It numbers commits so that a lost one shows, frees what is
// deleted, survives a full or failing disk, and rescues what damage leaves. It knows the kinds of keys, but no ranges.
package disk

import (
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
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable"
	"shoal/internal/system/memory"
)

// Options configure a database. They mean what those of a store do.
type Options struct {
	FS          vfs.FS
	Dir         string
	Logger      *slog.Logger
	CPU         *cpu.Scheduler
	Memory      *memory.Budget
	Failed      func(error)
	Volatile    bool
	ErasePeriod time.Duration
}

// DB is a store's Pebble. Its changes must go through Commit. Any goroutine may use it.
type DB struct {
	*pebble.DB
	options   Options
	closing   chan struct{}
	tending   sync.WaitGroup
	chain     commitChain
	compactor compactor
	room      room
	// manifests counts those that Pebble has started.
	manifests atomic.Int64
	// spares is what the file of spare device indexes holds, and newTables says that it may be behind.
	spares    spareDeviceIndexes
	newTables chan struct{}
	failure   atomic.Pointer[error]
}

// Open opens the database in a store's folder, which must exist, and makes it if there is none.
func Open(options Options) (_ *DB, err error) {
	d := &DB{options: options, closing: make(chan struct{}), newTables: make(chan struct{}, 1)}
	d.compactor.wake = make(chan struct{}, 1)
	fs := options.FS
	if err := finishRescue(fs, options.Dir); err != nil {
		return nil, err
	}
	if d.DB, err = d.openPebble(PebbleName, d.pebbleOptions()); err != nil {
		return nil, cmp.Or(d.Err(), err)
	}
	d.room.db.Store(d.DB)
	if err = d.loadChain(); err == nil {
		err = errors.Join(durable.SyncDir(fs, options.Dir), durable.SyncDir(fs, fs.PathDir(options.Dir)), d.loadSettings(), d.Err())
	}
	if err == nil {
		err = errors.Join(d.makeSpares(), d.noteEarlierDeletions())
	}
	if err != nil {
		return nil, errors.Join(err, d.DB.Close())
	}
	if !options.Volatile {
		d.noteNewTables()
		d.tending.Go(d.tendSpareDeviceIndexes)
	}
	d.tending.Go(d.compactFreed)
	return d, nil
}

// StopUpkeep ends the work that the database does by itself, and its pauses. It must come once before Close.
func (d *DB) StopUpkeep() {
	close(d.closing)
	d.tending.Wait()
}

// Close closes the database.
func (d *DB) Close() error {
	if !d.options.Volatile && d.Err() == nil {
		// The log has it all, so a failure loses nothing.
		_ = d.Settle()
		d.saveSpareDeviceIndexes()
	}
	return d.DB.Close()
}

// Err returns the failure that stopped the store, if any.
func (d *DB) Err() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// openPebble opens a database in the store's folder.
func (d *DB) openPebble(name string, options *pebble.Options) (*pebble.DB, error) {
	fs := d.options.FS
	dir := fs.PathJoin(d.options.Dir, name)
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
		d.options.Logger.Warn("the store's format marker is missing; making it again", "folder", dir)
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

// Settle moves what Pebble's log holds to a table. Damage there costs one block, and in the log all that follows.
func (d *DB) Settle() error {
	if d.Metrics().WAL.Size == 0 {
		return nil
	}
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	// Pebble tries a table that it cannot write for ever.
	for d.Err() == nil {
		select {
		case <-flushed:
			// With no commit in the log, a manifest that has lost its end would look whole.
			return d.Commit(d.NewBatch(), pebble.Sync)
		case <-time.After(tablePause):
		}
	}
	return nil
}

// cacheBytes sizes Pebble's cache, which its memory tables and large batches take their room from first. Lookups are several times
// slower once that leaves none for filters. So it gets what a node keeps outside Go's heap, less what the program and the parser need there.
func cacheBytes(budget *memory.Budget) int64 {
	const leastPercent, outsidePercent, othersBytes, mostBytes = 3, 15, 64 << 20, 64 << 20
	return max(budget.Share(leastPercent, mostBytes), budget.Share(outsidePercent, othersBytes+mostBytes)-othersBytes)
}

func (d *DB) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          failStopFS{pacedFS{SectorFS{d.options.FS}, d}, d, new(sync.Map), new(atomic.Bool)},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   cacheBytes(d.options.Memory),
		DisableWAL:                  d.options.Volatile,
		MemTableSize:                8 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       maxDepth,
		MaxManifestFileSize:         1, // See renewManifest.
		Cleaner:                     logDeleter{},
		FlushDelayDeleteRange:       10 * time.Second,
		Logger:                      pebbleLogger{d.options.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: d.backgroundFailed,
			FlushEnd:        func(pebble.FlushInfo) { d.noteNewTables() },
			CompactionEnd:   func(pebble.CompactionInfo) { d.noteNewTables() },
			ManifestCreated: func(pebble.ManifestCreateInfo) { d.manifests.Add(1) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.Fail(info.Details) },
		},
	}
	options.Experimental.CompactionScheduler = new(serialScheduler)
	if !d.options.Volatile {
		options.Experimental.SpanPolicyFunc = keepKindsApart
		options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newDeviceIndexer}
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 64 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			// Rows are few, and blocks of readings are compressed already.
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

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

func (pebbleLogger) Fatalf(format string, args ...any) {
	panic("FATAL: pebble: " + fmt.Sprintf(format, args...))
}

// ErrRetired means that a range has ended, or that its store was closed.
var ErrRetired = errors.New("the range has been split, merged or moved")
