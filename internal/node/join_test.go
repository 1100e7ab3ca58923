package node_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/meta"
	"shoal/internal/node/nodetest"
	"shoal/internal/topology"
	"shoal/internal/transport"
)

func TestCrowdJoinsThroughOneNodeAtTheFirstTry(t *testing.T) {
	c := nodetest.Start(t, 1)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	ids := make([]topology.NodeID, 300)
	var crowd sync.WaitGroup
	for i := range ids {
		crowd.Go(func() {
			self := meta.Node{Folder: fmt.Sprint("folder", i)}
			admission, err := meta.Join(t.Context(), network, c.Node(0).Addresses().Peer, self, vfs.NewMem(), "view")
			if ids[i] = admission.Node; err != nil {
				t.Error(err)
			}
		})
	}
	crowd.Wait()
	slices.Sort(ids)
	for i, id := range ids {
		if int(id) != i+2 {
			t.Fatalf("the crowd got ids %v", ids)
		}
	}
}
