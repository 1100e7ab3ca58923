package meta

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// Publish puts ranges in the directory, in the background.
func (c *Client) Publish(ranges ...*topology.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, described := range ranges {
		if queued := c.unpublished[described.ID]; queued == nil || queued.Generation < described.Generation {
			c.unpublished[described.ID] = described
		}
	}
	c.signalPending()
}

// Record adds events to the log, in the background. One without a time gets the cluster's.
func (c *Client) Record(events ...backend.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range events {
		c.unrecorded[event.Log] = keepLast(append(c.unrecorded[event.Log], queuedEvent{event, time.Now()}), MaxEvents)
	}
	c.signalPending()
}

type queuedEvent struct {
	backend.Event
	since time.Time
}

// takeEvents empties the queue, unless the node has no cluster time yet. This machine's own clock
// must date no event, since the audit log expires by those dates.
func (c *Client) takeEvents() (events []backend.Event) {
	const retryAfter = 100 * time.Millisecond
	now, taken := c.Now(), time.Now()
	if now == 0 && len(c.unrecorded) > 0 {
		time.AfterFunc(retryAfter, c.signalPending)
		return nil
	}
	for _, queue := range c.unrecorded {
		for _, queued := range queue {
			if queued.At.IsZero() {
				queued.At = time.UnixMicro(now - taken.Sub(queued.since).Microseconds()).UTC()
			}
			events = append(events, queued.Event)
		}
	}
	clear(c.unrecorded)
	return events
}

// Store adds an event to its log at once. Nothing depends on whether it got there after a failure, so no error says that this is unknown.
func (c *Client) Store(ctx context.Context, event backend.Event) error {
	ctx, cancel := wait.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	_, err := c.run(ctx, command{Events: []backend.Event{event}})
	if errors.Is(err, errUnknown) {
		return c.unanswered(ctx, began)
	}
	return err
}

func (c *Client) signalPending() {
	select {
	case c.pending <- struct{}{}:
	default:
	}
}

// Flush returns once what Publish and Record were given is in the meta range. It leaves the events while the node has no cluster time.
func (c *Client) Flush(ctx context.Context) error {
	select {
	case c.flushing <- struct{}{}:
		defer func() { <-c.flushing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for c.batch != nil || c.takeBatch() {
		if _, err := c.run(ctx, *c.batch); err != nil {
			return err
		}
		c.batch = nil
	}
	return nil
}

// takeBatch reports whether there was anything to take.
func (c *Client) takeBatch() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	events := c.takeEvents()
	if len(c.unpublished)+len(events) == 0 {
		return false
	}
	c.batch = &command{ID: rand.Uint64(), Ranges: slices.Collect(maps.Values(c.unpublished)), Events: events}
	clear(c.unpublished)
	return true
}

func (c *Client) publishPending(ctx context.Context) {
	for failures := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-c.pending:
		}
		c.gatherEvents(ctx)
		if err := c.Flush(ctx); err != nil {
			c.logger.Debug("cannot publish to the meta range", "error", err)
			wait.Sleep(ctx, pauseAfter(eventDoublings+failures, len(c.View().Nodes)))
			c.signalPending()
			failures++
		} else {
			failures = 0
		}
	}
}

// gatherEvents waits for this node's turn, unless it has a range to publish.
func (c *Client) gatherEvents(ctx context.Context) {
	for turn := time.After(crowdPause(eventDoublings, len(c.View().Nodes))); !c.hasUnpublished(); {
		select {
		case <-ctx.Done():
			return
		case <-turn:
			return
		case <-c.pending:
		}
	}
}

func (c *Client) hasUnpublished() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unpublished) > 0
}
