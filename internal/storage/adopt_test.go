package storage

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

func exportPages(view *View, cursor export.Cursor, pageBytes int) (pages []*export.Page, _ error) {
	for cursor.Table, cursor.Stamp, cursor.Span = readingsTable, view.stamp, view.span; !cursor.Done(); {
		rest, err := view.source.Open(Read{Span: cursor.Span, Stamp: view.stamp})
		if err != nil {
			return nil, err
		}
		encoded, err := rest.export(cursor, pageBytes, nil)
		if rest.Close(); err != nil {
			return nil, err
		}
		in := wire.NewReader(encoded)
		cursor = export.ReadCursor(&in)
		pages = append(pages, outlined(view, in.Take(in.Len())))
	}
	return pages, nil
}

const restoredAt topology.Stamp = 10

// restorePages gives a store's export to a new one, with every step repeated. The caller closes that.
func restorePages(t testing.TB, source *Store, pages []*export.Page) *Range {
	folder := must(segment.OpenFolder(vfs.NewMem(), "segments"))
	store := must(Open(Options{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Segments: folder}))
	r := store.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	r.sealed = &sealed.State{Spans: keyspace.Runs{r.span}}
	adopt := func(a command.Adoption) {
		a.Table, a.Deadline = readingsTable, restoredAt
		if result := apply(r, restoredAt, a.Encode(nil)); result.Status != command.Done {
			t.Fatalf("an adoption gives %+v", result)
		}
	}
	batch := export.Batch{Format: segment.Summarized}
	for _, page := range pages {
		batch.Add(page)
	}
	for _, step := range batch.Steps() {
		check(t, step(source.options.Segments, source.segments(nil), func(f export.File) error {
			before := len(r.sealed.Entries)
			for range 2 {
				file, frames := segment.File{Ref: segment.Ref{ID: f.ID.Sibling(), Bytes: f.Bytes}, Deadline: restoredAt}, make([]byte, f.Bytes)
				check(t, f.Source.ReadFrames(f.Ref, frames, 0))
				file.Relabel(frames, 0)
				check(t, folder.Fetch(file, segment.Memory(frames), func(int) error { return nil }))
				adopt(command.Adoption{Entries: []sealed.Entry{{File: file, Span: f.Span, Window: f.Window}}})
			}
			if len(r.sealed.Entries) != before+1 {
				t.Fatalf("a file that came twice has made %d entries", len(r.sealed.Entries)-before)
			}
			return nil
		}))
	}
	for sensors := range batch.Sensors() {
		adopt(command.Adoption{Sensors: sensors})
		adopt(command.Adoption{Sensors: sensors})
	}
	return r
}

// verifyAdoption restores a view's export into a new store, and compares that with the model.
func (w *world) verifyAdoption(view *View) error {
	pages, err := exportPages(view, export.Cursor{From: w.cutoff, Extended: true}, 1<<(8+view.stamp%11))
	if errors.Is(err, ErrRetired) || errors.Is(err, ErrTooOld) {
		return nil // Only the open view can still read that stamp.
	} else if err != nil {
		return err
	}
	r := restorePages(w.t, view.store, pages)
	store := r.store
	defer store.Close()
	before, after := openAt(r, restoredAt-1), openAt(r, restoredAt)
	defer before.Close()
	defer after.Close()
	if count := must(countReadings(before)); count != 0 {
		w.t.Fatalf("a snapshot from before an adoption has %d readings", count)
	}
	times, values, stored := map[sensorID][]int64{}, map[sensorID][]float64{}, 0
	for _, page := range must(exportPages(after, export.Cursor{From: math.MinInt64}, math.MaxInt)) {
		check(w.t, page.Each(store.segments(nil), func(s *export.Sensor, ownTimes []int64, ownValues []float64) error {
			id := sensorID{readingsTable, s.Device, s.Name}
			times[id], values[id] = append(times[id], ownTimes...), append(values[id], ownValues...)
			return nil
		}))
	}
	// A reading that no sensor shows now would appear once that is written again.
	for _, part := range after.partsOf(readingsTable, r.span) {
		check(w.t, segment.Scan{Files: store.segments(nil), Parts: []segment.Part{part}, Span: part.Span, Window: allTime}.Each(func(_ string, _ keys.Key, own []int64, _ []float64) error {
			stored += len(own)
			return nil
		}))
	}
	for id := range w.model.readings {
		if !view.span.Contains(id.device) {
			continue
		}
		wantTimes, wantValues := w.model.window(id, &view.pin, w.unexpired())
		if stored -= len(wantTimes); !slices.Equal(times[id], wantTimes) || !sameBits(values[id], wantValues) {
			w.t.Fatalf("the restore of %v at %d has times %v, want %v", id, view.stamp, times[id], wantTimes)
		}
	}
	if stored != 0 {
		w.t.Fatalf("the restored segments have %d readings too many", stored)
	}
	return nil
}
