package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"shoal/internal/router/rangeload"
	"shoal/internal/values/keys"
)

const (
	// A range's limit on sensors grows with the nodes' holdings, between these two.
	// Fewer ranges mean fewer Raft entries, and smaller ones even out better.
	fewestMaxSensors = 10_000
	mostMaxSensors   = 60_000
	// In a cluster with cells, a line of ownRangeSensors has a range to itself, so that no hot spot has to wait for a split.
	ownRangeSensors = 5000
	// filledAfter is how long after the nodes' holdings last grew they set the limit.
	filledAfter = 3 * time.Second
	// maxBytes is above a large line's month of history.
	maxBytes = 32 << 30
	// HotLineShare is the part of a range's load for which a line is set apart.
	HotLineShare = 0.25
	// followedLineShare is that part of the reads of a range that is followed, but not hot.
	followedLineShare = 0.7
	// maxWays bounds the pieces of one split.
	maxWays = 64
	// These bound the share of the reads' cost that a cut may cross. A line's edge is
	// allowed more, as the queries that cross it are wide already.
	mostCrossingBetweenLines = 0.5
	mostCrossingInLine       = 0.15
	// mostCrossingInAll bounds the sum of those shares over a split's cuts inside lines. Each crossing
	// is one more range for a query to read, and one more for every server to follow.
	mostCrossingInAll = 0.3
)

// maxSensors is the size at which a range is split between its lines, on a node of
// the given weight.
func maxSensors(weight float64) int64 {
	return min(max(int64(weight/6), fewestMaxSensors), mostMaxSensors)
}

// lineOf returns the span of the line that a key is in.
func lineOf(key keys.Key) keys.Span {
	plant, line, _ := key.Names()
	return keys.Prefix(plant, line)
}

// splitForSize cuts a large range into pieces of about two thirds of the limit. It
// cuts inside a line only if that line alone is twice the highest limit.
func (p *Planner) splitForSize(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	// While data pours in, the mean says little of what nodes will hold. Pieces are then
	// made small only on a node that has most of it, and must pass it on.
	limit, own := int64(mostMaxSensors), float64(c.node(r.Leader).Weight)
	if now-p.clusterGrowth.at >= filledAfter || own > 2.5*c.weight {
		limit = maxSensors(max(c.weight, own))
	}
	if r.Sensors <= limit && r.Bytes <= maxBytes || r.Span.Start < keys.FirstDevice {
		return Step{}, false
	}
	runs := r.DeviceRuns()
	var total int64
	lineSensors := map[keys.Span]int64{}
	for _, run := range runs {
		total += run.Sensors
		lineSensors[lineOf(run.Start)] += run.Sensors
	}
	ways := min(maxWays, math.Ceil(1.5*max(float64(r.Sensors)/float64(limit), float64(r.Bytes)/maxBytes)))
	piece := float64(total) / ways

	var cuts []keys.Key
	var gathered int64
	for i, run := range runs {
		line := lineOf(run.Start)
		sensors := lineSensors[line]
		switch {
		case i > 0 && !line.Contains(runs[i-1].Start) && float64(gathered+sensors/2) >= piece:
			cuts, gathered = append(cuts, line.Start), 0
		case float64(gathered) >= max(piece, mostMaxSensors) && sensors > 2*mostMaxSensors,
			float64(gathered) >= piece && float64(r.Bytes-r.SealedBytes)*float64(sensors)/float64(total) > 2*maxBytes:
			cuts, gathered = append(cuts, run.Start), 0
		}
		gathered += run.Sensors
	}
	return splitAt(r, cuts, fmt.Sprintf("size: %d sensors and %d MiB", r.Sensors, r.Bytes>>20))
}

// splitAtLines sets each large line apart, once the cluster's data has stopped growing.
func (p *Planner) splitAtLines(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	if c.cells == nil || c.outage || r.Sensors < 2*ownRangeSensors || r.Span.Start < keys.FirstDevice || now-p.clusterGrowth.at < filledAfter {
		return Step{}, false
	}
	runs, lineSensors := r.DeviceRuns(), map[keys.Span]int64{}
	for _, run := range runs {
		lineSensors[lineOf(run.Start)] += run.Sensors
	}
	var cuts []keys.Key
	for i := 1; i < len(runs); i++ {
		if before, line := lineOf(runs[i-1].Start), lineOf(runs[i].Start); before != line && max(lineSensors[before], lineSensors[line]) >= ownRangeSensors {
			cuts = append(cuts, line.Start)
		}
	}
	return splitAt(r, cuts, fmt.Sprintf("size: each line of %d sensors gets a range of its own", ownRangeSensors))
}

// splitForLoad parts a hot range's hot lines from the rest, so that only they need
// copying. It cuts further only where few queries cross.
func (p *Planner) splitForLoad(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	passing := r.WriteLoad > r.heat()/2 && now-max(p.hotSince, p.growth.at) < writesHotAfter
	if passing || r.Span.Start < keys.FirstDevice || len(r.Reads)+len(r.Writes) < rangeload.FewestSamples {
		return Step{}, false
	}
	heat := newHeatMap(r)
	cuts := heat.aroundLines(HotLineShare)
	// Pieces help only once they have moved. Read replicas are quicker in a surge or where there is
	// much history to move, and enough where some are spreading the range already.
	slowToMove := p.Surging(now) || r.Bytes > maxQuickMoveBytes || len(r.ReadReplicas) > 0
	if !slowToMove || r.WriteLoad > c.fairShare()/2 {
		toPart := r.heat()
		if slowToMove {
			toPart = 2 * r.WriteLoad
		}
		// The fair share lags behind a new load, and more pieces than nodes are no use.
		ways := min(math.Ceil(1.5*toPart/c.fairShare()), maxWays, float64(len(c.pool)))
		cuts = append(cuts, heat.affordableCuts(int(ways))...)
	}
	return splitAt(r, cuts, fmt.Sprintf("load: %.0f ms/s for each replica, where %.0f is a fair share", r.heat(), c.fairShare()))
}

