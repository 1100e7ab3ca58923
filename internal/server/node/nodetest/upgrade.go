package nodetest

import (
	"shoal/internal/server/node"
	"shoal/internal/values/version"
)

// Unfinalized starts a cluster at the last release's version, as if all nodes had just been upgraded.
func Unfinalized(config *node.Config) { config.FoundAt = version.Own().Oldest }

// Finalize raises the cluster to this release's version.
func (c *Cluster) Finalize(slot int) {
	c.t.Helper()
	c.Await(slot, "", "SELECT shoal.finalize_upgrade()")
}

// OfEarlierRelease starts a cluster at version 5, with its history in Pebble.
func OfEarlierRelease(config *node.Config) { config.FoundAt, config.Unmigrated = version.V6-1, true }

// Upgrade restarts slots that are down, and that stood for an earlier release, as this one.
func (c *Cluster) Upgrade(slots ...int) {
	c.t.Helper()
	for _, i := range slots {
		c.slots[i].config.Unmigrated = false
		c.Restart(i)
	}
}
