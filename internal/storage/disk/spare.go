package disk

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
)

// The keys before keyspace.KindUnsettled are the store's records. They are few and share one of Pebble's blocks, yet nothing
// else is of use without them. So every commit changes a spare of each too, at the other end of the keys.

// records holds values by their records' keys.
type records map[string][]byte

// spareKey returns the key of a record's spare.
func spareKey(key []byte) []byte { return append([]byte{keyspace.KindSpare}, key...) }

// addSpares has a batch do to the spares what it does to the records, which are only ever set or deleted one by one.
func addSpares(batch *pebble.Batch) error {
	// The reader ends where the batch does now.
	for reader := batch.Reader(); ; {
		kind, key, value, more, err := reader.Next()
		switch {
		case !more:
			return err
		case key[0] >= keyspace.KindUnsettled:
		case kind == pebble.InternalKeyKindSet:
			Set(batch, spareKey(key), value)
		case kind == pebble.InternalKeyKindDelete:
			Remove(batch, spareKey(key))
		default:
			panic("BUG: a change to the store's records has no spare")
		}
	}
}

// readAllRecords returns the records whose keys follow a prefix, which is empty or that of the spares.
func (d *DB) readAllRecords(prefix ...byte) (records, error) {
	found := records{}
	err := d.Each(append(bytes.Clone(prefix), keyspace.KindStore), append(bytes.Clone(prefix), keyspace.KindUnsettled), func(key, value []byte) error {
		found[string(key[len(prefix):])] = bytes.Clone(value)
		return nil
	})
	return found, err
}
