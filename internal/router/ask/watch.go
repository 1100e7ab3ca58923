package ask

import (
	"context"
	"iter"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

const (
	// provenFor is how long a range that has shown its majority is not checked again.
	provenFor = 150 * time.Millisecond
	// outageMemory is how long an outage is remembered that no request has met since.
	outageMemory = 5 * time.Second
	// maxUnlocated bounds the devices that stand for keys whose ranges the node does not know.
	maxUnlocated = 64
)

// Watch looks after the ranges of a write that queues, so that it does not queue for a range
// that has no majority. It implements admission.Watch, and belongs to one task.
type Watch struct {
	asker   *Asker
	devices iter.Seq[keys.Key]
	began   time.Duration
	// large writes wait for a range that is only slow.
	large bool
	// heldUp is the sum of the checks that have held the write up. troubled says that the last wait for the cluster did, within its deadline.
	heldUp   time.Duration
	troubled bool
	// ranges has one device of each range. It is nil until it is first needed.
	ranges []watched
}

type watched struct {
	device keys.Key
	note   *choose.RangeNote
}

// Watch returns a Watch of the ranges of some devices, which it lists only if it has to.
func (a *Asker) Watch(ctx context.Context, large bool, devices iter.Seq[keys.Key]) *Watch {
	request := deadline.Of(ctx)
	troubled := !large && !request.Long() && request.HeldUp() > 0 && request.Age() < deadline.EndAfter
	return &Watch{asker: a, devices: devices, began: a.now(), large: large, troubled: troubled}
}

// HeldUp returns how much of the time in the queue went to slow checks.
func (w *Watch) HeldUp() time.Duration { return w.heldUp }

func (w *Watch) list() []watched {
	if w.ranges != nil {
		return w.ranges
	}
	var listed tiling.SpanSet
	unlocated := 0
	for device := range w.devices {
		if listed.Contains(device) {
			continue
		}
		entry, found := w.asker.config.View.Directory.Lookup(device)
		if !found || w.asker.config.View.Forwards() {
			// A node with servers keeps no directory up to date.
			if unlocated++; unlocated > maxUnlocated {
				break
			}
			entry.Span, entry.Range = keys.Point(device), nil
		}
		listed.Add(entry.Span)
		w.ranges = append(w.ranges, watched{device, w.asker.config.View.Range(entry.Range)})
	}
	return w.ranges
}

// unproven returns the devices whose ranges have not lately shown a majority.
func (w *Watch) unproven() (devices tiling.SpanSet) {
	now, unlocated := w.asker.now(), w.asker.config.View.Range(nil)
	for _, r := range w.list() {
		if at := time.Duration(r.note.ProvenAt.Load()); at == 0 || now-at > provenFor || r.note == unlocated {
			devices.Add(keys.Point(r.device))
		}
	}
	return devices
}

// Due reports whether Check has anything to ask.
func (w *Watch) Due() bool { return w.troubled || len(w.unproven()) > 0 }

// Check returns code 58000 if the clock or one of the ranges has no majority. If they are only slow, it returns
// code 53000 for a small write whose deadline that has used up, since any later refusal would be late.
func (w *Watch) Check(ctx context.Context) error {
	a, age := w.asker, w.asker.now()-w.began
	if request := deadline.Of(ctx); request.OfClient() {
		age = request.Age()
	}
	began, patient := a.now(), w.large || age > deadline.Young && !w.troubled
	ctx = deadline.WithAge(ctx, a.config.Scheduler, age, patient)
	devices := w.unproven()
	reading, err := a.ReadClock(ctx)
	if err == nil && len(devices) > 0 {
		asked := protocol.Query{Task: protocol.TaskPing, Stamp: reading.Stamp, Extent: keys.Span{Start: devices[0].Start, End: devices[len(devices)-1].End}}
		_, err = a.Gather(ctx, &asked, devices, func(served protocol.Part) error {
			for _, span := range served.Spans {
				entry, _ := a.config.View.Directory.Lookup(span.Start)
				a.config.View.Range(entry.Range).ProvenAt.Store(int64(a.now()))
			}
			return nil
		})
	}
	spent := !patient && deadline.Of(ctx).LeftForTrouble(a.now()-began) <= 0
	if sqlstate.Is(err, sqlstate.Unavailable) || spent && sqlstate.Is(err, sqlstate.Overloaded) {
		return err
	}
	// The check's own deadline began with the write's age as a wait.
	waited := deadline.Of(ctx).HeldUp() - age
	if w.troubled = !patient && waited >= backend.HeldUpFrom; w.troubled {
		// Its next check would come too late.
		if w.heldUp += waited; deadline.Of(ctx).Left() < deadline.ElectionTime {
			return deadline.OutOfTime()
		}
	}
	return nil
}

// Doomed reports whether one of the ranges lacked its majority when the node last knew.
func (w *Watch) Doomed() bool {
	now := w.asker.now()
	recent := func(at int64) bool { return at != 0 && now-time.Duration(at) < outageMemory }
	if !recent(w.asker.config.View.OutageAt.Load()) {
		return false
	}
	for _, r := range w.list() {
		if at := r.note.OutageAt.Load(); recent(at) && at > r.note.ProvenAt.Load() {
			return true
		}
	}
	return false
}
