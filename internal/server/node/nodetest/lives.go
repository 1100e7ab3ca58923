package nodetest

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/system/loopback"
	"shoal/internal/values/topology"
)

// Vouch does what shoal vouch does for some slots that are up.
func (c *Cluster) Vouch(slots ...int) {
	c.t.Helper()
	var ids []topology.NodeID
	for _, i := range slots {
		ids = append(ids, c.Node(i).ID())
	}
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: c.slots[slots[0]].config.Logger})
	defer network.Close()
	c.Eventually(func(ctx context.Context) error {
		_, err := recovery.Vouch(ctx, network, c.Node(slots[0]).Addresses().Peer, ids)
		return err
	})
}

// Silence has the peer port of a slot that is down neither take nor refuse connections, like a machine that is off.
func (c *Cluster) Silence(i int) (end func()) {
	c.t.Helper()
	address := netip.MustParseAddrPort(c.slots[i].config.Listen.Peer)
	loopback.AwaitClosed(c.t, address.String())
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	c.check(err)
	c.check(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	c.check(unix.Bind(socket, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	// Linux ignores those who dial a socket whose queue is full. A peer may be the one to fill it.
	c.check(unix.Listen(socket, 0))
	if first, err := (&net.Dialer{Timeout: time.Second}).DialContext(c.t.Context(), "tcp", address.String()); err == nil {
		c.check(first.Close())
	}
	return func() { c.check(unix.Close(socket)) }
}
