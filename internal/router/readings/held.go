package readings

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A range holds back all of a device's readings if a deletion after the command's Since may have been of some,
// so that no repeat of the command undoes it. Where they are known never to have been saved, no deletion was
// of them, and they are sent again with a later Since.

// maxHeldRounds is how often in a row readings are held back before their request gives up.
const maxHeldRounds = 200

// errHeld is for readings that may have been saved and then deleted, and for those that lose every round.
var errHeld = sqlstate.Errorf(sqlstate.Overloaded, "some of these sensors were corrected meanwhile; send the readings again")

// appendWave logs a wave until no device of it is held back. Only then may those devices' next chunks follow.
func (s *readingStream) appendWave(ctx context.Context, wave *appends, floor topology.Stamp) error {
	for round := range maxHeldRounds {
		j := s.job(wave, max(floor, wave.terms.Since))
		// The sooner it is logged, the less likely is another deletion before it.
		j.Urgent = j.Urgent || round > 0
		if err := s.do(ctx, j, spanOf(wave.readings)); err != nil || len(wave.held) == 0 {
			return err
		}
		if j.Doubtful || slices.ContainsFunc(wave.held, s.wasRevealed) {
			break
		}
		slices.SortStableFunc(wave.held, compareForAppend)
		wave.readings, wave.held, wave.terms.Since = wave.held, nil, j.Highest
	}
	return errHeld
}

// wasRevealed reports whether a Reveal may have saved a reading of the current batch.
func (s *readingStream) wasRevealed(r backend.Reading) bool {
	return s.repeatsSince != 0 || slices.Contains(s.revealed, r.Device)
}
