package readings

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// largeReadings is the size from which a request waits for a leader that is only slow.
const largeReadings = 10_000

// WriteReadings saves readings, as backend.Writer describes.
func (w *Writer) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	stream := readingStream{writer: w, options: options, since: options.Since, large: len(readings) > largeReadings}
	ctx = deadline.WithArrival(ctx, w.scheduler, stream.large)
	rejections, err := stream.Write(ctx, readings)
	if err != nil {
		return nil, err
	}
	if err := stream.Finish(ctx); err != nil {
		return nil, err
	}
	return rejections, nil
}

// StreamReadings starts a bulk load, as backend.Writer describes.
func (w *Writer) StreamReadings(options backend.WriteOptions) backend.ReadingStream {
	return &readingStream{writer: w, options: options, since: options.Since, large: true, bulk: true}
}

// readingStream saves batches of readings one after another.
type readingStream struct {
	writer      *Writer
	options     backend.WriteOptions
	large, bulk bool
	// backfills says that old readings are saved, not rejected.
	backfills bool
	// tables lists those that have been written, and rejectedInto those that took their rejected readings.
	tables, rejectedInto []catalog.TableID
	oldest               oldestChanges
	// highest is the highest stamp that any batch got.
	highest topology.Stamp
	// checked is the highest at which times were checked.
	checked topology.Stamp
	// doubtful means that something may have been saved without a stamp to show for it.
	doubtful bool
	// since is the stamp after which no DELETE is undone. It is the first batch's, unless the request began at an earlier one.
	since topology.Stamp
	// wantedThrough, unless it is 0, is the stamp up to which the last look at its sender holds.
	wantedThrough topology.Stamp
	// repeats is set while readings that have been revealed are written again.
	repeats bool
	// sinceQueue is set if the last batch was small and had to queue. Finish shares its deadline.
	sinceQueue backend.Arrival
}

func (s *readingStream) Write(ctx context.Context, readings []backend.Reading) (rejections []backend.Rejection, err error) {
	if len(readings) == 0 {
		return nil, nil
	}
	if s.backfills && len(readings) > largeReadings {
		s.large, s.bulk = true, true
	}
	ctx = deadline.WithArrival(ctx, s.writer.scheduler, s.bulk)
	err = s.admit(ctx, readings, func(ctx context.Context, snapshot backend.Snapshot) (err error) {
		rejections, err = s.write(ctx, snapshot, readings)
		return err
	})
	return rejections, s.explain(err)
}

// explain keeps an error from denying what the stream may have saved.
func (s *readingStream) explain(err error) error {
	if err = s.blameClaims(err); err != nil && (s.highest != 0 || s.doubtful) {
		return ask.Unknown("only some of the readings are known to be saved", err)
	}
	return err
}

// blameClaims turns a range's answer to a lease that has run out into the loss of its claim, if that is known.
func (s *readingStream) blameClaims(err error) error {
	if errors.Is(err, errHeld) || errors.Is(err, errLeaseEnded) {
		return cmp.Or(s.options.By.CheckClaims(s.writer.asker.NewestCatalog()), err)
	}
	return err
}

func (s *readingStream) Finish(ctx context.Context) error {
	if s.highest == 0 {
		return nil
	}
	if s.sinceQueue != nil && !s.large {
		ctx = backend.WithArrival(ctx, s.sinceQueue)
	}
	if err := s.writer.asker.AwaitVisible(ctx, s.highest); err != nil {
		return ask.Unknown("the readings are saved, but are not known to be visible", err)
	}
	if err := s.confirm(); err != nil {
		return ask.Unknown("only some of the readings are known to be kept", err)
	}
	return nil
}

// confirm fails if a lock or a roll-up's freezing may have overtaken the stream's changes, which are visible.
// Nothing stops such changes, so they must not be acknowledged.
func (s *readingStream) confirm() error {
	newest := s.writer.asker.NewestCatalog()
	return cmp.Or(backend.AdmitWrite(s.options.By, newest, s.tables...), backend.AdmitWrite(s.options.By, newest, s.rejectedInto...), s.oldest.check(newest, s.highest, s.highest))
}

