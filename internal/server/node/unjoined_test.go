package node_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/meta"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/durable"
	"shoal/internal/tests/tier"
)

func TestACopyFromBeforeJoiningIsReadyOnlyOnceItsReplicasAreBack(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3)
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT shoal.split('p', 'l' || n, 'd') FROM generate_series(1, 8) n"); err != nil {
		t.Fatal(err)
	}
	c.AwaitReplication()
	was, _ := c.Node(0).Meta().View().Node(3)
	c.Stop(2)
	c.RestoreFiles(2, diskBeforeJoining(t, was))
	c.Restart(2)
	c.Eventually(c.Node(2).Ready)

	// The next node of a rolling restart must be free to go.
	c.Crash(1)
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "INSERT INTO work_orders (plant, line, device, id) SELECT 'p', 'l' || n, 'e', 1 FROM generate_series(0, 8) n ON CONFLICT DO NOTHING")
		return err
	})
	if id := c.Node(2).ID(); id != was.ID {
		t.Errorf("the node came back as node %d", id)
	}
}

// A recovery removes a replacement whose registration was still in the survivor's log.
func TestAFolderThatWasRemovedBeforeItHeardOfJoiningJoinsAsANewNode(t *testing.T) {
	c := nodetest.Start(t, 3)
	slot := c.Add()
	was, _ := c.Node(slot).Meta().View().Node(4)
	c.Crash(slot)
	c.Eventually(func(ctx context.Context) error { return c.Node(0).Meta().SetNodeState(ctx, was.ID, meta.Removed) })
	c.RestoreFiles(slot, diskBeforeJoining(t, was))
	c.Restart(slot)
	if id := c.Node(slot).ID(); id != 5 {
		t.Errorf("it joined as node %d", id)
	}
}

func diskBeforeJoining(t *testing.T, was meta.Node) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	waiting, _ := json.Marshal(map[string]string{"Folder": was.Folder, "Place": was.Machine + " " + was.PeerAddress})
	if err := disk.MkdirAll("node", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := (durable.File{FS: disk, Path: "node/identity", Version: 1}).Write(waiting); err != nil {
		t.Fatal(err)
	}
	return disk
}
