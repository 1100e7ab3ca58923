package readings

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// longDevice is a round's readings of one device, which must appear together and are too much for one command.
type longDevice struct {
	device      keys.Key
	late, ahead []backend.Reading
}

// takeLong takes such devices out of the round's own commands.
func (b *backfills) takeLong() (long []longDevice) {
	if fitsOneChunk(b.late) && len(b.ahead)+len(b.kept) == 0 {
		return nil
	}
	for next := b.First(keys.Min); next < keys.Max; next = b.First(next.Next()) {
		late, ahead := readingsIn(b.late, keys.Point(next)), readingsIn(b.ahead, keys.Point(next))
		if len(late)+len(ahead) <= backend.AtomicReadings && (!fitOneCommand(late, ahead) || b.kept.of(next).size() > claimBytes) {
			long = append(long, longDevice{next, slices.Clone(late), slices.Clone(ahead)})
			b.drop(func(r backend.Reading) bool { return r.Device == next })
		}
	}
	return long
}

func (b *backfills) drop(dropped func(backend.Reading) bool) {
	b.late, b.ahead = slices.DeleteFunc(b.late, dropped), slices.DeleteFunc(b.ahead, dropped)
}

// backfillTogether is saveLongDevices for a device of a round. Unless it saves all the readings, they count as skipped or held.
func (s *readingStream) backfillTogether(ctx context.Context, b *backfills, long longDevice) error {
	outcome, err := s.together(ctx, func(st *staging) error {
		if err := s.stageClaims(ctx, st, b, long.device); err != nil {
			return err
		}
		return s.stageBackfill(ctx, st, b.terms, long.late, long.ahead)
	})
	if lacksMemory(err) && !s.backfills {
		b.unfit, outcome, err = slices.Concat(b.unfit, long.late, long.ahead), command.Held, nil
	}
	if outcome == command.Held {
		b.held[long.device] = true
		b.heldReadings += len(long.late) + len(long.ahead)
	} else if outcome != command.Done {
		b.skipped = append(append(b.skipped, long.late...), long.ahead...)
	}
	return err
}

// stageClaims stages a device's claims, as Writes with no readings.
func (s *readingStream) stageClaims(ctx context.Context, st *staging, b *backfills, device keys.Key) error {
	var writes []command.Terms
	for part := range b.replaced.of(device).parts {
		writes = append(writes, b.termsWith(part, nil))
	}
	for part := range b.kept.of(device).parts {
		writes = append(writes, b.termsWith(nil, part))
	}
	for _, terms := range writes {
		if err := s.stageChunk(ctx, st, terms.Checked, device, 0, func() []byte { return command.EncodeWrite(nil, terms, nil) }); err != nil {
			return err
		}
	}
	return nil
}

// fitOneCommand reports whether backfills.limit keeps all of one device's readings.
func fitOneCommand(late, ahead []backend.Reading) bool {
	for _, list := range [...][]backend.Reading{late, ahead} {
		if len(list) > 0 {
			if length, _ := asSaved.measure(list); length < len(list) {
				return false
			}
		}
	}
	return chunkSize(late)+chunkSize(ahead) <= backfillBytes
}

func (s *readingStream) stageBackfill(ctx context.Context, st *staging, terms command.Terms, late, ahead []backend.Reading) error {
	if err := st.count(late); err != nil {
		return err
	}
	for rest := late; len(rest) > 0; {
		length, _ := asSaved.measure(rest)
		// A sensor's later readings wait with those that found no layer.
		done := len(late) - len(rest)
		if st.Continues = done > 0 && sameSensor(&late[done-1], &rest[0]); st.Continues {
			length = min(length, sensorLength(rest))
		}
		err := s.stageChunk(ctx, st, terms.Checked, rest[0].Device, length, func() []byte { return command.EncodeBackfill(nil, terms, rest[:length], nil) })
		if err != nil {
			return err
		}
		rest = rest[length:]
	}
	st.Continues = false
	return s.stage(ctx, st, terms.Checked, terms, ahead)
}
