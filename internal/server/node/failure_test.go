package node_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/topology"
)

// Otherwise they would go on leading, and being asked, until the next save.
func TestReplicasStopAsSoonAsTheirStoreFails(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	n := cluster.Node(0)
	// A command of a newer format fails the store, as damage does.
	n.Host().LookupID(topology.FirstDeviceRange).Data.Apply(1, []byte{0xff, 1})
	status, err := n.Host().Status(t.Context())
	if err != nil || len(status.Ranges) > 0 || n.Host().Failure() == nil {
		t.Errorf("%d replicas still run, with errors %v and %v", len(status.Ranges), err, n.Host().Failure())
	}
	if _, err := cluster.Connect(0).Exec(t.Context(), "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)"); err != nil {
		t.Errorf("the node does not pass on a write: %v", err)
	}
	cluster.Crash(0)
}
