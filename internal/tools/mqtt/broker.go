package mqtt

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tools/bridge"
)

const (
	connectTimeout = 10 * time.Second
	closeTimeout   = 2 * time.Second
	keepAliveSecs  = 15
)

// refusal is the broker's answer that it will not do what was asked, as opposed to a failure to reach it.
type refusal struct{ error }

// protocol is one version of MQTT, spoken on one connection.
type protocol interface {
	// greet opens the session. From then on it queues the messages, and calls the connection's end after the last.
	greet(ctx context.Context, c *connection, config *Config) (hasSession bool, _ error)
	// subscribe returns the QoS that the broker has granted each filter.
	subscribe(filters []string) ([]byte, error)
	unsubscribe(filters []string) error
	// publish need not report a failure, since the connection has then failed too.
	publish(p *paho.Publish)
	// goodbye asks the broker to close the connection, and to publish its will.
	goodbye() error
	version() string
}

// errNoSession means that the broker was reached, and may speak another version.
var errNoSession = errors.New("the broker must speak MQTT 5 or 3.1.1, and mqtts:// is for one with TLS")

var errSessionLost = errors.New("a gap: the broker has lost the session, and any messages that it held")

// connection is one to the broker, and all that it has brought.
type connection struct {
	protocol
	socket *socket
	queue  *queue
	// outdated has the filters that its session may have, and should not.
	outdated []string
	backlog  backlog
	// mayOverlap is closed once filters that overlap the outdated ones need not wait for the backlog's end.
	mayOverlap chan struct{}
	// unusedFilter serves round trips.
	unusedFilter string
	// presence is nil unless the format is Sparkplug.
	presence     *presence
	isSubscribed atomic.Bool
	// acknowledged counts the messages that have been.
	acknowledged atomic.Int64
	lost         chan error
	ended        chan struct{}
	// explained is closed once it has been lost for some cause. isTakenOver says that another subscriber has its session.
	explained   chan struct{}
	explaining  sync.Once
	isTakenOver atomic.Bool
}

func (s *subscriber) dial(ctx context.Context) (net.Conn, error) {
	switch at := addressOf(s.Broker); {
	case s.Broker.Scheme == "mqtt", s.Broker.Scheme == "tcp":
		return new(net.Dialer).DialContext(ctx, "tcp", at.String())
	case at.HasTLS:
		conn, err := s.BrokerTLS.Dial(ctx, new(net.Dialer), at.String())
		if bridge.IsUnverified(err) {
			err = refusal{fmt.Errorf("%w; give --broker-ca", err)}
		}
		return conn, err
	}
	return nil, refusal{fmt.Errorf("--broker has the form mqtt://HOST:1883 or mqtts://HOST:8883, not %q", s.Broker.Redacted())}
}

// connect prefers MQTT 5, in which a client can widen its window.
//
// A broker that stands still or restarts fails at that as an old one does. So it is taken for old only if it fails again just after it has answered 3.1.1.
func (s *subscriber) connect(ctx context.Context) (*connection, error) {
	c, err := s.connectBy(ctx, new(version5))
	lacks5 := errors.Is(err, errNoSession) && s.isOld
	if errors.Is(err, errNoSession) && !s.isOld && s.answersOld(ctx) {
		c, err = s.connectBy(ctx, new(version5))
		lacks5 = errors.Is(err, errNoSession)
	}
	if lacks5 {
		c, err = s.connectBy(ctx, new(version3))
	}
	if err == nil {
		s.isOld = lacks5
	} else if bridge.IsAlert(err) {
		err = refusal{fmt.Errorf("the broker refuses the connection; check --broker-cert: %w", err)}
	}
	return c, err
}

