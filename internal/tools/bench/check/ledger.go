package check

import (
	"sync"
	"sync/atomic"

	"shoal/internal/tools/bench/fleet"
)

// Write names one request that changes the store. A gateway's requests follow
// one another, and so do the changes to one device's work orders.
type Write struct {
	// Orders tells a change of work orders from a post of readings.
	Orders bool
	// Source is the device whose orders change, or the gateway that posts.
	Source int
	// State is what the write leads to: the device's number of open orders, or
	// the time up to which the gateway's readings are stored.
	State int64
}

// Ledger records when each write was first sent and when it was acknowledged.
// It is safe for concurrent use.
type Ledger struct {
	fleet    *fleet.Fleet
	locks    []sync.RWMutex // by plant
	gateways []history
	orders   []history // by device
	// horizon precedes the sending of every query that is still to be checked.
	horizon atomic.Int64
}

// history is the states that one source has gone through.
type history struct {
	settled int64
	writes  []timedWrite
}

type timedWrite struct {
	state       int64
	sent, acked fleet.Time
}

// NewLedger returns the ledger of a fleet that has its first work orders and no readings.
func NewLedger(f *fleet.Fleet) *Ledger {
	l := &Ledger{
		fleet:    f,
		locks:    make([]sync.RWMutex, len(f.PlantNames)),
		gateways: make([]history, len(f.Gateways)),
		orders:   make([]history, f.Devices()),
	}
	for i := range l.gateways {
		l.gateways[i].settled = int64(f.Origin)
	}
	for device := range l.orders {
		_, open := f.FirstOrders(device)
		l.orders[device].settled = int64(open)
	}
	return l
}

func (l *Ledger) find(write Write) (*history, *sync.RWMutex) {
	if write.Orders {
		return &l.orders[write.Source], &l.locks[l.fleet.LineOf(write.Source).Plant]
	}
	return &l.gateways[write.Source], &l.locks[l.fleet.Gateways[write.Source].Plant]
}

// Sent records a write that was not sent before at. It must be called before
// any answer that may hold the write is checked.
func (l *Ledger) Sent(write Write, at fleet.Time) {
	h, lock := l.find(write)
	lock.Lock()
	defer lock.Unlock()
	for len(h.writes) > 0 && h.writes[0].acked < fleet.Time(l.horizon.Load()) {
		h.settled, h.writes = h.writes[0].state, h.writes[1:]
	}
	h.writes = append(h.writes, timedWrite{state: write.State, sent: at, acked: fleet.Never})
}

// Acknowledged records that the newest write of its source was acknowledged by at.
func (l *Ledger) Acknowledged(write Write, at fleet.Time) {
	h, lock := l.find(write)
	lock.Lock()
	defer lock.Unlock()
	h.writes[len(h.writes)-1].acked = at
}

// Forget promises that no query sent before t will be checked any more.
func (l *Ledger) Forget(t fleet.Time) { l.horizon.Store(int64(t)) }

// visible returns the state that a query must at least see, and the writes
// after it that the query may see as well.
func (h *history) visible(sent, replied fleet.Time) (certain int64, possible []timedWrite) {
	first, end := len(h.writes), len(h.writes)
	for first > 0 && h.writes[first-1].acked >= sent {
		first--
	}
	for end > first && h.writes[end-1].sent > replied {
		end--
	}
	if first == 0 {
		return h.settled, h.writes[:end]
	}
	return h.writes[first-1].state, h.writes[first:end]
}

// deviceState is what a query may see of one device.
type deviceState struct {
	line   *fleet.Line
	device int
	// Its readings are visible up to cuts[i] for some i. The cuts ascend.
	cuts []fleet.Time
	// Its open orders number from fewestOpen to mostOpen.
	fewestOpen, mostOpen int64
}

// eachDevice calls visit with the state of every device that a question covers.
// The state is reused between calls.
func (l *Ledger) eachDevice(q *Question, visit func(*deviceState)) {
	var state deviceState
	l.eachRun(q, func(line *fleet.Line, devices fleet.Span, cuts []fleet.Time) {
		state.line, state.cuts = line, cuts
		for state.device = devices.First; state.device < devices.End; state.device++ {
			state.fewestOpen, state.mostOpen = l.orders[state.device].extremes(q)
			visit(&state)
		}
	})
}

// eachRun visits a question's devices in runs that share a line and a gateway, with their deviceState.cuts. visit may read their orders.
func (l *Ledger) eachRun(q *Question, visit func(line *fleet.Line, devices fleet.Span, cuts []fleet.Time)) {
	var cuts []fleet.Time
	for first, end := q.Devices.First, 0; first < q.Devices.End; first = end {
		line, gateway := l.fleet.LineOf(first), l.fleet.GatewayOf(first)
		most := min(q.Devices.End, line.End, first+devicesPerLock)
		for end = first + 1; end < most && l.fleet.GatewayOf(end) == gateway; {
			end++
		}
		lock := &l.locks[line.Plant]
		lock.RLock()
		cuts = l.gateways[gateway].appendCuts(cuts[:0], q)
		visit(line, fleet.Span{First: first, End: end}, cuts)
		lock.RUnlock()
	}
}

// extremes returns the least and the greatest state that a question may see.
func (h *history) extremes(q *Question) (least, most int64) {
	if len(h.writes) == 0 {
		return h.settled, h.settled
	}
	least, possible := h.visible(q.Sent, q.Replied)
	most = least
	for _, write := range possible {
		least, most = min(least, write.state), max(most, write.state)
	}
	return least, most
}

// devicesPerLock bounds how long a check keeps a plant's writers waiting.
const devicesPerLock = 256

// appendCuts appends the times up to which a question may see a gateway's readings.
func (h *history) appendCuts(cuts []fleet.Time, q *Question) []fleet.Time {
	certain, possible := h.visible(q.Sent, q.Replied)
	cuts = append(cuts, min(fleet.Time(certain), q.Until))
	for _, write := range possible {
		cuts = append(cuts, min(fleet.Time(write.state), q.Until))
	}
	return cuts
}
