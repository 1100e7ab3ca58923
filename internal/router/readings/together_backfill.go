package readings

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// backfillLongDevices is saveLongDevices for a round of a backfill. It takes those devices out of the
// round. Where it has not saved all of one's readings, they count as skipped or held, and are checked again.
func (s *readingStream) backfillLongDevices(ctx context.Context, b *backfills) (taken int, _ error) {
	if fitsOneChunk(b.late) && len(b.ahead) == 0 || len(b.overwriting) > 0 {
		return 0, nil
	}
	for next := b.First(keys.Min); next < keys.Max; next = b.First(next.Next()) {
		late, ahead := readingsIn(b.late, keys.Point(next)), readingsIn(b.ahead, keys.Point(next))
		if len(late)+len(ahead) > backend.AtomicReadings || fitOneCommand(late, ahead) {
			continue
		}
		outcome, err := s.together(ctx, func(st *staging) error { return s.stageBackfill(ctx, st, b.terms, late, ahead) })
		if err != nil {
			return 0, err
		}
		if taken += len(late) + len(ahead); outcome == command.Held {
			b.held = append(append(b.held, late...), ahead...)
		} else if outcome != command.Done {
			b.skipped = append(append(b.skipped, late...), ahead...)
		}
		ofDevice := func(r backend.Reading) bool { return r.Device == next }
		b.late, b.ahead = slices.DeleteFunc(slices.Clone(b.late), ofDevice), slices.DeleteFunc(b.ahead, ofDevice)
	}
	return taken, nil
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
		err := s.stageChunk(ctx, st, terms.Checked, rest[:length], func(readings []backend.Reading) []byte { return command.EncodeBackfill(nil, terms, readings, nil) })
		if err != nil {
			return err
		}
		rest = rest[length:]
	}
	st.Continues = false
	return s.stage(ctx, st, terms.Checked, terms, ahead)
}
