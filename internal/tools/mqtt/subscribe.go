package mqtt

import (
	"errors"
	"net"
	"slices"
	"sync"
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
	if err := s.ruleOutNATS(c); err != nil {
		return err
	}
	switch granted, err := c.addFilters(filters); {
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
	announce := sync.OnceFunc(func() {
		s.hasWorked.Store(true)
		s.Log.Info("subscribed", "broker", s.Broker.Redacted(), "mqtt", c.version(), "client_id", s.ClientID, "topics", filters)
	})
	if isClosed(c.mayOverlap) {
		announce()
	}
	if err := c.giveUpOutdated(filters); err != nil {
		return err
	}
	c.queue.forgetUnsaved()
	c.isSubscribed.Store(true)
	announce()
	return nil
}

// addFilters returns the QoS that each is granted. One that overlaps an outdated filter waits for its backlog, since a broker may send a message once for each.
func (c *connection) addFilters(filters []string) (granted []byte, err error) {
	var apart, overlapping []string
	for _, filter := range filters {
		if fitsAny(c.outdated, filter) {
			overlapping = append(overlapping, filter)
		} else {
			apart = append(apart, filter)
		}
	}
	if len(apart) > 0 {
		granted, err = c.subscribe(apart)
	}
	if err != nil || len(c.outdated) == 0 {
		return granted, err
	}
	select {
	case <-c.backlog.drained:
	case <-c.mayOverlap:
	case <-c.ended:
		return nil, net.ErrClosed
	}
	if len(overlapping) == 0 {
		return granted, nil
	}
	c.queue.expectTwins(c.outdated)
	more, err := c.subscribe(overlapping)
	return append(granted, more...), err
}

// giveUpOutdated leaves the session only the given filters, once the backlog of the others is saved.
func (c *connection) giveUpOutdated(filters []string) error {
	if len(c.outdated) == 0 {
		return nil
	}
	select {
	case <-c.backlog.drained:
	case <-c.ended:
		return net.ErrClosed
	}
	if err := c.unsubscribe(c.outdated); err != nil {
		return err
	}
	if slices.ContainsFunc(filters, func(filter string) bool { return fitsAny(c.outdated, filter) }) {
		// The last twins may follow the broker's reply.
		time.Sleep(tick)
	}
	c.queue.expectTwins(nil)
	return nil
}
