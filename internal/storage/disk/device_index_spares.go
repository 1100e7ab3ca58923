package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
	"shoal/internal/system/durable"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Damage to a table's index or footer takes its device indexes too. So a file beside the tables has a spare of each table's own.
// It follows them after a moment, and a table that it does not list may have any row within its bounds.

const sparesName, sparesVersion, sparesPause = "outlines", 1, time.Second

// tableID tells a table from any other that its number may have named.
type tableID struct{ number, size, lastWrite uint64 }

func identifyTable(table pebble.SSTableInfo) tableID {
	return tableID{uint64(table.FileNum), table.Size, uint64(table.LargestSeqNum)}
}

// spareDeviceIndexes holds the encoded device indexes of tables of rows.
type spareDeviceIndexes map[tableID]string

func (d *DB) sparesFile(database string) durable.File {
	disk := d.options.FS
	return durable.File{FS: disk, Path: disk.PathJoin(d.options.Dir, database, sparesName), Version: sparesVersion}
}

// readSpareDeviceIndexes finds none in a file that is missing or damaged.
func (d *DB) readSpareDeviceIndexes() (spareDeviceIndexes, error) {
	spares := spareDeviceIndexes{}
	encoded, err := d.sparesFile(PebbleName).Read()
	if errors.Is(err, durable.ErrDamaged) || IsDamage(err) {
		return spares, nil
	}
	in := wire.NewReader(encoded)
	for in.Len() > 0 {
		id := tableID{in.Uint(), in.Uint(), in.Uint()}
		spares[id] = string(in.Bytes())
	}
	return spares, errors.Join(err, in.Err())
}

// noteNewTables never waits.
func (d *DB) noteNewTables() {
	select {
	case d.newTables <- struct{}{}:
	default:
	}
}

// tendSpareDeviceIndexes runs until the store closes.
func (d *DB) tendSpareDeviceIndexes() {
	for {
		select {
		case <-d.closing:
			return
		case <-d.newTables:
		}
		select {
		case <-d.closing:
			return
		case <-time.After(sparesPause):
		}
		d.saveSpareDeviceIndexes()
	}
}

// saveSpareDeviceIndexes is for one goroutine at a time. The store does without them, and the next table brings another try.
func (d *DB) saveSpareDeviceIndexes() {
	spares, err := d.currentDeviceIndexes()
	// The tables of a store that has failed may not be those of its disk.
	if d.Err() != nil || err == nil && maps.Equal(spares, d.spares) {
		return
	}
	var encoded []byte
	for id, index := range spares {
		encoded = wire.AppendBytes(wire.AppendUint(wire.AppendUint(wire.AppendUint(encoded, id.number), id.size), id.lastWrite), index)
	}
	if err == nil {
		err = d.sparesFile(PebbleName).Write(encoded)
	}
	if err != nil {
		d.options.Logger.Debug("cannot save the device indexes of the store's tables", "error", err)
		return
	}
	d.spares = spares
}

// currentDeviceIndexes reads only the tables that are new.
func (d *DB) currentDeviceIndexes() (spareDeviceIndexes, error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter([]byte{keyspace.KindRow}, []byte{keyspace.KindRow + 1}))
	spares := spareDeviceIndexes{}
	for _, table := range slices.Concat(levels...) {
		id := identifyTable(table)
		if known, found := d.spares[id]; found {
			spares[id] = known
		} else if encoded, err := d.readDeviceIndex(table); err == nil {
			// One that cannot be read has been compacted away, or is left to the scrub.
			spares[id] = string(encoded)
		}
	}
	return spares, err
}

func tableName(table pebble.SSTableInfo) string { return fmt.Sprint(table.FileNum, ".sst") }

// readDeviceIndex returns a table's device index, followed by that of the runs of keys which it deletes.
func (d *DB) readDeviceIndex(table pebble.SSTableInfo) ([]byte, error) {
	disk := d.options.FS
	file, err := disk.Open(disk.PathJoin(d.options.Dir, PebbleName, tableName(table)))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer reader.Close()
	property := reader.UserProperties[deviceIndexName]
	if property == "" {
		return appendDeviceIndex(nil, deviceIndex{keyspace.Everything}), nil
	}
	// Pebble puts a byte of its own first.
	encoded := []byte(property[1:])
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions == nil || err != nil {
		return encoded, err
	}
	defer deletions.Close()
	var deleted deviceIndex
	run, err := deletions.First()
	for ; run != nil; run, err = deletions.Next() {
		deleted = gather(deleted, deviceIndex{devicesBetween(run.Start, run.End)})
	}
	return appendDeviceIndex(encoded, coarsened(deleted, tableDeviceSpans)), err
}

// devicesBetween returns a span that has the devices of all rows from one key up to another.
func devicesBetween(from, end []byte) keys.Span {
	if len(from) < keyspace.RowPrefixLength || len(end) < keyspace.RowPrefixLength || !bytes.Equal(from[:keyspace.RowPrefixLength], end[:keyspace.RowPrefixLength]) {
		return keyspace.Everything
	}
	return keys.Span{Start: cmp.Or(keyspace.ParseRowKey(from).Device, keys.Key(from[keyspace.RowPrefixLength:])), End: keys.Key(end[keyspace.RowPrefixLength:])}
}

// withoutOthersTables opens a damaged database a second time, with the tables that have no row of a span as if they were
// empty. It is of use only for that span's rows, and is nil if there are no such tables.
func (d *DB) withoutOthersTables(span keys.Span) (*DB, error) {
	spares, err := d.readSpareDeviceIndexes()
	levels, listErr := d.SSTables()
	if err := errors.Join(err, listErr); err != nil {
		return nil, err
	}
	disk := emptyingFS{FS: d.options.FS, memory: vfs.NewMem(), emptied: map[string]bool{}}
	for _, table := range slices.Concat(levels...) {
		if spare, found := spares[identifyTable(table)]; found && !deviceIndexMeets([]byte(spare), span) {
			disk.emptied[tableName(table)] = true
		}
	}
	if len(disk.emptied) == 0 {
		return nil, nil
	}
	file, err := disk.memory.Create(emptyTableName, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4}).Close(); err != nil {
		return nil, err
	}
	second := &DB{options: d.options}
	second.options.FS = disk
	second.DB, err = second.openDamaged()
	return second, err
}

const emptyTableName = "empty"

// emptyingFS shows an empty table under some names.
type emptyingFS struct {
	vfs.FS
	memory  vfs.FS
	emptied map[string]bool
}

func (f emptyingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.emptied[f.PathBase(name)] {
		return f.memory.Open(emptyTableName)
	}
	return f.FS.Open(name, options...)
}

// Lock leaves the folder's lock to the database that has it.
func (f emptyingFS) Lock(string) (io.Closer, error) { return f.memory.Lock("lock") }
