package reorder

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// merged is one command that has the readings of several.
type merged struct {
	request protocol.WriteRequest
	encoded []byte
	writes  int
	// origins says where each of its readings came from.
	origins []origin
}

type origin struct{ write, position int32 }

// byTerms parts the writes that are command.Unchecked from the others, unless a sensor is in both kinds. Those terms would
// have a range leave the others' devices alone for any late or repeated reading, and they would come again in no order.
func byTerms(writes []*write) [][]*write {
	var plain, unchecked []*write
	ofUnchecked := map[sensor]bool{}
	for _, w := range writes {
		if w.terms.Checked == 0 {
			plain = append(plain, w)
			continue
		}
		unchecked = append(unchecked, w)
		for _, r := range w.runs {
			ofUnchecked[r.sensor] = true
		}
	}
	shares := func(w *write) bool {
		return slices.ContainsFunc(w.runs, func(r run) bool { return ofUnchecked[r.sensor] })
	}
	if len(plain) == 0 || len(unchecked) == 0 || slices.ContainsFunc(plain, shares) {
		return [][]*write{writes}
	}
	return [][]*write{plain, unchecked}
}

// merge takes the strictest of the writes' terms. Of two readings with one time, the one that arrived first is saved.
func merge(writes []*write) *merged {
	m, terms := &merged{request: writes[0].request, writes: len(writes)}, writes[0].terms
	var readings []backend.Reading
	var origins []origin
	for i, w := range writes {
		r := &m.request
		r.Span = keys.Span{Start: min(r.Span.Start, w.request.Span.Start), End: max(r.Span.End, w.request.Span.End)}
		r.Generation, r.Floor, terms.Since = min(r.Generation, w.request.Generation), max(r.Floor, w.request.Floor), min(terms.Since, w.terms.Since)
		terms.Checked, terms.Notes = max(terms.Checked, w.terms.Checked), terms.Notes || w.terms.Notes
		terms.Guard.Arrived = max(terms.Guard.Arrived, w.terms.Guard.Arrived)
		for _, table := range w.terms.Statuses {
			if !slices.Contains(terms.Statuses, table) {
				terms.Statuses = append(slices.Clip(terms.Statuses), table)
			}
		}
		for position, reading := range w.readings {
			reading.Line = int32(len(readings))
			readings, origins = append(readings, reading), append(origins, origin{int32(i), int32(position)})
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
	replies := slices.Repeat([]protocol.WriteReply{reply}, m.writes)
	whole, err := command.DecodeResult(reply.Result)
	if reply.Outcome != protocol.WriteApplied || err != nil || len(whole.Skipped)+len(whole.Refused)+len(whole.Held) == 0 {
		return replies
	}
	skipped, refused, held := m.byWrite(whole.Skipped), m.byWrite(whole.Refused), m.byWrite(whole.Held)
	for i := range replies {
		own := whole
		own.Skipped, own.Refused, own.Held = skipped[i], refused[i], held[i]
		replies[i].Result = own.Encode()
	}
	return replies
}

// byWrite turns positions in the command into positions in its writes.
func (m *merged) byWrite(positions []int) [][]int {
	lists := make([][]int, m.writes)
	for _, position := range positions {
		from := m.origins[position]
		lists[from.write] = append(lists[from.write], int(from.position))
	}
	for _, list := range lists {
		slices.Sort(list)
	}
	return lists
}