// checkLocks fails unless the stream may change its tables.
func (s *readingStream) checkLocks() error {
	return backend.AdmitWrite(s.options.By, s.writer.asker.NewestCatalog(), s.tables...)
}

// admit runs the work on a batch once it is its turn.
func (s *readingStream) admit(ctx context.Context, readings []backend.Reading, work func(context.Context, backend.Snapshot) error) error {
	w := s.writer
	var ticket admission.Ticket
	if err := w.admission.Admit(&ticket, admission.Work{Kind: admission.Write}); err != nil {
		return err
	}
	defer ticket.Leave(0)
	snapshot, err := s.snapshot(ctx)
	if err != nil {
		return err
	}
	s.since = cmp.Or(s.since, snapshot.Stamp)
	s.tables = backend.TablesOf(s.tables, readings)
	if err := s.checkLocks(); err != nil {
		return err
	}
	pass, err := s.passFor(ctx, readings, snapshot.Now)
	if err != nil {
		return err
	}
	defer pass.Leave()
	if s.sinceQueue = nil; pass.Waited() {
		ctx = s.afterQueue(ctx, pass)
	}
	if pass.IsBacklog() {
		ctx = wait.Impatiently(ctx)
	}
	return work(ctx, snapshot)
}

func (s *readingStream) write(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) (_ []backend.Rejection, err error) {
	if err := cmp.Or(s.oldest.check(snapshot.Catalog, s.highest, snapshot.Stamp), snapshot.CheckKeeping(readings)); err != nil {
		return nil, err
	}
	readings, rejected, err := s.prepare(ctx, snapshot, readings)
	if err != nil {
		return nil, err
	}
	readings, rejected, isGuarded, err := s.guardStatuses(ctx, snapshot, readings, rejected)
	if err != nil {
		return nil, err
	}
	small, terms := weighsUnder(readings, commandBytes), s.appendTerms(snapshot.Catalog)
	if s.backfills || terms.Checked != 0 && (!small || needChecking(readings, snapshot.Now)) {
		if isGuarded {
			readings, rejected, err = s.withholdStatuses(ctx, snapshot, readings, rejected, nil)
		}
		if err == nil {
			rejected, err = s.backfill(ctx, snapshot, readings, rejected)
		}
		if err != nil {
			return nil, err
		}
		return s.keepRejected(ctx, snapshot, rejected)
	}
	if !small && !fitsOneChunk(readings) {
		ctx = s.enlarge(ctx)
		// A range cannot leave alone a device that it gets in parts.
		if readings, rejected, err = s.withholdBare(ctx, snapshot, readings, rejected); err != nil {
			return nil, err
		}
		if readings, rejected, err = s.saveLongDevices(ctx, snapshot, readings, rejected); err != nil {
			return nil, err
		}
	} else {
		terms.Statuses = s.statusTables(snapshot.Catalog)
	}
	all := appends{task: cpu.From(ctx), terms: terms, readings: readings, small: small, returnsRefused: s.options.ReturnsRefused}
	if rejected, err = s.appendWaves(ctx, snapshot, &all, isGuarded, rejected); err != nil {
		return nil, err
	}
	skipped, refused := all.skipped, all.refused
	if len(refused) > 0 && s.doubtful {
		return nil, errRefusedInDoubt
	}
	if len(skipped) > 0 {
		var repeats []backend.Reading
		repeats, rejected, err = s.settle(ctx, skipped, rejected)
		if err == nil && s.options.WithStatuses {
			rejected, err = s.checkStatuses(ctx, snapshot.Catalog, readings, skipped, repeats, rejected)
		}
		if err != nil {
			return nil, err
		}
	}
	kept, err := s.keepRejected(ctx, snapshot, rejected)
	return append(kept, refused...), err
}

// prepare sets aside the readings that must not be appended, and sorts the others.
func (s *readingStream) prepare(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) ([]backend.Reading, []rejectedReading, error) {
	if err := s.followReceipts(ctx, snapshot, readings); err != nil {
		return nil, nil, err
	}
	if s.options.WithStatuses {
		if err := s.judgeZeros(ctx, snapshot, readings); err != nil {
			return nil, nil, err
		}
	}
	rejectTruncated(readings, snapshot.Catalog, s.options.HeldSince)
	sorted, rejected := s.withoutDeferred(setAside(readings, snapshot))
	s.oldest.noteReadings(sorted)
	inTurn(cpu.From(ctx), func() { sortForAppend(sorted) })
	return sorted, rejected, nil
}

