package load

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A move of rejected readings takes them in batches, up to either limit. A batch goes on to the end of a
// device whose readings must appear together.
const moveRows, moveBytes = backfillBatch, 16 << 20

// Rejected is some rows of a table of rejected readings.
type Rejected struct {
	// Each runs their query, with the devices in order if that is asked for.
	Each  func(inKeyOrder bool, take func(row []types.Value) error) error
	Table catalog.TableID
}

// Move backfills rejected readings. It returns how many it saved and removed, and how many stay.
func (l *Loader) Move(from Rejected) (moved, left int, err error) {
	m := &mover{Rejected: from, loader: l}
	if err = m.read(); err == nil {
		err = m.flush()
	}
	err = cmp.Or(m.awaitMoved(), err)
	return m.moved, m.left, err
}

// mover saves rejected readings, and then removes the rows of those that are saved.
type mover struct {
	Rejected
	loader   *Loader
	readings []backend.Reading
	bytes    int
	// moved and left belong to the batch that is being moved, until its error has arrived on done.
	moved, left int
	done        chan error
	// ofDevice counts the readings so far of device, which is the last one's.
	device   keys.Key
	ofDevice int
	sensor   string
	// charged is the memory that the session holds for batches past moveBytes.
	charged int
	// spool is nil unless the rows are several batches.
	spool *spool.Spool
}

var errNoSpool = errors.New("the rows do not fit one batch, and the disk takes no more")

// read adds the rows. It asks all ranges at once, and gathers by device on disk what does not fit one
// batch. Only if it cannot does it read in order, which asks the ranges in turn.
func (m *mover) read() error {
	err := m.each(false, m.addUnordered)
	if m.spool != nil {
		defer m.spool.Close()
		if err == nil {
			err = m.spill()
		}
		if err == nil {
			return m.readSpool()
		}
	}
	if errors.Is(err, errNoSpool) {
		m.forget()
		return m.each(true, m.add)
	}
	return err
}

func (m *mover) each(inKeyOrder bool, take func(backend.Reading) error) error {
	return m.Each(inKeyOrder, func(row []types.Value) error {
		reading, err := m.loader.Reading(row, 0)
		if err != nil {
			return err
		}
		// The row's texts may lie in a whole reply.
		if m.sensor != reading.Sensor {
			m.sensor = strings.Clone(reading.Sensor)
		}
		if reading.Sensor = m.sensor; m.loader.textBytes > 0 {
			reading.Detail.Text, m.loader.textBytes = strings.Clone(reading.Detail.Text), 0
		}
		return take(reading)
	})
}

func (m *mover) readSpool() error {
	var readings []backend.Reading
	for segments, err := range m.spool.Devices() {
		for i := 0; i < len(segments) && err == nil; i++ {
			readings, err = segments[i].AppendTo(readings[:0])
			for j := 0; j < len(readings) && err == nil; j++ {
				err = m.add(readings[j])
			}
			err = cmp.Or(err, m.loader.yield())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func footprint(r *backend.Reading) int {
	text, _ := r.Text()
	return readingBytes + len(text)
}

func (m *mover) addUnordered(reading backend.Reading) error {
	if len(m.readings) > 0 && isFullMove(len(m.readings), m.bytes+footprint(&reading)) {
		if err := m.spill(); err != nil {
			return err
		}
	}
	return m.add(reading)
}

// spill moves the batch to the spool.
func (m *mover) spill() (err error) {
	if m.spool == nil {
		if m.spool, err = m.loader.Spools.Open(); err != nil {
			return errNoSpool
		}
	}
	if m.spool.Add(m.readings, func() error { return nil }) != nil {
		return errNoSpool
	}
	m.forget()
	return m.loader.Statement.Charge(spool.RunBytes)
}

func (m *mover) forget() { m.readings, m.bytes, m.device, m.ofDevice = m.readings[:0], 0, "", 0 }

func (m *mover) add(reading backend.Reading) error {
	if reading.Device != m.device {
		m.device, m.ofDevice = reading.Device, 0
	}
	m.ofDevice++
	if isFullMove(len(m.readings), m.bytes) && (m.ofDevice == 1 || m.ofDevice > backend.AtomicReadings) {
		if err := m.flush(); err != nil {
			return err
		}
	}
	reading.Line = int32(len(m.readings))
	m.readings, m.bytes = cpu.Append(m.readings, reading), m.bytes+footprint(&reading)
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

// flush moves the batch while the next is read, unless it is too large for two to be held.
func (m *mover) flush() error {
	if err := m.awaitMoved(); err != nil || len(m.readings) == 0 {
		return err
	}
	ctx, batch, large := m.loader.ctx, m.readings, m.bytes > 2*moveBytes
	if m.moved+m.left > 0 {
		// Each further batch has a deadline of its own.
		ctx = backend.Afresh(ctx)
	}
	m.readings, m.bytes, m.done = nil, 0, make(chan error, 1)
	go func(task *cpu.Task, done chan<- error) {
		err := m.move(task, batch)
		task.Pause()
		done <- err
	}(cpu.From(ctx).Fork(ctx), m.done)
	if large {
		return m.awaitMoved()
	}
	return nil
}

func (m *mover) awaitMoved() error {
	if m.done == nil {
		return nil
	}
	m.loader.Statement.Pause()
	defer func() { m.done = nil }()
	return <-m.done
}

func (m *mover) move(ctx context.Context, batch []backend.Reading) error {
	writer, since := m.loader.Writer, m.loader.Snapshot.Stamp
	stream := writer.BackfillReadings(backend.WriteOptions{By: m.loader.By, Since: since, FromRejected: true})
	rejections, err := stream.Write(ctx, slices.Clone(batch))
	if err == nil {
		err = stream.Finish(ctx)
	}
	if err != nil {
		return err
	}
	for i := range batch {
		batch[i].Table = m.Table
	}
	for _, r := range rejections {
		batch[r.Line].Table = 0
	}
	m.moved, m.left = m.moved+len(batch)-len(rejections), m.left+len(rejections)
	return writer.RemoveRejected(ctx, since, slices.DeleteFunc(batch, func(r backend.Reading) bool { return r.Table == 0 }), m.loader.By)
}
