package mqtt

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"

	"github.com/eclipse/paho.golang/paho"
	paho3 "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"
)

// version3 is MQTT 3.1.1. The broker alone sets the window and the session's life, and
// sends its retained messages again with every connection.
type version3 struct {
	client paho3.Client
	c      *connection
}

// forgetful is a store for Paho, which would keep each message until it has acknowledged that itself. No client outlives its connection.
type forgetful struct{ paho3.Store }

func (forgetful) Put(string, packets.ControlPacket) {}

func (*version3) version() string { return "3.1.1" }

func (v *version3) greet(ctx context.Context, c *connection, config *Config) (hasSession bool, _ error) {
	const level = 4
	options := paho3.NewClientOptions().SetProtocolVersion(level).SetClientID(config.ClientID).SetCleanSession(c.presence != nil).
		SetAutoReconnect(false).SetAutoAckDisabled(true).SetStore(forgetful{paho3.NewMemoryStore()}).
		SetCustomOpenConnectionFn(func(*url.URL, paho3.ClientOptions) (net.Conn, error) { return c.socket, nil }).
		SetDefaultPublishHandler(func(_ paho3.Client, m paho3.Message) {
			c.receive(&message{topic: m.Topic(), payload: m.Payload(), retained: m.Retained(), packetID: m.MessageID(), isResent: m.Duplicate()})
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
		return reply.SessionPresent(), nil
	case packets.ErrRefusedIDRejected, packets.ErrRefusedBadUsernameOrPassword, packets.ErrRefusedNotAuthorised:
		return false, refusal{fmt.Errorf("the broker refuses the connection: %w", reply.Error())}
	}
	return false, fmt.Errorf("%w; %w", reply.Error(), errNoSession)
}

func (v *version3) subscribe(filters []string) ([]byte, error) {
	const failure = 0x80
	wanted := map[string]byte{}
	for _, filter := range filters {
		wanted[filter] = 1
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
