package node

import (
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// members implements transport.Members from the node's View.
type members struct {
	node   *Node
	folder string
	joined uint64
}

func (m members) Eras() transport.Eras {
	view := m.node.meta.View()
	return transport.Eras{Folder: m.folder, Joined: m.joined, Era: max(m.joined, view.Era), ClusterVersion: view.Catalog.ClusterVersion, Revision: view.Revision}
}

func (m members) Removed(id topology.NodeID) bool {
	peer, _ := m.node.meta.View().Node(id)
	return peer.State == meta.Removed
}

func (m members) FolderOf(id topology.NodeID) string {
	peer, _ := m.node.meta.View().Node(id)
	return peer.Folder
}

func (m members) Disowned(id topology.NodeID, said transport.Eras) bool {
	return m.node.meta.View().Disowns(id, said.Folder, said.Joined)
}
