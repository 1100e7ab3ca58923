package mqtt

import (
	"context"
	"fmt"
	"net"
	"net/url"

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

func (*version3) version() string { return "3.1.1" }

func (v *version3) greet(ctx context.Context, c *connection, config *Config) error {
	const level = 4
	options := paho3.NewClientOptions().SetProtocolVersion(level).SetClientID(config.ClientID).SetCleanSession(c.host != nil).
		SetAutoReconnect(false).SetAutoAckDisabled(true).
		SetCustomOpenConnectionFn(func(*url.URL, paho3.ClientOptions) (net.Conn, error) { return c.socket, nil }).
		SetDefaultPublishHandler(func(_ paho3.Client, m paho3.Message) {
			c.queue.add(&message{topic: m.Topic(), payload: m.Payload(), retained: m.Retained()}, m.MessageID())
		}).
		SetConnectionLostHandler(func(_ paho3.Client, err error) { c.breakOff(err) })
	options.Servers, options.KeepAlive = []*url.URL{config.Broker}, keepAliveSecs
	if c.host != nil {
		options.SetBinaryWill(c.host.stateTopic, c.host.state(false), 1, true)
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
		return nil
	case packets.ErrRefusedIDRejected, packets.ErrRefusedBadUsernameOrPassword, packets.ErrRefusedNotAuthorised:
		return refusal{fmt.Errorf("the broker refuses the connection: %w", reply.Error())}
	}
	return fmt.Errorf("%w; %w", reply.Error(), errNoSession)
}

func (v *version3) subscribe(filters []string) error {
	const failure = 0x80
	wanted := map[string]byte{}
	for _, filter := range filters {
		wanted[filter] = 1
	}
	reply, _ := v.client.SubscribeMultiple(wanted, nil).(*paho3.SubscribeToken)
	if err := v.await(reply); err != nil {
		return err
	}
	for filter, granted := range reply.Result() {
		if granted == failure {
			return refusal{fmt.Errorf("the broker refuses the subscription to %q", filter)}
		}
	}
	return nil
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
	if v.c.host != nil {
		// A DISCONNECT would discard the will.
		return v.c.socket.Close()
	}
	return packets.NewControlPacket(packets.Disconnect).Write(v.c.socket)
}
