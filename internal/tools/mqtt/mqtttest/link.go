package mqtttest

import (
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/eclipse/paho.golang/packets"
)

// Link is a way to the broker that can fail.
type Link struct {
	Address string

	mu      sync.Mutex
	open    []net.Conn
	isMuted bool
	// SaysTakenOver has it tell a client of MQTT 5 that this is why the broker has hung up. Mosquitto does so itself only in its later releases.
	SaysTakenOver atomic.Bool
}

// Link returns one that lasts until the test ends, to the broker or to a front of it.
func (b *Broker) Link(to string) *Link {
	l := new(Link)
	l.Address = b.front(func(client net.Conn) {
		defer client.Close()
		broker, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer broker.Close()
		l.mu.Lock()
		l.open = append(l.open, client, broker)
		l.mu.Unlock()
		go func() {
			_, _ = io.Copy(mutable{l, broker}, client)
			_ = broker.(*net.TCPConn).CloseWrite()
		}()
		if _, _ = io.Copy(client, broker); l.SaysTakenOver.Load() {
			_, _ = client.Write([]byte{packets.DISCONNECT << 4, 1, packets.DisconnectSessionTakenOver})
		}
	})
	return l
}

type mutable struct {
	link *Link
	to   io.Writer
}

func (m mutable) Write(data []byte) (int, error) {
	m.link.mu.Lock()
	defer m.link.mu.Unlock()
	if m.link.isMuted {
		return len(data), nil
	}
	return m.to.Write(data)
}

// Mute drops what clients send, until the next Cut.
func (l *Link) Mute() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isMuted = true
}

// Cut ends the connections that are open. New ones pass.
func (l *Link) Cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.open {
		_ = conn.Close()
	}
	l.open, l.isMuted = nil, false
}