func (s *subscriber) connectBy(ctx context.Context, p protocol) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &connection{protocol: p, queue: newQueue(&s.intake), lost: make(chan error, 2), ended: make(chan struct{}), explained: make(chan struct{}),
		unusedFilter: unusedFilter(s.topics.subscribed[0])}
	_, isOld := p.(*version3)
	c.socket = newSocket(conn, c.queue)
	c.outdated = s.session.outdatedFilters(s.topics)
	c.backlog = backlog{filters: c.outdated, mayWithhold: isOld, drained: make(chan struct{})}
	c.mayOverlap, c.queue.marker.isWanted = make(chan struct{}), isOld && len(c.outdated) > 0
	if s.session.MayHaveGiven {
		c.queue.expectGivenTwins()
	}
	if s.session.HasOverlap {
		c.queue.expectTwins(c.outdated)
	}
	if s.host != nil {
		c.presence = newPresence(c, &s.Config)
		s.host.connect(c.publish)
	}
	hasSession, err := c.greet(ctx, c, &s.Config)
	if err != nil {
		if _ = c.socket.Close(); c.queue.close(false) {
			c.queue.forgetSession()
		}
		return nil, err
	}
	if s.poster.Reconnect(hasSession); !hasSession {
		if s.host == nil && s.session.Settled != nil {
			s.Log.Warn(errSessionLost.Error(), "client_id", s.ClientID)
			c.queue.record(s.ClientID, errSessionLost)
		}
		c.queue.forgetSession()
		s.session.write(c.queue.noteSaved(nil, true))
		s.session.unsettle()
		c.outdated = nil
		c.sendAcks(c.queue.dropMarker())
	} else if s.session.AwaitsResend {
		c.backlog.resentBy = time.Now().Add(resendTime)
	}
	s.session.awaitResend(isOld && s.host == nil)
	return c, nil
}

func (c *connection) lose(cause error) {
	c.explaining.Do(func() { close(c.explained) })
	select {
	case c.lost <- cause:
	default:
	}
}

// breakOff is lose for a connection that the broker has closed without a reason.
func (c *connection) breakOff(cause error) {
	c.lose(fmt.Errorf("%w; this also happens if another subscriber has the same --client-id", cause))
}

// end follows the connection's last message.
func (c *connection) end() {
	c.queue.close(true)
	close(c.ended)
}

// failure returns why the connection has ended.
func (c *connection) failure() error {
	select {
	case cause := <-c.lost:
		return cause
	case <-time.After(tick):
		return net.ErrClosed
	}
}

// receive takes a message from Paho.
func (c *connection) receive(m *message) {
	if c.presence != nil && m.packetID != 0 {
		// Sparkplug's session ends with its connection, so the broker never sends it again. It would only drop those behind a full window.
		c.writeAcks(m.packetID)
		m.packetID = 0
	}
	if c.presence != nil {
		c.presence.hear(m)
	}
	ackWait, isMarker := c.queue.timeMarker(m)
	if c.queue.add(m) {
		c.backlog.hear(m)
	}
	if isMarker {
		c.learnAckWait(ackWait)
	}
}

// leave takes no more messages. Sparkplug's edge nodes first get a moment to start storing theirs.
func (c *connection) leave() {
	if c.presence != nil {
		c.presence.resign()
		time.Sleep(bridge.RetryPause)
	}
	c.queue.close(false)
}

// withdraw ends the connection, and has the broker discard its will.
func (c *connection) withdraw(cause error) {
	c.lose(cause)
	c.write([]byte{packets.DISCONNECT << 4, 0})
	c.awaitEnd()
}

// write sends whole packets past Paho.
func (c *connection) write(whole []byte) {
	c.socket.Lock()
	defer c.socket.Unlock()
	_, _ = c.socket.Write(whole)
}

// disconnect closes a connection, and notes if it leaves no message in flight.
func (s *subscriber) disconnect(c *connection, allSaved bool) {
	if marker := c.queue.dropMarker(); marker != nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(closeTimeout))
		c.sendAcks(marker)
	}
	isClean := allSaved && s.session.AwaitsResend && time.Now().After(c.backlog.resentBy) && c.answers(context.Background(), closeTimeout)
	if c.close(); isClean && !c.queue.hasLeftAny() {
		s.session.awaitResend(false)
	}
}

// close ends the connection once the broker has read all acknowledgements, which closing with unread messages would not ensure.
func (c *connection) close() {
	_ = c.socket.SetDeadline(time.Now().Add(closeTimeout))
	if err := c.goodbye(); err != nil {
		_ = c.socket.Close()
	}
	c.awaitEnd()
}

func (c *connection) awaitEnd() {
	select {
	case <-c.ended:
	case <-time.After(closeTimeout):
		_ = c.socket.Close()
	}
}
