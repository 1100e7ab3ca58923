package choose

import (
	"cmp"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// lackingFor is how long a server that lacked its copy of a range is not asked for it.
const lackingFor = time.Second

// holders returns the servers whose copies of a key the node should read.
func (v *View) holders(key keys.Key) []topology.NodeID {
	routes := &v.servers.Load().routes
	all := routes.of(routes.Holders, key)
	return all[:min(len(all), usualServers)]
}

// keeps reports whether the node is a server of a key.
func (v *View) keeps(key keys.Key) bool {
	routes := &v.servers.Load().routes
	return routes.Keeps != nil && routes.Keeps(routes.Shares.Of(key))
}

// stands reports whether local is a copy that the node keeps as a server.
func (v *View) stands(local *replica.Local) bool {
	if local == nil {
		return false
	}
	_, isMember := local.Range.ReplicaOn(v.Node)
	return !isMember && v.keeps(local.Range.Span.Start)
}

// passesOn reports whether a read goes to a server that finds the range itself. Otherwise the voters of a hot range would get the reads
// of all other shares' servers until its own have loaded. A read that was passed on twice goes no further, whatever the tables say.
func (v *View) passesOn(r *Read) bool {
	routes := &v.servers.Load().routes
	share := routes.Shares.Of(r.key())
	return share < len(routes.Loading) && routes.Loading[share] && !r.Direct && r.Query.Depth < 2
}

// holder returns the server whose copy a read should ask, or 0 if it should ask the replicas.
// It is hedged only among those, or a hundred nodes' hedges would bury the voters that the copies wait for.
func (v *View) holder(r *Read) topology.NodeID {
	described := r.Plan.Next.Entry.Range
	if described == nil || r.Query.Heavy {
		return 0
	}
	var prompt, avoided topology.NodeID
	usable, prompts := 0, uint64(0)
	// A server that lacks a range of its own share may have all of a hot spot's reads to pass on, so it spreads them.
	spreads := r.Forwarded && v.keeps(r.key())
	for i, holder := range v.holders(r.key()) {
		if v.lacks(described, i, r.Now) || !v.mayRead(r, holder) {
			continue
		}
		if usable++; v.Peers.Of(holder).Avoided(r.Now) || v.Peers.Full(holder, r.Now, false) {
			avoided = cmp.Or(avoided, holder)
		} else if prompts++; prompt == 0 || spreads && v.Random()%prompts == prompts-1 {
			prompt = holder
		}
	}
	if usable > 0 {
		r.MostHedges = min(r.MostHedges, r.Hedges+usable-1)
	}
	return cmp.Or(prompt, avoided)
}

// sparesVoters reports whether a server that was lately cut off should keep a read from the voters. Its links to the holders
// are only slow to come back, and all its zone's servers would dial the hot range's voters in the same second.
func (v *View) sparesVoters(key keys.Key, now time.Duration) bool {
	if !v.servers.Load().routes.Rests {
		return false
	}
	entry, found := v.Directory.Lookup(key)
	for nth := range v.holders(key) {
		if found && !votes(v.Node, entry.Range) && !v.lacks(entry.Range, nth, now) {
			return true
		}
	}
	return false
}

// lacks reports whether a range's nth holder has lately said that it has no copy.
func (v *View) lacks(described *topology.Range, nth int, now time.Duration) bool {
	return now < time.Duration(v.Range(described).lackingUntil[nth].Load())
}

// NoteLacking takes a node's word that it has nothing to serve a key from.
func (v *View) NoteLacking(node topology.NodeID, key keys.Key, now time.Duration) {
	if entry, found := v.Directory.Lookup(key); found {
		for i, holder := range v.holders(key) {
			if holder == node {
				v.Range(entry.Range).lackingUntil[i].Store(int64(now + lackingFor))
			}
		}
	}
	v.Peers.Avoid(node, now)
}
