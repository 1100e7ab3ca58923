package readings

import (
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/sched"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// backfillTries is how many rounds in a row may save nothing, because the sensors have no layer left.
const backfillTries = 5

// backfillBytes bounds a device's two chunks in one command.
const backfillBytes = 3 * chunkBytes / 2

// BackfillReadings starts a load of old readings, as backend.Corrector describes. It keeps its
// caller's deadline until it has had a large batch.
func (w *Writer) BackfillReadings(options backend.WriteOptions) backend.ReadingStream {
	return &readingStream{writer: w, options: options, since: options.Since, backfills: true}
}

// backfill saves sorted readings wherever their times are vacant, and appends the others to
// rejected unless they are repeats. A replica need not hold the history to tell, when it applies
// a command. So the times are checked first, and a command acts only if that check still stands.
// Otherwise nothing that the round found of that device counts, and the next starts with all its readings.
func (s *readingStream) backfill(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) ([]rejectedReading, error) {
	sorted, rejected, err := s.withholdBare(ctx, snapshot, sorted, rejected)
	if err != nil {
		return nil, err
	}
	// begun has the devices of which an earlier round has settled some readings.
	begun := map[keys.Key]bool{}
	for tries, heldRounds := 0, 0; len(sorted) > 0 && tries < backfillTries; {
		round, err := s.planRound(ctx, snapshot, sorted, begun)
		if err == nil && heldRounds > 0 {
			round.kept, err = s.locateClaims(ctx, snapshot, round.terms.Checked, round.kept, false)
		}
		if err != nil {
			return nil, err
		}
		round.kept = append(round.kept, round.behind...).sorted()
		planned := len(round.late) + len(round.ahead)
		rest, err := s.sendRound(ctx, snapshot, round, heldRounds > 0)
		if err != nil {
			return nil, err
		}
		switch {
		case len(round.unfit) > 0 && s.backfills:
			return nil, memory.ErrFullForBackfill()
		case len(round.unfit) > 0, len(rest)+len(round.skipped)+round.heldReadings < planned:
			tries, heldRounds = 0, 0
		case len(round.held) == 0:
			tries++
		default:
			if heldRounds++; heldRounds == maxHeldRounds {
				return nil, errHeld
			}
			if err := sched.Sleep(ctx, s.writer.scheduler, time.Duration(heldRounds)*heldPause); err != nil {
				return nil, err
			}
		}
		rejected = append(rejected, slices.DeleteFunc(round.rejected, func(r rejectedReading) bool { return round.held[r.Device] })...)
		rest = slices.DeleteFunc(append(rest, round.skipped...), func(r backend.Reading) bool { return round.held[r.Device] })
		for i := range rest {
			begun[rest[i].Device] = true
		}
		if rest, rejected, err = s.appendHeld(ctx, snapshot, rest, rejected, sorted, round.held, begun); err != nil {
			return nil, err
		}
		for i := range round.unfit {
			if !storesLate(snapshot.Catalog, round.unfit[i].Table) {
				s.options.Deferred.Add(&round.unfit[i])
			}
		}
		sorted, rejected = s.withoutDeferred(round.refuseUnfit(rest, rejected))
		slices.SortFunc(sorted, compareForAppend)
	}
	isGuarded := len(sorted) > 0 && s.guard().Arrived != 0
	for _, r := range sorted {
		if isGuarded {
			backend.Reject(&r, backend.RejectedLate, mayBeCopy)
		}
		rejected = append(rejected, rejectedReading{r, backend.RejectedLate})
	}
	return rejected, nil
}

// appendHeld adds the held devices' readings to those of the next round. What has held them may have been a status.
func (s *readingStream) appendHeld(ctx context.Context, snapshot backend.Snapshot, next []backend.Reading, rejected []rejectedReading,
	sorted []backend.Reading, held, begun map[keys.Key]bool) (_ []backend.Reading, _ []rejectedReading, err error) {
	var whole []backend.Reading
	for _, device := range slices.Sorted(maps.Keys(held)) {
		if own := readingsIn(sorted, keys.Point(device)); begun[device] {
			next = append(next, own...)
		} else {
			whole = append(whole, own...)
		}
	}
	if whole, rejected, err = s.withholdStatuses(ctx, snapshot, whole, rejected, nil); err == nil {
		whole, rejected, err = s.withholdBare(ctx, snapshot, whole, rejected)
	}
	return append(next, whole...), rejected, err
}

// refuseUnfit moves those that a leader had no room for from the next round's readings to the rejected ones.
func (b *backfills) refuseUnfit(next []backend.Reading, rejected []rejectedReading) ([]backend.Reading, []rejectedReading) {
	slices.SortFunc(b.unfit, compareForAppend)
	next = slices.DeleteFunc(next, func(r backend.Reading) bool {
		_, isUnfit := slices.BinarySearchFunc(b.unfit, r, compareForAppend)
		if isUnfit {
			rejected = append(rejected, rejectedReading{r, backend.RejectedNoRoom})
		}
		return isUnfit
	})
	return next, rejected
}

// planRound checks some sorted readings against the stored ones, and works out what becomes of each if that check stands.
func (s *readingStream) planRound(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, begun map[keys.Key]bool) (*backfills, error) {
	checked := max(snapshot.Stamp, s.highest, s.checked)
	b := &backfills{task: cpu.From(ctx), terms: command.Terms{Since: checked, Checked: checked, Whole: true, Notes: true}, held: map[keys.Key]bool{}}
	verdicts, err := s.checkVacant(ctx, b.terms, sorted)
	if err == nil && s.options.WithStatuses {
		b.rejected, err = s.checkRepeats(ctx, snapshot.Catalog, sorted, verdicts)
		// Such a device's statuses may have gone ahead.
		b.rejected = slices.DeleteFunc(b.rejected, func(r rejectedReading) bool { return begun[r.Device] })
	}
	if err != nil {
		return nil, err
	}
	b.terms.Guard, b.statuses = s.guard(), s.statusTables(snapshot.Catalog)
	by := rules{tables: snapshot.Catalog, backfills: s.backfills}
	inTurn(b.task, func() { b.decide(by, sorted, verdicts) })
	switch {
	case s.doubtful:
		// A command may have been applied unseen, so this one also gives way to overwrites, which may have been of its own readings.
		b.terms.Since = s.since
	case b.refills || len(b.ahead) > 0:
		b.terms.Since, b.terms.PassesOverwrites, b.terms.PassesLate = s.since, true, !b.refills
	}
	return b, nil
}

// sendRound gets a round's commands applied, and returns the readings that it had no room for.
func (s *readingStream) sendRound(ctx context.Context, snapshot backend.Snapshot, b *backfills, urgent bool) (rest []backend.Reading, err error) {
	var long []longDevice
	inTurn(b.task, func() {
		long = b.takeLong()
		rest = b.limit()
	})
	if err = s.locateOverwritten(ctx, snapshot, b, rest); err == nil {
		b.partners, err = s.findPartners(ctx, b)
	}
	for i := 0; i < len(long) && err == nil; i++ {
		err = s.backfillTogether(ctx, b, long[i])
	}
	if err != nil || len(b.late)+len(b.ahead) == 0 {
		return rest, err
	}
	j := s.job(b, b.terms.Checked)
	j.Urgent = j.Urgent || urgent
	return rest, s.do(ctx, j, b.span())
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
	fates
	// replaced has the tombstones of the readings that are overwritten.
	replaced claims
	// statuses and partners are those of command.Terms.
	statuses []command.StatusTable
	partners partners
	skipped  []backend.Reading
	// held has the devices that were left alone, and heldReadings counts what was sent of them.
	held         map[keys.Key]bool
	heldReadings int
	// unfit has the readings that a leader had no room for. All devices of their commands are held.
	unfit []backend.Reading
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
	var replaced, kept claims
	for next, size := within.Start, 0; next < within.End && size < commandBytes; next = b.First(covered.End) {
		device := keys.Point(next)
		size += chunkSize(readingsIn(b.late, device)) + chunkSize(readingsIn(b.ahead, device)) + b.kept.of(next).size() + b.replaced.of(next).listed()
		size += b.partners.within(device).size()
		replaced, kept = append(replaced, b.replaced.of(next)...), append(kept, b.kept.of(next)...)
		covered.End = next.Next()
	}
	late, ahead := readingsIn(b.late, covered), readingsIn(b.ahead, covered)
	terms := b.termsWith(replaced, kept)
	terms.Statuses, terms.Partners = b.statuses, b.partners.within(covered)
	inTurn(b.task, func() { dst = command.EncodeBackfill(dst, terms, late, ahead) })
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
		b.held[at(position).Device] = true
	}
	b.heldReadings += len(result.Held)
	for _, position := range result.Refused {
		b.unfit = append(b.unfit, at(position))
	}
	for position := 0; position < len(late)+len(ahead) && len(result.Refused) > 0; position++ {
		b.held[at(position).Device] = true
	}
	return nil
}
