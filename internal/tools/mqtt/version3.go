package mqtt

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/eclipse/paho.golang/paho"
	paho3 "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
)

// protocolLevel is how a greeting names 3.1.1.
const protocolLevel = 4

// version3 is MQTT 3.1.1. The broker alone sets the window and the session's life, and
// sends its retained messages again with every connection.
type version3 struct {
	client paho3.Client
	c      *connection
	// read counts the messages of QoS 1. hasEmptied says that the queue with which the connection began has ended.
	read       atomic.Int64
	hasEmptied atomic.Bool
	watched    sync.Once
}

// forgetful is a store for Paho, which would keep each message until it has acknowledged that itself. No client outlives its connection.
// It counts the messages as they are read, since Paho lets a reply overtake them on their way to the handler.
type forgetful struct {
	paho3.Store
	read *atomic.Int64
}

func (f forgetful) Put(key string, packet packets.ControlPacket) {
	if _, isMessage := packet.(*packets.PublishPacket); isMessage && strings.HasPrefix(key, "i.") {
		f.read.Add(1)
	}
}

// answersOld reports whether the broker gives any answer to a greeting of 3.1.1. It leaves the session alone, whose messages would start to come.
func (s *subscriber) answersOld(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.dial(ctx)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	password, hasPassword := s.Broker.User.Password()
	greeting := packets.ConnectPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: protocolLevel,
		CleanSession: true, ClientIdentifier: "shoal-" + digest(s.ClientID, "probe"), Keepalive: keepAliveSecs,
		Username: s.Broker.User.Username(), UsernameFlag: s.Broker.User != nil, Password: []byte(password), PasswordFlag: hasPassword}
	var first [1]byte
	if err = greeting.Write(conn); err == nil {
		_, err = conn.Read(first[:])
	}
	_ = packets.NewControlPacket(packets.Disconnect).Write(conn) // It only spares the broker's log a complaint.
	return err == nil && first[0]>>4 == packets.Connack
}

func (*version3) version() string { return "3.1.1" }

func (v *version3) greet(ctx context.Context, c *connection, config *Config) (hasSession bool, _ error) {
	options := paho3.NewClientOptions().SetProtocolVersion(protocolLevel).SetClientID(config.ClientID).SetCleanSession(c.presence != nil).
		SetAutoReconnect(false).SetAutoAckDisabled(true).SetStore(forgetful{paho3.NewMemoryStore(), &v.read}).
		SetCustomOpenConnectionFn(func(*url.URL, paho3.ClientOptions) (net.Conn, error) { return c.socket, nil }).
		SetDefaultPublishHandler(func(_ paho3.Client, m paho3.Message) {
			c.receive(&message{topic: m.Topic(), payload: m.Payload(), retained: m.Retained(), mayBeQueued: m.Qos() > 0 && !v.hasEmptied.Load(),
				packetID: m.MessageID(), isResent: m.Duplicate()})
		}).
		SetConnectionLostHandler(func(_ paho3.Client, err error) { c.breakOff(err) })
	options.Servers, options.KeepAlive = []*url.URL{config.Broker}, keepAliveSecs
	if c.presence != nil {
		options.SetBinaryWill(c.presence.topic, c.presence.state(false), 1, true)
	}
	v.c, v.client = c, paho3.NewClient(options)
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	reply, _ := v.client.Connect().(*paho3.ConnectToken)
	switch reply.Wait(); reply.ReturnCode() {
	case packets.Accepted:
		// Paho reports no loss of a socket that was closed on this side.
		go func() {
			<-c.socket.closed
			c.end()
		}()
		v.hasEmptied.Store(!reply.SessionPresent())
		return reply.SessionPresent(), nil
	case packets.ErrRefusedIDRejected, packets.ErrRefusedBadUsernameOrPassword, packets.ErrRefusedNotAuthorised:
		return false, refusal{fmt.Errorf("the broker refuses the connection: %w", reply.Error())}
	}
	return false, fmt.Errorf("%w; %w", reply.Error(), errNoSession)
}

// watchQueue looks briefly for the end of the queue, which is a silence while the broker answers and has nothing in flight.
func (v *version3) watchQueue() {
	for tries := 2; tries > 0 && !v.hasEmptied.Load(); tries-- {
		acknowledged := v.c.acknowledged.Load()
		v.hasEmptied.Store(v.c.answersAround(context.Background(), fillTime/2) && v.read.Load() == acknowledged)
	}
}

func (v *version3) subscribe(filters []string) ([]byte, error) {
	if v.c.queue.hasSavedAny() {
		v.watched.Do(v.watchQueue)
	}
	return v.subscribeAtOnce(filters, 1)
}

func (v *version3) subscribeAtOnce(filters []string, qos byte) ([]byte, error) {
	const failure = 0x80
	wanted := map[string]byte{}
	for _, filter := range filters {
		wanted[filter] = qos
	}
	reply, _ := v.client.SubscribeMultiple(wanted, nil).(*paho3.SubscribeToken)
	if err := v.await(reply); err != nil {
		return nil, err
	}
	for filter, granted := range reply.Result() {
		if granted == failure {
			return nil, refusal{fmt.Errorf("the broker refuses the subscription to %q", filter)}
		}
	}
	return slices.Collect(maps.Values(reply.Result())), nil
}

func (v *version3) unsubscribe(filters []string) error {
	return v.await(v.client.Unsubscribe(filters...))
}

func (v *version3) await(reply paho3.Token) error {
	select {
	case <-reply.Done():
		return reply.Error()
	case <-v.c.ended:
		return net.ErrClosed
	}
}

func (v *version3) publish(p *paho.Publish) {
	_ = v.await(v.client.Publish(p.Topic, p.QoS, p.Retain, p.Payload))
}

func (v *version3) goodbye() error {
	if v.c.presence != nil {
		// A DISCONNECT would discard the will.
		return v.c.socket.Close()
	}
	return packets.NewControlPacket(packets.Disconnect).Write(v.c.socket)
}
