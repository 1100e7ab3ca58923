package node_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func TestAPausedMajorityAcknowledgesNoWriteAfterARecoveryWithoutIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c, lost := nodetest.Start(t, 3), []topology.NodeID{1, 2}
	c.Stop(0)
	c.Stop(1)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(ctx context.Context) error {
		_, err := recovery.Send(ctx, network, c.Node(2).Addresses().Peer, recovery.Order{Lost: lost, Apply: true})
		return err
	})
	// This leaves the two serving as a pause would: they have yet to dial the survivor.
	c.Stop(2)
	c.Restart(0)
	c.Restart(1)
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)"
	c.Await(0, "", insert)
	connection := c.Connect(0)
	c.Restart(2)
	c.Node(0).NoteAbsence()
	// On a crowded machine, the survivor may rightly pass for silent.
	began := time.Now()
	if _, err := connection.Exec(t.Context(), insert); err == nil && time.Since(began) < node.ReturnTimeout {
		t.Error("a lost node has acknowledged a write")
	}
}
