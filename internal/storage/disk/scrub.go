package disk

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// scrubBytes is what one step of the scrub reads.
const scrubBytes = 32 << 20

// ScrubStep reads from a key on, and returns where the next step starts, or nil at the end.
// After an error that is no damage, that is past one of Pebble's tables.
func (d *DB) ScrubStep(from []byte) (next []byte, err error) {
	task := d.options.CPU.Background(context.Background())
	defer task.Pause()
	reached := bytes.Clone(from)
	err = d.Iterate(from, nil, func(iterator *pebble.Iterator) error {
		// Stepping over a value loads its block, which checks the checksum.
		for valid, read := iterator.First(), 0; valid; valid = iterator.Next() {
			reached = append(reached[:0], iterator.Key()...)
			if read >= scrubBytes {
				next = reached
				break
			}
			_ = task.Yield() // Nothing cancels it.
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			read += len(iterator.Key()) + len(value)
		}
		return nil
	})
	if err != nil {
		next, listErr := d.tableEndAfter(reached)
		return next, errors.Join(d.ReadFailed(err), listErr)
	}
	return next, nil
}

// tableEndAfter returns the lowest key above another before which one of Pebble's tables ends, or nil.
func (d *DB) tableEndAfter(key []byte) (end []byte, _ error) {
	levels, err := d.SSTables()
	for _, level := range levels {
		for _, table := range level {
			if last := table.Largest.UserKey; bytes.Compare(last, key) >= 0 && (end == nil || bytes.Compare(last, end) < 0) {
				end = append(bytes.Clone(last), 0)
			}
		}
	}
	return end, err
}

// ScrubStart returns a random key for the first pass, so that restarts keep no table from its turn. It is nil if one step reads all.
func (d *DB) ScrubStart() []byte {
	levels, _ := d.SSTables() // The steps report what is wrong.
	tables := slices.Concat(levels...)
	if len(tables) == 0 || d.Metrics().Total().TablesSize <= scrubBytes {
		return nil
	}
	return bytes.Clone(tables[rand.N(len(tables))].Smallest.UserKey)
}
