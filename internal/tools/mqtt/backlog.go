package mqtt

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/tools/bridge"
)

const (
	// fillTime is how long a broker is given to fill its window. One with a queue is taken to need at most sendTime for each message.
	fillTime, sendTime = time.Second, time.Millisecond
	// probes is how many holds in a row must leave the window open. Each lasts leastHold or more.
	probes, leastHold = 3, 20 * time.Millisecond
	// NATS speaks only 3.1.1. For its ack_wait, which resendTime covers by default, it withholds what an earlier connection left in flight,
	// and what found the window full of another filter's messages. That window is taken to have leastWindow or more.
	resendTime, resendSlack, leastWindow = 30*time.Second + resendSlack, 5 * time.Second, bridge.LeastWindow
)

// backlog is a broker's queue for some filters, which it may drop once they are given up.
//
// No broker says when that is empty. But one with a queue fills its window as soon as it may, which live messages take longer to do.
type backlog struct {
	filters []string
	// mayWithhold says that the broker may be NATS. By default, that has sent what was left in flight by resentBy.
	mayWithhold bool
	resentBy    time.Time
	// withholdsFor is 0 until the broker is known to have resent what was left in flight. Then it covers its ack_wait.
	withholdsFor atomic.Int64
	// onLull, if set, is called whenever the queue seems empty before that.
	onLull func()
	// isShared says that a message has come which one of the filters does not fit, and wasWithheld that one has just come late.
	isShared, wasWithheld atomic.Bool
	heard                 atomic.Int64
	// drained is closed once it is saved.
	drained chan struct{}
}

// hear is told of each new message. Any goroutine may call it.
func (b *backlog) hear(m *message) {
	if isClosed(b.drained) {
		return
	}
	if slices.ContainsFunc(b.filters, func(filter string) bool { return !overlap(filter, m.topic) }) {
		b.isShared.Store(true)
	}
	if b.heard.Add(1); m.isResent {
		b.wasWithheld.Store(true)
	}
}

// learnAckWait takes the time after which the broker has resent a message of this connection, or 0 if it withholds none.
func (b *backlog) learnAckWait(ackWait time.Duration) {
	b.withholdsFor.Store(int64(max(ackWait+resendSlack, resendTime)))
}

// drain saves messages until the queue is empty, or the connection is over.
//
// hold acknowledges nothing for a while, and then counts the messages in flight, if the broker was heard.
// save saves what has come and goes on for a while, and reports whether more can follow.
func (b *backlog) drain(hold func(time.Duration) (inFlight int, isHeard bool), save func(time.Duration) bool) {
	// pace is twice the time for a message that the broker has been seen to need.
	pace, filledAt := sendTime, time.Time{}
	for length := tick; ; length = min(2*length, 4*fillTime) {
		began, withholdsFor := time.Now(), time.Duration(b.withholdsFor.Load())
		full, isEmpty := hold(fillTime)
		heard, released := b.heard.Load(), time.Now()
		sent, goesOn := full, save(length)
		pace = min(pace, 2*time.Since(released)/time.Duration(max(b.heard.Load()-heard, 1)))
		// Shorter holds tell faster live messages from a queue. They span as long in all, to outlast a broker's pause.
		for left := probes * holdFor(full, sendTime); left > 0 && isEmpty && goesOn; left -= holdFor(full, pace) {
			sent, isEmpty = hold(holdFor(full, pace))
			isEmpty, goesOn = isEmpty && sent*4 <= full*3, save(0)
		}
		if b.wasWithheld.Swap(false) || length == tick && full >= leastWindow || !isEmpty && sent >= leastWindow {
			filledAt = time.Now()
		}
		switch {
		case !goesOn:
			return
		case !isEmpty, began.Before(b.resentBy), b.mayWithhold && b.isShared.Load() && began.Before(filledAt.Add(max(withholdsFor, resendTime))):
		case b.mayWithhold && withholdsFor == 0:
			if b.onLull != nil && b.withholdsFor.Load() == 0 {
				b.onLull()
			}
		default:
			close(b.drained)
			return
		}
	}
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func holdFor(messages int, each time.Duration) time.Duration {
	return min(max(time.Duration(messages)*each, leastHold), fillTime/2)
}

// saveBacklog saves the queue of a connection's outdated filters. isOver says that the connection has ended first.
func (s *subscriber) saveBacklog(ctx context.Context, c *connection, saveNext func() (isOver bool, _ error)) (isOver bool, err error) {
	reportedAt := time.Now()
	c.backlog.onLull = func() {
		// New topics cannot wait for a marker, which only they may bring.
		if !isClosed(c.mayOverlap) {
			c.backlog.isShared.Store(true)
			s.session.HasOverlap = true
			s.session.store()
			close(c.mayOverlap)
		}
	}
	c.backlog.drain(func(length time.Duration) (int, bool) {
		isHeard := c.answersAround(ctx, length)
		return c.queue.deliveries() + s.poster.Waiting.InFlight(), isHeard
	}, func(length time.Duration) bool {
		if time.Since(reportedAt) > bridge.ReportEvery {
			warning := "former topics are kept while the broker may hold their messages"
			if !isClosed(c.mayOverlap) {
				warning += ", and new ones that overlap them wait"
			}
			s.Log.Warn(warning, "former", c.outdated)
			reportedAt = time.Now()
		}
		for left, began := c.queue.length(), time.Now(); !isOver && (left > 0 || time.Since(began) < length); left-- {
			isOver, err = saveNext()
		}
		return !isOver
	})
	return isOver, err
}
