package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
)

// maxOrderChanges bounds the changes that are on their way at once.
const maxOrderChanges = 1024

// orderDesk changes the work orders of this client's devices, one change to a
// device at a time.
//
// An order is inserted open, then closed, and never opened again; only first
// orders are deleted. So an attempt that was given up changes no count if the
// store applies it after its successors.
type orderDesk struct {
	*run
	random *rand.Rand
	books  map[int]*orderBook
}

// orderBook holds one device's ids. Those in (deleted, closed] are closed, and
// those in (closed, newest] are open.
type orderBook struct {
	deleted, closed, newest, firstOrders int
	// done is closed once the newest change has been acknowledged. It is nil before the first.
	done chan struct{}
}

func (b *orderBook) busy() bool {
	select {
	case <-b.done:
		return false
	default:
		return b.done != nil
	}
}

func newOrderDesk(r *run) *orderDesk {
	return &orderDesk{run: r, random: r.newRandom(streamOrders), books: map[int]*orderBook{}}
}

func (d *orderDesk) work(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxOrderChanges)
	arrivals := newPoisson(d.random, d.warmUp, func(fleet.Time) float64 {
		return d.fleet.Workload.WorkOrders.ChangesPerSecond / float64(d.Team.Size)
	})
	for due := arrivals.next(); due < d.end() && d.clock.sleepUntil(ctx, due) == nil; due = arrivals.next() {
		device, book := d.drawDevice(due)
		if book == nil {
			continue
		}
		sql, at := d.drawChange(device, book, due), due
		write := check.Write{Orders: true, Source: device, State: int64(book.newest - book.closed)}
		before, done := book.done, make(chan struct{})
		book.done = done
		group.Go(func() error {
			defer close(done)
			if before != nil {
				<-before
			}
			return d.change(ctx, sql, write, at)
		})
	}
	return group.Wait()
}

// drawDevice draws a device of this client's, or returns no book if all that it drew were busy.
func (d *orderDesk) drawDevice(due fleet.Time) (int, *orderBook) {
	for range 16 * d.Team.Size {
		device := d.random.IntN(d.fleet.Devices())
		if spot := d.fleet.HotSpotAt(due); spot != nil && d.random.Float64() < d.Workload.WorkOrders.HotShare {
			device = spot.Devices[d.random.IntN(len(spot.Devices))]
			if d.Workload.WorkOrders.Queued {
				device = spot.Draw(d.random)
			}
		}
		if !d.owns(device) {
			continue
		}
		if d.books[device] == nil {
			total, open := d.fleet.FirstOrders(device)
			d.books[device] = &orderBook{closed: total - open, newest: total, firstOrders: total}
		}
		if book := d.books[device]; d.Workload.WorkOrders.Queued || !book.busy() {
			return device, book
		}
	}
	return 0, nil
}

// drawChange enters a change in the book and returns its statement. The odds
// keep the number of open orders where it started.
func (d *orderDesk) drawChange(device int, book *orderBook, due fleet.Time) string {
	plantName, lineName, deviceName := d.fleet.Names(d.fleet.LineOf(device), device)
	where := fmt.Sprintf("WHERE plant = '%s' AND line = '%s' AND device = '%s'", plantName, lineName, deviceName)
	if share := d.Workload.WorkOrders.EquipmentShare; share > 0 && d.random.Float64() < share {
		return fmt.Sprintf("UPDATE equipment SET vendor = 'vendor-%d', installed_at = '%s' %s", d.random.IntN(4)+1, due.UTC().Format(time.RFC3339), where)
	}
	where += " AND id ="
	openPerDevice := d.Workload.WorkOrders.PerDevice * d.Workload.WorkOrders.OpenShare
	opening, priority := openPerDevice/(1+openPerDevice), d.random.IntN(5)+1
	switch draw := d.random.Float64(); {
	case draw < opening || book.deleted == book.newest:
		book.newest++
		return fmt.Sprintf("INSERT INTO work_orders VALUES ('%s', '%s', '%s', %d, 'open', %d, '%s', '%s')",
			plantName, lineName, deviceName, book.newest, priority, due.UTC().Format(time.RFC3339), orderSummary(device+book.newest))
	case book.closed < book.newest:
		book.closed++
		return fmt.Sprintf("UPDATE work_orders SET status = 'closed' %s %d", where, book.closed)
	case draw < 2*opening && book.deleted < min(book.firstOrders, book.closed-1):
		book.deleted++
		return fmt.Sprintf("DELETE FROM work_orders %s %d", where, book.deleted)
	}
	return fmt.Sprintf("UPDATE work_orders SET priority = %d %s %d", priority, where, book.newest)
}

func (d *orderDesk) change(ctx context.Context, sql string, write check.Write, due fleet.Time) error {
	var affected int64
	d.journal.sending(write)
	failures, err := d.insist(ctx, "change a work order", d.writeTimeout(), adding(func(ctx context.Context, node int) error {
		result, err := d.cluster.Query(ctx, node, sql)
		affected = result.Affected
		return err
	}))
	if err != nil {
		return err
	}
	d.journal.acknowledged(write)
	if failures == 0 && affected != 1 {
		d.recorder.wrong(fmt.Sprintf("%d rows were changed instead of 1 by: %s", affected, sql))
	}
	now := d.clock.now()
	d.recorder.at(now, func(_ *report.Recording, second *report.SecondRecording) { second.Changes++ })
	d.recorder.at(due, func(recording *report.Recording, _ *report.SecondRecording) {
		recording.OrderChanges.Add(d.writeLatency(due, now, failures))
	})
	return nil
}

func orderSummary(number int) string {
	summaries := [...]string{"Replace the drive-end bearing", "Check alignment after a vibration alarm",
		"Oil leak at the gearbox seal", "Quarterly inspection", "Recalibrate the pressure sensor"}
	return summaries[number%len(summaries)]
}
