package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// record is one write to the test store. Its command is its key and value.
type record struct {
	Key   keys.Key
	Value int
	Stamp topology.Stamp
}

func mustMarshal(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

func within(records []record, span keys.Span, at topology.Stamp) []record {
	return slices.DeleteFunc(slices.Clone(records), func(r record) bool { return !span.Contains(r.Key) || r.Stamp > at })
}

type savedRange struct {
	part    statemachine.Part
	records []record
}

// testStore keeps the machine contract: the disk changes later, and in order.
type testStore struct {
	scheduler Scheduler
	disk      map[topology.RangeID]savedRange
	// mu guards queue, since ranges save side by side.
	mu    sync.Mutex
	queue []func()
	live  []*testRange
	// failure fails every later write, and pieces is how much history an import lacks.
	failure          error
	pieces           int
	imports, exports int
}

type testRange struct {
	store   *testStore
	id      topology.RangeID
	span    keys.Span
	records []record
	missing int
	// newest is the last write of the snapshot that left history missing, until a split or
	// merge. A peer needs it, and the whole span, to serve that history.
	newest int
	ended  bool
}

func newestOf(records []record) (value int) {
	for _, r := range records {
		value = max(value, r.Value)
	}
	return value
}

func (s *testStore) write(done func(error), remove []*testRange, save []*testRange, states ...[]byte) {
	saved := make([]savedRange, len(save))
	for i, r := range save {
		saved[i] = savedRange{statemachine.Part{ID: r.id, Span: r.span, State: states[i]}, slices.Clip(r.records)}
	}
	s.mu.Lock()
	s.queue = append(s.queue, func() {
		if s.failure == nil {
			for _, r := range remove {
				delete(s.disk, r.id)
			}
			for _, r := range saved {
				s.disk[r.part.ID] = r
			}
		}
		done(s.failure)
	})
	s.mu.Unlock()
	s.scheduler.Go(func() {
		s.mu.Lock()
		next := s.queue[0]
		s.queue = s.queue[1:]
		s.mu.Unlock()
		next()
	})
}

func (s *testStore) open(id topology.RangeID, span keys.Span, records []record, missing int) *testRange {
	s.live = slices.DeleteFunc(s.live, func(r *testRange) bool { return r.ended })
	for _, other := range s.live {
		if other.id == id || other.span.Overlaps(span) {
			panic(fmt.Sprintf("range %d %s overlaps range %d %s", id, span, other.id, other.span))
		}
	}
	r := &testRange{store: s, id: id, span: span, records: records, missing: missing}
	s.live = append(s.live, r)
	return r
}

func (s *testStore) Recover() (recovered []statemachine.Recovered, _ error) {
	for _, id := range slices.Sorted(maps.Keys(s.disk)) {
		saved := s.disk[id]
		recovered = append(recovered, statemachine.Recovered{Part: saved.part, Data: s.open(id, saved.part.Span, saved.records, 0)})
	}
	return recovered, nil
}

func (s *testStore) Create(part statemachine.Part, done func(error)) statemachine.Range {
	r := s.open(part.ID, part.Span, nil, 0)
	s.write(done, nil, []*testRange{r}, part.State)
	return r
}

func (s *testStore) Import(id topology.RangeID, span keys.Span) statemachine.Import {
	return &testImport{store: s, id: id, span: span}
}

func (r *testRange) use() *testRange {
	if r.ended {
		panic(fmt.Sprintf("range %d was used after its end", r.id))
	}
	return r
}

func (r *testRange) Apply(stamp topology.Stamp, command []byte) []byte {
	var write record
	if err := json.Unmarshal(command, &write); err != nil {
		panic(err)
	}
	if !r.use().span.Contains(write.Key) {
		return nil
	}
	write.Stamp = stamp
	r.records = append(r.records, write)
	return []byte("ok")
}

func (r *testRange) Forget(topology.Stamp) { r.use() }

func (r *testRange) Save(state []byte, done func(error)) {
	r.store.write(done, nil, []*testRange{r.use()}, state)
}

func (r *testRange) Split(parts []statemachine.Part, done func(error)) (result []statemachine.Range) {
	r.use().ended = true
	var pieces []*testRange
	var states [][]byte
	for _, part := range parts {
		piece := r.store.open(part.ID, part.Span, within(r.records, part.Span, never), r.missing)
		pieces, states, result = append(pieces, piece), append(states, part.State), append(result, piece)
	}
	r.store.write(done, []*testRange{r}, pieces, states...)
	return result
}

func (r *testRange) Merge(other statemachine.Range, part statemachine.Part, done func(error)) statemachine.Range {
	right := other.(*testRange)
	r.use().ended, right.use().ended = true, true
	merged := r.store.open(part.ID, part.Span, slices.Concat(r.records, right.records), r.missing+right.missing)
	r.store.write(done, []*testRange{right}, []*testRange{merged}, part.State)
	return merged
}

func (r *testRange) Drop(done func(error)) {
	r.use().ended = true
	r.store.write(done, []*testRange{r}, nil)
}

func (r *testRange) Export() statemachine.Export {
	r.store.exports++
	return &testExport{slices.Clip(r.use().records)}
}

func (r *testRange) History() statemachine.History { return r.use() }

func (r *testRange) Complete() bool { return r.missing == 0 }

func (r *testRange) Want() []byte {
	if r.Complete() {
		return nil
	}
	return keys.AppendSpan(wire.AppendUint(nil, r.newest), r.span)
}

func (r *testRange) Serve(want []byte) ([]byte, error) {
	in := wire.NewReader(want)
	if !r.Complete() || newestOf(r.records) < int(in.Uint()) || !r.span.Covers(keys.ReadSpan(&in)) {
		return nil, errors.New("missing here too")
	}
	return []byte("piece"), nil
}

func (r *testRange) Fill([]byte) error {
	r.missing--
	return nil
}

type testExport struct{ rest []record }

func (e *testExport) Next() ([]byte, error) {
	if len(e.rest) == 0 {
		return nil, io.EOF
	}
	n := min(len(e.rest), 64)
	chunk := mustMarshal(e.rest[:n])
	e.rest = e.rest[n:]
	return chunk, nil
}

func (*testExport) Close() {}

type testImport struct {
	store   *testStore
	id      topology.RangeID
	span    keys.Span
	records []record
}

func (i *testImport) Add(chunk []byte) error {
	var records []record
	err := json.Unmarshal(chunk, &records)
	i.records = append(i.records, records...)
	return err
}

func (i *testImport) Install(state []byte, replaces []statemachine.Range, done func(error)) statemachine.Range {
	var removed []*testRange
	for _, old := range replaces {
		removed = append(removed, old.(*testRange))
		old.(*testRange).use().ended = true
	}
	i.store.imports++
	r := i.store.open(i.id, i.span, i.records, i.store.pieces)
	r.newest = newestOf(i.records)
	if i.span.Empty() {
		r.missing = 0
	}
	i.store.write(done, removed, []*testRange{r}, state)
	return r
}

func (*testImport) Abort() {}
