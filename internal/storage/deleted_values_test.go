package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// marked is a value that no other equals, so that files can be searched for it.
type marked struct {
	*world
	device keys.Key
	time   int64
	// number is 0 if text is the mark.
	text   string
	number float64
	// remove is nil once it has been called.
	remove func()
}

const textsTable = 5

// markedKinds has every way to store a value. Each sets remove.
var markedKinds = map[string]func(*marked){
	"reading":      func(m *marked) { m.write(m.asNumber()) },
	"late reading": func(m *marked) { m.backfill(m.asNumber()) },
	"text":         func(m *marked) { m.write(m.asText(textsTable)) },
	"late text":    func(m *marked) { m.backfill(m.asText(textsTable)) },
	"staged text": func(m *marked) {
		readings := m.asText(textsTable)
		stage := command.Staging{ID: m.request().ID, Device: m.device, Write: command.EncodeWrite(nil, command.Terms{Since: m.stamp}, readings)}
		m.do(stage.Encode(nil))
		m.do((&command.Staging{ID: stage.ID, Device: m.device, Number: 1}).Encode(nil))
	},
	"rejected text": func(m *marked) {
		terms, value := command.Rejection{Reason: "late", Since: m.stamp}, types.NewText(m.text)
		m.do(terms.Encode(nil, m.asText(rejectedTable)))
		key := string(command.AppendRejectedKey(nil, "s", m.time, value))
		m.remove = func() { m.commit(rejectedTable, key, terms.Row(m.device, "s", m.time, value), nil) }
	},
	"row":      func(m *marked) { m.insert(10, fmt.Sprint(m.time), m.text) },
	"wide row": func(m *marked) { m.insert(11, fmt.Sprint(m.time), m.text+strings.Repeat(".", 3000)) },
	"key":      func(m *marked) { m.insert(12, m.text, "plain") },
	"row whose key is used again": func(m *marked) {
		m.insert(13, fmt.Sprint(m.time), m.text)
		remove := m.remove
		m.remove = func() {
			remove()
			m.disturb()
			m.commit(13, fmt.Sprint(m.time), nil, rowOf(1))
		}
	},
	"dropped table of rows":  func(m *marked) { m.insert(m.ownTable(), m.text, m.text); m.remove = m.drop },
	"dropped table of texts": func(m *marked) { m.write(m.asText(m.ownTable())); m.remove = m.drop },
}

func (m *marked) do(encoded []byte) {
	m.stamp++
	if result := m.propose(entry{stamp: m.stamp, key: m.device, command: encoded}); result.Status != command.Done || len(result.Skipped) > 0 {
		m.t.Fatalf("%s: a command gives %+v", m.text, result)
	}
}

func (m *marked) request() command.Request {
	return command.Request{ID: command.RequestID{byte(len(m.log)), byte(len(m.log) >> 8), 1}, Anchor: m.device, Deadline: m.stamp + 100}
}

// among returns three readings, of which the middle one is to be marked and deleted.
func (m *marked) among(table catalog.TableID, detail *backend.Detail) (readings []backend.Reading) {
	for i := range int64(3) {
		readings = append(readings, backend.Reading{Table: table, Device: m.device, Sensor: "s", Time: m.time + i - 1, Detail: detail})
	}
	m.remove = func() {
		n := m.nodes[0]
		m.do(tombstonesOf(n.ranges[n.find(m.device)], sensorID{table, m.device, "s"}, m.stamp, m.cutoff, scan.Window{From: m.time, To: m.time}).Encode(nil))
	}
	return readings
}

func (m *marked) asNumber() []backend.Reading {
	readings := m.among(readingsTable, nil)
	m.number = m.random.Float64()
	readings[1].Value = m.number
	// Only a sensor's newest value is stored as plain bytes.
	return readings[:2]
}

func (m *marked) asText(table catalog.TableID) []backend.Reading {
	readings := m.among(table, &backend.Detail{Text: "plain", IsText: true})
	readings[1].Detail = &backend.Detail{Text: m.text, IsText: true}
	return readings
}

func (m *marked) write(readings []backend.Reading) {
	m.do(command.EncodeWrite(nil, command.Terms{Since: m.stamp}, readings))
}

func (m *marked) backfill(readings []backend.Reading) {
	newer := readings[0]
	newer.Time += 5
	m.write([]backend.Reading{newer})
	m.do(command.EncodeBackfill(nil, command.Terms{Since: m.stamp, Checked: m.stamp}, readings, nil))
}

func (m *marked) commit(table catalog.TableID, key string, from, to []types.Value) {
	c := change(command.Commit, m.request(), backend.Mutation{Table: table, Device: m.device, RowKey: key, Old: from, New: to})
	m.do(c.Encode(nil))
}

func (m *marked) insert(table catalog.TableID, key, text string) {
	row := []types.Value{types.NewText(text)}
	m.commit(table, key, nil, row)
	m.remove = func() { m.commit(table, key, row, nil) }
}

func (m *marked) ownTable() catalog.TableID { return catalog.TableID(100 + (m.time-epoch)/second) }

func (m *marked) drop() {
	m.stamp++
	for _, r := range m.nodes[0].ranges {
		m.propose(entry{stamp: m.stamp, key: r.span.Start, command: (&command.Change{Kind: command.DropTable, Table: m.ownTable()}).Encode(nil)})
	}
}

