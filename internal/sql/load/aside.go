package load

import (
	"context"
	"errors"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
)

// maxAsideBytes bounds what one statement reads ahead. A batch takes more only if it repeats long texts.
const maxAsideBytes = 4 * batchTextBytes

// aside is the start of a statement's batch, which waits on disk for its turn. Any of its rows may be for a
// range without a majority, and the statement must then be refused in time.
type aside struct {
	spool    *spool.Spool
	devices  *spool.Sample
	readings int
	newest   int64
	// owed is the memory that the readings will take once they are back.
	owed int
}

func (a *aside) length() int {
	if a == nil {
		return 0
	}
	return a.readings
}

func (l *Loader) queue(ctx context.Context, readings int, newest int64, sample []backend.Reading) (backend.Turn, error) {
	l.Statement.Pause()
	return l.AwaitTurn(ctx, readings, time.UnixMicro(l.Snapshot.Now).Sub(time.UnixMicro(newest)), sample...)
}

// awaitTurn keeps the rest of a large statement's input out of memory until the node has room for it.
func (l *Loader) awaitTurn(newest int64) (err error) {
	const guessedReadings = 20_000
	if l.AwaitTurn == nil || l.streams() {
		return nil
	}
	newest = backend.NewestTime(newest, l.batch)
	await := func(ctx context.Context) (backend.Turn, error) {
		return l.queue(ctx, guessedReadings, newest, l.batch)
	}
	if l.turn, err = spool.AwaitBriefly(l.ctx, await); !errors.Is(err, spool.ErrStillQueueing) {
		return err
	}
	file, err := l.Spools.Open()
	if err != nil {
		// The rest stays with its sender.
		l.turn, err = await(l.ctx)
		return err
	}
	l.aside = &aside{spool: file, devices: spool.NewSample(), newest: newest}
	return nil
}

// setAside moves the readings in memory to the file. If that takes no more, the statement queues with those so far.
func (l *Loader) setAside() error {
	a := l.aside
	if a.spool.Size() > maxAsideBytes || a.spool.Add(l.batch, l.yield) != nil {
		return l.TakeBack(nil)
	}
	a.devices.Add(l.batch)
	a.readings, a.newest, a.owed = a.readings+len(l.batch), backend.NewestTime(a.newest, l.batch), a.owed+spool.RunBytes
	clear(l.batch)
	l.batch = l.batch[:0]
	return nil
}

// TakeBack waits for the turn of the readings that were set aside, if any, and makes the batch whole.
// It only drops them if the statement has failed.
func (l *Loader) TakeBack(failure error) (err error) {
	a := l.aside
	if a == nil {
		return failure
	}
	l.aside = nil
	defer a.spool.Close()
	if failure != nil {
		return failure
	}
	a.devices.Add(l.batch)
	count := a.readings + len(l.batch)
	if l.turn, err = l.queue(l.ctx, count, backend.NewestTime(a.newest, l.batch), a.devices.Readings()); err != nil {
		return err
	}
	return l.readBack(a)
}

// readBack puts the readings that were set aside at the start of the batch.
func (l *Loader) readBack(a *aside) error {
	if err := l.Statement.Charge(max(a.owed, int(a.spool.Size()))); err != nil {
		return err
	}
	// Each device's readings keep their order.
	whole := make([]backend.Reading, 0, a.readings+len(l.batch))
	for segments, err := range a.spool.Devices() {
		for i := 0; i < len(segments) && err == nil; i++ {
			before := len(whole)
			if whole, err = segments[i].AppendTo(whole); err == nil && len(whole)/readingsPerYield != before/readingsPerYield {
				err = l.yield()
			}
		}
		if err != nil {
			return err
		}
	}
	l.batch = append(whole, l.batch...)
	return nil
}
