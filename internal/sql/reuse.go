package sql

import (
	"context"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/parse"
	"shoal/internal/storage/prefetch"
	"shoal/internal/system/cpu"
)

// Most of a small query's time outside its scans goes on waiting for memory: its session's, which no core has used
// since that one's last query, and whatever it allocates.

// Prefetch starts to load what any statement uses of the session.
func (s *Session) Prefetch() {
	prefetch.Value(s)
	prefetch.Value(s.entry)
	prefetch.Value(s.settings.current)
	prefetch.Text(s.user)
	prefetch.Text(s.owner)
}

// arrival is the part of an execution that its contexts keep.
type arrival struct {
	sheet   backend.Timesheet
	started time.Time
	// inherited is the part of its deadline that went to preparing the statement, or to the earlier ones of its message.
	inherited time.Duration
}

// Age implements backend.Arrival.
func (a *arrival) Age() time.Duration { return a.inherited + time.Since(a.started) }

var spareExecutions = sync.Pool{New: func() any { return &execution{arrival: new(arrival)} }}

func (s *Session) newExecution(ctx context.Context, source *parse.Statement, sink Sink) *execution {
	x, _ := spareExecutions.Get().(*execution)
	x.started, x.session, x.source, x.sink = time.Now(), s, source, sink
	x.ctx, x.sheet.Context, x.sheet.Arrival = &x.sheet, ctx, x.arrival
	return x
}

// recycle ends the use of an execution that has run or described p. Only a plain query is sure to be kept by nothing.
func (x *execution) recycle(p *Prepared) {
	task := cpu.From(x.sheet.Context)
	if p.statement == nil || !p.statement.onlyReads {
		task.Keep()
		return
	}
	if task.Kept() {
		x.arrival = new(arrival)
	}
	const usualArgs = 64
	if clear(x.args); cap(x.args) > usualArgs {
		x.args = nil
	}
	*x.arrival, *x = arrival{}, execution{arrival: x.arrival, args: x.args[:0]}
	spareExecutions.Put(x)
}
