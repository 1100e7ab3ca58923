package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"shoal/internal/storage/keyspace"
	"shoal/internal/system/durable"
)

// Pebble cannot compact a damaged table, so a store cannot go on with one. All that can be read of it
// is copied to a new database. A range that lost rows is marked, and comes back from Recover as damaged.
// One that may have lost blocks gets a hole.

const pebbleName, rescuedName = "pebble", "pebble.new"

// Rescue mends the closed store of a folder after it has failed with ErrDamaged. The files as they were
// end up in aside, a new folder on the same disk. If neither the ranges' records nor their spares can be read, it changes
// nothing and fails with ErrDamaged.
func Rescue(ctx context.Context, options Options, aside string) error {
	disk := options.FS
	rescued := disk.PathJoin(options.Dir, rescuedName)
	err := checkRoom(disk, disk.PathJoin(options.Dir, pebbleName))
	if err == nil {
		err = copyReadable(ctx, options)
	}
	if errors.Is(err, ErrDamaged) {
		// The tables alone are an older state. A replica that has since gone further knows so from its log.
		options.Logger.Warn("trying the store's tables without its log", "error", err)
		options.FS = loglessFS{options.FS}
		err = copyReadable(ctx, options)
	}
	if err == nil {
		err = linkFiles(disk, disk.PathJoin(options.Dir, recentName), disk.PathJoin(aside, recentName))
	}
	if err != nil {
		return errors.Join(err, disk.RemoveAll(rescued))
	}
	if err := errors.Join(durable.SyncDir(disk, options.Dir), durable.SyncDir(disk, disk.PathDir(aside))); err != nil {
		return err
	}
	if err := disk.Rename(disk.PathJoin(options.Dir, pebbleName), disk.PathJoin(aside, pebbleName)); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(disk, aside), finishRescue(disk, options.Dir))
}

// checkRoom fails if the disk is known to have no room for a copy of a folder's files.
func checkRoom(disk vfs.FS, dir string) error {
	names, _ := disk.List(dir) // The copy meets the same error.
	var size uint64
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil {
			size += uint64(info.Size())
		}
	}
	if usage, err := disk.GetDiskUsage(dir); err == nil && usage.AvailBytes < size {
		return fmt.Errorf("a copy of %s takes %s: %w", dir, humanize.IBytes(size), syscall.ENOSPC)
	}
	return nil
}

// finishRescue puts the new database in place if the old one is gone, and otherwise deletes it as unfinished.
func finishRescue(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	switch rescued := disk.PathJoin(dir, rescuedName); {
	case err != nil || !slices.Contains(names, rescuedName):
		return err
	case slices.Contains(names, pebbleName):
		err = disk.RemoveAll(rescued)
	default:
		err = disk.Rename(rescued, disk.PathJoin(dir, pebbleName))
	}
	return errors.Join(err, durable.SyncDir(disk, dir))
}

func linkFiles(disk vfs.FS, from, to string) error {
	names, err := disk.List(from)
	err = errors.Join(err, disk.MkdirAll(to, 0o700))
	for i := 0; i < len(names) && err == nil; i++ {
		// A file that cannot be read stays where it is, and costs only its range.
		if err = vfs.LinkOrCopy(sectorFS{disk}, disk.PathJoin(from, names[i]), disk.PathJoin(to, names[i])); errors.Is(err, ErrDamaged) {
			err = nil
		}
	}
	return err
}

// loglessFS hides Pebble's logs in a store's first database.
type loglessFS struct{ vfs.FS }

func (f loglessFS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return f.PathBase(dir) == pebbleName && filepath.Ext(name) == ".log" }), err
}

// rescuer copies one database to another. Each has a Store of which only the disk is open.
type rescuer struct {
	from, to *Store
	records  records
	batch    *pebble.Batch
	canceled func() error
}

func copyReadable(ctx context.Context, options Options) (err error) {
	c := rescuer{from: &Store{options: options}, to: &Store{options: options}, canceled: ctx.Err}
	if c.from.db, err = c.from.openDamaged(); err != nil {
		return asDamage(err)
	}
	defer c.from.db.Close() // It has changed nothing.
	if c.records, err = c.from.readSoundRecords(); err != nil {
		return asDamage(err)
	}
	if err := options.FS.RemoveAll(options.FS.PathJoin(options.Dir, rescuedName)); err != nil {
		return err
	}
	if c.to.db, err = c.to.openPebble(rescuedName, c.to.pebbleOptions()); err != nil {
		return notDamage(err)
	}
	c.batch = c.to.db.NewBatch()
	err = c.copyAll()
	if written := errors.Join(c.to.commit(c.batch, pebble.Sync), c.to.db.Close(), c.to.Err()); written != nil {
		return notDamage(written)
	}
	return asDamage(err)
}

// missingTable finds the number in Pebble's error for a table that is gone.
var missingTable = regexp.MustCompile(`file (\d+) \(type sstable\) unknown`)

// openDamaged opens the database to read it. Pebble cannot list its tables if one is missing, so an empty file takes its place.
func (s *Store) openDamaged() (*pebble.DB, error) {
	for disk, last := s.options.FS, ""; ; {
		reading := s.pebbleOptions()
		reading.ReadOnly, reading.DisableConsistencyCheck = true, true
		reading.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
		db, err := s.openPebble(pebbleName, reading)
		if err == nil {
			if _, err = db.SSTables(); err != nil {
				db, err = nil, errors.Join(err, db.Close())
			}
		}
		match := missingTable.FindStringSubmatch(fmt.Sprint(err))
		if match == nil || match[1] == last {
			return db, err
		}
		last = match[1]
		file, err := disk.OpenReadWrite(disk.PathJoin(s.options.Dir, pebbleName, last+".sst"), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return nil, err
		}
	}
}

