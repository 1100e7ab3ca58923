package transport

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
