package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/topology"
)

// The DROP holds its lock until the outage has refused its barrier.
func TestAWaitForALockDoesNotPutOffARefusal(t *testing.T) {
	c := nodetest.Start(t, 5)
	c.AwaitReplication()
	var voters []topology.NodeID
	c.Eventually(func(ctx context.Context) error {
		connection := c.Connect(0)
		if _, err := connection.Exec(ctx, "ALTER SYSTEM SET shoal.balancing = off"); err != nil {
			return err
		}
		return connection.QueryRow(ctx, "SELECT voters FROM shoal.ranges WHERE range_id = $1", topology.FirstDeviceRange).Scan(&voters)
	})
	dropper, writer := c.Connect(int(voters[0])-1), c.Connect(int(voters[0])-1)
	c.Crash(int(voters[1])-1, int(voters[2])-1)
	c.Eventually(func(ctx context.Context) error {
		_, err := dropper.Exec(ctx, "COMMENT ON TABLE equipment IS 'the catalog has a leader'")
		return err
	})
	c.Eventually(func(ctx context.Context) error {
		dropped := make(chan error)
		go func() {
			_, err := dropper.Exec(ctx, "DROP TABLE work_orders")
			dropped <- err
		}()
		time.Sleep(100 * time.Millisecond)
		var err error
		began := time.Now()
		stalled := nodetest.Stalled(func() {
			_, err = writer.Exec(ctx, "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1)")
		})
		took := time.Since(began)
		if dropErr := <-dropped; err == nil || dropErr == nil {
			t.Fatalf("without a majority, the INSERT gave %v, and the DROP %v", err, dropErr)
		}
		if took <= backend.RefusalLimit {
			return nil
		}
		late := fmt.Errorf("%w, after %v", err, took)
		if !stalled {
			t.Fatal(late)
		}
		return late
	})
}
