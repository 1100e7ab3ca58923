package load

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A move of rejected readings takes them in batches, up to either limit. A batch goes on to the end of a
// device whose readings must appear together.
const moveRows, moveBytes = 20_000, 16 << 20

// Rejected is some rows of a table of rejected readings.
type Rejected struct {
	// Each runs their query, with the devices in order if that is asked for.
	Each func(inKeyOrder bool, take func(row []types.Value) error) error
	// Remove deletes those of some rows that are not nil, unless they have changed.
	Remove func(ctx context.Context, rows [][]types.Value) error
}

// Move backfills rejected readings. It returns how many it saved and removed, and how many stay.
func (l *Loader) Move(from Rejected) (moved, left int, err error) {
	m := &mover{Rejected: from, loader: l}
	if err = m.read(); err == nil {
		err = m.flush()
	}
	return m.moved, m.left, err
}

// mover saves rejected readings, and then removes the rows of those that are saved.
type mover struct {
	Rejected
	loader *Loader
	// The batch is rows, and readings whose Line is a position in that.
	rows        [][]types.Value
	readings    []backend.Reading
	bytes       int
	moved, left int
	// ofDevice counts the readings so far of device, which is the last one's.
	device   keys.Key
	ofDevice int
	// charged is the memory that the session holds for batches past moveBytes.
	charged int
	// spool is nil unless the rows are several batches.
	spool *spool.Spool
}

var errNoSpool = errors.New("the rows do not fit one batch, and the disk takes no more")

// read adds the rows. It asks all ranges at once, and gathers by device on disk what does not fit one
// batch. Only if it cannot does it read in order, which asks the ranges in turn.
func (m *mover) read() error {
	err := m.Each(false, m.addUnordered)
	if m.spool != nil {
		defer m.spool.Close()
		if err == nil {
			err = m.spill()
		}
		if err == nil {
			return m.spool.EachRow(m.loader.yield, m.add)
		}
	}
	if errors.Is(err, errNoSpool) {
		m.forget()
		return m.Each(true, m.add)
	}
	return err
}

func (m *mover) addUnordered(row []types.Value) error {
	if len(m.rows) > 0 && isFullMove(len(m.rows), m.bytes+types.RowFootprint(row)) {
		if err := m.spill(); err != nil {
			return err
		}
	}
	return m.add(row)
}

// spill moves the batch to the spool.
func (m *mover) spill() (err error) {
	if m.spool == nil {
		if m.spool, err = m.loader.Spools.Open(); err != nil {
			return errNoSpool
		}
	}
	if m.spool.AddRows(m.rows, func(i int) keys.Key { return m.readings[i].Device }) != nil {
		return errNoSpool
	}
	m.forget()
	return m.loader.Statement.Charge(spool.RunBytes)
}

func (m *mover) forget() { m.rows, m.readings, m.bytes, m.device, m.ofDevice = nil, nil, 0, "", 0 }

func (m *mover) add(row []types.Value) error {
	reading, err := m.loader.Reading(row, len(m.rows))
	if err != nil {
		return err
	}
	if reading.Device != m.device {
		m.device, m.ofDevice = reading.Device, 0
	}
	m.ofDevice++
	if isFullMove(len(m.rows), m.bytes) && (m.ofDevice == 1 || m.ofDevice > backend.AtomicReadings) {
		if err := m.flush(); err != nil {
			return err
		}
		reading.Line = 0
	}
	m.rows, m.readings, m.bytes = append(m.rows, slices.Clone(row)), append(m.readings, reading), m.bytes+types.RowFootprint(row)
	more := m.bytes - moveBytes - m.charged
	if more <= 0 {
		return nil
	}
	m.charged += more
	if err := m.loader.Statement.Charge(more); err != nil {
		refusal := *sqlstate.From(err)
		refusal.Hint = "A backfill holds all of one device's readings at once. Choose fewer of them in each statement."
		return &refusal
	}
	return nil
}

func isFullMove(rows, bytes int) bool { return rows >= moveRows || bytes >= moveBytes }

func (m *mover) flush() error {
	defer func() { m.rows, m.readings, m.bytes = nil, nil, 0 }()
	ctx, stream := m.loader.ctx, m.loader.Writer.BackfillReadings(m.loader.Snapshot.Stamp)
	if m.moved+m.left > 0 {
		// Each further batch has a deadline of its own.
		ctx = backend.Afresh(ctx)
	}
	rejections, err := stream.Write(ctx, m.readings)
	if err == nil {
		err = stream.Finish(ctx)
	}
	if err != nil || len(m.rows) == 0 {
		return err
	}
	for _, r := range rejections {
		m.rows[r.Line] = nil
	}
	m.moved, m.left = m.moved+len(m.rows)-len(rejections), m.left+len(rejections)
	for rest := m.rows; len(rest) > 0; ctx = backend.Afresh(ctx) {
		count := 0
		for bytes := 0; count < len(rest) && !isFullMove(count, bytes); count++ {
			bytes += types.RowFootprint(rest[count])
		}
		if err := m.Remove(ctx, rest[:count]); err != nil {
			return err
		}
		rest = rest[count:]
	}
	return nil
}
