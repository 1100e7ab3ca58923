package mqtttest

import (
	"bufio"
	"io"
	"net"
	"strings"
	"sync/atomic"
)

// Old returns the address of a front for the broker that speaks only MQTT 3.1.1. It gives a client of MQTT 5 an answer, which may be empty, and hangs up.
func (b *Broker) Old(answer string) string {
	return b.front(func(client net.Conn) { b.relayOld(client, answer) })
}

// Answering returns the address of a front that gives each client an answer, and nothing more.
func (b *Broker) Answering(answer string) string {
	return b.front(func(client net.Conn) {
		defer client.Close()
		_, _ = io.WriteString(client, answer)
		_, _ = io.Copy(io.Discard, client)
	})
}

// FailingOnce returns the address of a front that hangs up on its first client, as a broker that restarts does.
func (b *Broker) FailingOnce() string {
	var hasFailed atomic.Bool
	return b.front(func(client net.Conn) {
		defer client.Close()
		if hasFailed.Swap(true) {
			b.relay(client, client)
		}
	})
}

func (b *Broker) front(serve func(client net.Conn)) (address string) {
	host, _, _ := net.SplitHostPort(b.Address)
	listener, err := net.Listen("tcp", host+":0")
	b.check(err)
	b.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String()
}

func (b *Broker) relayOld(client net.Conn, answer string) {
	defer client.Close()
	in := bufio.NewReader(client)
	if head, _ := in.Peek(12); !strings.Contains(string(head), "MQTT\x04") {
		_, _ = io.WriteString(client, answer)
		return
	}
	b.relay(client, in)
}

func (b *Broker) relay(client net.Conn, in io.Reader) {
	broker, err := net.Dial("tcp", b.Address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(broker, in)
		_ = broker.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(client, broker)
	_ = broker.Close()
}
