package disk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/version"
)

// FormatVersion covers the keys and values in Pebble, checkpoint files, and what
// replicas send each other.
const FormatVersion = version.StoreFormat

// oldestFormat is the first that is still read.
const oldestFormat = 2

// CheckFormat fails for a version that this program cannot read.
func CheckFormat(what string, version byte) error {
	if version < oldestFormat || version > FormatVersion {
		return fmt.Errorf("%s has format %d, and this program knows only %d to %d; move the data with shoal backup and shoal restore", what, version, oldestFormat, FormatVersion)
	}
	return nil
}

// loadSettings reads the store's own record, and writes it if the store is new.
func (d *DB) loadSettings() error {
	record, err := d.Lookup([]byte{keyspace.KindStore})
	if err != nil {
		return err
	}
	if len(record) > 0 {
		if err := CheckFormat("the data folder", record[0]); err != nil || record[0] == FormatVersion {
			return err
		}
	}
	// From here on an older program would misread the folder, so it must refuse it.
	batch := d.NewBatch()
	Set(batch, []byte{keyspace.KindStore}, append([]byte{FormatVersion}, record[min(1, len(record)):]...))
	if len(record) == 0 {
		Set(batch, []byte{keyspace.KindChecked}, []byte{1})
	}
	return d.Commit(batch, pebble.Sync)
}

// makeSpares is for a folder of an earlier format, which has none.
func (d *DB) makeSpares() error {
	if d.options.Volatile {
		return nil
	}
	own, err := d.readAllRecords()
	spares, spareErr := d.readAllRecords(keyspace.KindSpare)
	if err = errors.Join(err, spareErr); err != nil || maps.EqualFunc(own, spares, bytes.Equal) {
		return err
	}
	batch := d.NewBatch()
	for key := range spares {
		Remove(batch, spareKey([]byte(key)))
	}
	for key, value := range own {
		Set(batch, spareKey([]byte(key)), value)
	}
	return d.Commit(batch, pebble.Sync)
}
