package activity

import (
	"cmp"
	"context"
	"crypto/subtle"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/system/monitor"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Session is a row of pg_stat_activity. Its times are ages, so that no two clocks need agree.
type Session struct {
	PID    uint32
	Node   topology.NodeID
	Caller Caller
	State
	Address string
	Running bool
	Wait    Wait
	// Query is the current statement, or else the last. QueryAge means nothing without one.
	Query                                    string
	Age, TransactionAge, QueryAge, ChangeAge time.Duration
	MemoryBytes                              int64
}

// question asks each node for its part of a listing.
type question struct {
	Topic topic
	// Limit bounds the statements of each node.
	Limit int
	// Others are the nodes that the one which is asked asks in turn.
	Others []topology.NodeID
}

type topic uint8

const (
	topicSessions topic = iota
	topicSlow
	topicTotals
	topicReset
)

// listing is the answer of some nodes.
type listing struct {
	Sessions []Session
	Slow     []Slow
	Totals   []monitor.Total
	// Silent lists the nodes that did not answer.
	Silent []topology.NodeID
}

func (l *listing) add(part listing) {
	l.Sessions, l.Slow, l.Totals = append(l.Sessions, part.Sessions...), append(l.Slow, part.Slow...), append(l.Totals, part.Totals...)
}

func (r *Registry) answer(q question) (own listing) {
	switch statements := r.config.Monitor; {
	case q.Topic == topicSessions:
		own.Sessions = r.listOwn()
	case statements == nil:
	case q.Topic == topicSlow:
		for _, slow := range statements.Slow(q.Limit) {
			own.Slow = append(own.Slow, Slow{slow, r.config.Node})
		}
	case q.Topic == topicTotals:
		own.Totals = statements.Totals(q.Limit)
	case q.Topic == topicReset:
		statements.ResetTotals()
	}
	return own
}

func (r *Registry) gather(ctx context.Context, q question) listing {
	all := r.answer(q)
	if r.config.Peers != nil {
		others := r.config.Peers.list(ctx, r.config.Node, q)
		all.add(others)
		all.Silent = slices.Sorted(slices.Values(others.Silent))
	}
	return all
}

// List returns the sessions of the cluster in the order of their ids, and the nodes that may
// have more but did not answer.
func (r *Registry) List(ctx context.Context) (sessions []Session, silent []topology.NodeID) {
	all := r.gather(ctx, question{Topic: topicSessions})
	slices.SortFunc(all.Sessions, func(a, b Session) int { return cmp.Compare(a.PID, b.PID) })
	return all.Sessions, all.Silent
}

func (r *Registry) listOwn() (sessions []Session) {
	r.mu.Lock()
	entries := slices.Collect(maps.Values(r.entries))
	r.mu.Unlock()
	for _, e := range entries {
		sessions = append(sessions, e.describe())
	}
	return sessions
}

func (e *Entry) describe() Session {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := Session{
		PID: e.pid, Node: e.registry.config.Node, Caller: e.caller, State: e.state, Address: e.address,
		Running: e.running > 0, Query: WithoutSecrets(strings.ToValidUTF8(e.query, "")), MemoryBytes: e.Memory.Bytes(),
		Age: time.Since(e.started), TransactionAge: time.Since(e.transactionStart), QueryAge: time.Since(e.queryStart), ChangeAge: time.Since(e.changed),
	}
	if e.client != nil {
		s.Wait, _ = e.client.Waiting()
	}
	return s
}

// Signal asks a session to stop.
type Signal struct {
	PID uint32
	// Terminate ends the session, and not only its statement.
	Terminate bool
	// From may signal its own sessions, and with Admin anyone's.
	From  Caller
	Admin bool
	// Key, if it is the session's, does instead.
	Key []byte
}

// Send delivers a signal, and reports whether there is such a session.
func (r *Registry) Send(ctx context.Context, signal Signal) (found bool, err error) {
	found, err = r.deliver(ctx, signal)
	if found || err != nil || r.config.Peers == nil {
		return found, err
	}
	return r.config.Peers.send(ctx, r.config.Node, signal)
}

func (r *Registry) deliver(_ context.Context, signal Signal) (found bool, err error) {
	r.mu.Lock()
	e := r.entries[signal.PID]
	r.mu.Unlock()
	if e == nil {
		return false, nil
	}
	e.mu.Lock()
	client := e.client
	e.mu.Unlock()
	switch {
	case !signal.Admin && signal.From != e.caller && subtle.ConstantTimeCompare(signal.Key, e.Key()) == 0:
		return false, sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: stopping another user's session needs the role admin")
	case client == nil:
		return false, nil
	case signal.Terminate:
		client.Terminate(sqlstate.Errorf(pgerrcode.AdminShutdown, "terminating connection due to administrator command"))
	default:
		client.Cancel(sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request"))
	}
	return true, nil
}
