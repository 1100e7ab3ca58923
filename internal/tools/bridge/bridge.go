// Package bridge has what the commands share that take messages from a broker: it makes line protocol of JSON and
// of lines, and posts that to a cluster.
//
// Its invariants:
//  1. A Poster has only one post in flight, and deferred lines lead each post. So messages are saved in the order that they were decoded.
//  2. Every line has a timestamp before it is posted, so a post can be sent again to any node.
//  3. A message that cannot be read is kept whole or stays with its broker, and a reading that is in doubt is rejected.
//
// Each of its values belongs to one goroutine at a time.
package bridge

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"shoal/internal/values/types"
)

const (
	// RetryPause lies between two tries of anything.
	RetryPause = 500 * time.Millisecond
	// StopWithin bounds how long a command that is told to stop tries to save what it holds.
	StopWithin = 10 * time.Second
	// ReportEvery is how often the counts are logged, if they have changed.
	ReportEvery = 10 * time.Second
)

// Settings is how to read messages, and where to save them.
type Settings struct {
	// Format is json, line or sparkplug.
	Format string
	// Table is where JSON and Sparkplug go. Names has the plant, line and device of a message that gives none.
	Table string
	Names [4]string
	// Precision is the unit of line protocol's timestamps. Zone is that of JSON's times that name none, or nil.
	Precision time.Duration
	Zone      *types.Zone
	Keys      Keys
	// KeepsUnreadable says that the flags are right, though no message may have been read with them.
	KeepsUnreadable bool
	// Patience, unless it is 0, is how long a request is tried before it fails with ErrCutOff, if no node answers any.
	Patience time.Duration
	Cluster  Cluster
	Log      *slog.Logger
}

// Counts says what has become of the messages.
type Counts struct {
	// Saved and Rejected count readings. Refused counts the messages, or parts of them, that could not be read or saved.
	// Missed counts the messages that are known never to have come. Only Sparkplug's numbers and Kafka's offsets show that.
	Messages, Saved, Rejected, Refused, Missed int64
}

func (c *Counts) add(more Counts) {
	*c = Counts{c.Messages + more.Messages, c.Saved + more.Saved, c.Rejected + more.Rejected, c.Refused + more.Refused, c.Missed + more.Missed}
}

// String says nothing of missed messages unless some are known to be, since a broker drops those that overflow its queue and tells no one.
func (c Counts) String() string {
	var missed string
	if c.Missed > 0 {
		missed = fmt.Sprintf(", at least %d missed", c.Missed)
	}
	return fmt.Sprintf("%d messages received%s; %d readings saved, %d rejected; %d refused", c.Messages, missed, c.Saved, c.Rejected, c.Refused)
}

// Pause waits, unless ctx ends first.
func Pause(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}
