package transport

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/topology"
)

// slowListener ends Accept before it gives its port back, as a real one does.
type slowListener struct {
	net.Listener
	closing chan struct{}
	closed  atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	close(l.closing)
	time.Sleep(time.Second)
	l.closed.Store(true)
	return nil
}

func TestThePortIsFreeOnceCloseReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, listener := New(Config{Logger: slog.New(slog.DiscardHandler)}), &slowListener{closing: make(chan struct{})}
		network.Listen(listener)
		synctest.Wait()
		network.Close()
		if !listener.closed.Load() {
			t.Error("a node that starts again now finds its port in use")
			time.Sleep(time.Second)
		}
	})
}

// A node whose start has failed has nothing to resolve with.
func TestATransportThatNeverListenedResolvesNothingAsItCloses(t *testing.T) {
	n := newNetwork(t)
	early := New(Config{
		Identity: Identity{n.cluster, 1, ""}, TLS: n.keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler),
		Resolve: func(topology.NodeID) string {
			t.Error("an address was looked up")
			return ""
		},
	})
	if err := early.Send(2, kindOther, nil); err != nil {
		t.Fatal(err)
	}
	early.Close()
}
