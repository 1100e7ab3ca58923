package sim

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// store is a model of storage. It keeps the contract of package statemachine and no
// more: changes reach the disk late, and a crash loses those that have not.
type store struct {
	server *server
	// scratch is set in the store of a node's read replicas. It is their disk, which no restart sees.
	scratch *disk
	// busyUntil is when the disk will have done all that it has been given.
	busyUntil time.Duration
	live      []*storedRange
}

type savedRange struct {
	part     statemachine.Part
	contents contents
	sealed   *sealed.State
}

// storedRange is a statemachine.Range.
type storedRange struct {
	store    *store
	id       topology.RangeID
	span     keys.Span
	contents contents
	sealed   *sealed.State
	// Stamps below oldest have been forgotten, and last is the newest applied.
	oldest, last          topology.Stamp
	retired, leftLeftover bool
	// read is the highest stamp that a view has been opened at.
	read topology.Stamp
}

func (s *store) disk() *disk { return cmp.Or(s.scratch, s.server.node.disk) }

func (s *store) add(id topology.RangeID, span keys.Span, data *contents) *storedRange {
	for _, other := range s.live {
		if other.id == id || other.span.Overlaps(span) {
			s.server.failf("node %d makes range %d %s while it has range %d %s", s.server.node.id, id, span, other.id, other.span)
		}
	}
	added := &storedRange{store: s, id: id, span: span, contents: data.within(span)}
	s.live = append(s.live, added)
	return added
}

func (r *storedRange) use() {
	if r.retired {
		r.store.server.failf("node %d uses range %d after giving it up", r.store.server.node.id, r.id)
	}
}

// unlessLeftover judges what a replica has just done, or takes it for what its range has done, after the present step.
// A replica that becomes a leftover in that step does not count. It may lack a write's postponement, and nobody reads it again.
func (r *storedRange) unlessLeftover(count func()) {
	r.store.server.cluster.after(0, func() {
		if !r.leftLeftover {
			count()
		}
	})
}

func (r *storedRange) failUnlessLeftover(format string, args ...any) {
	r.unlessLeftover(func() { r.store.server.cluster.failf(format, args...) })
}

func (r *storedRange) retire() {
	r.use()
	for _, device := range devicesIn(r.span) {
		r.store.server.cluster.notePromises(device)
	}
	r.retired = true
	r.store.live = slices.DeleteFunc(r.store.live, func(other *storedRange) bool { return other == r })
}

// write replaces some saved ranges by others, in one step and after all earlier writes.
func (s *store) write(removed []*storedRange, saved []savedRange, done func(error)) {
	server := s.server
	delay := server.diskLatency()
	if server.chance(server.cluster.setup.slowSaves) {
		delay += server.between(0, 300*time.Millisecond)
	}
	s.busyUntil = max(s.busyUntil, server.now) + delay
	server.do(s.busyUntil-server.now, func() {
		for _, gone := range removed {
			delete(s.disk().ranges, gone.id)
		}
		for _, next := range saved {
			s.disk().ranges[next.part.ID] = next
		}
		done(nil)
		server.cluster.checkCopies()
	})
}

func (r *storedRange) saved(state []byte) savedRange {
	return savedRange{statemachine.Part{ID: r.id, Span: r.span, State: bytes.Clone(state)}, r.contents, r.sealed}
}

func (s *store) Recover() (recovered []statemachine.Recovered, _ error) {
	for _, id := range slices.Sorted(maps.Keys(s.disk().ranges)) {
		saved := s.disk().ranges[id]
		data := s.add(id, saved.part.Span, &saved.contents)
		data.sealed = saved.sealed
		recovered = append(recovered, statemachine.Recovered{Part: saved.part, Data: data})
	}
	s.sweep(everything())
	return recovered, nil
}

func (s *store) Create(part statemachine.Part, done func(error)) statemachine.Range {
	created := s.add(part.ID, part.Span, &contents{})
	created.Save(part.State, done)
	return created
}

func (r *storedRange) Save(state []byte, done func(error)) {
	r.use()
	r.store.write(nil, []savedRange{r.saved(state)}, done)
}

// Forget also archives readings, except that each sensor keeps its newest.
func (r *storedRange) Forget(oldest topology.Stamp) {
	r.use()
	r.oldest = max(r.oldest, oldest)
	for device := range r.contents {
		for sensor := range r.contents[device].sensors {
			held := &r.contents[device].sensors[sensor]
			count := 0
			for count+1 < len(held.recent) && held.recent[count+1].stamp <= oldest {
				count++
			}
			r.archive(device, sensor, count)
		}
	}
}

// archive moves a sensor's oldest recent readings to the node's archive.
func (r *storedRange) archive(device, sensor, count int) {
	if held := &r.contents[device].sensors[sensor]; count > 0 && !r.store.server.cluster.setup.seals {
		r.store.disk().archive.put(device, sensor, held.archived, held.recent[:count])
		*held = series{held.archived + count, held.recent[count:]}
	}
}

func (r *storedRange) Split(parts []statemachine.Part, done func(error)) (children []statemachine.Range) {
	r.retire()
	r.leftLeftover = parts[0].ID >= replica.FirstLeftoverID
	var saved []savedRange
	for _, part := range parts {
		child := r.store.add(part.ID, part.Span, &r.contents)
		child.oldest, child.sealed = r.oldest, r.sealed.Within(part.Span)
		children, saved = append(children, child), append(saved, child.saved(part.State))
	}
	r.store.write([]*storedRange{r}, saved, done)
	r.store.noteReshaping(r.span)
	return children
}

