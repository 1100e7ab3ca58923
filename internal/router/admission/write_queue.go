package admission

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/system/waits"
)

const (
	// backlogAge is how old a request's readings must be to count as a backlog.
	backlogAge = 15 * time.Second
	// An older one lets fresher ones pass for giveWayPerDoubling longer with each doubling of its age, up to half of its patience.
	giveWayPerDoubling, mostGiveWay = 4 * time.Second, deadline.BulkLimit / 2
	// smallReadings is the size up to which live requests pass no write queue, and are only paced. In a flood it is floodReadings.
	smallReadings, floodReadings = 2_000, 500
	// A write queue lets in wideReadings for each core at once. Beside queries, all but the live one let in narrowReadings.
	wideReadings, narrowReadings = 32_000, 3_000
	// The live one then lets in liveRate readings a second for each core of the allowance, which is never under 100,000 for each of the node's.
	liveRate = 1_600_000
	// Commits of over fewRows have such a queue of their own, in which a row counts for rowReadings. No request delays the next for over longestGap.
	fewRows, rowReadings, longestGap = 128, 32, 3 * time.Second
	// After a lull, it starts with the room of one core, and gains another's every openInterval. Otherwise all the gateways
	// of a plant would enter at once, before the node has woken threads for them, and their ranges know what they cost.
	lull, openInterval = 5 * time.Second, 50 * time.Millisecond
	// A backlog's place then stays empty until the allowance has paid readingCost for each reading, which includes applying it on all voters.
	readingCost = 2500 * time.Nanosecond
	// From easeFrom to easeUntil of queueing, that falls to a part in mostEase. Senders whose readings
	// are always late, as when they flush once a minute, would otherwise fall further and further behind.
	easeFrom, easeUntil, mostEase = 15 * time.Second, 45 * time.Second, 4
	// A pass lasts leaseTime, and leasePerReading more for each. So a slow sender, or a range
	// that does not answer, holds up others only briefly.
	leaseTime, leasePerReading = 250 * time.Millisecond, 2 * time.Microsecond
	// watchInterval is how often a request that queues looks after its ranges.
	watchInterval = 200 * time.Millisecond
)

// writeQueue bounds the readings that are between their decoding and their ranges' logs. Requests wait
// before it in order, with next to nothing spent on them. Otherwise their queue would form in
// memory, in Go's run queue and in the logs, ahead of the entries that readers wait for.
type writeQueue struct {
	// The rest of the one for backlogs falls while requests keep queueing.
	kind Kind

	mutex sync.Mutex
	// inside holds the passes that count, and readings is their sum. None ends before nextEnd.
	inside   []*Pass
	readings int
	nextEnd  time.Duration
	// nextAt is when the live readings that were let in would all have been at their rate.
	nextAt time.Duration
	// waiting is in the order of due. The first one watches the time.
	waiting []*Pass

	// queueing rises with time while requests wait, and otherwise falls. queued says which, since queuedAt.
	queueing, queuedAt time.Duration
	queued             bool

	// openedAt is when the last lull ended, and usedAt when a request last came or waited.
	openedAt, usedAt time.Duration
}

// Pass is a request's place inside a write queue. The methods of a nil Pass do nothing.
type Pass struct {
	controller *Controller
	// queue is nil for a request that was only paced.
	queue    *writeQueue
	readings int
	// due orders the queue.
	arrived, due time.Duration
	signal       sched.Signal
	// These belong to the request's goroutine. extra is how many more readings it has than it was admitted for.
	extra          int
	left, paced    bool
	queued, heldUp time.Duration

	// queue.mutex guards the rest. position is in queue.inside, or -1.
	admitted bool
	position int
	ends     time.Duration
}

// Watch tells a request that queues whether its turn will be of any use.
type Watch interface {
	// Due reports, without waiting, whether there is anything to check.
	Due() bool
	// Check returns the error with which the request is to end, if any.
	Check(ctx context.Context) error
}

// AwaitPass returns once the node has room for that many readings, the newest of which has the given
// age. It returns code 53000 if that takes too long, or the error of watch, which may be nil. The
// caller must Leave once the readings are logged.
func (c *Controller) AwaitPass(ctx context.Context, readings int, age time.Duration, watch Watch) (*Pass, error) {
	if IsBacklog(readings, age) {
		return c.awaitQueue(ctx, &c.backlogQueue, readings, age, watch)
	}
	pass := &Pass{controller: c, readings: readings}
	var err error
	if readings > smallReadings || readings > floodReadings && c.livePace.isFull(c.now()) {
		if pass, err = c.awaitQueue(ctx, &c.liveQueue, readings, 0, watch); err != nil {
			return nil, err
		}
	}
	// The pace comes second, or small requests would wait in it for all the large ones that queue.
	pass.paced = true
	if err = c.awaitPace(ctx, readings); err != nil {
		pass.Leave()
		return nil, err
	}
	return pass, nil
}

