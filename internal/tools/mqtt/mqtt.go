// Package mqtt subscribes to a broker, and saves its messages in a cluster as line protocol.
//
// Its invariants:
//  1. Messages are saved in the order that the broker sent them, as only one post is in flight.
//  2. A message is acknowledged only once its readings are saved or rejected, and what cannot be read is recorded as refused.
//  3. Every line has a timestamp before it is posted, so a post can be sent again to any node.
//  4. All that one connection received is saved before the next connection is made.
//
// Paho's goroutine decodes messages into a queue, and Run's goroutine saves them from it.
package mqtt

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/values/types"
)

const (
	retryPause = 500 * time.Millisecond
	// stopWithin bounds how long a command that is told to stop tries to save what it holds.
	stopWithin = 10 * time.Second
	// reportEvery is how often the counts are logged, if they have changed.
	reportEvery = 10 * time.Second
)

// Config is what to subscribe to, and where to save it.
type Config struct {
	// Broker has the scheme mqtt or mqtts, and may have a user and a password.
	Broker    *url.URL
	BrokerTLS *tls.Config
	// ClientID names the session that the broker keeps. If it is empty, the topics and the format do.
	ClientID string
	// Topics are filters, which may have placeholders as in "plants/{plant}/{line}/{device}".
	Topics []string
	// Format is json, line or sparkplug.
	Format string
	// Table is where JSON and Sparkplug go. Names has the plant, line and device of a message that gives none.
	Table string
	Names [4]string
	// Precision is the unit of line protocol's timestamps. Zone is that of JSON's times that name none, or nil.
	Precision time.Duration
	Zone      *types.Zone
	// HostID names the primary host to Sparkplug's edge nodes.
	HostID  string
	Cluster Cluster
	Log     *slog.Logger
}

// Counts says what has become of the messages.
type Counts struct {
	// Saved and Rejected count readings. Refused counts the messages, or parts of them, that could not be read or saved.
	// Missed counts the Sparkplug messages that never came.
	Messages, Saved, Rejected, Refused, Missed int64
}

// format turns messages into lines. The queue's lock is held during each call.
type format interface {
	decode(m *message, out *batch)
}

// message is one that the broker has sent.
type message struct {
	topic   string
	payload []byte
	// retained says that it was published some time before the subscription.
	retained bool
	// arrived is in Unix nanoseconds. It is a whole microsecond, and later for each message.
	arrived int64
}

type subscriber struct {
	Config
	topics *topics
	poster *poster
	// hasWorked says that the broker has taken the subscription once, so that a later refusal is no wrong setting.
	hasWorked atomic.Bool
}

// Run saves messages until ctx ends. It outlasts any outage of the broker or the cluster, and fails only for a setting that cannot work.
func Run(ctx context.Context, config Config) (_ Counts, err error) {
	s := &subscriber{Config: config, poster: newPoster(&config)}
	if !slices.Contains([]string{"json", "line", "sparkplug"}, s.Format) {
		return Counts{}, fmt.Errorf("--format is json, line or sparkplug, not %q", s.Format)
	}
	if s.topics, err = parseTopics(&config); err != nil {
		return Counts{}, err
	}
	if s.ClientID == "" {
		s.ClientID = fmt.Sprintf("shoal-%.8x", sha256.Sum256(fmt.Append(nil, s.Format, s.Topics, s.Table, s.Names, s.HostID)))
	}
	if err = s.poster.check(ctx); ctx.Err() != nil {
		return Counts{}, nil
	}
	for lastFailure := ""; err == nil && ctx.Err() == nil; pause(ctx) {
		c, failure := s.connect(ctx)
		if failure == nil {
			if err = s.serve(ctx, c); err != nil || ctx.Err() != nil {
				break
			}
			lastFailure, failure = "", c.failure()
		}
		if errors.As(failure, new(refusal)) && !s.hasWorked.Load() {
			return s.poster.counts, failure
		}
		if failure.Error() != lastFailure && ctx.Err() == nil {
			s.Log.Warn("trying the broker again", "broker", s.Broker.Redacted(), "error", failure)
		}
		lastFailure = failure.Error()
	}
	return s.poster.counts, err
}

// serve saves all that a connection brings.
func (s *subscriber) serve(ctx context.Context, c *connection) error {
	defer c.close()
	saving, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(stopWithin, giveUp)
		c.leave()
	})()
	for {
		b, open := c.queue.take(saving)
		if b == nil && !open {
			return nil
		}
		if b != nil {
			if err := s.poster.save(saving, b); err != nil {
				return fmt.Errorf("%w; the broker will send again what has QoS 1 and was not saved, to --client-id %s", err, s.ClientID)
			}
			c.acknowledge(b.packetIDs)
		}
		s.poster.report()
	}
}

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(retryPause):
	}
}
