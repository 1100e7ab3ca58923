// Package audit keeps who logged in and who changed the cluster, for shoal.audit_log.
//
// Changes and attempts are in separate logs, so that no flood of logins can push out a change.
// Any goroutine may use a Log. A nil one keeps nothing.
package audit

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

// Action is the text of shoal.audit_log.action.
type Action string

// The actions.
const (
	Login       Action = "login"
	LoginFailed Action = "login_failed"
	// Denied is a request that its sender lacked the rights for.
	Denied     Action = "denied"
	User       Action = "user"
	Setting    Action = "setting"
	Definition Action = "definition"
	Truncate   Action = "truncate"
	// Correction deletes, backfills or frees readings.
	Correction Action = "correction"
	// Cluster moves ranges or nodes by hand.
	Cluster Action = "cluster"
	// Commit and Rollback end a transaction block that has one of the others.
	Commit   Action = "commit"
	Rollback Action = "rollback"
)

const (
	maxTextBytes, maxNameBytes = 2 << 10, 64
	// recordWait bounds how long a change's reply waits for its entry.
	recordWait = 250 * time.Millisecond
	// In each period, a node keeps maxRepeats attempts of one kind from one name and host, and maxAttempts in all of each action.
	period                  = time.Hour
	maxRepeats, maxAttempts = 10, 1000
	// After attemptBurst batches of attempts, a node sends one in each attemptGap, so that a fleet which connects does not flood the meta range.
	attemptGap, attemptBurst = 2 * time.Second, 10
)

// Log is one node's way to the audit log.
type Log struct {
	// Record adds events to the cluster's logs. It goes on trying after its context has ended.
	Record func(ctx context.Context, events ...backend.Event)
	// Now returns cluster time in Unix microseconds, or 0 if the node has none yet.
	Now func() int64

	mu      sync.Mutex
	since   time.Time
	repeats map[attempt]int
	// totals has no names or hosts. A fleet of gateways must not use up the room for logins by SQL.
	totals map[attempt]int
	// pending waits for the next batch. paidUntil is when all batches so far would have left, at one in each attemptGap.
	pending   []backend.Event
	paidUntil time.Time
}

type attempt struct {
	action      Action
	name, host  string
	eachRequest bool
}

// Entry is what someone did. Its text has no password.
type Entry struct {
	Action             Action
	Name, Client, Text string
	Err                error
	// EachRequest marks a login that its protocol repeats with every request. One in a period is enough.
	EachRequest bool
}

// Change keeps an entry. Unless the change failed, it waits a little for that, so that what is acknowledged is in the log.
func (l *Log) Change(ctx context.Context, e Entry) {
	wait := recordWait
	if e.Err != nil || e.Action == Rollback {
		wait = 0
	}
	if l != nil {
		l.record(context.WithoutCancel(ctx), wait, l.event(backend.AuditedChanges, e))
	}
}

// Attempt keeps a login or a denial in the background, unless the node has lately had many like it.
func (l *Log) Attempt(e Entry) {
	if l == nil {
		return
	}
	host, _, _ := net.SplitHostPort(e.Client)
	key := attempt{e.Action, e.Name[:min(len(e.Name), maxNameBytes)], host, e.EachRequest}
	kind := attempt{action: e.Action, eachRequest: e.EachRequest}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); now.Sub(l.since) >= period {
		l.since, l.repeats, l.totals = now, map[attempt]int{}, map[attempt]int{}
	}
	if repeats := l.repeats[key]; repeats == maxRepeats || repeats > 0 && e.EachRequest || l.totals[kind] == maxAttempts {
		return
	}
	key.name = strings.Clone(key.name)
	l.repeats[key]++
	l.totals[kind]++
	if l.pending = append(l.pending, l.event(backend.AuditedAttempts, e)); len(l.pending) == 1 {
		owed := max(time.Until(l.paidUntil), 0)
		l.paidUntil = time.Now().Add(owed + attemptGap)
		time.AfterFunc(owed-attemptBurst*attemptGap, l.sendPending)
	}
}

func (l *Log) sendPending() {
	l.mu.Lock()
	batch := l.pending
	l.pending = nil
	l.mu.Unlock()
	l.record(context.Background(), 0, batch...)
}

func (l *Log) event(log backend.Log, e Entry) backend.Event {
	event := backend.Event{Log: log, Kind: string(e.Action), User: clip(e.Name, maxNameBytes), Client: e.Client, Text: clip(e.Text, maxTextBytes)}
	if e.Err != nil {
		event.Reason = sqlstate.From(e.Err).Code
	}
	if now := l.Now(); now != 0 {
		event.At = time.UnixMicro(now).UTC()
	}
	return event
}

func (l *Log) record(ctx context.Context, wait time.Duration, events ...backend.Event) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	l.Record(ctx, events...)
}

// clip returns a copy of a client's text that is short, and that SQL can hold.
func clip(text string, limit int) string {
	return strings.Clone(strings.ReplaceAll(strings.ToValidUTF8(text[:min(len(text), limit)], "\uFFFD"), "\x00", "\uFFFD"))
}
