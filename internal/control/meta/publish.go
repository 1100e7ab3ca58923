package meta

import (
	"cmp"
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

// Record adds events to the log, in the background. One without a time gets Now.
func (c *Client) Record(events ...backend.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, event := range events {
		if event.At.IsZero() {
			event.At = c.now()
		}
		c.unrecorded[event.Log] = keepLast(append(c.unrecorded[event.Log], event), MaxEvents)
	}
	c.signalPending()
}

// Store adds an event to its log at once. Nothing depends on whether it got there after a failure, so no error says that this is unknown.
func (c *Client) Store(ctx context.Context, event backend.Event) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	_, err := c.run(ctx, command{Events: []backend.Event{event}})
	if errors.Is(err, errUnknown) {
		return c.unanswered(ctx, began)
	}
	return err
}

// now dates an event, for which this machine's clock is better than nothing.
func (c *Client) now() time.Time {
	return time.UnixMicro(cmp.Or(c.Now(), time.Now().UnixMicro())).UTC()
}

func (c *Client) signalPending() {
	select {
	case c.pending <- struct{}{}:
	default:
	}
}

// Flush returns once what Publish and Record were given is in the meta range.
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
	if len(c.unpublished)+len(c.unrecorded) == 0 {
		return false
	}
	c.batch = &command{ID: rand.Uint64(), Ranges: slices.Collect(maps.Values(c.unpublished)), Events: slices.Concat(slices.Collect(maps.Values(c.unrecorded))...)}
	clear(c.unpublished)
	clear(c.unrecorded)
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
