package meta

import (
	"slices"

	"shoal/internal/network/pki"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// maxKeys bounds the keys that are kept of a node, whose certificate may be renewed daily.
const maxKeys = 16

// Key returns the node's newest key, or "" if none is recorded.
func (n Node) Key() pki.Fingerprint {
	if len(n.Keys) == 0 {
		return ""
	}
	return n.Keys[len(n.Keys)-1]
}

// AsOf returns the node without what a cluster of the given version cannot store.
func (n Node) AsOf(cluster version.Cluster) Node {
	if cluster < version.V8 {
		n.Keys = nil
	}
	return n
}

// withKeys returns a node's keys after it has registered some.
func withKeys(known, registered []pki.Fingerprint) []pki.Fingerprint {
	earlier := slices.DeleteFunc(slices.Clone(known), func(key pki.Fingerprint) bool { return slices.Contains(registered, key) })
	return keepLast(append(earlier, registered...), maxKeys)
}

// RevokedKeys returns the keys that have left the cluster, each with a node that had it. Those are all
// that a removed node has had, and that no member uses. A member whose key is not recorded may use any.
func (v *View) RevokedKeys() map[pki.Fingerprint]topology.NodeID {
	revoked := map[pki.Fingerprint]topology.NodeID{}
	for i := range v.Nodes {
		if node := &v.Nodes[i]; node.State == Removed {
			for _, key := range node.Keys {
				revoked[key] = node.ID
			}
		}
	}
	for i := 0; i < len(v.Nodes) && len(revoked) > 0; i++ {
		switch node := &v.Nodes[i]; {
		case node.State == Removed:
		case node.Key() == "":
			return nil
		default:
			delete(revoked, node.Key())
		}
	}
	return revoked
}

// KeySharers returns the members that keep a key of the given node from being revoked.
func (v *View) KeySharers(id topology.NodeID) (sharers []topology.NodeID) {
	leaving, _ := v.Node(id)
	for _, node := range v.Nodes {
		if node.State != Removed && (node.Key() == "" || slices.Contains(leaving.Keys, node.Key())) {
			sharers = append(sharers, node.ID)
		}
	}
	return sharers
}
