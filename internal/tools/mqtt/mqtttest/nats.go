package mqtttest

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	paho3 "github.com/eclipse/paho.mqtt.golang"
)

// NATS is a nats-server that speaks MQTT, and a publisher.
type NATS struct {
	Address   string
	t         testing.TB
	publisher paho3.Client
}

// StartNATS runs one until the test ends.
func StartNATS(t testing.TB, ackWait time.Duration) *NATS {
	t.Helper()
	n, dir := &NATS{t: t}, t.TempDir()
	config := filepath.Join(dir, "nats.conf")
	n.check(os.WriteFile(config, fmt.Appendf(nil, "server_name: n\nlisten: \"127.0.0.1:-1\"\njetstream {store_dir: %q}\nmqtt {listen: \"127.0.0.1:-1\", ack_wait: %q}\n", dir, ackWait), 0o600))
	server := exec.CommandContext(t.Context(), find(t, "nats-server"), "-c", config)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := server.StderrPipe()
	n.check(err)
	n.check(server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "Server is ready"); {
		if _, address, found := strings.Cut(lines.Text(), "mqtt://"); found {
			n.Address = address
		}
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()
	n.publisher = paho3.NewClient(paho3.NewClientOptions().AddBroker("tcp://" + n.Address).SetClientID("publisher").SetAutoReconnect(false))
	n.await(n.publisher.Connect())
	return n
}

// Send returns once the server has a message of QoS 1.
func (n *NATS) Send(topic, payload string) { n.await(n.publisher.Publish(topic, 1, false, payload)) }

func (n *NATS) await(reply paho3.Token) {
	reply.Wait()
	n.check(reply.Error())
}

func (n *NATS) check(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}
