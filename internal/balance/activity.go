package balance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/topology"
)

const (
	// heatLife is how far back a node remembers the load of the ranges that it led.
	heatLife = 15 * time.Minute
	// leastHeat is the load below which a range is not remembered.
	leastHeat = 0.2
	// hotDevices is how many devices an Activity lists.
	hotDevices = 10
)

// heatHistory is the recent load of the ranges that this node led, oldest first.
type heatHistory struct {
	cells               []cluster.HeatCell
	firstStep, lastStep time.Time
}

func (h *heatHistory) record(wall time.Time, led map[topology.RangeID]*ledRange) {
	step := wall.Truncate(cluster.HeatStep)
	if step.Equal(h.lastStep) || wall.UnixMicro() == 0 {
		return
	}
	h.firstStep, h.lastStep = cmp.Or(h.firstStep, step), step
	for len(h.cells) > 0 && step.Sub(h.cells[0].At) > heatLife {
		h.cells = h.cells[1:]
	}
	for _, r := range led {
		if r.state.Range != nil && r.totalLoad() >= leastHeat {
			h.cells = append(h.cells, cluster.HeatCell{At: step, Span: r.state.Span, CPUMillisPerSecond: r.totalLoad()})
		}
	}
}

func (b *Balancer) serveActivity(_ context.Context, since time.Time) (cluster.Activity, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first, _ := slices.BinarySearchFunc(b.history.cells, since, func(cell cluster.HeatCell, t time.Time) int { return cell.At.Compare(t) })
	loads := map[keys.Key]float64{}
	for _, r := range b.led {
		for _, sample := range r.usage.reads {
			if device := keys.Prefix(sample.Served.Start.Names()); device.Covers(sample.Served) {
				loads[device.Start] += r.state.ReadLoad / float64(len(r.usage.reads))
			}
		}
	}
	activity := cluster.Activity{Heat: slices.Clone(b.history.cells[first:]), RecordedFrom: b.history.firstStep}
	for device, load := range loads {
		activity.Devices = append(activity.Devices, cluster.HotDevice{Device: device, CPUMillisPerSecond: load})
	}
	activity.Devices = hottest(activity.Devices)
	return activity, nil
}

// Activity implements cluster.Observer.
func (b *Balancer) Activity(ctx context.Context, since time.Time) cluster.Activity {
	var all cluster.Activity
	for _, part := range poll[cluster.Activity](ctx, b, kindActivity, since) {
		all.Heat = append(all.Heat, part.Heat...)
		all.Devices = append(all.Devices, part.Devices...)
		if part.RecordedFrom.After(all.RecordedFrom) {
			all.RecordedFrom = part.RecordedFrom
		}
	}
	all.Devices = hottest(all.Devices)
	return all
}

func hottest(devices []cluster.HotDevice) []cluster.HotDevice {
	slices.SortFunc(devices, func(a, b cluster.HotDevice) int { return cmp.Compare(b.CPUMillisPerSecond, a.CPUMillisPerSecond) })
	return devices[:min(len(devices), hotDevices)]
}
