package mqtt

import (
	"errors"
	"net"
	"slices"
	"time"
)

// subscribe gives a connection's session the filters of this run.
func (s *subscriber) subscribe(c *connection) error {
	filters := s.topics.subscribed
	if c.presence != nil {
		filters = disjoint(append(slices.Clone(filters), c.presence.topic))
		if !s.hasWorked.Load() {
			if err := c.presence.claim(); err != nil {
				return err
			}
		}
	}
	switch granted, err := c.changeFilters(filters); {
	case err != nil:
		return err
	case c.presence != nil:
		c.presence.update()
		go c.presence.keepTrue()
	case slices.Contains(granted, 0) && !s.AllowsQoS0:
		const problem = "the broker grants only QoS 0, so it keeps no message while this command is away"
		if !s.hasWorked.Load() {
			return refusal{errors.New(problem + "; let it grant QoS 1, or give --allow-qos-0")}
		}
		s.Log.Error(problem)
	}
	s.hasWorked.Store(true)
	c.isSubscribed.Store(true)
	s.Log.Info("subscribed", "broker", s.Broker.Redacted(), "mqtt", c.version(), "client_id", s.ClientID, "topics", filters)
	return nil
}

// changeFilters puts some in the place of the outdated ones, and returns the QoS that each is granted.
// One that overlaps an outdated filter waits for its backlog, since a broker may send a message once for each.
func (c *connection) changeFilters(filters []string) (granted []byte, err error) {
	add := func(overlapping bool) (added bool) {
		some := slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return fitsAny(c.outdated, filter) != overlapping })
		if len(some) == 0 {
			return false
		}
		c.queue.expectTwins(overlapping)
		var more []byte
		more, err = c.subscribe(some)
		granted = append(granted, more...)
		return true
	}
	if add(false); err != nil || len(c.outdated) == 0 {
		return granted, err
	}
	select {
	case <-c.backlog.drained:
	case <-c.ended:
		return nil, net.ErrClosed
	}
	overlaps := add(true)
	if err == nil {
		err = c.unsubscribe(c.outdated)
	}
	if overlaps {
		// The last twins may follow the broker's reply.
		time.Sleep(tick)
		c.queue.expectTwins(false)
	}
	return granted, err
}
