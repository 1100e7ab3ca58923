package storage

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// The commands of these tests are small, and make rows of about twice smallBudget, or more.
const smallBudget = 64 << 20

// newSmall is newWhole on a node with little memory, and on a disk that takes none of it.
func newSmall(t *testing.T) *Range {
	s := must(Open(Options{FS: vfs.Default, Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Memory: memory.New(smallBudget)}))
	t.Cleanup(func() { _ = s.Close() })
	return s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heapAtRest is liveHeap without the buffers of Pebble's flushes and compactions, which come and go at moments of their own.
func heapAtRest(t *testing.T, s *Store) int64 {
	check(t, s.db.Flush())
	for m := s.db.Metrics(); m.Flush.NumInProgress+m.Compact.NumInProgress > 0; m = s.db.Metrics() {
		time.Sleep(time.Millisecond)
	}
	// A pool keeps its buffers for one more collection.
	runtime.GC()
	return liveHeap()
}

func applyWithinBudget(t *testing.T, r *Range, stamp topology.Stamp, encoded []byte) {
	t.Helper()
	before := heapAtRest(t, r.store)
	result := apply(r, stamp, encoded)
	if grown := heapAtRest(t, r.store) - before; result.Status != command.Done || grown > smallBudget*3/4 {
		t.Fatalf("a command of %d KiB answers %d, and takes %d MiB", len(encoded)>>10, result.Status, grown>>20)
	}
}

// oneText returns readings of one device that all have the same text.
func oneText(table catalog.TableID, text string, sensors, each int) (readings []backend.Reading) {
	detail := &backend.Detail{Text: text, IsText: true}
	for sensor := range sensors {
		for i := range int64(each) {
			readings = append(readings, backend.Reading{Table: table, Device: deviceA, Sensor: fmt.Sprintf("s%05d", sensor), Time: epoch + i*second, Detail: detail})
		}
	}
	return readings
}

func countRejected(t *testing.T, r *Range, stamp topology.Stamp, text string) (count int) {
	view := openAt(r, stamp)
	defer view.Close()
	check(t, view.Batches(func(b scan.Batch) error {
		return b.ScanRows(scan.AllRows(rejectedTable), func(piece scan.Rows) bool {
			for i := range piece.Device {
				if piece.Columns[catalog.ValueColumn].Get(i).Text() == text {
					count++
				}
			}
			return true
		})
	}))
	return count
}

func TestOneRejectedTextForManyReadingsFitsInMemory(t *testing.T) {
	tier.NoRace(t)
	tier.Long(t)
	text := strings.Repeat("x", 60_000)
	for _, shape := range [][2]int{{1, 1000}, {1000, 1}} {
		r := newSmall(t)
		applyWithinBudget(t, r, 1, command.Rejection{Reason: "future"}.Encode(nil, oneText(rejectedTable, text, shape[0], shape[1])))
		if count := countRejected(t, r, 1, text); count != 1000 {
			t.Errorf("%d readings of %d sensors are kept", count, shape[0])
		}
		check(t, save(r))
		applyWithinBudget(t, r, 2, (&command.Change{Kind: command.ForgetRejected, Table: rejectedTable, Span: keyspace.Everything, Before: 1}).Encode(nil))
		check(t, save(r))
		if count := keysOnDisk(r.store, keyspace.KindRow); count != 0 {
			t.Errorf("%d chains of %d sensors have not expired", count, shape[0])
		}
	}
}

func TestOneTextForManySensorsFitsInMemory(t *testing.T) {
	tier.NoRace(t)
	const sensors = 1500
	r, text := newSmall(t), strings.Repeat("x", 60_000)
	applyWithinBudget(t, r, 1, command.EncodeWrite(nil, command.Terms{}, oneText(readingsTable, text, sensors, 1)))
	view := openAt(r, 1)
	defer view.Close()
	check(t, view.Batches(func(b scan.Batch) error {
		for sensor := range sensors {
			if texts := must(b.Texts(readingsTable, sensor, 0, []float64{0}, nil)); texts[0] != text {
				return fmt.Errorf("sensor %d has another text", sensor)
			}
		}
		return nil
	}))
}

func TestDeletingARowOfEachPackUnpacksNoOther(t *testing.T) {
	tier.NoRace(t)
	const packs = 40
	r, text := newSmall(t), strings.Repeat("x", 15_000)
	r.Apply(1, command.Rejection{Reason: "future"}.Encode(nil, oneText(rejectedTable, text, packs, rowtxn.PackRows)))
	deletion := command.Change{Kind: command.Commit, Request: request(1, deviceA)}
	for pack := range int64(packs) {
		// The first and the last row of a pack are among them.
		key := command.AppendRejectedKey(nil, fmt.Sprintf("s%05d", pack), epoch+pack*(rowtxn.PackRows-1)/(packs-1)*second, types.NewText(text))
		deletion.Mutations = append(deletion.Mutations, backend.Mutation{Table: rejectedTable, Device: deviceA, RowKey: string(key), Old: []types.Value{}, Seen: 1})
	}
	applyWithinBudget(t, r, 2, deletion.Encode(nil))
	check(t, save(r))
	// Beside the row and its neighbours there is its spilled version.
	if chains := keysOnDisk(r.store, keyspace.KindRow); chains > 4*packs+1 {
		t.Errorf("%d packs have become %d chains", packs, chains)
	}
	if before, after := countRejected(t, r, 1, text), countRejected(t, r, 2, text); before != packs*rowtxn.PackRows || after != before-packs {
		t.Errorf("%d rows have become %d", before, after)
	}
}
