// Package load turns the rows of an INSERT, a COPY or a backfill into batches of readings, and saves them in bounded memory.
// It also gathers the windows of a DELETE of readings. Everything here belongs to its statement's goroutine.
package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// readingsBatch is how many of a statement's readings are sorted and saved together. A backfill takes
// readings in any order, so it has smaller batches, which the collector must scan.
const readingsBatch, backfillBatch = 250_000, 100_000

// batchTextBytes ends a batch of long texts sooner.
const batchTextBytes = 16 << 20

// Statement is what a load needs of its session.
type Statement interface {
	// Charge counts memory that is held until the transaction ends.
	Charge(bytes int) error
	// Pause gives up the statement's core.
	Pause()
	// AddReading leaves a reading to the commit, and Readings returns all such, which may be renumbered.
	AddReading(reading backend.Reading, since topology.Stamp)
	Readings() []backend.Reading
}

// Config is one load.
type Config struct {
	Statement Statement
	Writer    backend.Writer
	By        backend.Author
	Spools    spool.Disk
	// AwaitTurn may be nil.
	AwaitTurn backend.AwaitTurn
	Snapshot  *backend.Snapshot
	Table     *catalog.Table
	Plants    catalog.Plants
	// Alone says that the statement is a whole transaction, and Backfills that readings are saved wherever their times are vacant.
	Alone, Backfills bool
	// OnlyStatuses is that of backend.WriteOptions.
	OnlyStatuses bool
	// RepeatsAllowed is set by ON CONFLICT DO NOTHING, and Overwrites by DO UPDATE.
	RepeatsAllowed, Overwrites bool
	// Source is nil for a COPY, whose values are noted one by one.
	Source *Source
}

// readingBytes is what a reading costs, besides its names and its text.
const readingBytes = 100

// Loader takes a statement's readings. If the statement is a whole transaction, it saves them at its
// end, and spools them until then if they are several batches. Otherwise it adds them to the transaction.
type Loader struct {
	Config
	ctx     context.Context
	Outcome Outcome
	// Added counts the readings so far, and Skipped those that RepeatsAllowed let pass.
	Added, Skipped int
	// Earlier counts those that its transaction had before it.
	Earlier int
	rounded roundings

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

// New starts a load, which must be finished.
func New(ctx context.Context, config Config) *Loader {
	l := &Loader{Config: config, ctx: ctx, batchLength: readingsBatch, Earlier: len(config.Statement.Readings()), rounded: roundings{insert: config.Source}}
	if config.Backfills {
		l.batchLength = backfillBatch
	}
	return l
}

// NoteValue is given the text of each value of a COPY. settled says that all earlier rows have been converted.
func (l *Loader) NoteValue(text string, settled bool) { l.rounded.noteField(text, settled) }

var overwriting = &backend.Detail{Overwrites: true}

// Reading checks a row and converts it.
func (l *Loader) Reading(row []types.Value, line int) (backend.Reading, error) {
	sensor := row[catalog.SensorColumn].Text()
	if l.Table.Source != 0 {
		// A state's name comes first.
		sensor = sensor[strings.IndexByte(sensor[:min(len(sensor), catalog.MaxNameBytes)], ':')+1:]
	}
	if err := cmp.Or(l.Table.CheckRow(row, l.Plants), keys.CheckNames(sensor)); err != nil {
		return backend.Reading{}, err
	}
	if !types.IsFinite(row[catalog.TimeColumn].Int()) {
		return backend.Reading{}, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "a reading's time must be finite")
	}
	if names := [catalog.DeviceKeyLength]types.Value(row); names != l.names {
		l.names, l.device = names, keys.Device(names[0].Text(), names[1].Text(), names[2].Text())
	}
	reading := backend.Reading{
		Table: l.Table.ID, Line: int32(line), Device: l.device,
		Sensor: row[catalog.SensorColumn].Text(), Time: row[catalog.TimeColumn].Int(),
	}
	if !l.Table.HoldsText() {
		if reading.Value = row[catalog.ValueColumn].Float(); l.Overwrites {
			reading.Detail = overwriting
		}
		return reading, l.rounded.check(reading.Value)
	}
	switch text := row[catalog.ValueColumn].Text(); {
	case len(text) > backend.MaxTextBytes:
		return backend.Reading{}, sqlstate.Errorf(sqlstate.PastLimit, "a text reading has %d bytes; the limit is %d", len(text), backend.MaxTextBytes)
	case l.text == nil || l.text.Text != text:
		l.text, l.textBytes = &backend.Detail{Text: text, IsText: true, Overwrites: l.Overwrites}, len(text)
	}
	reading.Detail = l.text
	return reading, nil
}

