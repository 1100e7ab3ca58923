package node_test

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/values/topology"
)

func TestARemovedNodesFolderCannotJoinAgain(t *testing.T) {
	c := nodetest.Start(t, 1)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	seed := c.Node(0).Addresses().Peer
	self := meta.Node{Folder: "f", Node: topology.Node{PeerAddress: strings.Replace(seed, ":", ":0", 1)}}
	admission, err := meta.Join(t.Context(), network, seed, self, vfs.NewMem(), "view")
	if err == nil {
		err = c.Node(0).Meta().SetNodeState(t.Context(), admission.Node, meta.Removed)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := meta.Join(t.Context(), network, seed, self, vfs.NewMem(), "view"); err == nil || !strings.Contains(err.Error(), "has been removed") {
		t.Errorf("joining again gave %v", err)
	}
}

func TestCrowdJoinsThroughOneNodeAtTheFirstTry(t *testing.T) {
	c := nodetest.Start(t, 1)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	seed, ids := c.Node(0).Addresses().Peer, make([]topology.NodeID, 300)
	var crowd sync.WaitGroup
	for i := range ids {
		crowd.Go(func() {
			// No node starts, so each gives another spelling of the seed's address as its own.
			self := meta.Node{Folder: strings.Repeat("f", i+1), Node: topology.Node{PeerAddress: strings.Replace(seed, ":", ":0", 1)}}
			disk := vfs.NewMem()
			admission, err := meta.Join(t.Context(), network, seed, self, disk, "view")
			// The crowd shares one process, where a dial can lack the CPU for all its time. That asks the seed nothing.
			for dial := new(net.OpError); errors.As(err, &dial) && dial.Op == "dial" && dial.Timeout(); {
				admission, err = meta.Join(t.Context(), network, seed, self, disk, "view")
			}
			ids[i] = admission.Node
			if err != nil {
				t.Error(err)
			} else if view, err := disk.Stat("view"); err != nil || view.Size() < int64(i) {
				t.Errorf("node %d saved no view that holds it: %v", admission.Node, err)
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

func TestANodeThatLostItsViewGetsAnotherWhileClientsWaitForIt(t *testing.T) {
	const last = 6 // It has no replica of the meta range.
	c := nodetest.Start(t, last)
	c.AwaitReplication()
	c.Add()
	version := c.Node(0).Meta().Catalog().Version
	c.Stop(last)
	disk := c.CopyDisk(last)
	if err := disk.Remove(disk.PathJoin("node", "view")); err != nil {
		t.Fatal(err)
	}
	c.RollBackVolume(last, disk)
	c.SetFaults(last, fault.Plan{Isolate: true})
	c.Restart(last)
	time.AfterFunc(200*time.Millisecond, func() { c.SetFaults(last, fault.Plan{}) })
	var err error
	for range 5 {
		_, err = c.Node(last).Meta().CatalogAt(t.Context(), max(version, 1))
		if err == nil {
			return
		}
	}
	t.Error(err)
}
