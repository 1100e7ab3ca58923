// Package audit keeps who logged in and who changed the cluster, for shoal.audit_log.
//
// A change is announced before it is made, so none that takes effect lacks its entry. If it then fails, the entry
// is recorded again with the error. Changes and attempts are in separate logs, so that no flood of logins can push out a change.
// Any goroutine may use a Log. A nil one keeps nothing.
package audit

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Action is the text of shoal.audit_log.action.
type Action string

// The actions.
const (
	// None needs no entry.
	None        Action = ""
	Login       Action = "login"
	LoginFailed Action = backend.EventLoginFailed
	// Denied is a request that its sender lacked the rights for.
	Denied     Action = "denied"
	User       Action = "user"
	Setting    Action = "setting"
	Definition Action = "definition"
	Truncate   Action = "truncate"
	// Delete removes rows.
	Delete Action = "delete"
	// Update changes rows.
	Update Action = "update"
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
	// recordWait bounds how long the reply of a failed change waits for its entry to say so.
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
	// Store adds one, and fails unless that is known to be on a majority.
	Store func(ctx context.Context, event backend.Event) error
	// Now returns cluster time in Unix microseconds, or 0 if the node has none yet.
	Now func() int64
	// last is the newest time that an entry has been given.
	last atomic.Int64

	mu      sync.Mutex
	since   time.Time
	repeats map[attempt]int
	// totals has no names or hosts. A fleet of gateways must not use up the room for logins by SQL.
	totals map[attempt]int
	// pending waits for the next batch. paidUntil is when all batches so far would have left, at one in each attemptGap.
	pending   []backend.Event
	paidUntil time.Time
	// tallies has the routine changes that got no entries of their own, until tallying sends them.
	tallies  map[attempt]tally
	tallying *time.Timer
}

type attempt struct {
	action     Action
	name, host string
	tables     backend.TableNames
	// A few small changes must not use up the entries for large ones.
	eachRequest, isLarge bool
}

// Entry is what someone did. Its text has no password.
type Entry struct {
	Action             Action
	Name, Client, Text string
	Err                error
	// Tables are those whose rows it changes.
	Tables backend.TableNames
	// EachRequest marks a login that its protocol repeats with every request. One in a period is enough.
	EachRequest bool

	// at is set once it has been announced.
	at time.Time
}

// Announce stores the entry of a change that is about to be made, and returns it for Fail. After an error, which says
// that nothing was changed, the entry may be stored all the same.
func (l *Log) Announce(ctx context.Context, e Entry) (Entry, error) {
	if l == nil {
		return e, nil
	}
	e.at = l.now()
	return e, l.Store(ctx, l.event(backend.AuditedChanges, e))
}

type attachedKey struct{}

// Attach is Announce for a change of the catalog. One that is made with the returned context stores the entry in the same step.
func (l *Log) Attach(ctx context.Context, e Entry) (context.Context, Entry) {
	if l == nil {
		return ctx, e
	}
	e.at = l.now()
	return context.WithValue(ctx, attachedKey{}, l.event(backend.AuditedChanges, e)), e
}

// Attached returns the event that a change of the catalog must store, if there is one.
func Attached(ctx context.Context) (backend.Event, bool) {
	event, found := ctx.Value(attachedKey{}).(backend.Event)
	return event, found
}

// Fail gives announced entries an error. It waits a little for that, unless the request may have used up its time.
func (l *Log) Fail(ctx context.Context, err error, announced ...Entry) {
	if l == nil {
		return
	}
	wait := recordWait
	switch sqlstate.From(err).Code {
	case sqlstate.Unavailable, sqlstate.Overloaded, sqlstate.OutcomeUnknown, sqlstate.Conflict, sqlstate.Canceled:
		wait = 0
	}
	var events []backend.Event
	for _, e := range announced {
		e.Err = err
		events = append(events, l.event(backend.AuditedChanges, e))
	}
	l.record(context.WithoutCancel(ctx), wait, events...)
}

// Note keeps among the changes, in the background, something that changes nothing.
func (l *Log) Note(e Entry) {
	if l != nil {
		l.record(context.Background(), 0, l.event(backend.AuditedChanges, e))
	}
}

// Outcomes returns a log of changes without the announcements of those that have failed.
func Outcomes(changes []backend.Event) []backend.Event {
	type identity struct {
		at                 int64
		node               topology.NodeID
		client, kind, text string
	}
	identify := func(e *backend.Event) identity { return identity{e.At.UnixMicro(), e.Node, e.Client, e.Kind, e.Text} }
	failed := map[identity]int{}
	for i := range changes {
		if changes[i].Reason != "" {
			failed[identify(&changes[i])]++
		}
	}
	var outcomes []backend.Event
	for _, e := range changes {
		if id := identify(&e); e.Reason == "" && failed[id] > 0 {
			failed[id]--
		} else {
			outcomes = append(outcomes, e)
		}
	}
	return outcomes
}

// Attempt keeps a login or a denial in the background, unless the node has lately had many like it.
func (l *Log) Attempt(e Entry) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoomLocked(e, false) {
		l.queueLocked(e)
	}
}

// hasRoomLocked counts an attempt, if the period has room for it.
func (l *Log) hasRoomLocked(e Entry, isLarge bool) bool {
	host, _, _ := net.SplitHostPort(e.Client)
	kind := attempt{action: e.Action, eachRequest: e.EachRequest, isLarge: isLarge}
	key := kind
	key.name, key.host, key.tables = e.Name[:min(len(e.Name), maxNameBytes)], host, e.Tables
	if now := time.Now(); now.Sub(l.since) >= period {
		l.since, l.repeats, l.totals = now, map[attempt]int{}, map[attempt]int{}
	}
	if repeats := l.repeats[key]; repeats == maxRepeats || repeats > 0 && e.EachRequest || l.totals[kind] == maxAttempts {
		return false
	}
	key.name = strings.Clone(key.name)
	l.repeats[key]++
	l.totals[kind]++
	return true
}

func (l *Log) queueLocked(e Entry) {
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
	if len(batch) > 0 {
		l.record(context.Background(), 0, batch...)
	}
}

func (l *Log) event(log backend.Log, e Entry) backend.Event {
	event := backend.Event{Log: log, Kind: string(e.Action), User: clip(e.Name, maxNameBytes), Client: e.Client, Text: clip(e.Text, maxTextBytes), Tables: e.Tables}
	if e.Err != nil {
		event.Reason = sqlstate.From(e.Err).Code
	}
	if event.At = e.at; e.at.IsZero() {
		event.At = l.now()
	}
	return event
}

// now is zero while the node has no cluster time. It then makes no change, and Record dates an attempt later.
// A node's idea of that time can step back a little, which must not reorder its entries.
func (l *Log) now() time.Time {
	for {
		last, now := l.last.Load(), l.Now()
		if now == 0 {
			return time.Time{}
		}
		if now <= last && last-now < time.Second.Microseconds() {
			now = last + 1
		}
		if l.last.CompareAndSwap(last, now) {
			return time.UnixMicro(now).UTC()
		}
	}
}

func (l *Log) record(ctx context.Context, limit time.Duration, events ...backend.Event) {
	ctx, cancel := wait.WithTimeout(ctx, limit)
	defer cancel()
	l.Record(ctx, events...)
}

// clip returns a copy of a client's text that is short, and that SQL can hold.
func clip(text string, limit int) string {
	return strings.Clone(strings.ReplaceAll(strings.ToValidUTF8(text[:min(len(text), limit)], "\uFFFD"), "\x00", "\uFFFD"))
}
