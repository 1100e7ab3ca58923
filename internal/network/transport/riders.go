package transport

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

// maxRiderBytes is the size from which a packet's own cost no longer matters.
const maxRiderBytes = 16 << 10

// SendWithin is Send for a message that may wait so long to share a packet with another.
// It waits only on a link where another is likely to come.
func (t *Transport) SendWithin(to topology.NodeID, kind Kind, payload []byte, delay time.Duration) error {
	if l := t.peer(to).links[quickLane].Load(); l != nil && l.board(frame{form: requestFrame, kind: kind, payload: payload}, delay) {
		t.count(kind)
		return nil
	}
	return t.Send(to, kind, payload)
}

// riders are the frames that wait for a link's next one.
type riders struct {
	frames []byte
	// kinds has a bit for each of their kinds.
	kinds uint64
	// carriedAt is when the link last sent a frame that could not wait.
	carriedAt time.Duration
}

func kindBit(kind Kind) uint64 { return 1 << (kind % 64) }

// board reports whether the frame has become a rider.
func (l *link) board(f frame, delay time.Duration) bool {
	t := l.peer.transport
	if faults := t.config.Faults; faults != nil && (faults.DropsTo(l.peer.id) || faults.SendDelay() > 0) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	r, now := &l.riders, time.Since(t.started)
	if l.closed || len(r.frames)+len(f.payload) > maxRiderBytes || l.queue.bytes > maxQueuedBytes || now-r.carriedAt > 2*delay {
		return false
	}
	t.departures.add(l, now, now+delay)
	r.frames, r.kinds = append(appendHeader(r.frames, f), f.payload...), r.kinds|kindBit(f.kind)
	return true
}

// queueWithRidersLocked puts a frame ahead of the riders, unless that would pass one of its own kind.
func (l *link) queueWithRidersLocked(f frame) {
	if l.riders.kinds&kindBit(f.kind) != 0 {
		l.queueRidersLocked()
	}
	l.queue.write(appendHeader(make([]byte, 0, headerBytes), f))
	l.queue.write(f.payload)
	l.queueRidersLocked()
	l.riders.carriedAt = time.Since(l.peer.transport.started)
}

func (l *link) queueRidersLocked() {
	if r := &l.riders; len(r.frames) > 0 {
		l.queue.write(r.frames)
		r.frames, r.kinds = r.frames[:0], 0
		l.peer.transport.departures.remove(l)
	}
}

// departures sends the riders that nothing has taken along in time.
type departures struct {
	// mu is taken after a link's.
	mu    sync.Mutex
	links []*link
	// at is when they all leave.
	at time.Duration
	// alarm is nil until the first rider.
	alarm *cpu.Alarm
}

func (d *departures) add(l *link, now, by time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.alarm == nil {
		d.alarm = cpu.NewAlarm(d.leave)
	}
	if len(d.links) == 0 || by < d.at {
		d.at = by
		d.alarm.Set(by - now)
	}
	if !slices.Contains(d.links, l) {
		d.links = append(d.links, l)
	}
}

func (d *departures) remove(l *link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.links, l); i >= 0 {
		if d.links = slices.Delete(d.links, i, i+1); len(d.links) == 0 {
			d.alarm.Stop()
		}
	}
}

func (d *departures) leave() {
	d.mu.Lock()
	links := append(make([]*link, 0, 8), d.links...)
	d.links = slices.Delete(d.links, 0, len(d.links))
	d.mu.Unlock()
	for _, l := range links {
		l.mu.Lock()
		l.queueRidersLocked()
		l.unlockAndWrite(false)
	}
}

// close needs every link to be closed.
func (d *departures) close() {
	d.mu.Lock()
	alarm := d.alarm
	d.mu.Unlock()
	if alarm != nil {
		alarm.Close()
	}
}
