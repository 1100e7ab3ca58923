package balance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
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
	cells               []backend.HeatCell
	firstStep, lastStep time.Time
}

func (h *heatHistory) record(wall time.Time, led map[topology.RangeID]*ledRange) {
	step := wall.Truncate(backend.HeatStep)
	if step.Equal(h.lastStep) || wall.UnixMicro() == 0 {
		return
	}
	h.firstStep, h.lastStep = cmp.Or(h.firstStep, step), step
	for len(h.cells) > 0 && step.Sub(h.cells[0].At) > heatLife {
		h.cells = h.cells[1:]
	}
	for _, r := range led {
		if r.state.Range != nil && r.totalLoad() >= leastHeat {
			h.cells = append(h.cells, backend.HeatCell{At: step, Span: r.state.Span, CPUMillisPerSecond: r.totalLoad()})
		}
	}
}

func (b *Balancer) serveActivity(_ context.Context, since time.Time) (backend.Activity, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	first, _ := slices.BinarySearchFunc(b.history.cells, since, func(cell backend.HeatCell, t time.Time) int { return cell.At.Compare(t) })
	loads := map[keys.Key]float64{}
	for _, r := range b.led {
		for _, sample := range r.usage.reads {
			if device := keys.Prefix(sample.Served.Start.Names()); device.Covers(sample.Served) {
				loads[device.Start] += r.state.ReadLoad / float64(len(r.usage.reads))
			}
		}
	}
	activity := backend.Activity{Heat: slices.Clone(b.history.cells[first:]), RecordedFrom: b.history.firstStep, Traffic: b.traffic.since(since)}
	for device, load := range loads {
		activity.Devices = append(activity.Devices, backend.HotDevice{Device: device, CPUMillisPerSecond: load})
	}
	activity.Devices = hottest(activity.Devices)
	return activity, nil
}

// Activity implements backend.Observer.
func (b *Balancer) Activity(ctx context.Context, since time.Time) (all backend.Activity, answered int) {
	for _, part := range poll[backend.Activity](ctx, b, kindActivity, since) {
		answered++
		all.Heat = append(all.Heat, part.Heat...)
		all.Traffic = append(all.Traffic, part.Traffic...)
		all.Devices = append(all.Devices, part.Devices...)
		if part.RecordedFrom.After(all.RecordedFrom) {
			all.RecordedFrom = part.RecordedFrom
		}
	}
	all.Devices, all.Traffic = hottest(all.Devices), sumTraffic(all.Traffic)
	return all, answered
}

func hottest(devices []backend.HotDevice) []backend.HotDevice {
	slices.SortFunc(devices, func(a, b backend.HotDevice) int { return cmp.Compare(b.CPUMillisPerSecond, a.CPUMillisPerSecond) })
	return devices[:min(len(devices), hotDevices)]
}
