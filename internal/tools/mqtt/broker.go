package mqtt

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session/state"
)

const (
	connectTimeout = 10 * time.Second
	keepAliveSecs  = 15
	// sessionSecs is how long the broker is asked to keep messages for a subscriber that is away.
	sessionSecs = 30 * 24 * 3600
	// window is how many messages the broker may send before the first is acknowledged. It must cover a post's time.
	window = 20_000
)

// refusal is the broker's answer that it will not do what was asked, as opposed to a failure to reach it.
type refusal struct{ error }

// connection is one to the broker, and all that it has brought.
type connection struct {
	client *paho.Client
	socket *socket
	queue  *queue
	// host is nil unless the format is Sparkplug.
	host *sparkplugHost
	lost chan error
}

// socket buffers reads, and stops them while the queue is full. Paho locks it around each packet that it writes.
type socket struct {
	net.Conn
	sync.Mutex
	reader *bufio.Reader
	queue  *queue
	closed chan struct{}
	once   sync.Once
}

func (s *socket) Read(into []byte) (int, error) {
	if s.reader.Buffered() == 0 {
		s.queue.awaitRoom(s.closed)
	}
	return s.reader.Read(into)
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

// unacknowledged is Paho's session, but leaves acknowledgements to the connection. Paho's own way of doing so searches
// all messages in flight for each one, and writes each acknowledgement by itself: see journal/mqtt.md.
type unacknowledged struct{ *state.State }

func (unacknowledged) Ack(*packets.Publish) error { return nil }

func (s *subscriber) dial(ctx context.Context) (net.Conn, error) {
	switch s.Broker.Scheme {
	case "mqtt", "tcp":
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(s.Broker.Hostname(), cmp.Or(s.Broker.Port(), "1883")))
	case "mqtts", "ssl", "tls":
		conn, err := (&tls.Dialer{Config: s.BrokerTLS}).DialContext(ctx, "tcp", net.JoinHostPort(s.Broker.Hostname(), cmp.Or(s.Broker.Port(), "8883")))
		if isUnverified(err) {
			err = refusal{fmt.Errorf("%w; give --broker-ca", err)}
		}
		return conn, err
	}
	return nil, refusal{fmt.Errorf("--broker has the form mqtt://HOST:1883 or mqtts://HOST:8883, not %q", s.Broker.Redacted())}
}

func (s *subscriber) connect(ctx context.Context) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &connection{queue: newQueue(), lost: make(chan error, 2)}
	c.socket = &socket{Conn: conn, reader: bufio.NewReaderSize(conn, 256<<10), queue: c.queue, closed: make(chan struct{})}
	c.client = paho.NewClient(paho.ClientConfig{
		Conn: c.socket, Session: unacknowledged{state.NewInMemory()},
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(got paho.PublishReceived) (bool, error) {
			c.queue.add(&message{topic: got.Packet.Topic, payload: got.Packet.Payload, retained: got.Packet.Retain}, got.Packet.PacketID)
			return true, nil
		}},
		OnClientError: func(err error) {
			c.lose(fmt.Errorf("%w; this also happens if another subscriber has the same --client-id", err))
		},
		OnServerDisconnect: func(d *paho.Disconnect) { c.lose(fmt.Errorf("the broker closed it: %s", d.Packet().Reason())) },
	})
	password, hasPassword := s.Broker.User.Password()
	request := &paho.Connect{ClientID: s.ClientID, KeepAlive: keepAliveSecs, Username: s.Broker.User.Username(), UsernameFlag: s.Broker.User != nil, Password: []byte(password), PasswordFlag: hasPassword,
		Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(sessionSecs)), ReceiveMaximum: new(uint16(window))}}
	switch s.Format {
	case "json":
		c.queue.format = &jsonFormat{Config: &s.Config, topics: s.topics}
	case "line":
		c.queue.format = &lineFormat{topics: s.topics, precision: s.Precision}
	default:
		// Sparkplug forbids a session that outlives its connection.
		c.host = newSparkplugHost(&s.Config, c.publish)
		c.queue.format, request.CleanStart, request.Properties.SessionExpiryInterval = c.host, true, nil
		request.WillMessage = &paho.WillMessage{Topic: c.host.stateTopic, Payload: c.host.state(false), QoS: 1, Retain: true}
	}
	if reply, err := c.client.Connect(ctx, request); reply != nil && err != nil {
		return nil, refusal{fmt.Errorf("the broker refuses the connection: %s", (&packets.Connack{ReasonCode: reply.ReasonCode}).Reason())}
	} else if err != nil {
		return nil, fmt.Errorf("%w; the broker must speak MQTT 5, and mqtts:// is for one with TLS", err)
	}
	go func() {
		<-c.client.Done()
		c.queue.close()
	}()
	// A session that goes on sends its messages at once, and the reply only after them. So they are saved meanwhile.
	go s.subscribe(c)
	return c, nil
}

func (s *subscriber) subscribe(c *connection) {
	request, filters := &paho.Subscribe{}, s.topics.filters
	// A broker may send a message once for each filter that it fits.
	if c.host != nil && !slices.ContainsFunc(filters, func(filter string) bool {
		_, fits := wildLevels(strings.Split(filter, "/"), strings.Split(c.host.stateTopic, "/"))
		return fits
	}) {
		filters = append(slices.Clone(filters), c.host.stateTopic)
	}
	for _, filter := range filters {
		// Retained messages come only with a subscription that is new.
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: filter, QoS: 1, RetainHandling: 1})
	}
	reply, err := c.client.Subscribe(context.Background(), request)
	if err != nil {
		if reply != nil {
			err = refusal{fmt.Errorf("the broker refuses the subscription to %q: %w", filters, err)}
		}
		c.lose(err)
		_ = c.socket.Close()
		return
	}
	if c.host != nil {
		c.host.announce()
	}
	s.hasWorked.Store(true)
	s.Log.Info("subscribed", "broker", s.Broker.Redacted(), "client_id", s.ClientID, "topics", filters)
}

func (c *connection) lose(cause error) {
	select {
	case c.lost <- cause:
	default:
	}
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

func (c *connection) publish(p *paho.Publish) {
	// If this fails, so has the connection.
	_, _ = c.client.Publish(context.Background(), p)
}

// acknowledge tells the broker, in one write, that some messages are saved. If that fails, it sends them again.
func (c *connection) acknowledge(packetIDs []uint16) {
	var acks []byte
	for _, id := range packetIDs {
		acks = append(acks, packets.PUBACK<<4, 2, byte(id>>8), byte(id))
	}
	c.socket.Lock()
	defer c.socket.Unlock()
	_, _ = c.socket.Write(acks)
}

// leave takes no more messages. Sparkplug's edge nodes first get a moment to start storing theirs.
func (c *connection) leave() {
	if c.host != nil {
		c.host.resign()
		time.Sleep(retryPause)
	}
	c.queue.close()
}

// close ends the connection once the broker has read all acknowledgements, which closing with unread messages would not ensure.
func (c *connection) close() {
	_ = c.socket.SetDeadline(time.Now().Add(2 * time.Second))
	goodbye := packets.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage, Properties: &packets.Properties{}}
	if _, err := goodbye.WriteTo(c.socket); err != nil {
		_ = c.socket.Close()
	}
	select {
	case <-c.client.Done():
	case <-time.After(2 * time.Second):
		_ = c.socket.Close()
	}
}
