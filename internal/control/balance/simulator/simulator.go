// Package simulator runs the balancer's policy against a model of a cluster, so that
// a change of policy can be tried on many shapes of traffic in seconds.
//
// The model keeps what makes balancing hard: leaders decide alone, from sampled
// spans and from node loads that are a second old, and steps take time. It leaves
// out Raft, queueing and faults other than a node's death. A run is a function of
// its Config, and uses one goroutine.
package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// Tick is the model's step of time.
	Tick = 250 * time.Millisecond
	// gossipTicks is how old the node loads are that leaders see.
	gossipTicks = 4
	// busyMemory is the time over which a machine's CPU is averaged.
	busyMemory = 20 * time.Second
	// mergeTicks is how often a cool range looks at its neighbour.
	mergeTicks = 20
	// recentBytesPerSensor is what a new replica needs before it serves.
	recentBytesPerSensor = 500
	copyBytesPerSecond   = 48 << 20
)

// Config describes a cluster and its fleet.
type Config struct {
	Seed         uint64
	Nodes, Zones int
	// Keepers is how many of the first nodes keep the clock.
	Keepers int
	Fleet   Fleet
	// Trace, if set, is told of each step as it starts.
	Trace func(time.Duration, policy.Step)
}

// Simulator is a modelled cluster.
type Simulator struct {
	Now time.Duration
	// Steps counts the steps taken, and BytesCopied the data that they sent.
	Steps       map[policy.Kind]int
	BytesCopied int64

	config   Config
	random   *rand.Rand
	nodes    []backend.NodeStatus
	ledgers  []policy.Ledger
	meanBusy []float64
	// views holds the nodes' recent loads, oldest first.
	views  []*policy.Cluster
	ranges []*modelRange
	lastID topology.RangeID
}

type modelRange struct {
	policy.Range
	planner *policy.Planner
	// step is under way until finishes.
	step     *policy.Step
	finishes time.Duration
	// merging is set while the range is lining up with its right neighbour.
	merging bool
	// ReadReplicas come after hotSince, and go after coolSince.
	hotSince, coolSince time.Duration
}

// New returns a cluster whose first three nodes hold the whole fleet in one range.
func New(config Config) *Simulator {
	s := &Simulator{
		Steps: map[policy.Kind]int{}, config: config, random: rand.New(rand.NewPCG(config.Seed, 0)),
		ledgers: make([]policy.Ledger, config.Nodes), meanBusy: make([]float64, config.Nodes), lastID: topology.FirstDeviceRange,
	}
	for i := range config.Nodes {
		node := topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i), Zone: fmt.Sprint(i % max(1, config.Zones))}
		s.nodes = append(s.nodes, backend.NodeStatus{Node: node, State: backend.NodeLive, Keeper: i < config.Keepers})
	}
	first := &topology.Range{ID: topology.FirstDeviceRange, Span: keys.Prefix(), Replicas: []topology.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}
	s.ranges = []*modelRange{s.newRange(first, 1)}
	return s
}

func (s *Simulator) newRange(described *topology.Range, leader topology.NodeID) *modelRange {
	runs := s.config.Fleet.deviceRuns(described.Span)
	r := &modelRange{planner: policy.NewPlanner(s.Now, s.random), hotSince: s.Now}
	r.Range = policy.Range{Range: described, Leader: leader, Settled: true, CaughtUp: true, DeviceRuns: func() []policy.Run { return runs }}
	for _, run := range runs {
		r.Sensors += run.Sensors
	}
	r.Bytes = r.Sensors * s.config.Fleet.BytesPerSensor
	return r
}

// Run lets the cluster work under steady traffic for a while.
func (s *Simulator) Run(duration time.Duration, traffic Traffic) {
	for end := s.Now + duration; s.Now < end; s.Now += Tick {
		for _, r := range slices.Clone(s.ranges) {
			if r.step != nil && r.finishes <= s.Now {
				s.finish(r)
			} else if r.step != nil {
				for _, party := range r.step.Parties() {
					s.ledgers[party.Node-1].Renew(s.Now, r.ID, party.Side)
				}
			}
		}
		s.measure(traffic)
		s.views = append(s.views[max(0, len(s.views)-gossipTicks):], policy.NewCluster(slices.Clone(s.nodes), true))
		for _, i := range s.random.Perm(len(s.ranges)) {
			s.decide(i, s.views[0])
		}
	}
}