// withoutDeferred refuses the readings of the sensors that the request has had refused before. It keeps the others in order.
func (s *readingStream) withoutDeferred(readings []backend.Reading, rejected []rejectedReading) ([]backend.Reading, []rejectedReading) {
	if s.options.Deferred.IsEmpty() {
		return readings, rejected
	}
	var others []backend.Reading
	for i := range readings {
		if s.options.Deferred.Has(&readings[i]) {
			rejected = append(rejected, rejectedReading{readings[i], backend.RejectedNoRoom})
		} else {
			others = append(others, readings[i])
		}
	}
	return others, rejected
}

// appendWaves sends all readings, a chunk of each device at a time, and collects in all what became of them.
// isGuarded says that they are one wave, whose statuses are yet to be checked if their devices have late readings.
func (s *readingStream) appendWaves(ctx context.Context, snapshot backend.Snapshot, all *appends, isGuarded bool, rejected []rejectedReading) (_ []rejectedReading, err error) {
	for rest, hold := all.readings, s.window(snapshot.Catalog); len(rest) > 0 && err == nil; hold, isGuarded = 0, false {
		wave := appends{task: all.task, terms: all.terms, small: all.small, returnsRefused: all.returnsRefused, deferred: s.options.Deferred}
		wave.terms.Guard = s.guard()
		if wave.readings, rest = rest, nil; !all.small {
			wave.readings, rest = asSaved.firstChunks(wave.readings)
		}
		if isGuarded {
			if wave.terms.Checked = command.Unchecked; arePaired(wave.readings, rejected) {
				wave.terms.Statuses = nil
			}
		}
		job := s.job(&wave, snapshot.Stamp)
		job.Hold = hold
		if err := s.do(ctx, job, spanOf(wave.readings)); err != nil {
			return nil, err
		}
		all.skipped, all.refused = append(all.skipped, wave.skipped...), append(all.refused, wave.refused...)
		rest, rejected = s.withoutDeferred(rest, rejected)
		if len(wave.held) == 0 {
			continue
		}
		if slices.SortFunc(wave.held, compareForAppend); isGuarded || wave.terms.Statuses != nil {
			wave.held, rejected, err = s.withholdStatuses(ctx, snapshot, wave.held, rejected, nil)
		}
		if isGuarded && all.terms.Checked == 0 {
			rest = wave.held
		} else if err == nil {
			// The next wave would make them late.
			rejected, err = s.backfill(ctx, snapshot, wave.held, rejected)
		}
	}
	return rejected, err
}

// window returns the longest reorder_window of the request's tables. A bulk load does not wait, since it would for every batch.
func (s *readingStream) window(tables *catalog.Catalog) (longest time.Duration) {
	for _, id := range s.tables {
		if table := tables.TableByID(id); table != nil && !s.bulk {
			longest = max(longest, table.ReorderWindow)
		}
	}
	return longest
}

// enlarge makes a request a large one, which it may be by its texts alone.
func (s *readingStream) enlarge(ctx context.Context) context.Context {
	if s.large {
		return ctx
	}
	s.large = true
	return deadline.WithArrival(ctx, s.writer.scheduler, true)
}

// inTurn does a step of a write's work once its task may run. The task is paused between steps, when
// the write waits for others. If its context has ended, the write sees that at its next wait.
func inTurn(task *cpu.Task, step func()) {
	_ = task.Yield()
	step()
	task.Pause()
}

// An earlier attempt may have saved what a later one refused.
var errRefusedInDoubt = sqlstate.Errorf(sqlstate.Overloaded, "a node has no memory for new sensors")

// log gets commands logged, and keeps track of what they may have saved.
func (s *readingStream) log(ctx context.Context, work gather.Commands, floor topology.Stamp, span keys.Span) error {
	return s.do(ctx, s.job(work, floor), span)
}

func (s *readingStream) job(work gather.Commands, floor topology.Stamp) *gather.Write {
	return &gather.Write{Commands: work, Floor: floor, Urgent: s.bulk || s.options.Commits, Interim: s.bulk, Large: s.large, Bulk: s.bulk}
}

