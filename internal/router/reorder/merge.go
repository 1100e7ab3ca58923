package reorder

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// merged is one command that has the readings of several.
type merged struct {
	request protocol.WriteRequest
	encoded []byte
	// disputed has, for each write, the positions of the readings that are left out.
	disputed [][]int
	// origins says where each of its readings came from.
	origins []origin
}

type origin struct{ write, position int32 }

// byTerms parts the writes whose terms would harm one another's, unless a sensor is in both kinds. Those of command.Unchecked would
// have a range leave the others' devices alone for any late or repeated reading, and they would come again in no order.
// And those of an undated request would keep the others from filling deleted times.
func byTerms(writes []*write) (groups [][]*write) {
	for _, group := range part(writes, func(w *write) bool { return w.terms.Checked != 0 }) {
		groups = append(groups, part(group, func(w *write) bool { return w.terms.Guard.Arrived != 0 })...)
	}
	return groups
}

// part returns the plain writes and then the strict ones, or all together if there is a sensor in both kinds, or only one kind.
func part(writes []*write, isStrict func(*write) bool) [][]*write {
	plain := slices.DeleteFunc(slices.Clone(writes), isStrict)
	if len(plain) == 0 || len(plain) == len(writes) {
		return [][]*write{writes}
	}
	strict, ofStrict := slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return !isStrict(w) }), map[sensor]bool{}
	for _, w := range strict {
		for _, r := range w.runs {
			ofStrict[r.sensor] = true
		}
	}
	shares := func(w *write) bool {
		return slices.ContainsFunc(w.runs, func(r run) bool { return ofStrict[r.sensor] })
	}
	if slices.ContainsFunc(plain, shares) {
		return [][]*write{writes}
	}
	return [][]*write{plain, strict}
}

// byLeases returns the writes whose leases, if any, will outlast their command, and then each other one by itself. It could only fail them all.
func byLeases(writes []*write) (groups [][]*write) {
	// A floor is at most a window old.
	const margin topology.Stamp = 3000
	var floor topology.Stamp
	for _, w := range writes {
		floor = max(floor, w.request.Floor)
	}
	var lasting []*write
	for _, w := range writes {
		if w.terms.Guard.IsPast(floor + margin) {
			groups = append(groups, []*write{w})
		} else {
			lasting = append(lasting, w)
		}
	}
	if len(lasting) == 0 {
		return groups
	}
	return slices.Insert(groups, 0, lasting)
}

// strictest returns the terms that satisfy all of some writes.
func strictest(writes []*write) command.Terms {
	terms := writes[0].terms
	for _, w := range writes {
		terms.Since, terms.Checked, terms.Notes = min(terms.Since, w.terms.Since), max(terms.Checked, w.terms.Checked), terms.Notes || w.terms.Notes
		guard, own := &terms.Guard, w.terms.Guard
		if own.Arrived != 0 && (guard.Arrived == 0 || own.After < guard.After) {
			guard.After = own.After
		}
		if guard.Arrived = max(guard.Arrived, own.Arrived); own.Latest != 0 {
			guard.Latest = min(cmp.Or(guard.Latest, own.Latest), own.Latest)
		}
		for _, table := range w.terms.Statuses {
			if !slices.Contains(terms.Statuses, table) {
				terms.Statuses = append(slices.Clip(terms.Statuses), table)
			}
		}
	}
	return terms
}

// merge makes one command of some writes. Of two readings with one time, the one that arrived first is saved.
func merge(writes []*write) *merged {
	m, terms := &merged{request: writes[0].request, disputed: make([][]int, len(writes))}, strictest(writes)
	said := newStatuses(writes, terms.Statuses)
	var readings []backend.Reading
	var origins []origin
	for i, w := range writes {
		r := &m.request
		r.Span = keys.Span{Start: min(r.Span.Start, w.request.Span.Start), End: max(r.Span.End, w.request.Span.End)}
		r.Generation, r.Floor = min(r.Generation, w.request.Generation), max(r.Floor, w.request.Floor)
		m.disputed[i] = said.add(w)
		for position, reading := range w.readings {
			if _, isDisputed := slices.BinarySearch(m.disputed[i], position); !isDisputed {
				reading.Line = int32(len(readings))
				readings, origins = append(readings, reading), append(origins, origin{int32(i), int32(position)})
			}
		}
	}
	slices.SortFunc(readings, func(a, b backend.Reading) int { return backend.CompareReadings(&a, &b) })
	for i := range readings {
		m.origins = append(m.origins, origins[readings[i].Line])
	}
	// The next command waits for this one, so it does not wait for the range's tick.
	m.request.Count, m.request.Urgent, m.request.Interim, m.encoded = len(readings), true, true, command.EncodeForStoring(nil, terms, readings)
	return m
}

// split returns each write's part of the command's reply.
func (m *merged) split(reply protocol.WriteReply) []protocol.WriteReply {
	replies := slices.Repeat([]protocol.WriteReply{reply}, len(m.disputed))
	whole, err := command.DecodeResult(reply.Result)
	isWhole := len(whole.Skipped)+len(whole.Refused)+len(whole.Held) == 0 && !slices.ContainsFunc(m.disputed, func(own []int) bool { return len(own) > 0 })
	if reply.Outcome != protocol.WriteApplied || err != nil || isWhole {
		return replies
	}
	skipped, refused, held := m.byWrite(whole.Skipped), m.byWrite(whole.Refused), m.byWrite(whole.Held)
	for i := range replies {
		own := whole
		own.Skipped, own.Refused, own.Held = skipped[i], refused[i], append(held[i], m.disputed[i]...)
		slices.Sort(own.Held)
		replies[i].Result = own.Encode()
	}
	return replies
}

// byWrite turns positions in the command into positions in its writes.
func (m *merged) byWrite(positions []int) [][]int {
	lists := make([][]int, len(m.disputed))
	for _, position := range positions {
		from := m.origins[position]
		lists[from.write] = append(lists[from.write], int(from.position))
	}
	for _, list := range lists {
		slices.Sort(list)
	}
	return lists
}
