// Package mqtt subscribes to a broker, and saves its messages in a cluster as line protocol.
//
// Its invariants:
//  1. Messages are saved in the order that the broker sent them, as only one post is in flight, and deferred lines lead each post.
//  2. A message is acknowledged only once its readings are saved or rejected, and it is kept whole if any of it cannot be read. A reading that is in doubt is rejected.
//  3. Every line has a timestamp before it is posted, so a post can be sent again to any node.
//  4. All that one connection received is saved or deferred before the next connection is made.
//
// Paho's goroutine decodes messages into a queue, and Run's goroutine saves them from it.
package mqtt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/server/ingest"
	"shoal/internal/tools/bridge"
)

// Config is what to subscribe to, and where to save it.
type Config struct {
	bridge.Settings
	// Broker has the scheme mqtt or mqtts, and may have a user and a password.
	Broker    *url.URL
	BrokerTLS bridge.TLS
	// ClientID names the session that the broker keeps. If it is empty, that is the last one with these topics.
	ClientID string
	// StateDir is the folder for what outlasts a run. If it is empty, nothing does.
	StateDir string
	// AllowsQoS0 lets the broker keep no messages, as it does for QoS 0 or a session of 0 s.
	AllowsQoS0 bool
	// Topics are filters, which may have placeholders as in "plants/{plant}/{line}/{device}".
	Topics []string
	// HostID names the primary host to Sparkplug's edge nodes.
	HostID string
}

// format turns messages into lines. The queue's lock is held during each call.
type format interface {
	decode(m *message, out *bridge.Batch)
}

// plainFormat is JSON or line protocol, whose topics give names.
type plainFormat struct {
	bridge.Decoder
	topics *topics
}

func (f plainFormat) decode(m *message, out *bridge.Batch) {
	plain := bridge.Message{Topic: m.topic, Payload: m.payload, Source: f.topics.names(m.topic), Retained: m.retained, Arrived: m.arrived, Follows: m.follows}
	bridge.DecodeOrKeep(f.Decoder, &plain, out)
	m.countsFromArrival, m.lacksOnlyTime = plain.CountsFromArrival, plain.LacksOnlyTime
}

// message is one that the broker has sent.
type message struct {
	topic   string
	payload []byte
	// retained says that it was published some time before the subscription. Some brokers of 3.1.1 leave that mark on
	// the queue with which a connection starts, and mayBeQueued says that this is not known to have ended.
	retained, mayBeQueued bool
	// packetID is 0 if it needs no acknowledgement. isResent says that the broker may have sent it before.
	packetID uint16
	isResent bool
	// arrived is in Unix nanoseconds. It is a whole microsecond, and later for each message.
	arrived int64
	// follows is the newest time that has been saved of its topic, or 0.
	follows int64
	// countsFromArrival is set by a format that has made other times of arrived. They would differ if the message came again.
	countsFromArrival bool
	// isKeptWhole says that a batch has the lines that keep it. lacksOnlyTime is bridge.Message.LacksOnlyTime.
	isKeptWhole, lacksOnlyTime bool
}

// refuse notes what cannot be read of a message of Sparkplug, and keeps all of that once.
func (m *message) refuse(out *bridge.Batch, part []byte, cause error) {
	if out.Refuse(m.topic, part, cause); !m.isKeptWhole {
		m.isKeptWhole = true
		out.KeepWhole(&bridge.Message{Topic: m.topic, Payload: m.payload, Arrived: m.arrived})
	}
}

// mostStuck gives an admin a moment to supply the right or the memory that many lines wait for.
const mostStuck = time.Minute

type subscriber struct {
	Config
	intake
	poster  *bridge.Poster
	session *session
	// flags is the digest of those that decide whether a message can be read.
	flags string
	// hasWorked says that the broker has taken the subscription once, so that a later refusal is no wrong setting.
	hasWorked atomic.Bool
	// hasUnsavedFile says that the file of what the last run did not save is still there.
	hasUnsavedFile bool
	// isOld says that the last connection spoke 3.1.1.
	isOld bool
	// inquiries counts the connections in a row that have ended while the broker was asked whether it is NATS.
	inquiries atomic.Int64
}

// Run saves messages until ctx ends. It outlasts any outage of the broker or the cluster, and fails only for a setting that cannot work.
func Run(ctx context.Context, config Config) (_ bridge.Counts, err error) {
	s := &subscriber{Config: config, poster: bridge.NewPoster(&config.Settings)}
	if !slices.Contains([]string{"json", "line", "sparkplug"}, s.Format) {
		return bridge.Counts{}, fmt.Errorf("--format is json, line or sparkplug, not %q", s.Format)
	}
	if s.topics, err = parseTopics(&config); err != nil {
		return bridge.Counts{}, err
	} else if err := s.Keys.Check(s.Format); err != nil {
		return bridge.Counts{}, err
	}
	destination, err := s.poster.Check(ctx)
	if err == nil {
		s.session, err = openSession(&s.Config, s.topics, destination.Cluster)
	}
	if err == nil {
		defer s.session.close()
		err = s.begin(ctx, destination)
	}
	if ctx.Err() != nil {
		return bridge.Counts{}, nil
	}
	if err == nil {
		err = s.keepServing(ctx)
	}
	return s.poster.Counts, err
}

