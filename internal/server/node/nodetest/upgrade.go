package nodetest

import (
	"time"

	"shoal/internal/server/node"
	"shoal/internal/values/version"
)

// Unfinalized starts a cluster at the last release's version, as if all nodes had just been upgraded.
func Unfinalized(config *node.Config) { config.FoundAt = version.Own().Oldest }

// AtVersion6 starts a cluster at the version that release 0.5.0 left, as if all nodes had stopped and been upgraded.
func AtVersion6(config *node.Config) { config.FoundAt = version.V6 }

// Finalize raises the cluster to this release's version.
func (c *Cluster) Finalize(slot int) {
	c.t.Helper()
	c.Await(slot, "", "SELECT shoal.finalize_upgrade()")
}

// OfEarlierRelease starts a cluster at version 5, with its history in Pebble.
func OfEarlierRelease(config *node.Config) {
	config.FoundAt, config.Unmigrated, config.Segments.Step = version.V5, true, time.Hour
}

// AddUpgraded is Add for a node of this release, in a cluster that began as an earlier one.
func (c *Cluster) AddUpgraded() int {
	c.t.Helper()
	c.adjust = append(c.adjust, upgrade)
	return c.Add()
}

func upgrade(config *node.Config) { config.Unmigrated, config.Segments.Step = false, 0 }

// Upgrade restarts slots that are down, and that stood for an earlier release, as this one.
func (c *Cluster) Upgrade(slots ...int) {
	c.t.Helper()
	for _, i := range slots {
		upgrade(&c.slots[i].config)
		// No such release leaves a life behind.
		c.slots[i].config.MachineMemory = nil
		c.Restart(i)
	}
}
