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
