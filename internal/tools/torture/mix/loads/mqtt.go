package loads

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	mqtt "github.com/eclipse/paho.mqtt.golang"

	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const (
	brokerPort = "10890"
	// The broker has the room that mqtt.md asks for. It keeps its user, as a change would untie it from this program.
	brokerConfig = "listener " + brokerPort + " 127.0.0.1\nallow_anonymous true\nuser root\nmax_queued_messages 0\nmax_inflight_messages 20000\n"
)

// mosquitto is a real broker, whose messages have QoS 1.
type mosquitto struct {
	*traffic.Run
	client mqtt.Client
}

func newMQTT(r *traffic.Run) *traffic.Work {
	return (&brokerage{Run: r, broker: &mosquitto{Run: r}, table: "published"}).work()
}

func (m *mosquitto) start(ctx context.Context) error {
	if err := runner.CheckIsolated("a broker"); err != nil {
		return err
	}
	config := filepath.Join(m.Dir, "torture-broker.conf")
	if err := os.WriteFile(config, []byte(brokerConfig), 0o600); err != nil {
		return err
	}
	if _, err := m.Spawn("broker", exec.Command("mosquitto", "-c", config)); err != nil {
		return err
	}
	m.client = mqtt.NewClient(mqtt.NewClientOptions().AddBroker("tcp://127.0.0.1:" + brokerPort).SetAutoReconnect(false))
	return traffic.Retry(ctx, func() error { return awaited(m.client.Connect()) })
}

func (m *mosquitto) subscriber(_ context.Context, format string) []string {
	return []string{"mqtt", "--broker", "mqtt://127.0.0.1:" + brokerPort, "--topic", format + "/{plant}/{line}/{device}",
		"--state-dir", filepath.Join(m.Dir, "torture-subscribers")}
}

func (*mosquitto) hasSettled(context.Context, string) bool { return true }

func (m *mosquitto) send(_ context.Context, _ int, format, key, body string) error {
	return awaited(m.client.Publish(format+"/"+key, 1, false, body))
}

func awaited(token mqtt.Token) error {
	if !token.WaitTimeout(traffic.Patience) {
		return errors.New("the broker does not answer")
	}
	return token.Error()
}
