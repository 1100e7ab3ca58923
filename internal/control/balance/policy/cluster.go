package policy

import (
	"math/rand/v2"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// leastFairShare keeps a quiet cluster still. It is several times the cost of
	// keeping one more replica up to date.
	leastFairShare = 8.0
	// LeastSampledLoad is the load below which no rule looks at a range's samples.
	LeastSampledLoad = leastFairShare / 2
	// maxCandidates bounds the nodes weighed for one placement, so that leaders in a
	// large cluster do not all pick the same one.
	maxCandidates = 16
	maxWitnesses  = 6
	// More than one silent node for every outageShare live ones is an outage.
	outageShare = 8
)

// Cluster is the nodes as one of them sees them. It is immutable.
type Cluster struct {
	Balancing bool
	nodes     map[topology.NodeID]*backend.NodeStatus
	live      []*backend.NodeStatus
	// pool is those of them that are given voters, and core the part over which data is evened out.
	pool, core []*backend.NodeStatus
	machines   int
	zones      int
	// cells is nil in a cluster that is all one cell. cellWeights are means over the pool, cellSizes count its nodes,
	// and cellRoom the roomy ones.
	cells                            map[topology.NodeID]Cell
	cellWeights, cellSizes, cellRoom map[Cell]int64
	// unfit holds the nodes that a pool leaves out whatever its size.
	unfit map[topology.NodeID]bool
	// inUse holds the machines that are in the pool, or have a replica or a role.
	inUse map[string]bool
	// outage means that the pool has lost so many nodes, as with a zone, that its cells say nothing of where data belongs.
	outage bool
	// loading is that of isLoading.
	loading bool
	// cpu and work are means over the part of the pool that is in use. weight is what each
	// node would hold if all data were on as few as it needs.
	cpu, work, weight float64
	// busy is the MachineBusy of a quiet machine.
	busy float64
	// stolen is the MachineStolen of the middle one.
	stolen float64
	// rangeWeight is the mean over the ranges.
	rangeWeight float64
	// shunned nodes have lately failed to take a replica.
	shunned map[topology.NodeID]bool
}

// NewCluster summarises the nodes, which it keeps.
func NewCluster(nodes []backend.NodeStatus, balancing bool) *Cluster {
	c := &Cluster{Balancing: balancing, nodes: make(map[topology.NodeID]*backend.NodeStatus, len(nodes))}
	var staying []backend.NodeStatus
	zones := map[string]bool{}
	for i := range nodes {
		node := &nodes[i]
		c.nodes[node.ID] = node
		if !isLeaving(node) {
			staying, zones[node.Zone] = append(staying, *node), true
		}
		if node.State == backend.NodeLive {
			c.live = append(c.live, node)
		}
	}
	c.machines, c.zones = backend.SpreadMachines(staying), len(zones)
	c.cells, c.cellWeights, c.cellSizes, c.cellRoom = AssignCells(nodes), map[Cell]int64{}, map[Cell]int64{}, map[Cell]int64{}
	c.busy = quantile(c.live, quietQuantile, func(node *backend.NodeStatus) float64 { return node.MachineBusy })
	c.stolen = quantile(c.live, 0.5, func(node *backend.NodeStatus) float64 { return node.MachineStolen })
	unfit := unfitNodes(nodes, c.cells)
	needed, cells := measureNeed(c.live, c.busy), orderCells(c.live, c.cells, unfit)
	c.pool, c.core = choosePool(c.live, cells, needed.forLoad, poolSlack), choosePool(c.live, cells, needed.forData, 1)
	if len(c.pool) < len(c.live) {
		c.unfit = unfit
	}
	c.inUse = map[string]bool{}
	for _, node := range c.pool {
		c.inUse[node.Machine] = true
	}
	for _, node := range c.live {
		c.inUse[node.Machine] = c.inUse[node.Machine] || node.Keeper || node.Hub || node.Replicas > 0
	}
	c.outage = c.cells != nil && countSilent(nodes, c.live) > max(len(c.live)/outageShare, 2)
	c.loading = isLoading(c.live)
	ranges, holders, forData := 0, 0.0, float64(len(c.core))
	for _, node := range c.live {
		ranges += node.Leaders
		c.weight += float64(node.Weight) / forData
		if holdsData(node) {
			holders++
		}
	}
	count := min(max(holders, forData), float64(len(c.pool)))
	for _, node := range c.pool {
		c.cellSizes[c.cells[node.ID]]++
		if c.isRoomy(node) {
			c.cellRoom[c.cells[node.ID]]++
		}
	}
	for _, node := range c.pool {
		in := c.cells[node.ID]
		c.cellWeights[in] += node.Weight / c.cellSizes[in]
		c.cpu += node.CPUMillisPerSecond / count
		c.work += node.WorkMillisPerSecond / count
	}
	c.rangeWeight = c.weight * forData / float64(backend.WantedVoters*max(ranges, 1))
	return c
}

