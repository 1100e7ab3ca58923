package admission

import (
	"context"
	"math"
	"sync"
	"time"

	"shoal/internal/system/waits"
)

const (
	// A burst enters at burstRatio times the node's mean rate, which looks back about meanWindow, and
	// at no less than leastBurstRate readings a second for each core. That is somewhat less than the cores can apply.
	burstRatio     = 2.5
	meanWindow     = 2 * time.Second
	leastBurstRate = 150_000
	// burstCredit is how far live readings may run ahead of their pace, so chance alone delays none.
	burstCredit = 10 * time.Millisecond
	// longestPace leaves a request most of its deadline.
	longestPace = 400 * time.Millisecond
	// fewReadings is the size up to which a request never waits, however old its readings.
	fewReadings = 16
)

// pace spreads a burst of live readings, as when gateways flush together on round times. All at once they would
// fill every core of their replicas for longer than a query may take. The pace follows the arrivals, so it never
// limits a steady rate, and a node that answers no queries has none.
type pace struct {
	mutex sync.Mutex
	// recent counts readings, fading over meanWindow, as of countedAt.
	recent    float64
	countedAt time.Duration
	// next is when those that have been let in would all have been at their pace.
	next time.Duration
	// reads is the node's count of them, which was last seen to rise at readAt.
	reads  uint64
	readAt time.Duration
}

// awaitPace is AwaitPass for a small live request.
func (c *Controller) awaitPace(ctx context.Context, readings int) error {
	if delay := c.livePace.reserve(c.now(), readings, c.cores, c.reads.Load()); delay > 0 && readings > fewReadings {
		c.scheduler.NewSignal().Wait(ctx, delay)
		waits.Of(ctx).Add(waits.Queue, delay)
		return ctx.Err()
	}
	return nil
}

// reserve returns how long some readings wait for their turn.
func (p *pace) reserve(now time.Duration, readings, cores int, reads uint64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recent = p.recent*math.Exp(-float64(max(now-p.countedAt, 0))/float64(meanWindow)) + float64(readings)
	p.countedAt = now
	if reads != p.reads {
		p.reads, p.readAt = reads, now
	}
	if p.reads == 0 || now-p.readAt > meanWindow {
		return 0
	}
	rate, start := max(burstRatio*p.recent/meanWindow.Seconds(), float64(leastBurstRate*cores)), min(max(p.next, now-burstCredit), now+longestPace)
	p.next = start + time.Duration(float64(readings)/rate*float64(time.Second))
	return start - now
}
