package mqtt

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// fillTime is how long a broker is given to fill its window. One with a queue is taken to need at most sendTime for each message.
	fillTime, sendTime = time.Second, time.Millisecond
	// probes is how many holds in a row must leave the window open. Each lasts leastHold or more.
	probes, leastHold = 3, 20 * time.Millisecond
	// resendTime covers NATS, which speaks only 3.1.1. For 30 s it withholds what an earlier connection left in flight,
	// and what found the window full of another filter's messages. That window is taken to have leastWindow or more.
	resendTime, leastWindow = 35 * time.Second, 10
)

// backlog is a broker's queue for some filters, which it may drop once they are given up.
//
// No broker says when that is empty. But one with a queue fills its window as soon as it may, which live messages take longer to do.
type backlog struct {
	filters []string
	// mayWithhold says that the broker may be NATS. It has sent what was left in flight by resentBy.
	mayWithhold bool
	resentBy    time.Time
	// isShared says that a message has come which one of the filters does not fit, and wasWithheld that one has just come late.
	isShared, wasWithheld atomic.Bool
	heard                 atomic.Int64
	// drained is closed once it is saved.
	drained chan struct{}
}

// hear is told of each new message. Any goroutine may call it.
func (b *backlog) hear(m *message) {
	select {
	case <-b.drained:
		return
	default:
	}
	if slices.ContainsFunc(b.filters, func(filter string) bool { return !overlap(filter, m.topic) }) {
		b.isShared.Store(true)
	}
	if b.heard.Add(1); m.isResent {
		b.wasWithheld.Store(true)
	}
}

// drain saves messages until the queue is empty, or the connection is over.
//
// hold acknowledges nothing for a while, and then counts the messages in flight, if the broker was heard.
// save saves what has come and goes on for a while, and reports whether more can follow.
func (b *backlog) drain(hold func(time.Duration) (inFlight int, isHeard bool), save func(time.Duration) bool) {
	// pace is twice the time for a message that the broker has been seen to need.
	pace, filledAt := sendTime, time.Time{}
	for length := tick; ; length = min(2*length, 4*fillTime) {
		began := time.Now()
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
		case !isEmpty, began.Before(b.resentBy), b.mayWithhold && b.isShared.Load() && began.Before(filledAt.Add(resendTime)):
		default:
			close(b.drained)
			return
		}
	}
}

func holdFor(messages int, each time.Duration) time.Duration {
	return min(max(time.Duration(messages)*each, leastHold), fillTime/2)
}

// saveBacklog saves the queue of a connection's outdated filters. isOver says that the connection has ended first.
func (s *subscriber) saveBacklog(ctx context.Context, c *connection, saveNext func() (isOver bool, _ error)) (isOver bool, err error) {
	reportedAt := time.Now()
	c.backlog.drain(func(length time.Duration) (int, bool) {
		isHeard := c.answersAround(ctx, length)
		return c.queue.deliveries() + len(s.poster.waiting.deliveries), isHeard
	}, func(length time.Duration) bool {
		if time.Since(reportedAt) > reportEvery {
			s.Log.Warn("former topics are kept while the broker may hold their messages, and new ones that overlap them wait", "former", c.outdated)
			reportedAt = time.Now()
		}
		for left, began := c.queue.length(), time.Now(); !isOver && (left > 0 || time.Since(began) < length); left-- {
			isOver, err = saveNext()
		}
		return !isOver
	})
	return isOver, err
}
