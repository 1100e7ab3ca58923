package storage

import (
	"errors"
	"time"

	"shoal/internal/storage/writer"
	"shoal/internal/values/topology"
)

// The scrub reads about 3 MiB a second.
const (
	scrubInterval = 10 * time.Second
	// scrubRest is the time between passes.
	scrubRest = time.Hour
)

// scrub reads all of the store's data again and again until the store closes, so that damage
// to old data is found while peers still have good copies.
func (s *Store) scrub() {
	s.scrubWhile(func(pause time.Duration) bool {
		select {
		case <-s.closing:
			return false
		case <-time.After(pause):
			return true
		}
	})
}

// scrubWhile calls rest before each step.
func (s *Store) scrubWhile(rest func(time.Duration) bool) {
	from := s.db.ScrubStart()
	partial := from != nil
	var checkpointsDue time.Time
	for pause := scrubInterval; s.Err() == nil && rest(pause); {
		next, err := s.db.ScrubStep(from)
		if time.Now().After(checkpointsDue) {
			err, checkpointsDue = errors.Join(err, s.scrubCheckpoints()), time.Now().Add(scrubRest)
		}
		if err != nil {
			s.options.Logger.Warn("cannot scrub stored data", "error", err)
		}
		from, pause = next, scrubInterval
		if next == nil && !partial {
			pause = scrubRest
		}
		partial = partial && next != nil
	}
}

// scrubCheckpoints reads the files that only a start would. Memory still has all that they hold, so a
// damaged one costs just a save of its range.
func (s *Store) scrubCheckpoints() (err error) {
	task := s.upkeep()
	defer task.Pause()
	s.checkpoints.Scrub(func() bool {
		yield(task)
		select {
		case <-s.closing:
			return false
		default:
			return true
		}
	}, func(id topology.RangeID, file uint64, found error) {
		if task.Pause(); errors.Is(found, ErrDamaged) {
			found = s.giveUpFile(id, file, found)
		}
		err = errors.Join(err, found)
	})
	return err
}

// giveUpFile has a range saved whole, unless it has meanwhile done with a damaged file.
func (s *Store) giveUpFile(id topology.RangeID, file uint64, damage error) error {
	j := writer.UnsyncedJob()
	j.After = append(j.After, func() error {
		if s.checkpoints.GiveUp(id, file) {
			s.options.Logger.Warn("a checkpoint is damaged, and will be written again from memory", "range", id, "error", damage)
			if s.options.NeedsSave != nil {
				s.options.NeedsSave(id)
			}
		}
		return nil
	})
	return s.writer.Submit(j)()
}
