package storage

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const rejectedTable = 77

// TestRandomHistoriesWithRejectedReadings demands that packs behave as the rows that they hold,
// while those are sent again, interleaved, changed one by one and expired.
func TestRandomHistoriesWithRejectedReadings(t *testing.T) {
	runHistories(t, func(w *world) {
		w.step()
		w.stamp++
		switch device, roll := pick(w.random, w.devices[:4]), w.random.IntN(100); {
		case roll < 35:
			w.rejectSome(device)
		case roll < 60:
			w.changeRejected(device)
		case roll < 64:
			w.forgetRejected(device)
		case roll < 76:
			w.unrejectSome(device)
		}
		for _, view := range append(slices.Clone(pick(w.random, w.nodes).held), nil) {
			if view == nil {
				view = w.openSome(pick(w.random, pick(w.random, w.nodes).ranges))
				defer view.Close()
			}
			w.verifyRejected(view)
		}
	})
}

func received(row []types.Value) int64 { return row[len(row)-1].Int() }

func (w *world) rejectSome(device keys.Key) {
	terms := command.Rejection{Reason: "late", Received: int64(w.stamp), Cutoff: w.rejectedBefore + w.random.Int64N(20)}
	sensor := pick(w.random, []string{"a", "ab", "b"})
	var readings []backend.Reading
	time, step := epoch+w.random.Int64N(600), w.random.Int64N(4)
	for range 1 << w.random.IntN(10) {
		r := backend.Reading{Table: rejectedTable, Device: device, Sensor: sensor, Time: time, Value: float64(w.random.IntN(20) / 19)}
		readings, time = append(readings, r), time+step
	}
	w.propose(entry{stamp: w.stamp + 1, key: device, command: terms.Encode(nil, readings)})
	for _, r := range readings {
		id := keyspace.RowID{Table: rejectedTable, Device: device, Key: string(command.AppendRejectedKey(nil, sensor, r.Time, r.Datum()))}
		if old := w.model.row(id, w.stamp+1); old == nil || received(old) < terms.Cutoff {
			w.model.rows[id] = append(w.model.rows[id], stampedRow{terms.Row(device, sensor, r.Time, r.Datum()), w.stamp + 1})
		}
	}
}

// changeRejected deletes a row if it exists, and otherwise inserts it.
func (w *world) changeRejected(device keys.Key) {
	time, value := epoch+w.random.Int64N(900), types.NewFloat(0)
	m := backend.Mutation{Table: rejectedTable, Device: device, RowKey: string(command.AppendRejectedKey(nil, "a", time, value))}
	m.Old = w.model.row(idOf(&m), w.stamp+1)
	if m.Old == nil {
		m.New = command.Rejection{Reason: "by hand", Received: int64(w.stamp)}.Row(device, "a", time, value)
	}
	request := command.Request{Anchor: device, Deadline: w.stamp + 1}
	binary.BigEndian.PutUint64(request.ID[:], w.random.Uint64())
	commit := command.Change{Kind: command.Commit, Request: request, Mutations: []backend.Mutation{m}}
	if result := w.propose(entry{stamp: w.stamp + 1, key: device, command: commit.Encode(nil)}); result.Status != command.Done {
		w.t.Fatalf("a change of %v answered %+v", m.Old, result)
	}
	w.model.commit(w.stamp+1, commit.Mutations)
}

// unrejectSome deletes the rows of a window that have not changed lately.
func (w *world) unrejectSome(device keys.Key) {
	since, from := w.stamp-min(w.stamp, topology.Stamp(w.random.IntN(8))), epoch+w.random.Int64N(2)*w.random.Int64N(900)
	var readings []backend.Reading
	for _, r := range w.model.table(rejectedTable, keys.Point(device), since) {
		if r.row[4].Int() < from {
			continue
		}
		readings = append(readings, backend.Reading{Table: rejectedTable, Device: device, Sensor: r.row[3].Text(), Time: r.row[4].Int(), Value: r.row[5].Float()})
		id := keyspace.RowID{Table: rejectedTable, Device: device, Key: string(command.AppendRejectedKey(nil, r.row[3].Text(), r.row[4].Int(), r.row[5]))}
		if versions := w.model.rows[id]; versions[len(versions)-1].stamp <= since {
			w.model.rows[id] = append(versions, stampedRow{nil, w.stamp + 1})
		}
	}
	if len(readings) > 0 {
		w.propose(entry{stamp: w.stamp + 1, key: device, command: command.EncodeUnreject(nil, since, command.Guard{}, readings)})
	}
}

