package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	serial "shoal/internal/tools/torture/record"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// fate is what a client was told of its write.
type fate uint8

const (
	// refused means that every attempt was said to have written nothing.
	refused fate = iota
	doubtful
	acknowledged
)

// operation is a read or a write, as its client saw it.
type operation struct {
	id int
	// began and ended are positions in the order of all beginnings and ends. An
	// operation that may take effect at any later time has an ended of 0.
	began, ended int
	at           time.Duration

	// A write appends its id to some objects, all at once.
	writes []object
	fate   fate

	// A read finds some objects, all at once.
	found []observation
	// stamp is that of a read's snapshot, or the one with which replicas applied a
	// write. It is 0 if there is none.
	stamp topology.Stamp
	// closedOver, unless it is 0, is a stamp at or above a write's that had been closed before the write was applied.
	closedOver topology.Stamp
	// catalog is that of a read's snapshot, or nil. announced is the record's when the operation began.
	catalog   *catalog.Catalog
	announced uint64
}

// observation is what a read found of one object.
type observation struct {
	object object
	ids    []int
	// onlyLast means that the read asked only for the end of the list.
	onlyLast bool
}

func (o *operation) String() string {
	if o.writes != nil {
		return fmt.Sprintf("write %d (begun at %v, stamp %d)", o.id, o.at, o.stamp)
	}
	return fmt.Sprintf("read %d (begun at %v, stamp %d)", o.id, o.at, o.stamp)
}

// record is everything that the clients did.
type record struct {
	// operations are indexed by id.
	operations []*operation
	moments    int
	// announced is the newest version of the catalog that has been acknowledged, and changeBegan
	// the moment at which each was made.
	announced   uint64
	changeBegan map[uint64]int
}

func (r *record) moment() int {
	r.moments++
	return r.moments
}

func (r *record) begin(now time.Duration, writes ...object) *operation {
	begun := &operation{id: len(r.operations), began: r.moment(), at: now, writes: writes, announced: r.announced}
	r.operations = append(r.operations, begun)
	return begun
}

// check returns an error unless the record is strictly serializable. final is a
// read of every object whole, begun after all else. Lists only grow, so it gives
// the order of each object's writes. It uses no stamps.
func (r *record) check(final *operation) error {
	events := make([]*serial.Event, len(r.operations))
	for i, op := range r.operations {
		events[i] = &serial.Event{Name: op, IsRead: op.writes == nil, Sent: time.Duration(op.began), Replied: cmp.Or(time.Duration(op.ended), serial.Never)}
	}
	orders, writes := map[object][]int{}, map[object][]*serial.Event{}
	for _, whole := range final.found {
		orders[whole.object] = whole.ids
		if err := r.checkOrder(whole); err != nil {
			return err
		}
		list := make([]*serial.Event, len(whole.ids))
		for i, id := range whole.ids {
			list[i] = events[id]
		}
		serial.InOrder(list)
		writes[whole.object] = list
	}
	for _, op := range r.operations {
		if err := op.checkFate(orders); err != nil {
			return err
		}
		for _, seen := range op.found {
			length, ok := seen.lengthIn(orders[seen.object])
			if !ok {
				return fmt.Errorf("%v found %v in %v, whose writes were %v", op, seen.ids, seen.object, orders[seen.object])
			}
			events[op.id].Saw(writes[seen.object], length)
		}
	}
	if found := serial.CheckOrder(events); len(found) > 0 {
		return fmt.Errorf("no serial order fits (%s), since %s", found[0].Kind, found[0].Detail)
	}
	return nil
}

// checkOrder checks that a list holds only writes to its object, and none twice.
func (r *record) checkOrder(whole observation) error {
	for i, id := range whole.ids {
		if id >= len(r.operations) || !slices.Contains(r.operations[id].writes, whole.object) || slices.Contains(whole.ids[:i], id) {
			return fmt.Errorf("%v ended as %v, which holds %d wrongly or twice", whole.object, whole.ids, id)
		}
	}
	return nil
}

// checkFate checks that a write took effect whole or not at all, as its client was told.
func (o *operation) checkFate(orders map[object][]int) error {
	present := 0
	for _, written := range o.writes {
		if slices.Contains(orders[written], o.id) {
			present++
		}
	}
	switch {
	case present > 0 && present < len(o.writes):
		return fmt.Errorf("%v took effect on only some of %v", o, o.writes)
	case present > 0 && o.fate == refused:
		return fmt.Errorf("%v to %v was refused, and took effect", o, o.writes)
	case present == 0 && o.fate == acknowledged:
		return fmt.Errorf("%v to %v was acknowledged, and is lost", o, o.writes)
	}
	return nil
}

// lengthIn returns how long the prefix of order is that the read saw, if it saw one.
func (o observation) lengthIn(order []int) (int, bool) {
	if o.onlyLast && len(o.ids) == 1 {
		position := slices.Index(order, o.ids[0])
		return position + 1, position >= 0
	}
	return len(o.ids), len(o.ids) <= len(order) && slices.Equal(o.ids, order[:len(o.ids)])
}

// checkStamps returns an error unless every snapshot showed exactly the writes that
// were stamped at or below it. It catches a broken rule before any client could.
//
// After restarts a write may keep a stamp below snapshots that missed it. Then all up to the last of those
// must have missed it, and isLost must hold for them: the range refuses them now.
func (r *record) checkStamps(final *operation, isLost func(device int, at topology.Stamp) bool) error {
	orders := map[object][]int{}
	for _, whole := range final.found {
		orders[whole.object] = whole.ids
	}
	each := func(visit func(read, write *operation, in object, shown bool)) {
		for _, op := range r.operations {
			for _, seen := range op.found {
				length, _ := seen.lengthIn(orders[seen.object])
				for position, id := range orders[seen.object] {
					if op.stamp != 0 {
						visit(op, r.operations[id], seen.object, position < length)
					}
				}
			}
		}
	}
	missedUpTo := map[*operation]topology.Stamp{}
	each(func(read, write *operation, in object, shown bool) {
		if !shown && write.stamp <= read.stamp && isLost(in.device, write.stamp) && isLost(in.device, read.stamp) {
			missedUpTo[write] = max(missedUpTo[write], read.stamp)
		}
	})
	var err error
	each(func(read, write *operation, in object, shown bool) {
		if err == nil && shown != (write.stamp <= read.stamp && missedUpTo[write] < read.stamp) {
			err = fmt.Errorf("%v is wrong about %v in %v: shown is %t", read, write, in, shown)
		}
	})
	for _, op := range r.operations {
		if err == nil && op.closedOver != 0 && (!isLost(op.writes[0].device, op.stamp) || !isLost(op.writes[0].device, op.closedOver)) {
			err = fmt.Errorf("%v was applied though %v were closed up to %d", op, op.writes[0], op.closedOver)
		}
	}
	return err
}
