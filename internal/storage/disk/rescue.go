package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"shoal/internal/storage/keyspace"
	"shoal/internal/system/durable"
	"shoal/internal/values/keys"
)

// Pebble cannot compact a damaged table, so a store cannot go on with one. All that can be read of it
// is copied to a new database.

// batchBytes is the size at which a rescue commits what it has copied.
const batchBytes = 1 << 20

// PebbleName is that of the database's folder within the store's.
const PebbleName = "pebble"

const rescuedName = "pebble.new"

// Rescue mends the closed store of a folder after it has failed with ErrDamaged. The files as they were
// end up in aside, a new folder on the same disk. If neither the ranges' records nor their spares can be read, it changes
// nothing and fails with ErrDamaged. The store's other folders, linked, stay in place and are linked into aside.
// copyRanges copies what it wants, beside the records.
func Rescue(ctx context.Context, options Options, aside string, linked []string, copyRanges func(*Rescuer) error) error {
	disk := options.FS
	rescued := disk.PathJoin(options.Dir, rescuedName)
	err := checkRoom(disk, disk.PathJoin(options.Dir, PebbleName))
	if err == nil {
		err = copyReadable(ctx, options, copyRanges)
	}
	if errors.Is(err, ErrDamaged) {
		// The tables alone are an older state. A replica that has since gone further knows so from its log.
		options.Logger.Warn("trying the store's tables without its log", "error", err)
		options.FS = loglessFS{options.FS}
		err = copyReadable(ctx, options, copyRanges)
	}
	for _, name := range linked {
		if err == nil {
			err = LinkFiles(disk, disk.PathJoin(options.Dir, name), disk.PathJoin(aside, name))
		}
	}
	if err != nil {
		return errors.Join(err, disk.RemoveAll(rescued))
	}
	if err := errors.Join(durable.SyncDir(disk, options.Dir), durable.SyncDir(disk, disk.PathDir(aside))); err != nil {
		return err
	}
	if err := disk.Rename(disk.PathJoin(options.Dir, PebbleName), disk.PathJoin(aside, PebbleName)); err != nil {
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
	case slices.Contains(names, PebbleName):
		err = disk.RemoveAll(rescued)
	default:
		err = disk.Rename(rescued, disk.PathJoin(dir, PebbleName))
	}
	return errors.Join(err, durable.SyncDir(disk, dir))
}

// LinkFiles gives a folder's files a second name in another, which it makes.
func LinkFiles(disk vfs.FS, from, to string) error {
	names, err := disk.List(from)
	err = errors.Join(err, disk.MkdirAll(to, 0o700))
	for i := 0; i < len(names) && err == nil; i++ {
		// A file that cannot be read stays where it is, and costs only its range.
		if err = vfs.LinkOrCopy(SectorFS{disk}, disk.PathJoin(from, names[i]), disk.PathJoin(to, names[i])); errors.Is(err, ErrDamaged) {
			err = nil
		}
	}
	return err
}

// loglessFS hides Pebble's logs in a store's first database.
type loglessFS struct{ vfs.FS }

func (f loglessFS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return f.PathBase(dir) == PebbleName && filepath.Ext(name) == ".log" }), err
}

// Rescuer copies one database to another.
type Rescuer struct {
	from, To *DB
	Records  records
	Batch    *pebble.Batch
	canceled func() error
}

func copyReadable(ctx context.Context, options Options, copyRanges func(*Rescuer) error) (err error) {
	c := Rescuer{from: &DB{options: options}, To: &DB{options: options}, canceled: ctx.Err}
	if c.from.DB, err = c.from.openDamaged(); err != nil {
		return asDamage(err)
	}
	defer c.from.DB.Close() // It has changed nothing.
	if c.Records, err = c.from.readSoundRecords(); err != nil {
		return asDamage(err)
	}
	if err := options.FS.RemoveAll(options.FS.PathJoin(options.Dir, rescuedName)); err != nil {
		return err
	}
	if c.To.DB, err = c.To.openPebble(rescuedName, c.To.pebbleOptions()); err != nil {
		return notDamage(err)
	}
	c.Batch = c.To.NewBatch()
	if err = c.copyRecords(); err == nil {
		err = copyRanges(&c)
	}
	if written := errors.Join(c.To.Commit(c.Batch, pebble.Sync), c.To.DB.Close(), c.To.Err()); written != nil {
		return notDamage(written)
	}
	return asDamage(err)
}

