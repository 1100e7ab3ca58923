package node

import (
	"cmp"
	"sync"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// members implements transport.Members from the node's View.
type members struct {
	node   *Node
	folder string
	joined uint64

	mu sync.Mutex
	// revoked is as of the View of that revision.
	revoked  map[pki.Fingerprint]transport.Revocation
	revision uint64
}

func (m *members) Eras() transport.Eras {
	view := m.node.meta.View()
	return transport.Eras{Folder: m.folder, Joined: m.joined, Era: max(m.joined, view.Era), ClusterVersion: view.Catalog.ClusterVersion, Revision: view.Revision}
}

func (m *members) Removed(id topology.NodeID) bool {
	peer, _ := m.node.meta.View().Node(id)
	return peer.State == meta.Removed
}

func (m *members) FolderOf(id topology.NodeID) string {
	peer, _ := m.node.meta.View().Node(id)
	return peer.Folder
}

func (m *members) Disowned(id topology.NodeID, said transport.Eras) bool {
	return m.node.meta.View().Disowns(id, said.Folder, said.Joined)
}

func (m *members) Revocation(key pki.Fingerprint) transport.Revocation {
	m.mu.Lock()
	defer m.mu.Unlock()
	if view := m.node.meta.View(); view.Revision != m.revision {
		known := m.revoked
		m.revoked, m.revision = map[pki.Fingerprint]transport.Revocation{}, view.Revision
		for key, owner := range view.RevokedKeys() {
			m.revoked[key] = cmp.Or(known[key], transport.Revocation{Owner: owner, Learned: time.Now()})
		}
	}
	return m.revoked[key]
}
