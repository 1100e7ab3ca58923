// Package storage holds the data of a node's ranges. It implements statemachine.Store for
// the replicas that write it, and scan.View for the queries that read it.
//
// A range is a sorted list of groups, each of up to 128 neighbouring devices of one
// line. A group keeps its recent readings in memory, in one series.Column for each
// sensor name. Older readings lie in segments, which the range only names, or until they are
// migrated in package legacy. Rows are chains of versions in Pebble, with their latest
// changes in memory. A save writes a range's memory to a checkpoint file, and then
// commits the file's number, the changed rows and the replica's state in one batch.
//
// Beside a slow scrub that checks checksums, three kinds of goroutine take part:
//
//   - A range's applier is whichever calls its methods of package statemachine. It alone changes
//     the range's memory, and it never changes what it has published: it replaces it.
//   - Readers load what was published, without locks. They take one short lock to
//     open and close a View, whose pin keeps its stamp readable.
//   - One writer changes the disk, in the order in which it was asked to.
package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/checkpoint"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/legacy"
	"shoal/internal/storage/lines"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

var (
	// ErrRetired means that a range was split, merged, replaced or dropped, or that the
	// store was closed. The replica knows what holds the span now.
	ErrRetired = disk.ErrRetired
	// ErrTooOld means that a range no longer keeps the stamps that a read needs.
	ErrTooOld = errors.New("the snapshot is older than the replica keeps")
	// ErrDamaged means that stored data failed its checksum, is missing, or cannot be read.
	ErrDamaged = disk.ErrDamaged
)

// Options configure a Store.
type Options struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// CPU paces checkpoints, compactions and transfers, and Memory sizes the caches. Either may be nil.
	CPU    *cpu.Scheduler
	Memory *memory.Budget
	// Failed, if set, is called once, on any goroutine, when the store finds damage or
	// cannot write. From then on, saves and new reads fail. It must not block.
	Failed func(error)
	// NeedsSave, if set, is called on any goroutine for a range that should be saved soon: its last save has
	// been damaged since, its rows have outgrown memory, or it has freed many. It must not block.
	NeedsSave func(topology.RangeID)
	// Segments has the files that ranges name.
	Segments segment.Source
	// Unfinalized, if set, reports whether the cluster is below version 7. Memory may then repeat readings that segments have lost.
	Unfinalized func() bool
	// ErasePeriod, unless it is 0, is how often deleted values are erased, in place of the usual. It is for tests.
	ErasePeriod topology.Stamp
	// Unmigrated makes new ranges as releases up to 0.3.0 did, with their history in Pebble. It is for tests.
	Unmigrated bool
	// Volatile makes a store for data that no restart needs, in a folder that must be empty. It
	// syncs nothing, and its saves write only rows.
	Volatile bool
}

// rowCacheBytes bounds the rows that a node keeps ready for queries.
func rowCacheBytes(budget *memory.Budget) int64 { return max(budget.Share(25, 1<<40), 256<<20) }

// Decoded corrections may take correctionsPercent of the node's memory, up to maxCorrectionsBytes. Those of
// one group's table that would take over one in correctionsShare of that are decoded a sensor at a time.
const correctionsPercent, maxCorrectionsBytes, correctionsShare = 10, 256 << 20, 8

// seriesCacheBytes bounds the archived blocks that a store keeps in memory, and also its indexes by time.
func seriesCacheBytes(budget *memory.Budget) int64 { return max(budget.Share(10, 1<<40), 128<<20) }

// Store is a node's statemachine.Store.
type Store struct {
	options      Options
	db           *disk.DB
	closing      chan struct{}
	scrubbing    sync.WaitGroup
	checkpoints  *checkpoint.Folder
	writer       *writer.Writer
	pins         pins
	old          legacy.Store
	rowCache     rows.Budget
	caches       series.Caches
	lines        lines.Cache
	segmentCache segment.Cache
	memo         segment.Cache
	flattenings  flattenings
	// corrections counts what readers have decoded of them.
	corrections corrections.Budget
	// lastID is the highest number that a shelf or checkpoint file has.
	lastID  atomic.Uint64
	expired expiry.List
	// change numbers the changes to memory, across all ranges.
	change atomic.Uint64
	// unsavedBytes is about what the ranges' changed rows take, which maxUnsaved bounds.
	unsavedBytes atomic.Int64
	maxUnsaved   int64
	// appenders lends an *appender to each range while it changes.
	appenders sync.Pool
}