func (r *storedRange) Merge(other statemachine.Range, part statemachine.Part, done func(error)) statemachine.Range {
	right := other.(*storedRange)
	r.retire()
	right.retire()
	both := r.contents
	for _, device := range devicesIn(right.span) {
		both[device] = right.contents[device]
	}
	merged := r.store.add(part.ID, part.Span, &both)
	merged.oldest, merged.sealed = max(r.oldest, right.oldest), r.sealed.Join(right.sealed)
	r.store.write([]*storedRange{r, right}, []savedRange{merged.saved(part.State)}, done)
	r.store.noteReshaping(merged.span)
	return merged
}

func (r *storedRange) Drop(done func(error)) {
	r.retire()
	s := r.store
	s.noteExposure(r.span)
	s.write([]*storedRange{r}, nil, func(err error) {
		s.sweep(r.span)
		done(err)
	})
}

// sweep deletes the archived readings of a span that belong to no range.
func (s *store) sweep(span keys.Span) {
	for _, device := range devicesIn(span) {
		if !s.holds(deviceKey(device)) {
			s.disk().archive[device] = [sensorCount][]reading{}
		}
	}
}

func (s *store) holds(key keys.Key) bool {
	return slices.ContainsFunc(s.live, func(r *storedRange) bool { return r.span.Contains(key) })
}

// exportChunks is the number of chunks in a snapshot. Each only names a parcel of
// the simulation, and its own position.
const exportChunks = 3

type export struct {
	parcel, sent int
}

func (r *storedRange) Export() statemachine.Export {
	r.use()
	c, frozen := r.store.server.cluster, *r
	c.parcels = append(c.parcels, &frozen)
	return &export{parcel: len(c.parcels) - 1}
}

func (e *export) Next() ([]byte, error) {
	if e.sent == exportChunks {
		return nil, io.EOF
	}
	e.sent++
	return wire.AppendUint(wire.AppendUint(nil, e.parcel), e.sent), nil
}

func (*export) Close() {}

type staging struct {
	store            *store
	id               topology.RangeID
	span             keys.Span
	parcel, received int
}

func (s *store) Import(id topology.RangeID, span keys.Span) statemachine.Import {
	return &staging{store: s, id: id, span: span}
}

func (s *staging) Add(chunk []byte) error {
	in := wire.NewReader(chunk)
	parcel, position := int(in.Uint()), int(in.Uint())
	s.received++
	if position != s.received || (position > 1 && parcel != s.parcel) {
		s.store.server.failf("node %d got the chunks of range %d mixed up", s.store.server.node.id, s.id)
	}
	s.parcel = parcel
	return in.Err()
}

func (s *staging) Install(state []byte, replaces []statemachine.Range, done func(error)) statemachine.Range {
	sent := s.store.server.cluster.parcels[s.parcel]
	if s.received != exportChunks || sent.id != s.id || sent.span != s.span {
		s.store.server.failf("node %d installs an incomplete or foreign snapshot as range %d", s.store.server.node.id, s.id)
	}
	var removed []*storedRange
	for _, replaced := range replaces {
		removed = append(removed, replaced.(*storedRange))
		removed[len(removed)-1].retire()
	}
	installed := s.store.add(s.id, s.span, &sent.contents)
	installed.oldest, installed.sealed = sent.oldest, sent.sealed
	for _, device := range devicesIn(s.span) {
		installed.contents[device].origin = origin{s.span, sent.contents[device].appends}
	}
	for _, gone := range removed {
		s.store.noteExposure(gone.span)
	}
	if c := s.store.server.cluster; !installed.History().Complete() && len(removed) > 0 {
		c.report.CatchUps++
	}
	s.store.write(removed, []savedRange{installed.saved(state)}, done)
	return installed
}

func (*staging) Abort() {}

// history is a statemachine.History. A piece is one sensor's archived readings.
type history struct{ *storedRange }

func (r *storedRange) History() statemachine.History { return history{r} }

func (h history) Complete() bool { return h.Want() == nil }

func (h history) Want() []byte {
	for device := range h.contents {
		if sensor, lacking := h.store.disk().archive.firstLack(device, &h.contents[device]); lacking {
			held := &h.contents[device]
			want := wire.AppendUint([]byte{byte(device), byte(sensor)}, held.sensors[sensor].archived)
			return wire.AppendUint(keys.AppendSpan(want, held.origin.span), held.origin.appends)
		}
	}
	return nil
}

func (h history) Serve(want []byte) ([]byte, error) {
	in := wire.NewReader(want)
	device, sensor, count := int(in.Byte()), int(in.Byte()), int(in.Uint())
	held := h.contents[device].sensors[sensor]
	older, _ := h.store.disk().archive.prefix(device, sensor, held.archived)
	if !h.Complete() || !h.span.Covers(keys.ReadSpan(&in)) || h.contents[device].appends < int(in.Uint()) {
		return nil, errors.New("this replica lacks the piece too")
	}
	piece := []byte{byte(device), byte(sensor)}
	for _, r := range append(older, held.recent...)[:min(count, len(older)+len(held.recent))] {
		piece = wire.AppendUint(wire.AppendFloat(wire.AppendInt(piece, r.time), r.value), r.stamp)
	}
	return piece, nil
}

func (h history) Fill(piece []byte) error {
	in := wire.NewReader(piece)
	device, sensor := int(in.Byte()), int(in.Byte())
	var readings []reading
	for in.Len() > 0 {
		readings = append(readings, reading{in.Int(), in.Float(), topology.Stamp(in.Uint())})
	}
	h.store.disk().archive.put(device, sensor, 0, readings)
	return in.Err()
}