// countSilent leaves out the dead whose machines are up. Those have usually been replaced, and stay listed until they are drained.
func countSilent(nodes []backend.NodeStatus, live []*backend.NodeStatus) (silent int) {
	up := map[string]bool{}
	for _, node := range live {
		up[node.Machine] = true
	}
	for i := range nodes {
		if node := &nodes[i]; node.State == backend.NodeSuspect || node.State == backend.NodeDead && !up[node.Machine] {
			silent++
		}
	}
	return silent
}

// WithWork returns the cluster with its mean work raised to what some nodes have just
// reported. When all load rises at once, gossip is too slow to show that no range stands out.
func (c *Cluster) WithWork(work float64) *Cluster {
	raised := *c
	raised.work = max(c.work, work)
	return &raised
}

// Shunning returns the cluster with some nodes given no voters, unless a repair has no other choice.
func (c *Cluster) Shunning(nodes map[topology.NodeID]bool) *Cluster {
	wary := *c
	wary.shunned = nodes
	return &wary
}

// Witnesses draws a few nodes of the pool that hold no replica of a range.
func (c *Cluster) Witnesses(r *topology.Range, random *rand.Rand) []topology.NodeID {
	outsiders := c.outsiders(r)
	var ids []topology.NodeID
	for _, i := range random.Perm(len(outsiders))[:min(len(outsiders), maxWitnesses)] {
		ids = append(ids, outsiders[i].ID)
	}
	return ids
}

func (c *Cluster) outsiders(r *topology.Range) []*backend.NodeStatus {
	return slices.DeleteFunc(slices.Clone(c.pool), func(node *backend.NodeStatus) bool {
		_, member := r.ReplicaOn(node.ID)
		return member
	})
}

func isLeaving(node *backend.NodeStatus) bool {
	return node.State != backend.NodeLive && node.State != backend.NodeSuspect
}

// node returns a node's status. One that is not known yet is taken as suspect.
func (c *Cluster) node(id topology.NodeID) *backend.NodeStatus {
	if node := c.nodes[id]; node != nil {
		return node
	}
	return &backend.NodeStatus{Node: topology.Node{ID: id}, State: backend.NodeSuspect}
}

// fairShare is the most load that one replica should put on its node. Moves can
// even out pieces of that size, and cannot even out larger ones.
func (c *Cluster) fairShare() float64 {
	// In a large cluster that is mostly idle, the mean would spread any load absurdly thin.
	return max(min(max(2*float64(len(c.pool)), leastFairShare), 5*leastFairShare), c.work/2)
}

// SurgeLoad is the load of one replica that is too much to wait and see, on a node with
// so many cores.
func (c *Cluster) SurgeLoad(cores int) float64 { return max(1.5*c.fairShare(), 50*float64(cores)) }

// workTolerance is how far above the mean a node's work may be.
func (c *Cluster) workTolerance() float64 { return max(2*leastFairShare, 0.15*c.cpu) }

