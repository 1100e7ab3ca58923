package storage

import (
	"bytes"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The scrub reads about 3 MiB a second.
const (
	scrubBytes    = 32 << 20
	scrubInterval = 10 * time.Second
	// scrubRest is the time between passes.
	scrubRest = time.Hour
)

// scrub reads all of Pebble's data again and again until the store closes, so that damage
// to old data is found while peers still have good copies.
func (s *Store) scrub() {
	var from []byte
	for pause := scrubInterval; s.Err() == nil; {
		select {
		case <-s.closing:
			return
		case <-time.After(pause):
		}
		next, err := s.scrubStep(from)
		if err != nil {
			s.options.Logger.Warn("cannot scrub stored data", "error", err)
		}
		from, pause = next, scrubInterval
		if next == nil {
			pause = scrubRest
		}
	}
}

// scrubStep reads from a key on, and returns where the next step starts, or nil at the end.
func (s *Store) scrubStep(from []byte) (next []byte, err error) {
	task := s.upkeep()
	defer task.Pause()
	err = s.iterate(from, nil, func(iterator *pebble.Iterator) error {
		// Stepping over a value loads its block, which checks the checksum.
		for valid, read := iterator.First(), 0; valid; valid = iterator.Next() {
			if read >= scrubBytes {
				next = bytes.Clone(iterator.Key())
				break
			}
			yield(task)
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
