package sql

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// readingsBatch is how many of a statement's readings are sorted and saved together. A backfill takes
// readings in any order, so it has smaller batches, which the collector must scan.
const readingsBatch, backfillBatch = 250_000, 100_000

// batchTextBytes ends a batch of long texts sooner.
const batchTextBytes = 16 << 20

// readingsOutcome counts what became of some readings.
type readingsOutcome struct {
	saved, rejected, malformed int
	// refused counts the rejected readings that were not kept.
	refused int
	// problems holds the first few.
	problems []problem
	// code is that of the first malformed line, which is firstMalformed.
	code           sqlstate.Code
	firstMalformed int
	// swallowed counts the lines of malformed rows, other than the first of each.
	swallowed int
}

// maxReasonBytes lets the detail of an error hold all the listed problems.
const maxReasonBytes = 1 << 10

type problem struct {
	line   int
	reason string
}

// add counts readings that have been written, some of them as rejected.
func (o *readingsOutcome) add(written int, rejections []backend.Rejection) {
	slices.SortFunc(rejections, func(a, b backend.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	for _, r := range rejections[:min(len(rejections), backend.MaxListedLines)] {
		o.problems = append(o.problems, problem{int(r.Line), r.Explain()})
	}
	o.trim()
	o.saved, o.rejected = o.saved+written-len(rejections), o.rejected+len(rejections)
	o.refused += backend.CountRefused(rejections)
}

// trim keeps the problems of the first lines, which may be saved in any order.
func (o *readingsOutcome) trim() {
	slices.SortStableFunc(o.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	o.problems = o.problems[:min(len(o.problems), backend.MaxListedLines)]
}

// addMalformed takes lines in any order, since some are checked later than others.
func (o *readingsOutcome) addMalformed(line int, cause *sqlstate.Error) {
	if o.malformed++; o.malformed == 1 || line < o.firstMalformed {
		o.code, o.firstMalformed = cause.Code, line
	}
	if len(o.problems) == backend.MaxListedLines && line > o.problems[len(o.problems)-1].line {
		return
	}
	reason := cause.Message
	if len(reason) > maxReasonBytes {
		reason = strings.ToValidUTF8(reason[:maxReasonBytes], "") + "..."
	}
	o.problems = append(o.problems, problem{line, reason})
	o.trim()
}

// err returns nil if all was saved. The noun says what the problems' numbers count.
func (o *readingsOutcome) err(noun string) error {
	if len(o.problems) == 0 {
		return nil
	}
	o.trim()
	var lines []string
	for _, p := range o.problems {
		lines = append(lines, fmt.Sprintf("%s %d: %s", noun, p.line, p.reason))
	}
	err := sqlstate.Errorf(cmp.Or(o.code, pgerrcode.IntegrityConstraintViolation),
		"%d readings were saved, %d rejected and %d malformed; %s", o.saved, o.rejected, o.malformed, lines[0])
	if o.swallowed > 0 {
		err.Message += fmt.Sprintf("; %d more lines were not saved, because an open quote or an escape made them part of a malformed one", o.swallowed)
	}
	err.Detail = strings.Join(lines[1:], "\n")
	if o.rejected > 0 {
		err.Hint = "A table T keeps its rejected readings in rejected_T."
	}
	if o.refused > 0 {
		err.Code, err.Hint = pgerrcode.OutOfMemory, fmt.Sprintf("%d of the rejected readings were of new sensors or layers, and were not kept anywhere.", o.refused)
	}
	return err
}

// loader takes a statement's readings. If the statement is a whole transaction, it saves them at its
// end, and spools them until then if they are several batches. Otherwise it adds them to the transaction.
type loader struct {
	x     *execution
	table *catalog.Table
	alone bool
	// backfills says that readings are saved wherever their times are vacant.
	backfills bool
	// repeatsAllowed is set by ON CONFLICT DO NOTHING.
	repeatsAllowed bool
	outcome        readingsOutcome
	skipped        int
	rounded        roundings

	// device is the key that belongs to names.
	names  [catalog.DeviceKeyLength]types.Value
	device keys.Key
	// text is the last text, which repeats share. textBytes is its length until add counts it.
	text      *backend.Detail
	textBytes int
	// batchText is the length of the batch's texts.
	batchText int

	turn backend.Turn
	// aside is set while the statement's readings are read ahead of their turn.
	aside *aside

	// batch starts out in first, which is borrowed, and is saved once it has batchLength readings.
	batchLength int
	batch       []backend.Reading
	first       *firstBatch
	spool       *spool.Spool
	stream      backend.ReadingStream
	// chargedText is the most that one device's texts have been charged, beyond the usual batches.
	chargedText int
	// saving is the batch that is being saved. Its result arrives on done, unless that is nil.
	saving []backend.Reading
	done   chan batchResult
}

const readingsPerYield, readingsBeforeTurn = 256, 2048

// firstBatch holds all the readings of a gateway's usual statement.
type firstBatch [512]backend.Reading

var firstBatches = sync.Pool{New: func() any { return new(firstBatch) }}

type batchResult struct {
	rejections []backend.Rejection
	err        error
}

func newLoader(x *execution, table *catalog.Table) *loader {
	return &loader{x: x, table: table, alone: x.aloneWithReadings(), batchLength: readingsBatch}
}

// reading checks a row and converts it.
func (l *loader) reading(row []types.Value, line int) (backend.Reading, error) {
	if err := cmp.Or(checkRow(l.table, row, l.x.plants), keys.CheckNames(row[catalog.SensorColumn].Text())); err != nil {
		return backend.Reading{}, err
	}
	if !types.IsFinite(row[catalog.TimeColumn].Int()) {
		return backend.Reading{}, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "a reading's time must be finite")
	}
	if names := [catalog.DeviceKeyLength]types.Value(row); names != l.names {
		l.names, l.device = names, keys.Device(names[0].Text(), names[1].Text(), names[2].Text())
	}
	reading := backend.Reading{
		Table: l.table.ID, Line: int32(line), Device: l.device,
		Sensor: row[catalog.SensorColumn].Text(), Time: row[catalog.TimeColumn].Int(),
	}
	if !l.table.HoldsText() {
		reading.Value = row[catalog.ValueColumn].Float()
		return reading, l.rounded.check(reading.Value)
	}
	switch text := row[catalog.ValueColumn].Text(); {
	case len(text) > backend.MaxTextBytes:
		return backend.Reading{}, sqlstate.Errorf(sqlstate.PastLimit, "a text reading has %d bytes; the limit is %d", len(text), backend.MaxTextBytes)
	case l.text == nil || l.text.Text != text:
		l.text, l.textBytes = &backend.Detail{Text: text, IsText: true}, len(text)
	}
	reading.Detail = l.text
	return reading, nil
}

// add takes the reading that was made last.
func (l *loader) add(reading backend.Reading) error {
	textBytes := l.textBytes
	l.textBytes = 0
	l.x.rows++
	if l.x.rows%readingsPerYield == 0 {
		if err := cpu.Yield(l.x.ctx); err != nil {
			return err
		}
	}
	size := readingBytes + len(reading.Device) + len(reading.Sensor)
	if l.aside != nil {
		l.aside.owed, size = l.aside.owed+size, 0
	}
	// A stream uses its two batches again and again.
	if !l.alone || l.x.rows <= 2*int64(l.batchLength) && (!l.streams() || textBytes == 0) {
		if err := l.x.session.charge(size + textBytes); err != nil {
			return err
		}
	}
	if !l.alone {
		l.x.session.transaction.writes.addReading(reading)
		return nil
	}
	l.batchText += textBytes
	var err error
	switch {
	case len(l.batch)+l.aside.length() == l.batchLength || l.batchText > batchTextBytes:
		l.batchText = 0
		err = l.endBatch()
	case l.x.rows == readingsBeforeTurn:
		err = l.awaitTurn(reading.Time)
	case l.aside != nil && len(l.batch) >= readingsBeforeTurn:
		err = l.setAside()
	}
	if err != nil {
		return err
	}
	if l.batch == nil {
		l.first = firstBatches.Get().(*firstBatch)
		l.batch = l.first[:0]
	}
	if len(l.batch) == cap(l.batch) {
		l.batch = cpu.Grown(l.batch, min(3*len(l.batch), l.batchLength-len(l.batch)))
	}
	l.batch = append(l.batch, reading)
	return nil
}

func (l *loader) startSaving() error {
	if err := l.awaitSaved(); err != nil {
		return err
	}
	l.saving, l.batch, l.done = l.batch, slices.Grow(l.saving[:0], l.batchLength), make(chan batchResult, 1)
	task := cpu.From(l.x.ctx).Fork(l.x.ctx)
	go func(batch []backend.Reading, done chan<- batchResult) {
		rejections, err := l.stream.Write(task, batch)
		task.Pause()
		done <- batchResult{rejections, err}
	}(l.saving, l.done)
	return nil
}

func (l *loader) awaitSaved() error {
	if l.done == nil {
		return nil
	}
	l.x.session.Pause()
	result := <-l.done
	l.done = nil
	return l.count(len(l.saving), result)
}

func (l *loader) count(written int, result batchResult) error {
	if result.err != nil {
		return result.err
	}
	if all := len(result.rejections); l.repeatsAllowed {
		result.rejections = slices.DeleteFunc(result.rejections, func(r backend.Rejection) bool { return r.Reason == backend.RejectedConflict })
		skipped := all - len(result.rejections)
		written, l.skipped = written-skipped, l.skipped+skipped
	}
	l.outcome.add(written, result.rejections)
	return nil
}

// finish saves the last batch, unless the statement has failed, and returns its error.
func (l *loader) finish(failure error, noun string) error {
	if !l.alone {
		return failure
	}
	l.x.session.recent = sharedSnapshot{}
	failure = l.takeBack(failure)
	if l.spool != nil {
		defer l.spool.Close()
	}
	switch {
	case failure != nil:
	case l.streams():
		l.stream = l.openStream()
		if l.spool != nil {
			failure = l.saveSpooled()
		}
		if failure == nil {
			failure = l.startSaving()
		}
		failure = cmp.Or(l.awaitSaved(), failure)
		failure = cmp.Or(failure, l.stream.Finish(l.x.ctx))
	case len(l.batch) > 0:
		var result batchResult
		result.rejections, result.err = l.x.config().Writer.WriteReadings(l.x.ctx, l.batch, backend.WriteOptions{Turn: l.turn})
		failure = l.count(len(l.batch), result)
	}
	l.turn.Leave()
	if l.first != nil {
		clear(l.first[:min(l.x.rows, int64(len(l.first)))])
		firstBatches.Put(l.first)
	}
	if written := l.outcome.saved + l.outcome.rejected + l.skipped; failure != nil && written > 0 {
		return partly(fmt.Sprintf("at least %d readings were written", written), failure)
	}
	l.x.rows -= int64(l.skipped)
	if l.skipped > 0 {
		l.x.notice("%d readings had the time of another with a different value, and were kept as rejected", l.skipped)
	}
	return cmp.Or(failure, l.outcome.err(noun))
}

func (c *change) insertReadings(x *execution) error {
	l := newLoader(x, c.Table)
	l.rounded.insert = x
	l.repeatsAllowed = c.OnConflict == bind.DoNothing
	var returning [][]types.Value
	err := c.propose(x, func(rows [][]types.Value) error {
		for _, row := range rows {
			reading, err := l.reading(row, int(x.rows)+1)
			if err == nil && c.returns {
				returning = append(returning, slices.Clone(row[len(c.Table.Columns):]))
				err = x.session.charge(rowBytes + footprint(row))
			}
			if err == nil {
				err = l.add(reading)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err := l.finish(err, "row"); err != nil {
		return err
	}
	if l.alone {
		x.noteSaved()
	}
	if !c.returns {
		return nil
	}
	return x.sink.Rows(returning)
}
