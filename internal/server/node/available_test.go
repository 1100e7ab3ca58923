package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

func TestANodeStaysAvailableBesideARangeThatHasLostTwoVoters(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 5, func(config *node.Config) { config.DeadAfter = time.Hour })
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	var voters []int
	c.Eventually(func(context.Context) error {
		voters = nil
		for slot := range 5 {
			if c.Node(slot).Admin().Host.LookupID(topology.FirstDeviceRange) != nil {
				voters = append(voters, slot)
			}
		}
		if len(voters) != 3 {
			return errors.New("the range is moving")
		}
		return nil
	})
	c.Kill(voters[1:]...)
	left := c.Node(voters[0])
	c.Eventually(func(ctx context.Context) error {
		if left.Ready(ctx) == nil {
			return errors.New("it is ready for the next restart")
		}
		return left.Available(ctx)
	})
}