// notDamage keeps a fault of the new database from counting against the old one.
func notDamage(err error) error {
	if isDamage(err) {
		err = errors.New(err.Error())
	}
	return fmt.Errorf("cannot write a new database: %w", err)
}

// readSoundRecords falls back on the spares.
func (s *Store) readSoundRecords() (records, error) {
	found, err := s.readAllRecords()
	if isDamage(err) {
		s.options.Logger.Warn("the ranges' records cannot be read; trying their spares", "error", err)
		found, err = s.readAllRecords(keyspace.KindSpare)
	}
	if err == nil {
		_, err = found.lastCommit()
	}
	return found, err
}

func (c *rescuer) copyAll() error {
	batch := c.to.db.NewBatch()
	for key, value := range c.records {
		if key[0] != keyspace.KindCommit {
			set(batch, []byte(key), value)
		}
	}
	if err := c.to.commit(batch, pebble.NoSync); err != nil {
		return err
	}
	saved, err := c.to.readRecords()
	if err == nil && len(saved) == 0 {
		err = fmt.Errorf("%w: no range's record is left", ErrDamaged)
	}
	for i := 0; i < len(saved) && err == nil; i++ {
		if err = c.copyRows(saved[i]); isDamage(err) {
			c.from.options.Logger.Error("some rows of a range cannot be read", "range", saved[i].ID, "error", err)
			set(c.batch, keyspace.RangeKey(keyspace.KindDamaged, saved[i].ID), []byte{1})
			err = nil
		}
	}
	if err != nil {
		return err
	}
	lost, err := c.copyBlocks()
	for i := 0; i < len(saved) && err == nil; i++ {
		err = c.recordLost(saved[i], lost)
	}
	return err
}

// recordLost gives a range its share of some keys. Replaying its log makes again the blocks of tables that it has had since its save.
func (c *rescuer) recordLost(record *savedRange, lost keyspace.Runs) error {
	if lost = lost.ForSpan(record.Span).Intersect(blockKeys(record.tables, nil)); len(lost) == 0 {
		return nil
	}
	earlier, err := c.to.readGaps(keyspace.KindHole, record.ID)
	hole := withHole(earlier, gap{span: record.Span, appends: record.appends, hole: true, lost: lost})[0]
	set(c.batch, keyspace.RangeKey(keyspace.KindHole, record.ID), hole.appendRecord(nil))
	return err
}

// copyRows stops at the first that cannot be read, since the range is then of no use without a peer.
func (c *rescuer) copyRows(record *savedRange) error {
	err := c.copyRowsFrom(c.from, record)
	if isDamage(err) {
		switch second, openErr := c.from.withoutOthersTables(record.Span); {
		case openErr != nil:
			return openErr
		case second != nil:
			err = errors.Join(c.copyRowsFrom(second, record), second.db.Close())
		}
	}
	if err != nil {
		return err
	}
	if c.records[string(keyspace.RangeKey(keyspace.KindAhead, record.ID))] == nil {
		return nil
	}
	undo := keyspace.RangeKey(keyspace.KindUndo, record.ID)
	return c.copyRun(undo, keyspace.PrefixEnd(undo))
}

func (c *rescuer) copyRowsFrom(source *Store, record *savedRange) error {
	for _, shelf := range record.shelves {
		for _, table := range record.tables {
			from, end := keyspace.Bounds(keyspace.RowPrefix(shelf, table), record.Span)
			err := source.each(from, end, func(key, chain []byte) error {
				// The markers are made anew, so damage among them costs nothing.
				_, err := storeChain(c.batch, key, chain, 0)
				return errors.Join(err, c.flushIfFull())
			}, rowsOf(record.Span))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// copyBlocks goes a table at a time. In a damaged one it comes at the damage from both sides, and returns the keys in between.
func (c *rescuer) copyBlocks() (lost keyspace.Runs, _ error) {
	for from, end := []byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1}; bytes.Compare(from, end) < 0; {
		next, err := c.from.tableEndAfter(from)
		if next == nil || bytes.Compare(next, end) > 0 {
			next = end
		}
		if err != nil {
			return nil, err
		}
		first, last := bytes.Clone(from), bytes.Clone(next)
		err = c.from.each(from, next, func(key, value []byte) error {
			first = append(append(first[:0], key...), 0)
			return c.add(key, value)
		})
		if isDamage(err) {
			c.from.options.Logger.Error("some archived readings cannot be read", "error", err)
			err = c.from.eachBackward(from, next, func(key, value []byte) error {
				last = append(last[:0], key...)
				return c.add(key, value)
			})
			lost = lost.Union(keyspace.RunOf(first, last))
		}
		if err != nil && !isDamage(err) {
			return nil, err
		}
		from = next
	}
	return lost, nil
}

func (c *rescuer) copyRun(from, end []byte) error { return c.from.each(from, end, c.add) }

func (s *Store) eachBackward(from, end []byte, visit func(key, value []byte) error) error {
	return s.iterate(from, end, func(iterator *pebble.Iterator) error {
		for valid := iterator.Last(); valid; valid = iterator.Prev() {
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visit(iterator.Key(), value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *rescuer) add(key, value []byte) error {
	set(c.batch, key, value)
	return c.flushIfFull()
}

func (c *rescuer) flushIfFull() error {
	if c.batch.Len() < chunkBytes {
		return nil
	}
	full := c.batch
	c.batch = c.to.db.NewBatch()
	return errors.Join(c.to.commit(full, pebble.NoSync), c.canceled())
}

// isDamage is for reads of a database whose files nobody has checked: a table may be missing, or cut short.
func isDamage(err error) bool {
	return errors.Is(classify(err), ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// asDamage marks what isDamage knows.
func asDamage(err error) error {
	if isDamage(err) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