// AwaitBackfillPass is AwaitPass for a backfill. That can fall no further behind, so it gives way to queries
// however long it lasts, and it keeps no backlog waiting.
func (c *Controller) AwaitBackfillPass(ctx context.Context, readings int, watch Watch) (*Pass, error) {
	return c.awaitQueue(ctx, &c.backfillQueue, readings, 0, watch)
}

// AwaitRows returns once the node has room for a commit of so many rows, and fails as AwaitPass does. watch is called only if it may have to wait.
func (c *Controller) AwaitRows(ctx context.Context, rows int, watch func() Watch) error {
	if rows <= fewRows || c.allowance.LiveShare() == 1 {
		return nil
	}
	pass, err := c.awaitQueue(ctx, &c.rowQueue, rows*rowReadings, 0, watch())
	// Only their rate is bounded, since a commit may wait for another.
	pass.Leave()
	return err
}

func (c *Controller) awaitQueue(ctx context.Context, d *writeQueue, readings int, age time.Duration, watch Watch) (*Pass, error) {
	p := &Pass{controller: c, queue: d, readings: readings, position: -1}
	var waiting Ticket
	if err := c.Admit(&waiting, Work{Kind: d.kind}); err != nil {
		return nil, err
	}
	defer waiting.Leave(0)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	p.arrived = c.now()
	p.due = p.arrived + giveWay(age)
	d.insertLocked(p)
	giveUp, nextWatch := p.arrived+deadline.BulkLimit, p.arrived
	if watch == nil {
		nextWatch = giveUp
	}
	for c.admitLocked(d); !p.admitted; c.admitLocked(d) {
		now := c.now()
		if ctx.Err() != nil || now >= giveUp {
			d.withdrawLocked(p, now)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return nil, c.Shed()
		}
		if p.signal == nil {
			p.signal = c.scheduler.NewSignal()
		}
		if now >= nextWatch {
			if err := p.checkLocked(ctx, watch); err != nil {
				return nil, err
			}
			nextWatch = c.now() + watchInterval
			continue
		}
		wake := min(giveUp, nextWatch)
		if d.waiting[0] == p {
			if wake = min(wake, d.nextEnd); d.nextAt > now {
				wake = min(wake, d.nextAt)
			}
		}
		d.unlocked(func() { p.signal.Wait(ctx, wake-now) })
	}
	p.queued = c.now() - p.arrived
	waits.Of(ctx).Add(waits.Queue, p.queued)
	return p, nil
}

// checkLocked consults the watch, for which it releases the lock. The request stands aside during a check,
// so one whose range does not answer is not let in. It gets its place back unless there is an error.
func (p *Pass) checkLocked(ctx context.Context, watch Watch) (err error) {
	d, due := p.queue, false
	d.unlocked(func() { due = watch.Due() })
	if p.heldUp = 0; !due || p.admitted {
		return nil
	}
	began := p.controller.now()
	d.withdrawLocked(p, began)
	d.unlocked(func() { err = watch.Check(ctx) })
	p.heldUp = p.controller.now() - began
	if err == nil {
		d.insertLocked(p)
	}
	return err
}

// giveWay returns for how long a request whose readings have that age lets fresher ones pass. A sender that is only a little
// late, or has a slow clock, thus does not wait behind long backlogs, and fall further behind for it.
func giveWay(age time.Duration) time.Duration {
	doublings := math.Log2(max(float64(age)/float64(backlogAge), 1))
	return min(time.Duration(doublings*float64(giveWayPerDoubling)), mostGiveWay)
}

func (d *writeQueue) insertLocked(p *Pass) {
	place := sort.Search(len(d.waiting), func(i int) bool { return d.waiting[i].due > p.due })
	d.waiting = slices.Insert(d.waiting, place, p)
}

func (d *writeQueue) unlocked(step func()) {
	d.mutex.Unlock()
	defer d.mutex.Lock()
	step()
}

func (d *writeQueue) withdrawLocked(p *Pass, now time.Duration) {
	d.waiting = slices.DeleteFunc(d.waiting, func(other *Pass) bool { return other == p })
	d.noteQueueLocked(now)
	d.wakeFirstLocked()
}

// Waited reports whether the request had to queue.
func (p *Pass) Waited() bool { return p != nil && p.signal != nil }

// IsBacklog reports whether the request's readings are old.
func (p *Pass) IsBacklog() bool { return p != nil && p.queue != nil && p.queue.kind != liveReadings }

// Queued returns how long the request took to get in.
func (p *Pass) Queued() time.Duration { return p.queued }

// HeldUp returns how long the request's last check took. That was a wait for its ranges, and not for its turn.
func (p *Pass) HeldUp() time.Duration { return p.heldUp }