// WantedVoters is how many voters a range should have.
func (c *Cluster) WantedVoters(id topology.RangeID) int { return backend.VotersFor(id, c.machines) }

// inZone counts the nodes among ids that are in a zone.
func (c *Cluster) inZone(zone string, ids []topology.NodeID) int {
	count := 0
	for _, id := range ids {
		if c.node(id).Zone == zone {
			count++
		}
	}
	return count
}

// SharesMachine reports whether a node is on the machine of any of the others.
func (c *Cluster) SharesMachine(id topology.NodeID, others []topology.NodeID) bool {
	return slices.ContainsFunc(others, func(other topology.NodeID) bool {
		return c.node(other).Machine == c.node(id).Machine
	})
}

// placeVoter picks a node with room for a voter that replaces the one on from, or is an extra
// one if from is 0. It keeps machines apart, then zones, then takes the lowest cost among
// the nodes that are allowed. It leaves the pool only for what that lacks.
func (c *Cluster) placeVoter(r *Range, from topology.NodeID, random *rand.Rand, cost func(*backend.NodeStatus) float64, allowed func(*backend.NodeStatus) bool) *backend.NodeStatus {
	staying := slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool { return id == from })
	mostInZone, needed := len(staying), from == 0 || isLeaving(c.node(from)) || c.SharesMachine(from, staying)
	if !needed {
		mostInZone = c.inZone(c.node(from).Zone, staying)
	}
	candidates, fewestInZone := c.bestZones(c.pool, r, from, staying, mostInZone)
	if len(c.pool) < len(c.live) && (fewestInZone > 0 || needed && len(candidates) == 0) {
		if outside, inZone := c.bestZones(c.live, r, from, staying, mostInZone); inZone < fewestInZone || needed && len(candidates) == 0 {
			candidates = outside
		}
	}
	return cheapest(slices.DeleteFunc(candidates, func(node *backend.NodeStatus) bool { return !allowed(node) }), random, cost)
}

// bestZones returns those of some nodes that can take a voter, and whose zones have the fewest of the others.
func (c *Cluster) bestZones(among []*backend.NodeStatus, r *Range, from topology.NodeID, staying []topology.NodeID, fewestInZone int) (candidates []*backend.NodeStatus, _ int) {
	for _, node := range among {
		if node.ID == from || c.shunned[node.ID] || c.SharesMachine(node.ID, staying) || !c.HasRoom(node.ID, r) {
			continue
		}
		inZone := c.inZone(node.Zone, staying)
		if inZone < fewestInZone {
			candidates, fewestInZone = candidates[:0], inZone
		}
		if inZone == fewestInZone {
			candidates = append(candidates, node)
		}
	}
	return candidates, fewestInZone
}

func anywhere(*backend.NodeStatus) bool { return true }

// cheapest returns a cheap one of the candidates, or nil if there is none. Costs are
// blurred a little, so that near-equals are picked about equally often.
func cheapest(candidates []*backend.NodeStatus, random *rand.Rand, cost func(*backend.NodeStatus) float64) *backend.NodeStatus {
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var best *backend.NodeStatus
	var bestCost float64
	for _, node := range candidates[:min(len(candidates), maxCandidates)] {
		if blurred := cost(node) * (1 + 0.1*random.Float64()); best == nil || blurred < bestCost {
			best, bestCost = node, blurred
		}
	}
	return best
}

// costliest returns the one of some nodes with the highest cost. There must be one.
func (c *Cluster) costliest(ids []topology.NodeID, cost func(*backend.NodeStatus) float64) *backend.NodeStatus {
	worst := c.node(ids[0])
	for _, id := range ids[1:] {
		if node := c.node(id); cost(node) > cost(worst) {
			worst = node
		}
	}
	return worst
}

func byWeight(node *backend.NodeStatus) float64  { return float64(node.Weight) }
func byLeaders(node *backend.NodeStatus) float64 { return float64(node.Leaders) }