// missingTable finds the number in Pebble's error for a table that is gone.
var missingTable = regexp.MustCompile(`file (\d+) \(type sstable\) unknown`)

// openDamaged opens the database to read it. Pebble cannot list its tables if one is missing, so an empty file takes its place.
func (d *DB) openDamaged() (*pebble.DB, error) {
	for disk, last := d.options.FS, ""; ; {
		reading := d.pebbleOptions()
		reading.ReadOnly, reading.DisableConsistencyCheck = true, true
		reading.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
		db, err := d.openPebble(PebbleName, reading)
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
		file, err := disk.OpenReadWrite(disk.PathJoin(d.options.Dir, PebbleName, last+".sst"), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return nil, err
		}
	}
}

// readSoundRecords falls back on the spares.
func (d *DB) readSoundRecords() (records, error) {
	found, err := d.readAllRecords()
	if IsDamage(err) {
		d.options.Logger.Warn("the ranges' records cannot be read; trying their spares", "error", err)
		found, err = d.readAllRecords(keyspace.KindSpare)
	}
	if err == nil {
		_, err = found.lastCommit()
	}
	return found, err
}

func (c *Rescuer) copyRecords() error {
	batch := c.To.NewBatch()
	for key, value := range c.Records {
		if key[0] != keyspace.KindCommit {
			Set(batch, []byte(key), value)
		}
	}
	return c.To.Commit(batch, pebble.NoSync)
}

// CopyRows hands a span's rows under some prefixes to store, which adds to Batch. It stops at the first that cannot be
// read, and may hand one over twice.
func (c *Rescuer) CopyRows(span keys.Span, prefixes [][]byte, store func(key, chain []byte) error) error {
	err := c.copyRowsFrom(c.from, span, prefixes, store)
	if IsDamage(err) {
		switch second, openErr := c.from.withoutOthersTables(span); {
		case openErr != nil:
			return openErr
		case second != nil:
			err = errors.Join(c.copyRowsFrom(second, span, prefixes, store), second.DB.Close())
		}
	}
	return err
}

func (c *Rescuer) copyRowsFrom(source *DB, span keys.Span, prefixes [][]byte, store func(key, chain []byte) error) error {
	for _, prefix := range prefixes {
		from, end := keyspace.Bounds(prefix, span)
		err := source.Each(from, end, func(key, chain []byte) error { return errors.Join(store(key, chain), c.flushIfFull()) }, rowsOf(span))
		if err != nil {
			return err
		}
	}
	return nil
}

// CopyBlocks goes a table at a time. In a damaged one it comes at the damage from both sides, and returns the keys in between.
func (c *Rescuer) CopyBlocks() (lost keyspace.Runs, _ error) {
	for from, end := []byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1}; bytes.Compare(from, end) < 0; {
		next, err := c.from.tableEndAfter(from)
		if next == nil || bytes.Compare(next, end) > 0 {
			next = end
		}
		if err != nil {
			return nil, err
		}
		first, last := bytes.Clone(from), bytes.Clone(next)
		err = c.from.Each(from, next, func(key, value []byte) error {
			first = append(append(first[:0], key...), 0)
			return c.add(key, value)
		})
		if IsDamage(err) {
			c.from.options.Logger.Error("some archived readings cannot be read", "error", err)
			err = c.from.eachBackward(from, next, func(key, value []byte) error {
				last = append(last[:0], key...)
				return c.add(key, value)
			})
			lost = lost.Union(keyspace.RunOf(first, last))
		}
		if err != nil && !IsDamage(err) {
			return nil, err
		}
		from = next
	}
	return lost, nil
}

// CopyRun copies the keys from from up to end.
func (c *Rescuer) CopyRun(from, end []byte) error { return c.from.Each(from, end, c.add) }

func (c *Rescuer) add(key, value []byte) error {
	Set(c.Batch, key, value)
	return c.flushIfFull()
}

func (c *Rescuer) flushIfFull() error {
	if c.Batch.Len() < batchBytes {
		return nil
	}
	full := c.Batch
	c.Batch = c.To.NewBatch()
	return errors.Join(c.To.Commit(full, pebble.NoSync), c.canceled())
}