var _ statemachine.Store = (*Store)(nil)

// Open opens the store in a folder, and makes it if there is none.
func Open(options Options) (*Store, error) {
	if options.Volatile {
		options.FS = unsyncedFS{options.FS}
	}
	s := &Store{options: options, closing: make(chan struct{}), maxUnsaved: options.Memory.Share(unsavedPercent, maxUnsavedBytes)}
	s.flattenings.end.Store(new(flatteningLink))
	s.appenders.New = func() any { return &appender{archiver: legacy.Archiver{Store: &s.old}} }
	options.Memory.AddCache(&s.rowCache, rowCacheBytes(options.Memory))
	options.Memory.AddCache(&s.caches.Blocks, seriesCacheBytes(options.Memory))
	options.Memory.AddCache(&s.caches.Indexes, seriesCacheBytes(options.Memory))
	options.Memory.AddCache(&s.segmentCache, seriesCacheBytes(options.Memory)*3/2)
	options.Memory.AddCache(&s.memo, seriesCacheBytes(options.Memory)/2)
	correctionsBytes := options.Memory.Share(correctionsPercent, maxCorrectionsBytes)
	s.corrections.MostEach = correctionsBytes / correctionsShare
	options.Memory.AddCache(&s.corrections, correctionsBytes)
	if err := s.openDisk(); err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", options.Dir, disk.Classify(err))
	}
	s.writer = writer.Start(options.disk(), s.db, s.checkpoints)
	s.old = legacy.Store{Options: options.disk(), Db: s.db, Writer: s.writer, Expired: &s.expired, Closing: s.closing}
	if !options.Volatile {
		s.scrubbing.Go(s.scrub)
	}
	s.scrubbing.Go(s.sweepIndexes)
	return s, nil
}

func (o Options) disk() disk.Options {
	return disk.Options{FS: o.FS, Dir: o.Dir, Logger: o.Logger, CPU: o.CPU, Memory: o.Memory, Failed: o.Failed, Volatile: o.Volatile, ErasePeriod: time.Duration(o.ErasePeriod) * time.Millisecond}
}

func (s *Store) openDisk() (err error) {
	if s.checkpoints, err = checkpoint.OpenFolder(s.options.FS, s.options.Dir, func() uint64 { return s.lastID.Add(1) }); err != nil {
		return err
	}
	if s.db, err = disk.Open(s.options.disk()); err != nil {
		return err
	}
	if err := s.loadExpired(); err != nil {
		s.db.StopUpkeep()
		return errors.Join(err, s.db.DB.Close())
	}
	return nil
}

// Close finishes the writes that were asked for, and waits for open views and exports
// to be closed. It saves nothing by itself.
func (s *Store) Close() error {
	close(s.closing)
	s.db.StopUpkeep()
	s.scrubbing.Wait()
	s.pins.close()
	s.writer.Stop()
	return s.db.Close()
}

// Create implements statemachine.Store.
func (s *Store) Create(part statemachine.Part, done func(error)) statemachine.Range {
	h := header{shelves: []keyspace.Shelf{s.newShelf()}}
	if !s.options.Unmigrated {
		h.sealed = &sealed.State{Spans: keyspace.Runs{part.Span}}
	}
	r := s.newRange(part.ID, part.Span, h, nil)
	r.Save(part.State, done)
	return r
}

func (s *Store) newShelf() keyspace.Shelf { return keyspace.Shelf(s.lastID.Add(1)) }

func (s *Store) nextChange() uint64 { return s.change.Add(1) }

// DiskBytes returns the size of the store's files as of its last save. It never waits.
func (s *Store) DiskBytes() int64 { return s.writer.DiskBytes() }

// Err returns the failure that stopped the store, if any.
func (s *Store) Err() error { return s.db.Err() }

// isMalformed reports whether all that an error says is that some bytes could not be decoded.
func isMalformed(err error) bool {
	if joined, several := err.(interface{ Unwrap() []error }); several {
		return !slices.ContainsFunc(joined.Unwrap(), func(part error) bool { return !isMalformed(part) })
	}
	return errors.Is(err, wire.ErrMalformed)
}
