package sim

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// restoreStretch bars a new time for some devices, and tries until that is acknowledged. The time is its place in barredAt.
func (c *simulation) restoreStretch() {
	at, step := int64(len(c.barredAt)), &command.Barring{Table: restoredTable}
	c.barredAt = append(c.barredAt, new([deviceCount]topology.Stamp))
	for device := 1 + c.random.IntN(deviceCount-1); device < deviceCount; device += 1 + c.random.IntN(4) {
		step.Sensors = append(step.Sensors, command.BarredSensor{Device: deviceKey(device), Name: "a", Stretches: []scan.Window{{From: at, To: at}}})
	}
	for ; !c.windingDown; c.clients.sleep(10 * time.Millisecond) {
		_, snapshot, err := c.takeSnapshot(c.anyServer())
		if err == nil {
			err = c.call(c.anyServer(), func(ctx context.Context, r *router.Router) error { return r.Bar(ctx, snapshot.Stamp, step) })
		}
		c.logf("time %d is barred in %s: %v", at, step.Span(), err)
		if c.judge(err) != acknowledged {
			continue
		}
		for _, s := range step.Sensors {
			if device := deviceNumber(s.Device); c.barredAt[at][device] == 0 {
				c.failf("barring time %d was acknowledged, and no range has done it for device %d", at, device)
			}
		}
		c.report.Barrings++
		return
	}
}

func (r *storedRange) applyBarring(encoded []byte) command.Result {
	c := r.store.server.cluster
	b, err := command.DecodeBarring(encoded)
	if err != nil {
		c.failf("a barring is damaged: %v", err)
	}
	if !r.span.Covers(b.Span()) {
		return command.Result{Status: command.OutOfSpan}
	}
	for _, s := range b.Sensors {
		device, at := deviceNumber(s.Device), s.Stretches[0].From
		if held := &r.contents[device]; !slices.Contains(held.barred, at) {
			held.barred = append(slices.Clip(held.barred), at)
		}
		r.noteFirst(&c.barredAt[at][device])
	}
	r.checkBarred()
	return command.Result{}
}

// checkBarred demands that the replica has each time that was barred before its last command.
func (r *storedRange) checkBarred() {
	for at, stamps := range r.store.server.cluster.barredAt {
		for device, stamp := range stamps {
			if stamp != 0 && stamp < r.last && !slices.Contains(r.contents[device].barred, int64(at)) && r.span.Contains(deviceKey(device)) {
				r.failUnlessLeftover("node %d does not bar time %d for device %d", r.store.server.node.id, at, device)
			}
		}
	}
}