// CutLines gives each line a range of its own for good, as an operator may. The cluster must be new.
func (s *Simulator) CutLines() {
	r := s.ranges[0]
	r.ManualStart, r.step = true, &policy.Step{Kind: policy.Split}
	for line := 1; line < s.config.Fleet.Lines; line++ {
		r.step.Cuts = append(r.step.Cuts, s.config.Fleet.Line(line).Start)
	}
	s.finish(r)
}

// Kill marks a node dead, and gives the ranges that it led to other voters.
func (s *Simulator) Kill(id topology.NodeID) {
	s.nodes[id-1].State = backend.NodeDead
	for _, r := range s.ranges {
		if r.Leader == id {
			r.Leader = r.Replicas[slices.IndexFunc(r.Replicas, func(m topology.Replica) bool { return m.Node != id })].Node
		}
	}
}

// Revive brings a dead node back.
func (s *Simulator) Revive(id topology.NodeID) { s.nodes[id-1].State = backend.NodeLive }

// Ranges returns the ranges in key order.
func (s *Simulator) Ranges() []*topology.Range {
	var ranges []*topology.Range
	for _, r := range s.ranges {
		ranges = append(ranges, r.Range.Range)
	}
	return ranges
}

// Nodes returns the nodes and their present loads.
func (s *Simulator) Nodes() []backend.NodeStatus { return s.nodes }

// Imbalance returns the busiest live node's CPU over the mean.
func (s *Simulator) Imbalance() float64 {
	var busiest, total, live float64
	for _, node := range s.nodes {
		if node.State == backend.NodeLive {
			busiest, total, live = max(busiest, node.CPUMillisPerSecond), total+node.CPUMillisPerSecond, live+1
		}
	}
	return busiest / (total / live)
}

func (s *Simulator) decide(i int, view *policy.Cluster) {
	r := s.ranges[i]
	if r.ReadLoad/float64(len(r.Replicas)) > view.SurgeLoad(1) {
		r.planner.Surge(s.Now)
	}
	s.follow(r)
	r.planner.Observe(s.Now, &r.Range, view)
	if r.step != nil {
		return
	}
	if step, ok := r.planner.Spread(s.Now, &r.Range, view); ok {
		s.start(r, step, view)
		return
	}
	for try := 0; try < policy.Tries && !r.merging; try++ {
		step, ok := r.planner.Next(s.Now, &r.Range, view)
		if !ok {
			break
		}
		s.start(r, step, view)
		if r.step != nil {
			return
		}
	}
	if i+1 == len(s.ranges) || s.ranges[i+1].step != nil || !r.merging && (r.planner.Held(s.Now) || s.random.IntN(mergeTicks) != 0) {
		return
	}
	next := s.ranges[i+1]
	left, leftReady := r.planner.Offer(s.Now, &r.Range, view)
	right, rightReady := next.planner.Offer(s.Now, &next.Range, view)
	step, ok := view.PlanMerge(left, right)
	r.merging = ok && (r.merging || leftReady && rightReady) && len(r.ReadReplicas)+len(next.ReadReplicas) == 0
	if r.merging {
		next.planner.Hold(s.Now)
		if step.Range == next.ID {
			r = next
		} else if step.Kind == policy.Merge {
			next.step, next.finishes = &step, s.Now+time.Hour // Locked until the merge removes it.
		}
		s.start(r, step, view)
	}
}

// follow models package follow for clients on every node: all of them come to follow a hot range.
func (s *Simulator) follow(r *modelRange) {
	const hotLoad, coolLoad, followAfter, coolAfter = 60, 30, 2 * Tick, 10 * time.Second
	if r.ReadLoad/float64(len(r.Replicas)) < hotLoad && len(r.ReadReplicas) == 0 {
		r.hotSince = s.Now
	}
	if r.ReadLoad > coolLoad {
		r.coolSince = s.Now
	}
	var readReplicas []topology.NodeID
	for _, node := range s.nodes {
		_, member := r.ReplicaOn(node.ID)
		if member || node.State != backend.NodeLive || s.Now-r.hotSince < followAfter || s.Now-r.coolSince > coolAfter {
			continue
		}
		readReplicas = append(readReplicas, node.ID)
		if !slices.Contains(r.ReadReplicas, node.ID) {
			s.Steps[policy.AddReadReplica]++
			s.BytesCopied += r.Sensors * recentBytesPerSensor
		}
	}
	r.ReadReplicas = readReplicas
}