func (s *readingStream) do(ctx context.Context, j *gather.Write, span keys.Span) error {
	err := s.writer.asker.Write(ctx, j, span)
	s.highest, s.doubtful = max(s.highest, j.Highest), s.doubtful || j.Doubtful
	return err
}

// setAside moves out of readings those that must not be appended: the ones that come marked,
// are too far ahead, or would be hidden at once.
func setAside(readings []backend.Reading, snapshot backend.Snapshot) (timely []backend.Reading, rejected []rejectedReading) {
	newest := snapshot.Now + snapshot.Catalog.Settings.MaxFuture.Microseconds()
	count, table, cutoff := 0, catalog.TableID(0), catalog.NoCutoff
	for i := range readings {
		if readings[i].Table != table {
			table, cutoff = readings[i].Table, snapshot.Cutoff(readings[i].Table)
		}
		switch r := &readings[i]; {
		case r.Detail != nil && r.Detail.Reject != "":
			rejected = append(rejected, rejectedReading{*r, r.Detail.Reject})
		case r.Time > newest:
			rejected = append(rejected, rejectedReading{*r, backend.RejectedFuture})
		case r.Time < cutoff:
			rejected = append(rejected, rejectedReading{*r, backend.RejectedExpired})
		default:
			if count != i {
				readings[count], readings[i] = readings[i], readings[count]
			}
			count++
		}
	}
	return readings[:count], rejected
}

func spanOf(sorted []backend.Reading) keys.Span {
	return keys.Span{Start: sorted[0].Device, End: sorted[len(sorted)-1].Device.Next()}
}

// appends is the commands that add one chunk for each of some devices.
type appends struct {
	task     *cpu.Task
	terms    command.Terms
	scale    scale
	readings []backend.Reading
	// small says that all of them would fit one command, so that none need be weighed.
	small bool
	// skipped holds the readings that were not newer than their sensor's newest.
	skipped []backend.Reading
	// held holds those of the devices that had a late one, under command.Unchecked, or that must wait for a DELETE.
	held []backend.Reading
	// refused holds those of new sensors that a leader had no room for.
	refused        []backend.Rejection
	returnsRefused bool
	deferred       *backend.DeferredSensors
}

func readingsFrom(sorted []backend.Reading, key keys.Key) []backend.Reading {
	return sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].Device >= key }):]
}

func (a *appends) First(from keys.Key) keys.Key {
	if rest := readingsFrom(a.readings, from); len(rest) > 0 {
		return rest[0].Device
	}
	return keys.Max
}

func (a *appends) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	sent := a.leading(within)
	inTurn(a.task, func() { dst = command.EncodeForStoring(dst, a.terms, sent) })
	return dst, spanOf(sent), len(sent)
}

// leading returns the readings of one command, from the start of a span.
func (a *appends) leading(within keys.Span) []backend.Reading {
	rest := readingsFrom(a.readings, within.Start)
	if a.small {
		return rest[:len(rest)-len(readingsFrom(rest, within.End))]
	}
	count := 0
	for total := 0; count < len(rest) && rest[count].Device < within.End && total < commandBytes; {
		length, size := a.scale.measure(rest[count:])
		count, total = count+length, total+size
	}
	return rest[:count]
}

func (a *appends) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if len(result.Held) > 0 && result.Overtaken {
		return errHeld
	}
	sent := readingsFrom(a.readings, covered.Start)
	for _, position := range result.Held {
		a.held = append(a.held, sent[position])
	}
	for _, position := range result.Skipped {
		a.skipped = append(a.skipped, sent[position])
	}
	for _, position := range result.Refused {
		a.deferred.Add(&sent[position])
		a.refused = append(a.refused, refusalOf(&sent[position], a.returnsRefused))
	}
	return nil
}

func refusalOf(reading *backend.Reading, returnsIt bool) backend.Rejection {
	refusal := backend.Rejection{Line: reading.Line, Reason: backend.RejectedNoRoom, Status: reading.IsStatus()}
	if returnsIt {
		refusal.Refused = new(*reading)
	}
	return refusal
}
