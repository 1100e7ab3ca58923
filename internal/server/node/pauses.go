package node

import (
	"sync"
	"time"

	"shoal/internal/system/wait"
)

// longPause is how long a node may stand still, and yet trust what it knew of its ranges.
const longPause = time.Second

// pauseWatch tells when the node last stood still for long, even before its timer has fired. Its times are wait.Uptime's.
type pauseWatch struct {
	mu sync.Mutex
	// due is 0 if no timer runs.
	due, ended time.Duration
	// returned is when the last that was an absence ended.
	returned time.Duration
}

// expect notes that the timer has fired, and when it should next.
func (p *pauseWatch) expect(due time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notice()
	p.due = due
}

// lastEnd returns 0 if there has been no pause.
func (p *pauseWatch) lastEnd() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notice()
	return p.ended
}

// lastReturn is lastEnd for those of leastAbsence or more.
func (p *pauseWatch) lastReturn() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notice()
	return p.returned
}

func (p *pauseWatch) notice() {
	if now := wait.Uptime(); p.due != 0 && now-p.due >= longPause {
		if now-p.due >= leastAbsence {
			p.returned = now
		}
		p.due, p.ended = now, now
	}
}