// Valid reports whether the request is still inside.
func (p *Pass) Valid() bool { return p != nil && !p.left }

// Recount tells a pass that was taken on a guess how many readings it is used for.
func (p *Pass) Recount(readings int) {
	if p.extra = readings - p.readings; p.queue != nil && p.queue.kind == liveReadings {
		p.queue.mutex.Lock()
		defer p.queue.mutex.Unlock()
		p.queue.nextAt += p.controller.liveTime(p.extra, p.controller.allowance.LiveShare())
		p.queue.wakeFirstLocked()
	}
}

// Leave ends the pass. Only the first call counts.
func (p *Pass) Leave() {
	if !p.Valid() {
		return
	}
	c, d := p.controller, p.queue
	if p.left = true; p.paced {
		c.logged(p.readings)
	}
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if p.position < 0 {
		return
	}
	if rest := c.restLocked(d, p.readings+p.extra); rest > 0 {
		p.ends = c.now() + rest
		if p.ends < d.nextEnd {
			d.nextEnd = p.ends
			d.wakeFirstLocked()
		}
		return
	}
	d.removeLocked(p)
	c.admitLocked(d)
}

// restLocked charges some readings to the allowance, and returns how long their place stays empty.
func (c *Controller) restLocked(d *writeQueue, readings int) time.Duration {
	if d.kind == liveReadings {
		return 0
	}
	cost := float64(time.Duration(readings) * readingCost)
	if d.kind == backlogReadings {
		cost /= 1 + (mostEase-1)*float64(max(d.queueing-easeFrom, 0))/float64(easeUntil-easeFrom)
	}
	return c.allowance.Spend(time.Duration(cost))
}

func (d *writeQueue) noteQueueLocked(now time.Duration) {
	if d.queued {
		d.queueing = min(d.queueing+now-d.queuedAt, easeUntil)
	} else {
		d.queueing = max(d.queueing-(now-d.queuedAt), 0)
	}
	d.queued, d.queuedAt = len(d.waiting) > 0, now
}

// admitLocked lets in the requests that there is room for. One is let in alone whatever its size.
func (c *Controller) admitLocked(d *writeQueue) {
	now, count := c.now(), 0
	d.expireLocked(now)
	if now-d.usedAt >= lull {
		d.openedAt = now
	}
	d.usedAt = now
	room := wideReadings * c.cores
	share := c.allowance.LiveShare()
	if share == 1 {
		d.nextAt = 0
	} else if d.kind != liveReadings {
		room = narrowReadings * min(c.cores, 1+int((now-d.openedAt)/openInterval))
	}
	for _, p := range d.waiting {
		if len(d.inside) > 0 && d.readings+p.readings > room || now < d.nextAt {
			break
		}
		if share < 1 && d.kind == liveReadings {
			d.nextAt = max(d.nextAt, now-burstCredit) + min(c.liveTime(p.readings, share), longestGap)
		}
		p.admitted, p.position = true, len(d.inside)
		p.ends = now + leaseTime + time.Duration(p.readings)*leasePerReading
		d.inside, d.readings, d.nextEnd = append(d.inside, p), d.readings+p.readings, min(d.nextEnd, p.ends)
		count++
		if p.signal != nil {
			p.signal.Notify()
		}
	}
	if count > 0 {
		clear(d.waiting[:count])
		d.waiting = d.waiting[count:]
		d.wakeFirstLocked()
	}
	d.noteQueueLocked(now)
}

// liveTime returns how long so many live readings take at their rate.
func (c *Controller) liveTime(readings int, share float64) time.Duration {
	return time.Duration(float64(readings) / (share * liveRate * float64(c.cores)) * float64(time.Second))
}

func (d *writeQueue) expireLocked(now time.Duration) {
	if now < d.nextEnd {
		return
	}
	d.nextEnd = now + leaseTime
	for i := len(d.inside) - 1; i >= 0; i-- {
		if p := d.inside[i]; now >= p.ends {
			d.removeLocked(p)
		} else {
			d.nextEnd = min(d.nextEnd, p.ends)
		}
	}
}

func (d *writeQueue) removeLocked(p *Pass) {
	last := d.inside[len(d.inside)-1]
	d.inside[p.position], last.position = last, p.position
	d.inside, d.readings, p.position = d.inside[:len(d.inside)-1], d.readings-p.readings, -1
}

func (d *writeQueue) wakeFirstLocked() {
	if len(d.waiting) > 0 && d.waiting[0].signal != nil {
		d.waiting[0].signal.Notify()
	}
}

// IsBacklog reports whether some readings, of which the newest has an age, give way to live ones.
func IsBacklog(readings int, age time.Duration) bool {
	return age >= backlogAge && readings > fewReadings
}
