package monitor

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxUnwrittenBytes bounds the lines that wait for a log's reader or disk.
	maxUnwrittenBytes = 4 << 20
	// flushLimit is how long an ending process waits for those.
	flushLimit = 2 * time.Second
)

// LogQueue stands before a log, so that a stalled disk or pipe holds up nobody who writes a line.
// Past its bound it drops lines, and later says how many in the default logger. Any goroutine may call it.
type LogQueue struct {
	out io.Writer

	mu      sync.Mutex
	lines   []byte
	dropped int
	// drained is nil unless a goroutine is writing, which closes it when it ends.
	drained chan struct{}
}

// NewLogQueue returns a queue before out.
func NewLogQueue(out io.Writer) *LogQueue { return &LogQueue{out: out} }

// Write takes whole lines, and never fails or waits.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) >= maxUnwrittenBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines = append(q.lines, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *LogQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		lines, dropped := q.lines, q.dropped
		q.lines, q.dropped = nil, 0
		q.mu.Unlock()
		_, _ = q.out.Write(lines) // There is nowhere to report it.
		if dropped > 0 {
			slog.Warn("the log was too slow, and lacks some lines", "lines", dropped)
		}
		q.mu.Lock()
	}
	close(q.drained)
	q.drained = nil
}

// Flush gives the queued lines a moment to be written.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushLimit):
		}
	}
}
