package storage

import (
	"math"
	"sync"
	"sync/atomic"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A Flatten moves sealed readings from further layers into the segments of layer 0, so that a corrected sensor is
// read like any other. It changes a sensor's columns, its row and the list of segments at once, and no reader may mix
// old ones with new. So it replaces the groups, and leaves the old rows and list to the views that are open.

// flattening is what one has replaced. It is immutable.
type flattening struct {
	// change is its number.
	change uint64
	// spans are those of the groups.
	spans  keyspace.Runs
	sealed *sealed.State
	rows   map[string][]byte
	next   *flatteningLink
}

// flatteningLink is set at the next flattening.
type flatteningLink = atomic.Pointer[flattening]

// flattenings is a chain, of which a store holds only the end. Each view holds what follows its opening.
type flattenings struct {
	mu  sync.Mutex
	end atomic.Pointer[flatteningLink]
}

// add shows f to every view that does not see what publish does.
func (all *flattenings) add(f *flattening, publish func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	f.next = new(flatteningLink)
	all.end.Load().Store(f)
	publish()
	all.end.Store(f.next)
}

// rowAsOpened returns a row of corrections that has just been read, or what it was before a flattening that the view does not see.
func (v *View) rowAsOpened(key, row []byte) []byte {
	for f := v.flattenings.Load(); f != nil; f = f.next.Load() {
		if old, found := f.rows[string(key)]; found && f.change > v.contents.change {
			return old
		}
	}
	return row
}

// sealedAsOpened is rowAsOpened for the state of the keys from key up to end.
func (v *View) sealedAsOpened(state *sealed.State, key, end keys.Key) (*sealed.State, keys.Key) {
	for f := v.flattenings.Load(); f != nil; f = f.next.Load() {
		for _, span := range f.spans {
			switch {
			case f.change <= v.contents.change:
			case span.Contains(key):
				return f.sealed, min(end, span.End)
			case span.Start > key:
				end = min(end, span.Start)
			}
		}
	}
	return state, end
}

// flattenedSensor is one that has been found as its Flatten expects.
type flattenedSensor struct {
	correctedSensor
	position int
}

// applyFlatten carries out a Flatten, after which the range names next.
func (a *appender) applyFlatten(stamp topology.Stamp, c *command.Sealing, next *sealed.State) (command.Result, error) {
	r, table := a.r, keyspace.LayerOwner(c.Retired[0].Table)
	defer a.end()
	old, trims := &flattening{sealed: r.sealed, rows: map[string][]byte{}}, map[*series.Column]map[series.Slot]series.Trim{}
	var sensors []flattenedSensor
	var positions []int
	for _, named := range c.Sensors {
		if _, found := a.enter([]byte(named.Device)); !found || !c.Span.Contains(named.Device) {
			return status(command.Conflicted), nil
		}
		s, err := a.loadCorrections(table, named.Sensor)
		if err != nil {
			return command.Result{}, err
		}
		slot, own := a.group.Current().Slots[a.device], a.findLayer(s, 0)
		if s.Deleted != named.Deleted || len(s.Layers) < len(named.Through) || own == nil || own.Snapshot().Sealed(slot) < named.Through[0] {
			return status(command.Conflicted), nil
		}
		newest := make([]int64, len(named.Through))
		for layer, through := range named.Through {
			if newest[layer] = a.newestIn(s, layer); newest[layer] == math.MinInt64 || through == math.MinInt64 {
				continue
			}
			column := a.findLayer(s, layer)
			if trims[column] == nil {
				trims[column] = map[series.Slot]series.Trim{}
			}
			trims[column][slot] = series.Trim{Through: through, Stays: layer == 0, Value: named.Value}
		}
		old.rows[string(s.key)] = s.Encode()
		s.Flatten(stamp, named.Through, newest)
		sensors, positions = append(sensors, flattenedSensor{s, a.position}), union(positions, a.position)
	}
	a.leaveGroup()
	for _, i := range positions {
		old.spans = append(old.spans, r.groups.SpanOf(i, r.span))
	}
	old.change = r.store.nextChange()
	r.store.flattenings.add(old, func() {
		for _, o := range c.Omitted {
			r.noteOmitted(o, stamp)
		}
		for _, i := range positions {
			g := r.groups[i].Group
			r.replaceGroup(i, g.Part(g.Current().Names, group.Expiry{Trimmed: trims}, &a.writer))
		}
		for _, s := range sensors {
			s.Changed = stamp
			r.setHidden(r.groups[s.position].Group, s.key, s.Encode())
		}
		r.sealed = next
		r.publish()
	})
	return status(command.Done), nil
}