func (s *Simulator) start(r *modelRange, step policy.Step, view *policy.Cluster) {
	parties := step.Parties()
	for i, party := range parties {
		if !s.ledgers[party.Node-1].Admit(s.Now, step.Claim, party.Side, s.nodes[party.Node-1].NodeLoad, view) {
			s.release(r, parties[:i], false)
			return
		}
	}
	var copied int64
	if step.Kind == policy.Move || step.Kind == policy.AddVoter {
		copied = r.Sensors*recentBytesPerSensor + r.Bytes
	}
	s.Steps[step.Kind]++
	if s.config.Trace != nil {
		s.config.Trace(s.Now, step)
	}
	s.BytesCopied += copied
	r.step, r.finishes = &step, s.Now+time.Duration(copied)*time.Second/copyBytesPerSecond
}

func (s *Simulator) release(r *modelRange, parties []policy.Party, taken bool) {
	for _, party := range parties {
		s.ledgers[party.Node-1].Release(s.Now, r.ID, party.Side, taken)
	}
}

func (s *Simulator) finish(r *modelRange) {
	step := r.step
	r.step = nil
	s.release(r, step.Parties(), true)
	i := slices.Index(s.ranges, r)
	changed := *r.Range.Range
	switch step.Kind {
	case policy.Split:
		var pieces []*modelRange
		for _, end := range append(step.Cuts, r.Span.End) {
			piece := changed
			piece.Span.End = end
			pieces = append(pieces, s.newRange(&piece, r.Leader))
			pieces[len(pieces)-1].planner = r.planner.Piece(s.Now)
			pieces[len(pieces)-1].ReadReplicas, pieces[len(pieces)-1].hotSince = r.ReadReplicas, r.hotSince
			s.lastID++
			changed.ID, changed.Span.Start = s.lastID, end
		}
		s.ranges = slices.Replace(s.ranges, i, i+1, pieces...)
	case policy.Merge:
		changed.Span.End = s.ranges[i+1].Span.End
		s.ranges = slices.Replace(s.ranges, i, i+2, s.newRange(&changed, r.Leader))
	case policy.TransferLeader:
		r.Leader = step.To
	default:
		changed.Replicas = slices.DeleteFunc(slices.Clone(changed.Replicas), func(m topology.Replica) bool {
			return m.Node == step.From || m.Node == step.To
		})
		if step.To != 0 {
			changed.Replicas = append(changed.Replicas, topology.Replica{ID: topology.ReplicaID(s.Now), Node: step.To})
		}
		s.checkPlacement(r.Range.Range, &changed, *step)
		r.Range.Range = &changed
		if r.Leader == step.From {
			r.Leader = step.To
			r.planner = policy.NewPlanner(s.Now, s.random)
		}
	}
}

// checkPlacement panics if a step between live nodes has left a range's voters on fewer machines or zones.
func (s *Simulator) checkPlacement(before, after *topology.Range, step policy.Step) {
	spread := func(r *topology.Range) (machines, zones map[string]bool) {
		machines, zones = map[string]bool{}, map[string]bool{}
		for _, m := range r.Replicas {
			if node := s.nodes[m.Node-1]; node.State == backend.NodeLive {
				machines[node.Machine], zones[node.Zone] = true, true
			}
		}
		return machines, zones
	}
	hadMachines, hadZones := spread(before)
	machines, zones := spread(after)
	if min(len(hadMachines), backend.WantedVoters) > len(machines) || min(len(hadZones), backend.WantedVoters) > len(zones) {
		panic(fmt.Sprintf("BUG: %+v took the voters %v to %v", step, before.Replicas, after.Replicas))
	}
}

// Age adds history to every sensor.
func (s *Simulator) Age(bytesPerSensor int64) {
	s.config.Fleet.BytesPerSensor += bytesPerSensor
	for _, r := range s.ranges {
		r.Bytes += r.Sensors * bytesPerSensor
	}
}