func (w *world) forgetRejected(device keys.Key) {
	w.rejectedBefore = max(w.rejectedBefore, int64(w.stamp)-100)
	forget := command.Change{Kind: command.ForgetRejected, Table: rejectedTable, Span: keys.Point(device), Before: w.rejectedBefore}
	w.propose(entry{stamp: w.stamp + 1, key: device, command: forget.Encode(nil)})
	for id := range w.model.rows {
		if row := w.model.row(id, w.stamp+1); id.Table == rejectedTable && id.Device == device && row != nil && received(row) < w.rejectedBefore {
			w.model.rows[id] = append(w.model.rows[id], stampedRow{nil, w.stamp + 1})
		}
	}
}

// verifyRejected reads all the rows, and then a range of keys both ways.
func (w *world) verifyRejected(view *View) {
	expired := func(r deviceRow) bool { return received(r.row) < w.rejectedBefore }
	got, err := readTable(view, rejectedTable)
	if view.revoked.Load() {
		return
	}
	check(w.t, err)
	want := slices.DeleteFunc(w.model.table(rejectedTable, view.span, view.stamp), expired)
	got = slices.DeleteFunc(got, expired)
	if !sameRows(got, want) {
		w.t.Fatalf("%v at %d has %d rejected readings, want %d", view.span, view.stamp, len(got), len(want))
	}
	from := epoch + w.random.Int64N(900)
	times := scan.Window{From: from, To: from + w.random.Int64N(300)}
	key := func(time int64) string {
		return string(command.AppendRejectedKey(nil, "a", time, types.NewFloat(math.Inf(-1))))
	}
	check(w.t, view.Batches(func(b scan.Batch) error {
		found, wanted := map[[2]types.Value]int{}, map[[2]types.Value]int{}
		note := func(into map[[2]types.Value]int, row []types.Value) {
			if row[3].Text() == "a" && row[4].Int() >= times.From && row[4].Int() < times.To && received(row) >= w.rejectedBefore {
				into[[2]types.Value(row[4:])]++
			}
		}
		for _, r := range want {
			if r.device == deviceOf(b, 0) {
				note(wanted, r.row)
			}
		}
		err := b.ScanKeys(scan.RowRead{Table: rejectedTable, Columns: scan.AllColumns, Devices: []int32{0}}, []scan.KeyRange{{From: key(times.From), End: key(times.To)}}, w.random.IntN(2) == 0, func(piece scan.Rows) bool {
			for i, device := range piece.Device {
				if row := make([]types.Value, len(piece.Columns)); device == 0 {
					for c := range row {
						row[c] = piece.Columns[c].Get(i)
					}
					note(found, row)
				}
			}
			return true
		})
		if err == nil && !maps.Equal(found, wanted) {
			w.t.Fatalf("%v has %d rejected readings in %v, want %d", deviceOf(b, 0), len(found), times, len(wanted))
		}
		return err
	}))
}

func TestRejectedReadingsTakeAboutAsMuchDiskAsReadings(t *testing.T) {
	const count = 100_000
	size := func(encode func([]backend.Reading) []byte) uint64 {
		r := newWhole(t, vfs.NewMem())
		for stamp := range topology.Stamp(2) {
			r.Apply(stamp+1, encode(steady(deviceA, epoch, count)))
		}
		check(t, save(r))
		check(t, r.store.db.Flush())
		return uint64(r.store.db.Metrics().Total().TablesSize)
	}
	kept := size(func(readings []backend.Reading) []byte { return command.EncodeReadings(nil, readings) })
	rejected := size(func(readings []backend.Reading) []byte {
		return command.Rejection{Reason: "future"}.Encode(nil, readings)
	})
	if rejected > kept*3/2 {
		t.Errorf("readings take %d bytes, and %d once rejected", kept, rejected)
	}
}
