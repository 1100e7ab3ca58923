package mqtt

import (
	"errors"
	"slices"
	"strings"
)

// mostInquiries is how many connections in a row must end at the question, for that to count as the broker's way to refuse a filter. It is not that of NATS.
const mostInquiries = 3

// ruleOutNATS spares other brokers the marker, which they would never send again. They resend at once when a client connects, as MQTT demands.
func (s *subscriber) ruleOutNATS(c *connection) error {
	old, isOld := c.protocol.(*version3)
	if !isOld || len(c.outdated) == 0 {
		return nil
	}
	// A connection that ends before the question says nothing of the broker.
	if err := c.roundTrip(); err != nil {
		return err
	}
	if s.inquiries.Add(1) <= mostInquiries {
		mayBe, err := old.mayBeNATS(s.topics.subscribed)
		if err != nil {
			return err
		}
		if s.inquiries.Store(0); mayBe {
			return nil
		}
	}
	c.learnAckWait(0)
	return nil
}

// mayBeNATS takes filters that the broker must grant before any other is given up.
//
// NATS has no subject for a filter with a space. And its rules cannot allow a wildcard without the names that fit it, as a list of filters does.
func (v *version3) mayBeNATS(filters []string) (bool, error) {
	filter := filters[max(slices.IndexFunc(filters, hasWildcard), 0)]
	plain := unusedFilter(filter)
	if isGranted, err := v.grants(strings.ReplaceAll(plain, unusedLevel, "shoal none")); isGranted || err != nil {
		return false, err
	}
	if !hasWildcard(filter) {
		return true, nil
	}
	return v.grants(plain)
}

// grants tries a filter that the session does not have. With QoS 0 it takes none of the window, for want of which NATS would refuse it.
func (v *version3) grants(filter string) (bool, error) {
	switch _, err := v.subscribeAtOnce([]string{filter}, 0); {
	case errors.As(err, new(refusal)):
		return false, nil
	case err != nil:
		return false, err
	}
	return true, v.unsubscribe([]string{filter})
}
