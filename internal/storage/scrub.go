package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// scrubBytes is how much one step of a scrub reads.
const scrubBytes = 32 << 20

// Scrub reads the next part of Pebble's files, so that damage to old data is found while
// peers still have good copies. Damage stops the store. A pass starts from nil, and each
// step returns where the next starts, or nil after the last. Any goroutine may call it.
func (s *Store) Scrub(from []byte) (next []byte, err error) {
	p := diskPin(everything)
	if err := s.pins.add(p, nil); err != nil {
		return from, err
	}
	defer s.pins.remove(p)
	err = s.iterate(from, nil, func(iterator *pebble.Iterator) error {
		// Stepping over a value loads its block, which checks the checksum.
		for valid, read := iterator.First(), 0; valid; valid = iterator.Next() {
			if read >= scrubBytes {
				next = bytes.Clone(iterator.Key())
				break
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			read += len(iterator.Key()) + len(value)
		}
		return nil
	})
	if err != nil {
		return from, s.readFailed(err)
	}
	return next, nil
}
