package recovery

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// silentNode returns a way to a node 2 that keeps its connections, and answers no call.
func silentNode(t *testing.T) (caller *transport.Transport, address string) {
	t.Parallel()
	credentials, err := pki.Init(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	start := func(id topology.NodeID) (*transport.Transport, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		node := transport.New(transport.Config{
			Identity: transport.Identity{Cluster: "test", Node: id, Address: listener.Addr().String()}, TLS: credentials.PeerTLS(),
			Logger: slog.New(slog.DiscardHandler), Resolve: func(topology.NodeID) string { return address },
		})
		for _, kind := range []transport.Kind{kindOrder, kindSalvage, kindRunning} {
			node.Handle(kind, func(transport.Message) {})
		}
		node.Listen(listener)
		t.Cleanup(node.Close)
		return node, listener.Addr().String()
	}
	_, address = start(2)
	caller, _ = start(1)
	return caller, address
}

// expectGivenUp runs a call that would otherwise end only with its context.
func expectGivenUp(t *testing.T, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	if err := call(ctx); ctx.Err() != nil || !errors.Is(err, transport.ErrLost) && !errors.Is(err, transport.ErrNotSent) {
		t.Errorf("the call gave %v", err)
	}
}

func TestAnOrderEndsWhenTheNodeThatTookItFallsSilent(t *testing.T) {
	tier.Long(t)
	caller, address := silentNode(t)
	expectGivenUp(t, func(ctx context.Context) error {
		_, err := Send(ctx, caller, address, Order{})
		return err
	})
}

func TestASalvageEndsWhenItsSurvivorFallsSilent(t *testing.T) {
	tier.Long(t)
	caller, _ := silentNode(t)
	described := &topology.Range{ID: topology.FirstDeviceRange, Span: keys.Span{Start: keys.FirstDevice, End: keys.Max}}
	survivor, donor := Copy{Range: described, Node: 2}, Copy{Range: described, Node: 1, Complete: true}
	expectGivenUp(t, func(ctx context.Context) error {
		return service{transport: caller}.reviveRange(ctx, survivor, []Copy{survivor, donor}, nil, new(Plan))
	})
}
