package mqtt

import (
	"bytes"
	"encoding/json"

	"shoal/internal/tools/bridge"
)

// The roster lets a run mark as stale the sensors that the one before it left alive. It is written before the lines that it knows of are posted.
// One file lists the nodes, and each node has a file for its metrics, which seldom change.

const rosterFile = "nodes"

type listedNode struct {
	Group, ID string
	// Newest is no earlier than any of its statuses. IsStale says that the cluster has saved that of all its sensors.
	Newest          int64
	IsStale, IsDead bool `json:",omitzero"`
}

type listedDevice struct {
	Aliases map[uint64]string
	Sensors map[string]edgeSensor
}

// rosterState is how far the roster and the cluster have followed a node.
type rosterState struct {
	file string
	// hasChanged says that the file is out of date.
	hasChanged bool
	// posted and saved are its newest time as of when it was last stale with all its lines posted, and saved.
	posted, saved int64
}

// roster returns the files that have changed. allSaved is said of all batches but the last that was taken, and allTaken says that no other waits.
func (h *sparkplugHost) roster(allSaved, allTaken bool) map[string][]byte {
	files, nodes := map[string][]byte{}, map[string]listedNode{}
	for _, node := range h.nodes {
		newest := max(node.heardAt, node.markedAt)
		if allSaved {
			node.saved = node.posted
		}
		if allTaken && node.isStale && h.holding[node] == nil {
			node.posted = newest
		}
		if node.file == "" {
			node.file = "node-" + digest(node.topic(""))
		}
		nodes[node.file] = listedNode{node.group, node.id, newest, node.isStale && node.saved == newest, node.isDead}
		if node.hasChanged {
			files[node.file], node.hasChanged = node.listDevices(), false
		}
	}
	if list, _ := json.Marshal(nodes); !bytes.Equal(list, h.lastRoster) {
		files[rosterFile], h.lastRoster = list, list
	}
	return files
}

func (n *edgeNode) listDevices() []byte {
	devices := map[string]listedDevice{}
	for id, device := range n.devices {
		devices[id] = listedDevice{device.aliases, map[string]edgeSensor{}}
		for name, s := range device.sensors {
			devices[id].Sensors[name] = *s
		}
	}
	list, _ := json.Marshal(devices)
	return list
}

// recall takes over the nodes of the last run. Any of them may have died since.
func (h *sparkplugHost) recall(from *session, t *topics, out *bridge.Batch) {
	var nodes map[string]listedNode
	if from.lock == nil || !from.isSameCluster || !from.read(rosterFile, &nodes) {
		return
	}
	for file, listed := range nodes {
		var devices map[string]listedDevice
		if !fitsAny(t.wanted, (&edgeNode{group: listed.Group, id: listed.ID}).topic("+")+"/#") || !from.read(file, &devices) {
			continue
		}
		node := h.device(listed.Group, listed.ID, "").node
		node.heardAt, node.isDead = listed.Newest, listed.IsDead
		for id, known := range devices {
			device := h.device(listed.Group, listed.ID, id)
			device.aliases, device.isDead = known.Aliases, listed.IsDead
			for name, kept := range known.Sensors {
				s := h.sensor(device, name)
				if s.DataType, s.InBirth, s.IsSaved, s.statusAt = kept.DataType, kept.InBirth, kept.IsSaved, listed.Newest; listed.IsStale && s.IsSaved {
					s.status = staleStatus
				}
			}
		}
		h.buryNode(out, node)
		node.doubt()
	}
}
