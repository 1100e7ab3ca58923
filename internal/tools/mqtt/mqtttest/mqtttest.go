// Package mqtttest runs a real Mosquitto for a test, and connects clients to it.
package mqtttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/system/loopback"
)

// Broker is a Mosquitto that keeps its sessions on disk.
type Broker struct {
	// Address has a loopback host of the broker's own, so that nothing takes its port while it is down.
	Address string
	t       testing.TB
	config  string
	process *exec.Cmd
}

// Start runs a broker until the test ends. Each of settings is a further line of its configuration.
func Start(t testing.TB, settings ...string) *Broker {
	t.Helper()
	host, dir := loopback.Host(t), t.TempDir()
	b := &Broker{Address: host + ":7400", t: t, config: filepath.Join(dir, "mosquitto.conf")}
	self, err := user.Current()
	b.check(err)
	b.check(os.WriteFile(b.config, fmt.Appendf(nil, "listener 7400 %s\nuser %s\nallow_anonymous true\nmax_queued_messages 0\nset_tcp_nodelay true\npersistence true\npersistence_location %s/\nlog_type error\n%s\n",
		host, self.Username, dir, strings.Join(settings, "\n")), 0o600))
	t.Cleanup(b.Stop)
	b.Restart()
	return b
}

func (b *Broker) check(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// Stop ends the broker cleanly, if it runs.
func (b *Broker) Stop() {
	if b.process != nil {
		_ = b.process.Process.Signal(syscall.SIGTERM)
		_, b.process = b.process.Wait(), nil
	}
}

// find returns the path of a broker's program.
func find(t testing.TB, name string) string {
	program, err := exec.LookPath(name)
	if err != nil {
		program = "/usr/sbin/" + name
	}
	if _, err := os.Stat(program); err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is missing; .ci/install-clients installs it", name)
	}
	return program
}

// Restart starts a broker that was stopped.
func (b *Broker) Restart() {
	b.t.Helper()
	process := exec.Command(find(b.t, "mosquitto"), "-c", b.config)
	process.Stderr = b.t.Output()
	b.check(process.Start())
	b.process = process
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", b.Address); err == nil || time.Now().After(deadline) {
			b.check(err)
			b.check(conn.Close())
			return
		}
	}
}

// Client is a publisher, which may also subscribe.
type Client struct {
	*paho.Client
	// Received has the messages of its subscriptions.
	Received chan *paho.Publish
	broker   *Broker
}

// Connect returns a client that is subscribed to some filters. Its will may be nil.
func (b *Broker) Connect(will *paho.WillMessage, filters ...string) *Client {
	b.t.Helper()
	conn, err := net.Dial("tcp", b.Address)
	b.check(err)
	b.t.Cleanup(func() { _ = conn.Close() })
	c := &Client{Received: make(chan *paho.Publish, 1000), broker: b}
	c.Client = paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), PacketTimeout: time.Minute,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(got paho.PublishReceived) (bool, error) {
			c.Received <- got.Packet
			return true, nil
		}}})
	_, err = c.Connect(b.t.Context(), &paho.Connect{ClientID: fmt.Sprint("test", rand.Int()), CleanStart: true, WillMessage: will})
	b.check(err)
	for _, filter := range filters {
		_, err = c.Subscribe(b.t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1}}})
		b.check(err)
	}
	return c
}

// Send publishes with QoS 1, and returns once the broker has the message.
func (c *Client) Send(topic, payload string) {
	c.broker.t.Helper()
	_, err := c.Publish(c.broker.t.Context(), &paho.Publish{Topic: topic, Payload: []byte(payload), QoS: 1})
	c.broker.check(err)
}
