package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/system/waits"
)

const (
	// A live request goes on at once while under burstReadings for each core are on their way to the log.
	burstReadings = 6_000
	// However slowly those are logged, a burst enters at burstRatio times the node's mean rate, which looks back about
	// meanWindow, and at no less than leastBurstRate readings a second for each core.
	burstRatio     = 2.5
	meanWindow     = 2 * time.Second
	leastBurstRate = 25_000
	// burstCredit is how far live readings may run ahead of their pace, so chance alone delays none.
	burstCredit = 10 * time.Millisecond
	// longestPace leaves a request most of its deadline.
	longestPace = 400 * time.Millisecond
	// fewReadings is the size up to which a request never waits, however old its readings.
	fewReadings = 16
)

// pace spreads a burst of live readings, as when gateways flush together on round times. All at once they would
// fill every core of their replicas for longer than a query may take. So they go as fast as earlier ones are logged. A slow disk or
// range does not hold them up for long, since the least pace follows the arrivals. A node that answers no queries has none.
type pace struct {
	mutex sync.Mutex
	// unlogged counts the readings that have gone on. waiting is oldest first.
	unlogged int
	waiting  []*pacedRequest
	// recent counts readings, fading over meanWindow, as of countedAt.
	recent    float64
	countedAt time.Duration
	// next is when those that have been let in would all have been at their pace.
	next time.Duration
}

type pacedRequest struct {
	readings int
	signal   sched.Signal
}

// awaitPace is for a live request. It counts the readings until logged is called, also if it fails.
func (c *Controller) awaitPace(ctx context.Context, readings int) error {
	p, began := &c.livePace, c.now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	longest := p.reserveLocked(began, readings, c.cores, c.allowance.LiveShare())
	if longest <= 0 || readings <= fewReadings || p.unlogged < c.burstRoom() {
		p.unlogged += readings
		return nil
	}
	request := &pacedRequest{readings, c.scheduler.NewSignal()}
	p.waiting = append(p.waiting, request)
	p.mutex.Unlock()
	request.signal.Wait(ctx, longest)
	waits.Of(ctx).Add(waits.Queue, c.now()-began)
	p.mutex.Lock()
	if i := slices.Index(p.waiting, request); i >= 0 {
		p.waiting, p.unlogged = slices.Delete(p.waiting, i, i+1), p.unlogged+readings
	}
	return ctx.Err()
}

// isFull reports whether live readings come so much faster than their pace that it no longer holds them back.
func (p *pace) isFull(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.next >= now+longestPace*9/10
}

func (c *Controller) burstRoom() int { return burstReadings * c.cores }

// logged follows awaitPace, and lets others go on.
func (c *Controller) logged(readings int) {
	p := &c.livePace
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.unlogged -= readings; len(p.waiting) > 0 && p.unlogged < c.burstRoom(); {
		next := p.waiting[0]
		p.waiting[0], p.waiting, p.unlogged = nil, p.waiting[1:], p.unlogged+next.readings
		next.signal.Notify()
	}
}

// reserveLocked returns how long some readings wait at most.
func (p *pace) reserveLocked(now time.Duration, readings, cores int, share float64) time.Duration {
	p.recent = p.recent*math.Exp(-float64(max(now-p.countedAt, 0))/float64(meanWindow)) + float64(readings)
	p.countedAt = now
	if share == 1 {
		return 0
	}
	rate := min(max(burstRatio*p.recent/meanWindow.Seconds(), float64(leastBurstRate*cores)), share*liveRate*float64(cores))
	start := min(max(p.next, now-burstCredit), now+longestPace)
	p.next = start + time.Duration(float64(readings)/rate*float64(time.Second))
	return start - now
}
