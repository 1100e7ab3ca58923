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
}

// expect notes that the timer has fired, and when it should next.
func (p *pauseWatch) expect(due time.Duration) {
	ended := p.lastEnd()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due, p.ended = due, ended
}

// lastEnd returns 0 if there has been no pause.
func (p *pauseWatch) lastEnd() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := wait.Uptime(); p.due != 0 && now-p.due >= longPause {
		return now
	}
	return p.ended
}