// keepServing makes one connection after another, until ctx ends or a setting turns out to be wrong.
func (s *subscriber) keepServing(ctx context.Context) (err error) {
	var left []*parcel
	for lastFailure := ""; ctx.Err() == nil; bridge.Pause(ctx, bridge.RetryPause) {
		c, failure := s.connect(ctx)
		if failure == nil {
			if err = s.serve(ctx, c); err != nil || ctx.Err() != nil {
				left = c.queue.abandon()
				break
			}
			lastFailure, failure = "", c.failure()
		}
		if errors.As(failure, new(refusal)) && !s.hasWorked.Load() {
			return failure
		}
		if failure.Error() != lastFailure && ctx.Err() == nil {
			s.Log.Warn("trying the broker again", "broker", s.Broker.Redacted(), "error", failure)
		}
		lastFailure = failure.Error()
	}
	if err == nil && s.poster.WaitsFor != "" {
		err = fmt.Errorf("stopped before all was saved: %s", s.poster.WaitsFor)
	}
	switch isKept := s.host == nil || s.keepUnsaved(left); {
	case !isKept:
		return errors.Join(err, errors.New("what was not saved is lost, for want of a --state-dir"))
	case err == nil:
		return nil
	case s.host != nil:
		return fmt.Errorf("%w; the next run with this --state-dir will save the rest", err)
	}
	return fmt.Errorf("%w; the broker will send again what has QoS 1 and was neither saved nor kept whole, to --client-id %s", err, s.ClientID)
}

// begin takes up where the last run ended.
func (s *subscriber) begin(ctx context.Context, destination ingest.Destination) error {
	s.ClientID, s.maxFuture = s.session.ClientID, destination.MaxFuture
	s.topics.addFormer(s.session.FormerTopics, s.session.Unsaved)
	if s.flags = s.Digest(s.Topics...); s.session.Proven == s.flags {
		s.poster.Prove()
	}
	if s.session.isSameCluster {
		s.session.read(savedFile, &s.saved.topics)
	}
	s.saved.hasChanged = !s.session.isSameCluster
	if slices.ContainsFunc(s.session.outdatedFilters(s.topics), func(filter string) bool { return !isCovered(filter, s.topics.subscribed) }) {
		s.saved.noteGap()
	}
	s.session.write(s.saved.files(true))
	switch s.Format {
	case "json":
		format := bridge.NewJSONFormat(&s.Settings)
		s.format, s.memory = plainFormat{format, s.topics}, &format.Memory
	case "line":
		s.memory = new(bridge.NewMemory())
		s.format = plainFormat{bridge.LineFormat{Precision: s.Precision, Memory: s.memory}, s.topics}
	default:
		// Once the host is online, edge nodes hand over what they have stored.
		if !destination.TakesNumbers {
			return fmt.Errorf("the cluster has no table named %q that takes numbers; give --table, or create one with (LIKE readings INCLUDING ALL)", s.Table)
		}
		s.host = newSparkplugHost(&s.Config, nil)
		s.format, s.host.maxFuture = s.host, destination.MaxFuture
		stale := bridge.Batch{Lines: s.recallUnsaved()}
		s.host.recall(s.session, s.topics, &stale)
		s.session.write(s.host.roster(true, true))
		_, err := s.poster.Save(ctx, &stale)
		return err
	}
	s.poster.MostStuck = mostStuck
	s.memory.Recall(s.session.read)
	return s.poster.ShareClaims(ctx, s.memory.Exchange)
}

// serve saves all that a connection brings.
func (s *subscriber) serve(ctx context.Context, c *connection) (err error) {
	defer func() { s.disconnect(c, err == nil && ctx.Err() != nil && s.poster.WaitsFor == "") }()
	saving, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(bridge.StopWithin, giveUp)
		c.leave()
	})()
	defer func() {
		s.session.write(c.queue.noteSaved(nil, true))
		s.session.write(c.queue.memoryFiles(true))
	}()
	s.poster.RoundTrip, s.poster.Disown = c.roundTripOrCause, c.disown
	saveNext := func() (bool, error) { return s.saveNext(saving, c, ctx.Err() != nil) }
	// A session that goes on sends its messages at once, and the reply only after them. So they are saved meanwhile.
	go func() {
		if err := s.subscribe(c); err != nil {
			c.lose(err)
			_ = c.socket.Close()
		}
	}()
	go c.keepConfirming()
	if len(c.outdated) > 0 {
		if isOver, err := s.saveBacklog(ctx, c, saveNext); isOver {
			return err
		}
	}
	for {
		if isOver, err := saveNext(); isOver {
			return err
		}
	}
}

// saveNext saves one batch, or tries the deferred lines again. isOver says that it has failed, or that no batch can follow.
func (s *subscriber) saveNext(ctx context.Context, c *connection, isStopping bool) (isOver bool, _ error) {
	if isStopping && s.host != nil && !s.poster.HasRoom() {
		s.poster.Abandon()
	}
	b, open := new(parcel), true
	if s.poster.HasRoom() {
		b, open = c.queue.take(ctx)
	} else if ctx.Err() != nil {
		// Lines that wait for a proof of the flags make no request, which would fail now.
		return true, nil
	}
	s.session.write(c.queue.roster(s.poster.WaitsFor == ""))
	s.session.write(c.queue.memoryFiles(false))
	endsRecalled := s.hasUnsavedFile && !c.queue.holdsRecalled()
	if b == nil && !open {
		return true, nil
	}
	if s.memory != nil {
		if err := s.poster.ShareClaims(ctx, c.queue.exchangeClaims); err != nil {
			return true, err
		}
	}
	b = cmp.Or(b, new(parcel))
	saved, err := s.poster.Save(ctx, &b.Batch)
	if err != nil {
		return true, err
	}
	if c.acknowledge(saved); s.poster.WaitsFor != "" {
		b.unkept = nil
	} else if endsRecalled {
		s.dropUnsaved()
	}
	s.session.write(c.queue.noteSaved(b.unkept, false))
	if c.isSubscribed.Load() {
		s.session.settle(s.topics.subscribed)
	}
	if s.poster.IsProven() {
		s.session.prove(s.flags)
	}
	s.poster.Report()
	return false, nil
}
