package storage

import (
	"errors"
	"io"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	readingsTable catalog.TableID = 1
	ordersTable   catalog.TableID = 2
	second                        = int64(1e6)
	// epoch is shortly before the start of a partition.
	epoch = int64(25722<<keyspace.PartitionShift)/second*second - 3000*second
)

var allTime = scan.Window{From: math.MinInt64, To: math.MaxInt64}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openOn(fs vfs.FS, dir string) (*Store, error) {
	return Open(Options{FS: fs, Dir: dir, Logger: slog.New(slog.DiscardHandler), Unmigrated: true})
}

// newWhole returns a new store's one range, which holds every key.
func newWhole(t testing.TB, fs vfs.FS) *Range {
	s := must(openOn(fs, "data"))
	t.Cleanup(func() { _ = s.Close() })
	var r *Range
	check(t, await(func(done func(error)) {
		r = s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, done).(*Range)
	}))
	return r
}

// await runs a call that takes a done function, and waits for that.
func await(call func(done func(error))) error {
	result := make(chan error, 1)
	call(func(err error) { result <- err })
	return <-result
}

func save(r *Range) error { return await(func(done func(error)) { r.Save(nil, done) }) }

func ignore(error) {}

func apply(r *Range, stamp topology.Stamp, encoded []byte) command.Result {
	return must(command.DecodeResult(r.Apply(stamp, encoded)))
}

func appendReadings(r *Range, stamp topology.Stamp, readings []backend.Reading) command.Result {
	return apply(r, stamp, command.EncodeReadings(nil, readings))
}

func openAt(r *Range, stamp topology.Stamp) *View {
	return must(r.Open(Read{Span: r.span, Stamp: stamp}))
}

// stage sends an export to a store.
func stage(t testing.TB, from statemachine.Export, to *Store, id topology.RangeID, span keys.Span) statemachine.Import {
	defer from.Close()
	staged := to.Import(id, span)
	for {
		chunk, err := from.Next()
		if errors.Is(err, io.EOF) {
			return staged
		}
		check(t, err)
		check(t, staged.Add(chunk))
	}
}

// pull fills a range's history from a peer, and returns the bytes that the peer sent.
func pull(t testing.TB, r, peer *Range) (bytes int) {
	for want := r.OldHistory().Want(); want != nil; want = r.OldHistory().Want() {
		piece, err := peer.OldHistory().Serve(want)
		check(t, err)
		check(t, r.OldHistory().Fill(piece))
		bytes += len(piece)
	}
	return bytes
}

// countReadings counts all that a view shows of readingsTable.
func countReadings(view *View) (int64, error) { return countSince(view, allTime.From) }

func countSince(view *View, from int64) (count int64, err error) {
	err = view.Batches(func(b scan.Batch) error {
		devices, out := allDevices(b), make([]scan.Summary, len(b.Devices()))
		for sensor := range b.Sensors(readingsTable) {
			if err := b.Summarize(readingsTable, sensor, devices, scan.Window{From: from, To: allTime.To}, scan.NeedCount, out); err != nil {
				return err
			}
			for i := range out {
				count += out[i].Count
			}
		}
		return nil
	})
	return count, err
}

func allDevices(b scan.Batch) []int32 {
	devices := make([]int32, len(b.Devices()))
	for i := range devices {
		devices[i] = int32(i)
	}
	return devices
}

func idOf(m *backend.Mutation) keyspace.RowID {
	return keyspace.RowID{Table: m.Table, Device: m.Device, Key: m.RowKey}
}
