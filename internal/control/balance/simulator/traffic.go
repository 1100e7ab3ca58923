package simulator

import (
	"fmt"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/router/rangeload"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	linesPerPlant = 8
	devicesPerRun = 250
	// samplesPerRange is about what a leader gathers from its replicas in one tick.
	samplesPerRange = 96
	// noise is the relative error of a measured load.
	noise = 0.1
)

// Fleet is lines of equal size, numbered from 0.
type Fleet struct {
	Lines, DevicesPerLine, SensorsPerDevice int
	// BytesPerSensor is the history that a new voter must copy.
	BytesPerSensor int64
}

// Line returns a line's span.
func (Fleet) Line(line int) keys.Span {
	return keys.Prefix(fmt.Sprintf("p%03d", line/linesPerPlant), fmt.Sprint("l", line%linesPerPlant))
}

// Device returns the span of one device of a line.
func (f Fleet) Device(line, device int) keys.Span {
	plant, name, _ := f.Line(line).Start.Names()
	return keys.Point(keys.Device(plant, name, fmt.Sprintf("d%05d", device)))
}

func (f Fleet) deviceRuns(span keys.Span) []policy.Run {
	var runs []policy.Run
	for line := range f.Lines {
		if !f.Line(line).Overlaps(span) {
			continue
		}
		position := func(key keys.Key) int {
			return sort.Search(f.DevicesPerLine, func(device int) bool { return f.Device(line, device).Start >= key })
		}
		for device, end := position(span.Start), position(span.End); device < end; device += devicesPerRun {
			sensors := min(devicesPerRun, end-device) * f.SensorsPerDevice
			runs = append(runs, policy.Run{Start: f.Device(line, device).Start, Sensors: int64(sensors)})
		}
	}
	return runs
}

// Traffic is the work that clients cause, in milliseconds of CPU a second.
type Traffic struct {
	Reads []Flow
	// Writes cost their load on every replica.
	Writes []Flow
	// Overhead is each node's work that no placement changes, such as parsing.
	Overhead float64
	// Neighbours is what else runs on some nodes' machines.
	Neighbours map[topology.NodeID]float64
	// Packets is what each replica costs its node beyond the work that is measured.
	Packets float64
	// Stolen is the share of their time that some machines' hosts withhold.
	Stolen map[topology.NodeID]float64
}

// Flow is the requests over one span.
type Flow struct {
	Span keys.Span
	Load float64
}

// measure works out every range's and node's load for one tick.
func (s *Simulator) measure(traffic Traffic) {
	for i := range s.nodes {
		s.nodes[i].NodeLoad = backend.NodeLoad{Cores: 1, CPUMillisPerSecond: traffic.Overhead}
	}
	reads, writes := s.divide(traffic.Reads), s.divide(traffic.Writes)
	for i, r := range s.ranges {
		r.ReadLoad, r.Reads = s.sample(reads[i], r.Span)
		r.WriteLoad, r.Writes = s.sample(writes[i], r.Span)
		s.nodes[r.Leader-1].Leaders++
		share := r.ReadLoad/float64(len(r.Replicas)+len(r.ReadReplicas)) + r.WriteLoad
		holders := slices.Clone(r.ReadReplicas)
		for _, member := range r.Replicas {
			holders = append(holders, member.Node)
			s.nodes[member.Node-1].Replicas++
			s.nodes[member.Node-1].Sensors += r.Sensors
			s.nodes[member.Node-1].Weight += policy.Weight(r.Sensors, r.Bytes)
		}
		for _, id := range holders {
			s.nodes[id-1].WorkMillisPerSecond += share
			s.nodes[id-1].CPUMillisPerSecond += share
		}
	}
	for i := range s.nodes {
		node := &s.nodes[i]
		node.CPUMillisPerSecond += traffic.Packets * float64(node.Replicas)
		node.MachineStolen = traffic.Stolen[node.ID]
		busy := min(1, (node.CPUMillisPerSecond+traffic.Neighbours[node.ID])/1000/(1-node.MachineStolen))
		s.meanBusy[i] += (busy - s.meanBusy[i]) * Tick.Seconds() / busyMemory.Seconds()
		node.MachineBusy = min(busy, s.meanBusy[i])
	}
}

// divide shares each flow equally among the ranges that it touches.
func (s *Simulator) divide(flows []Flow) [][]Flow {
	divided := make([][]Flow, len(s.ranges))
	for _, flow := range flows {
		first := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].Span.End > flow.Span.Start })
		end := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].Span.Start >= flow.Span.End })
		for i := first; i < end; i++ {
			divided[i] = append(divided[i], Flow{flow.Span, flow.Load / float64(end-first)})
		}
	}
	return divided
}

func (s *Simulator) sample(flows []Flow, span keys.Span) (float64, []rangeload.Sample) {
	var total, passed float64
	for _, flow := range flows {
		total += flow.Load
	}
	measured := total * (1 + noise*(2*s.random.Float64()-1))
	if total < policy.LeastSampledLoad {
		return measured, nil
	}
	samples := make([]rangeload.Sample, 0, samplesPerRange)
	offset := s.random.Float64()
	for _, flow := range flows {
		for passed += flow.Load; (float64(len(samples))+offset)*total/samplesPerRange < passed; {
			samples = append(samples, rangeload.Sample{Served: flow.Span.Intersect(span), Whole: flow.Span})
		}
	}
	return measured, samples
}