// Add takes the reading that was made last.
func (l *Loader) Add(reading backend.Reading) error {
	textBytes := l.textBytes
	l.textBytes = 0
	l.Added++
	if l.Added%readingsPerYield == 0 {
		if err := cpu.Yield(l.ctx); err != nil {
			return err
		}
	}
	size := readingBytes + len(reading.Device) + len(reading.Sensor)
	if l.aside != nil {
		l.aside.owed, size = l.aside.owed+size, 0
	}
	// A stream uses its two batches again and again.
	if !l.Alone || l.Added <= 2*l.batchLength && (!l.streams() || textBytes == 0) {
		if err := l.Statement.Charge(size + textBytes); err != nil {
			return err
		}
	}
	if !l.Alone {
		l.Statement.AddReading(reading, l.Snapshot.Stamp)
		return nil
	}
	l.batchText += textBytes
	var err error
	switch {
	case len(l.batch)+l.aside.length() == l.batchLength || l.batchText > batchTextBytes:
		l.batchText = 0
		err = l.endBatch()
	case l.Added == readingsBeforeTurn:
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

func (l *Loader) startSaving() error {
	if err := l.awaitSaved(); err != nil {
		return err
	}
	l.saving, l.batch, l.done = l.batch, slices.Grow(l.saving[:0], l.batchLength), make(chan batchResult, 1)
	task := cpu.From(l.ctx).Fork(l.ctx)
	go func(batch []backend.Reading, done chan<- batchResult) {
		rejections, err := l.stream.Write(task, batch)
		task.Pause()
		done <- batchResult{rejections, err}
	}(l.saving, l.done)
	return nil
}

func (l *Loader) awaitSaved() error {
	if l.done == nil {
		return nil
	}
	l.Statement.Pause()
	result := <-l.done
	l.done = nil
	return l.count(len(l.saving), result)
}

func (l *Loader) count(written int, result batchResult) error {
	if result.err != nil {
		return result.err
	}
	if all := len(result.rejections); l.RepeatsAllowed {
		result.rejections = slices.DeleteFunc(result.rejections, func(r backend.Rejection) bool { return r.Reason == backend.RejectedConflict })
		skipped := all - len(result.rejections)
		written, l.Skipped = written-skipped, l.Skipped+skipped
	}
	l.Outcome.Add(written, result.rejections)
	return nil
}

// Finish saves the last batch, unless the statement has failed, and returns its error.
func (l *Loader) Finish(failure error, noun string) error {
	if !l.Alone {
		return failure
	}
	failure = l.TakeBack(failure)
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
		failure = cmp.Or(failure, l.stream.Finish(l.ctx))
	case len(l.batch) > 0:
		var result batchResult
		result.rejections, result.err = l.Writer.WriteReadings(l.ctx, l.batch, backend.WriteOptions{By: l.By, Since: l.Snapshot.Stamp, Turn: l.turn, OnlyStatuses: l.OnlyStatuses})
		failure = l.count(len(l.batch), result)
	}
	l.turn.Leave()
	if l.first != nil {
		clear(l.first[:min(l.Added, len(l.first))])
		firstBatches.Put(l.first)
	}
	if written := l.Outcome.Saved + l.Outcome.rejected + l.Skipped; failure != nil && written > 0 {
		return sqlstate.Partly(fmt.Sprintf("at least %d readings were written", written), failure)
	}
	return cmp.Or(failure, l.Outcome.Err(noun))
}
