package audit

import (
	"context"
	"fmt"
	"strings"
	"time"

	"shoal/internal/contract/backend"
)

// A program may make a routine change with every request, so it waits for no entry, and only the first few have their own. The rest are counted.

// tallyGap is how long a count stays in the node's memory.
const tallyGap = 5 * time.Minute

type tally struct{ statements, rows int }

// routine keeps a change of so many rows among the attempts, or else counts it. Only the first needs its text.
func (l *Log) routine(e Entry, rows int, text func() string) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoomLocked(e, rows >= manyRows) {
		e.Text = text()
		l.queueLocked(e)
		return
	}
	if l.tallies == nil {
		l.tallies, l.tallying = map[attempt]tally{}, time.AfterFunc(tallyGap, l.SendAll)
	}
	key := attempt{action: e.Action, name: e.Name, tables: e.Tables}
	l.tallies[key] = tally{l.tallies[key].statements + 1, l.tallies[key].rows + rows}
}

// SendAll records the counts, and whatever else is pending, in the background. A node calls it before it stops.
func (l *Log) SendAll() {
	l.mu.Lock()
	batch := l.pending
	for key, counted := range l.tallies {
		text := fmt.Sprintf("/* %d more statements, of %d rows */ %s", counted.statements, counted.rows, strings.Join(key.tables.List(), ", "))
		batch = append(batch, l.event(backend.AuditedAttempts, Entry{Action: key.action, Name: key.name, Tables: key.tables, Text: text}))
	}
	if l.tallies != nil {
		l.tallying.Stop()
	}
	l.pending, l.tallies = nil, nil
	l.mu.Unlock()
	if len(batch) > 0 {
		l.record(context.Background(), 0, batch...)
	}
}
