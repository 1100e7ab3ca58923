package readings

import (
	"context"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// backfillTries is how many rounds in a row may save nothing, because the sensors have no layer left.
const backfillTries = 5

// backfillBytes bounds a device's two chunks in one command.
const backfillBytes = 3 * chunkBytes / 2

// BackfillReadings starts a load of old readings, as backend.Corrector describes. It keeps its
// caller's deadline until it has had a large batch.
func (w *Writer) BackfillReadings(since topology.Stamp) backend.ReadingStream {
	return &readingStream{writer: w, backfills: true, since: since}
}

// backfill saves sorted readings wherever their times are vacant, and appends the others to
// rejected unless they are repeats. A replica need not hold the history to tell, when it applies
// a command. So the times are checked first, and a command acts only if that check still stands.
func (s *readingStream) backfill(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) ([]rejectedReading, error) {
	tries, heldRounds := 0, 0
	for first := true; len(sorted) > 0 && tries < backfillTries; first = false {
		wave := backfills{task: cpu.From(ctx), terms: command.Terms{Since: s.since, Checked: max(snapshot.Stamp, s.highest, s.checked), Whole: true}}
		if !s.backfills {
			// Unless a command may yet be applied unseen, the round might as well be a new request.
			if wave.tables = snapshot.Catalog; !s.doubtful {
				wave.terms.Since = wave.terms.Checked
			}
		}
		verdicts, err := s.checkVacant(ctx, wave.terms, sorted)
		if err == nil && first && s.options.WithStatuses {
			rejected, err = s.checkRepeats(ctx, snapshot.Catalog, sorted, verdicts, rejected)
		}
		if err != nil {
			return nil, err
		}
		var rest []backend.Reading
		inTurn(wave.task, func() { rest, rejected = wave.sortOut(sorted, verdicts, rejected) })
		staged, err := s.backfillLongDevices(ctx, &wave)
		if err != nil {
			return nil, err
		}
		inTurn(wave.task, func() { rest = append(rest, wave.limit()...) })
		if err := s.locateOverwritten(ctx, snapshot, &wave); err != nil {
			return nil, err
		}
		sent := len(wave.late) + len(wave.ahead)
		if sent > 0 {
			j := s.job(&wave, wave.terms.Checked)
			j.Urgent = j.Urgent || heldRounds > 0
			if err := s.do(ctx, j, wave.span()); err != nil {
				return nil, err
			}
		}
		switch {
		case len(wave.skipped)+len(wave.held) < staged+sent:
			tries, heldRounds = 0, 0
		case len(wave.held) == 0:
			tries++
		default:
			if heldRounds++; heldRounds == maxHeldRounds {
				return nil, errHeld
			}
		}
		sorted = append(append(rest, wave.skipped...), wave.held...)
		slices.SortFunc(sorted, compareForAppend)
	}
	for _, r := range sorted {
		rejected = append(rejected, rejectedReading{r, backend.RejectedLate})
	}
	return rejected, nil
}

// checkVacant is compare for a backfill. It first sends only the two ends of each sensor's readings. Mostly
// the sensor holds nothing from the one to the other, and then all that lie between fare as they do.
func (s *readingStream) checkVacant(ctx context.Context, terms command.Terms, sorted []backend.Reading) ([]verdict, error) {
	var ends, doubted []backend.Reading
	var lengths, doubtedAt []int
	for rest := sorted; len(rest) > 0; rest = rest[lengths[len(lengths)-1]:] {
		length := sensorLength(rest)
		ends, lengths = append(ends, rest[0], rest[length-1]), append(lengths, length)
	}
	if 2*len(ends) > len(sorted) {
		return s.compare(ctx, terms, sorted)
	}
	onEnds, err := s.compare(ctx, terms, ends)
	if err != nil {
		return nil, err
	}
	verdicts := make([]verdict, 0, len(sorted))
	for i, length := range lengths {
		v, start := onEnds[2*i], len(verdicts)
		verdicts = append(verdicts, slices.Repeat([]verdict{v}, length)...)
		if v != onEnds[2*i+1] || v != vacant && v != beforeNewest {
			for position := start; position < len(verdicts); position++ {
				doubted, doubtedAt = append(doubted, sorted[position]), append(doubtedAt, position)
			}
		}
	}
	onDoubted, err := s.compare(ctx, terms, doubted)
	for i, v := range onDoubted {
		verdicts[doubtedAt[i]] = v
	}
	return verdicts, err
}

// sensorLength returns how many of some sorted readings are of the first one's sensor.
func sensorLength(sorted []backend.Reading) int {
	bound := 1
	for bound < len(sorted) && sameSensor(&sorted[0], &sorted[bound]) {
		bound *= 2
	}
	return sort.Search(min(bound, len(sorted)), func(i int) bool { return !sameSensor(&sorted[0], &sorted[i]) })
}

func sameSensor(a, b *backend.Reading) bool {
	return a.Sensor == b.Sensor && a.Device == b.Device && a.Table == b.Table
}

// backfills is the commands of one round of a backfill. A device's readings all go in one.
type backfills struct {
	task  *cpu.Task
	terms command.Terms
	// tables is nil in an admin's backfill. Otherwise it says which take late readings.
	tables *catalog.Catalog
	// lastStores is what it says of lastTable.
	lastTable  catalog.TableID
	lastStores bool
	// upserts says that some reading may overwrite.
	upserts bool
	// overwriting holds those of late that take the place of others, all in one table, and doomed has the tombstones of those.
	overwriting []backend.Reading
	doomed      []command.SensorTombstones
	// late holds the readings that are older than their sensor's newest, and ahead the others.
	late, ahead   []backend.Reading
	skipped, held []backend.Reading
}

// sortOut takes the readings whose times are vacant, and appends those in conflict to rejected. It returns
// those that must wait for the next round. The late ones, which are nearly all, are gathered in place.
func (b *backfills) sortOut(sorted []backend.Reading, verdicts []verdict, rejected []rejectedReading) (rest []backend.Reading, _ []rejectedReading) {
	late := 0
	b.upserts = slices.ContainsFunc(sorted, func(r backend.Reading) bool { return r.Overwrites() })
	for i := range sorted {
		// Gathering never overwrites the reading before this one with another.
		switch r, v := &sorted[i], verdicts[i]; {
		case v == sameValue, b.superseded(sorted[i:]):
		case v == otherValue && b.overwrites(r):
			if len(b.overwriting) > 0 && b.overwriting[0].Table != r.Table {
				rest = append(rest, *r)
			} else {
				b.overwriting, sorted[late] = append(b.overwriting, *r), *r
				late++
			}
		case v == otherValue:
			rejected = append(rejected, rejectedReading{*r, backend.RejectedConflict})
		case v != vacant && !b.takesLate(r, v):
			rejected = append(rejected, lateReading(*r, v))
		case i > 0 && sorted[i-1].Time == r.Time && sameSensor(&sorted[i-1], r) && !b.overwrites(r):
			// The next round compares it with the one before.
			rest = append(rest, *r)
		case v == vacant:
			b.ahead = append(b.ahead, *r)
		default:
			if late != i {
				sorted[late] = *r
			}
			late++
		}
	}
	b.late = sorted[:late]
	return rest, rejected
}

// limit keeps at most a chunk of each device from either list, and returns the rest. Two chunks
// fit in a command unless both are mostly text, and then the second waits.
func (b *backfills) limit() (rest []backend.Reading) {
	b.late, rest = asSaved.firstChunks(b.late)
	ahead, aheadRest := asSaved.firstChunks(b.ahead)
	b.ahead = nil
	for len(ahead) > 0 {
		device := keys.Point(ahead[0].Device)
		own := readingsIn(ahead, device)
		if chunkSize(own)+chunkSize(readingsIn(b.late, device)) > backfillBytes {
			aheadRest = append(aheadRest, own...)
		} else {
			b.ahead = append(b.ahead, own...)
		}
		ahead = ahead[len(own):]
	}
	return append(rest, aheadRest...)
}

func readingsIn(sorted []backend.Reading, span keys.Span) []backend.Reading {
	sorted = readingsFrom(sorted, span.Start)
	return sorted[:len(sorted)-len(readingsFrom(sorted, span.End))]
}

func chunkSize(sorted []backend.Reading) (size int) {
	if len(sorted) > 0 {
		_, size = asSaved.measure(sorted)
	}
	return size
}

func (b *backfills) span() keys.Span {
	span := keys.Span{Start: b.First(keys.Min)}
	for _, list := range [...][]backend.Reading{b.late, b.ahead} {
		if len(list) > 0 {
			span.End = max(span.End, spanOf(list).End)
		}
	}
	return span
}

func (b *backfills) First(from keys.Key) keys.Key {
	first := keys.Max
	for _, list := range [...][]backend.Reading{b.late, b.ahead} {
		if rest := readingsFrom(list, from); len(rest) > 0 {
			first = min(first, rest[0].Device)
		}
	}
	return first
}

func (b *backfills) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	covered := keys.Span{Start: within.Start}
	for next, size := within.Start, 0; next < within.End && size < commandBytes; next = b.First(covered.End) {
		size += chunkSize(readingsIn(b.late, keys.Point(next))) + chunkSize(readingsIn(b.ahead, keys.Point(next)))
		covered.End = next.Next()
	}
	late, ahead := readingsIn(b.late, covered), readingsIn(b.ahead, covered)
	inTurn(b.task, func() { dst = command.EncodeBackfill(dst, b.termsFor(covered), late, ahead) })
	return dst, covered, len(late) + len(ahead)
}

func (b *backfills) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Overtaken {
		return errHeld
	}
	late, ahead := readingsIn(b.late, covered), readingsIn(b.ahead, covered)
	at := func(position int) backend.Reading {
		if position < len(late) {
			return late[position]
		}
		return ahead[position-len(late)]
	}
	for _, position := range result.Skipped {
		b.skipped = append(b.skipped, at(position))
	}
	for _, position := range result.Held {
		b.held = append(b.held, at(position))
	}
	return nil
}
