package mqtt

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session/state"
)

const (
	// sessionSecs is how long the broker is asked to keep messages for a subscriber that is away.
	sessionSecs = 30 * 24 * 3600
	// window is how many messages the broker may send before the first is acknowledged. It must cover a post's time.
	window = 20_000
)

// version5 is MQTT 5.
type version5 struct {
	client *paho.Client
	socket *socket
	log    *slog.Logger
}

// unacknowledged is Paho's session, but leaves acknowledgements to the connection. Paho's own way of doing so searches
// all messages in flight for each one, and writes each acknowledgement by itself: see journal/mqtt.md.
type unacknowledged struct{ *state.State }

func (unacknowledged) Ack(*packets.Publish) error { return nil }

// isPassing reports whether a refusal speaks of the broker's state, and not of a setting.
func isPassing(reason byte) bool {
	return slices.Contains([]byte{packets.ConnackServerUnavailable, packets.ConnackServerBusy, packets.ConnackQuotaExceeded, packets.ConnackUseAnotherServer, packets.ConnackConnectionRateExceeded}, reason)
}

func (*version5) version() string { return "5" }

func (v *version5) greet(ctx context.Context, c *connection, config *Config) (hasSession bool, _ error) {
	v.socket, v.log, v.client = c.socket, config.Log, paho.NewClient(paho.ClientConfig{
		Conn: c.socket, Session: unacknowledged{state.NewInMemory()},
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(got paho.PublishReceived) (bool, error) {
			c.receive(&message{topic: got.Packet.Topic, payload: got.Packet.Payload, retained: got.Packet.Retain, packetID: got.Packet.PacketID, isResent: got.Packet.Duplicate()})
			return true, nil
		}},
		OnClientError: c.breakOff,
		OnServerDisconnect: func(d *paho.Disconnect) {
			c.isTakenOver.Store(d.ReasonCode == packets.DisconnectSessionTakenOver)
			c.lose(fmt.Errorf("the broker closed it: %s", d.Packet().Reason()))
		},
	})
	user := config.Broker.User
	password, hasPassword := user.Password()
	request := &paho.Connect{ClientID: config.ClientID, KeepAlive: keepAliveSecs, Username: user.Username(), UsernameFlag: user != nil, Password: []byte(password), PasswordFlag: hasPassword,
		Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(sessionSecs)), ReceiveMaximum: new(uint16(window))}}
	if c.presence != nil {
		// Sparkplug forbids a session that outlives its connection.
		request.CleanStart, request.Properties.SessionExpiryInterval = true, nil
		request.WillMessage = &paho.WillMessage{Topic: c.presence.topic, Payload: c.presence.state(false), QoS: 1, Retain: true}
	}
	reply, err := v.client.Connect(ctx, request)
	if err != nil && reply != nil && reply.ReasonCode > packets.ConnackUnsupportedProtocolVersion {
		if err = fmt.Errorf("the broker refuses the connection: %s", (&packets.Connack{ReasonCode: reply.ReasonCode}).Reason()); isPassing(reply.ReasonCode) {
			return false, err
		}
		return false, refusal{err}
	} else if err != nil {
		return false, fmt.Errorf("%w; %w", err, errNoSession)
	}
	if granted := reply.Properties; c.presence == nil && granted != nil && granted.SessionExpiryInterval != nil {
		switch secs := *granted.SessionExpiryInterval; {
		case secs == 0 && !config.AllowsQoS0:
			return false, refusal{errors.New("the broker keeps no session, and so no message while this command is away; let it, or give --allow-qos-0")}
		case secs < sessionSecs:
			config.Log.Warn("the broker ends the session, and drops its messages, if this command is away for longer than its limit", "limit", time.Duration(secs)*time.Second)
		}
	}
	go func() {
		<-v.client.Done()
		c.end()
	}()
	return reply.SessionPresent, nil
}

func (v *version5) subscribe(filters []string) ([]byte, error) {
	request := &paho.Subscribe{}
	for _, filter := range filters {
		// Retained messages come only with a subscription that is new.
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: filter, QoS: 1, RetainHandling: 1})
	}
	reply, err := v.client.Subscribe(context.Background(), request)
	if err != nil && reply != nil && !slices.ContainsFunc(reply.Reasons, isPassing) {
		return nil, refusal{fmt.Errorf("the broker refuses the subscription to %q: %w", filters, err)}
	} else if err != nil {
		return nil, err
	}
	return reply.Reasons, nil
}

func (v *version5) unsubscribe(filters []string) error {
	// A broker may refuse for want of the right to a filter, and then sends nothing for it either.
	if reply, err := v.client.Unsubscribe(context.Background(), &paho.Unsubscribe{Topics: filters}); reply == nil {
		return err
	}
	return nil
}

func (v *version5) publish(p *paho.Publish) {
	if reply, err := v.client.Publish(context.Background(), p); err != nil && reply != nil {
		v.log.Error("the broker refuses a message of the host", "topic", p.Topic, "error", err)
	}
}

func (v *version5) goodbye() error {
	_, err := (&packets.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage, Properties: &packets.Properties{}}).WriteTo(v.socket)
	return err
}