// splitForReadReplicas sets apart the one line that a range's read replicas mostly read, though the range is not
// hot. Each of them holds and applies all of it.
func splitForReadReplicas(_ time.Duration, r *Range, _ *Cluster) (Step, bool) {
	if len(r.ReadReplicas) == 0 || r.Span.Start < keys.FirstDevice || len(r.Reads) < 4*rangeload.FewestSamples || r.ReadLoad == 0 {
		return Step{}, false
	}
	heat := newHeatMap(&Range{Range: r.Range, ReadLoad: r.ReadLoad, Reads: r.Reads, DeviceRuns: r.DeviceRuns})
	return splitAt(r, heat.aroundLines(followedLineShare), fmt.Sprintf("load: its %d read replicas mostly read one of its lines", len(r.ReadReplicas)))
}

func splitAt(r *Range, cuts []keys.Key, reason string) (Step, bool) {
	cuts = slices.DeleteFunc(cuts, func(cut keys.Key) bool { return cut <= r.Span.Start || cut >= r.Span.End })
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	return Step{Kind: Split, Cuts: cuts[:min(len(cuts), maxWays-1)], Reason: reason}, len(cuts) > 0
}

// heatMap is where a range's load falls. Its spots are in key order, and their shares
// add up to 1.
type heatMap struct {
	spots []spot
	runs  []Run
	reads []rangeload.Sample
	// readShare is the part of the load that is reads.
	readShare float64
}

type spot struct {
	at    keys.Key
	share float64
}

func newHeatMap(r *Range) *heatMap {
	h := &heatMap{runs: r.DeviceRuns(), reads: r.Reads, readShare: 1 - r.WriteLoad/r.heat()}
	for _, sample := range r.Reads {
		h.add(sample.Served, h.readShare/float64(len(r.Reads)))
	}
	for _, sample := range r.Writes {
		h.add(sample.Served, (1-h.readShare)/float64(len(r.Writes)))
	}
	slices.SortFunc(h.spots, func(a, b spot) int { return cmp.Compare(a.at, b.at) })
	return h
}

// add puts a sample's share at its start, or spreads it over the data if it is wide.
func (h *heatMap) add(span keys.Span, share float64) {
	position := func(key keys.Key) int {
		i, _ := slices.BinarySearchFunc(h.runs, key, func(run Run, key keys.Key) int { return cmp.Compare(run.Start, key) })
		return i
	}
	covered := h.runs[position(span.Start):position(max(span.Start, span.End))]
	if len(covered) < 2 {
		h.spots = append(h.spots, spot{span.Start, share})
		return
	}
	for _, run := range covered {
		h.spots = append(h.spots, spot{run.Start, share / float64(len(covered))})
	}
}

// crossing returns the share of the load that is queries on both sides of a cut.
func (h *heatMap) crossing(cut keys.Key) float64 {
	crossed := 0.0
	for _, sample := range h.reads {
		if sample.Whole.Start < cut && cut < sample.Whole.End {
			crossed += h.readShare / float64(len(h.reads))
		}
	}
	return crossed
}

// aroundLines returns the cuts that set apart each line with a given share of the load.
func (h *heatMap) aroundLines(share float64) []keys.Key {
	shares := map[keys.Span]float64{}
	for _, s := range h.spots {
		shares[lineOf(s.at)] += s.share
	}
	var cuts []keys.Key
	for i := 1; i < len(h.runs); i++ {
		before, line := lineOf(h.runs[i-1].Start), lineOf(h.runs[i].Start)
		if before != line && max(shares[before], shares[line]) >= share && h.crossing(line.Start) <= mostCrossingBetweenLines {
			cuts = append(cuts, line.Start)
		}
	}
	return cuts
}

// affordableCuts is evenCuts, in as many of the ways as the queries that cross them allow.
func (h *heatMap) affordableCuts(ways int) []keys.Key {
	for ; ; ways = ways * 2 / 3 {
		cuts, crossing := h.evenCuts(ways), 0.0
		for _, cut := range cuts {
			if cut != lineOf(cut).Start {
				crossing += h.crossing(cut)
			}
		}
		if crossing <= mostCrossingInAll {
			return cuts
		}
	}
}

// evenCuts returns up to ways-1 cuts that divide the load about evenly. Near each
// even point it takes the edge of a line if it can, or else the least crossed device.
func (h *heatMap) evenCuts(ways int) []keys.Key {
	piece := 1 / float64(ways)
	type choice struct {
		cut  keys.Key
		cost float64
	}
	best := make([]choice, ways)
	below := 0.0
	for i, s := range h.spots {
		nth := int(math.Round(below / piece))
		if i > 0 && s.at != h.spots[i-1].at && nth > 0 && nth < ways {
			cut, limit, cost := s.at, mostCrossingInLine, math.Abs(below/piece-float64(nth))
			if line := lineOf(cut); !line.Contains(h.spots[i-1].at) {
				cut, limit, cost = line.Start, mostCrossingBetweenLines, cost-0.25
			}
			crossing := h.crossing(cut)
			cost += 2 * crossing
			if crossing <= limit && (best[nth].cut == "" || cost < best[nth].cost) {
				best[nth] = choice{cut, cost}
			}
		}
		below += s.share
	}
	var cuts []keys.Key
	for _, choice := range best {
		if choice.cut != "" {
			cuts = append(cuts, choice.cut)
		}
	}
	return cuts
}
