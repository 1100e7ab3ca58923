package mqtttest

import (
	"io"
	"net"
	"sync"
)

// Link is a way to the broker that can fail.
type Link struct {
	Address string

	mu      sync.Mutex
	open    []net.Conn
	isMuted bool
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
		_, _ = io.Copy(client, broker)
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