// disturb moves values from one tier or file to another.
func (w *world) disturb() {
	n := pick(w.random, w.nodes)
	r := pick(w.random, n.ranges)
	switch w.random.IntN(14) {
	case 0, 1, 2:
		check(w.t, await(func(done func(error)) { r.Save(w.state(), done) }))
	case 3:
		check(w.t, n.store.db.Flush())
	case 4:
		check(w.t, n.store.db.Compact(w.t.Context(), []byte{0}, []byte{0xff}, false))
	case 5:
		check(w.t, n.store.db.EraseFreed(w.t.Context()))
	case 6:
		w.tend(r)
		w.stamp++
		w.propose(entry{stamp: w.stamp, key: r.span.Start, command: command.Eviction{Span: r.span, Since: math.MaxInt64, ToDisk: true}.Encode(nil)})
	case 7:
		w.split(r.span)
	case 8:
		w.merge()
	case 9:
		w.crash(n)
	case 10:
		w.snapshot(n, r)
	case 11:
		n.store.maxUnsaved = 0
	default:
		r.Forget(w.stamp)
	}
}

// passAnHour does what the nodes' upkeep would. It returns the numbers in the parts of segments that are then still named.
func (w *world) passAnHour() (inSegments []float64) {
	ctx := w.t.Context()
	for _, r := range w.nodes[0].ranges {
		through, propose := w.stamp+1, func(encoded []byte) error {
			w.stamp++
			w.propose(entry{stamp: w.stamp, key: r.span.Start, command: encoded})
			return nil
		}
		w.stamp++
		check(w.t, errors.Join(r.EraseSensors(ctx, through, propose), r.EraseTexts(ctx, through, propose)))
		for w.tend(r); len(must(r.NextMerges(nil, w.stamp, noRetention))) > 0; {
			w.tend(r)
		}
		for _, e := range r.sealed.Live(keyspace.LayerTable(readingsTable), r.span, r.sealed.Live(readingsTable, r.span, nil)) {
			all := segment.Scan{Files: r.store.segments(nil), Span: r.span, Window: allTime, Parts: []segment.Part{e.Part()}}
			check(w.t, all.Each(func(_ string, _ keys.Key, _ []int64, values []float64) error {
				inSegments = append(inSegments, values...)
				return nil
			}))
		}
	}
	for _, n := range w.nodes {
		for _, r := range n.ranges {
			r.Forget(w.stamp + 3*erasePeriod)
			check(w.t, errors.Join(save(r), save(r)))
		}
		check(w.t, n.store.db.EraseFreed(ctx))
	}
	return inSegments
}

func TestDeletedValuesOfEveryKindLeaveAllFiles(t *testing.T) {
	for seed := range uint64(tier.Seeds(10 * *seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, 2*seed, true)
			var all []*marked
			// Some histories are short, since erasing one value can take another with it.
			for i := range int64(1) << w.random.IntN(6) {
				kind := pick(w.random, slices.Sorted(maps.Keys(markedKinds)))
				m := &marked{world: w, device: pick(w.random, w.devices[:5]), time: epoch + i*second, text: fmt.Sprintf("<%s %d>", kind, i)}
				markedKinds[kind](m)
				all = append(all, m)
				for range w.random.IntN(6) {
					w.disturb()
				}
				if m := pick(w.random, all); m.remove != nil {
					m.remove()
					m.remove = nil
					w.disturb()
				}
			}
			inSegments := w.passAnHour()
			w.close()
			for _, m := range all {
				m.expectOnlyIfLive(inSegments)
			}
		})
	}
}

func (m *marked) expectOnlyIfLive(inSegments []float64) {
	mark, live := []byte(m.text), m.remove != nil
	if m.number != 0 {
		mark = binary.LittleEndian.AppendUint64(nil, math.Float64bits(m.number))
		if sealed := slices.Contains(inSegments, m.number); sealed != live {
			m.t.Errorf("%s is live: %t, and in a segment: %t", m.text, live, sealed)
		}
	}
	for _, n := range m.nodes {
		if files := filesWith(n.fs, "data", mark); !live && len(files) > 0 || live && m.number == 0 && len(files) == 0 {
			m.t.Errorf("%s is live: %t, and in %v", m.text, live, files)
		}
	}
}

func TestAValueThatIsSetToNullLeavesAllFiles(t *testing.T) {
	for seed := range uint64(tier.Seeds(10 * *seeds)) {
		w := startWorld(t, 2*seed, true)
		m := &marked{world: w, device: w.devices[0], text: "<cleared>"}
		// A wide row's old version is kept apart from it.
		secret := types.NewText(m.text + strings.Repeat(".", 3000*int(seed%2)))
		var stored []types.Value
		for i, value := range []types.Value{secret, secret, types.Null(), types.Null()} {
			next := []types.Value{types.NewInt(int64(i)), value}
			m.commit(10, "key", stored, next)
			stored = next
			for _, n := range w.nodes {
				r := n.ranges[n.find(m.device)]
				check(t, errors.Join(await(func(done func(error)) { r.Save(w.state(), done) }), n.store.db.Flush()))
			}
			for range w.random.IntN(4) {
				w.disturb()
			}
		}
		w.passAnHour()
		w.close()
		for _, n := range w.nodes {
			if files := filesWith(n.store.options.FS, "data", []byte(m.text)); files != nil {
				t.Fatalf("with seed %d, the value is in %v", seed, files)
			}
		}
	}
}
