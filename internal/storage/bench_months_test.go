package storage

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// BenchmarkMonths times what grows with the segments that a range names: here one for each of its -lines and each day of 13 months.
func BenchmarkMonths(b *testing.B) {
	const days, day, dayBytes = 396, 24 * 3600 * second, 256 << 20
	r := newSealedRange(b)
	var entries []sealed.Entry
	for line := range *benchLines {
		first, last := keys.Device("plant", fmt.Sprint(line), "d0001"), keys.Device("plant", fmt.Sprint(line), "d1500")
		r.do(command.EncodeReadings(nil, steady(first, epoch, 1)))
		for end := epoch / day * day; len(entries) < (line+1)*days; end -= day {
			e := sealed.Entry{Table: readingsTable, Span: keys.Span{Start: first, End: last.Next()}, Window: scan.Window{From: end - day, To: end - 1}, Final: true}
			e.ID, e.Bytes = segment.NewID(), dayBytes
			check(b, must(r.output.NewDraft()).Keep(e.File))
			entries = append(entries, e)
		}
	}
	r.sealed = r.sealed.Change(entries, 0, func(*sealed.Entry) bool { return false })
	check(b, save(r.Range))
	measure := func(name string, step func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step(b)
			}
		})
	}
	measure("save", func(b *testing.B) { check(b, save(r.Range)) })
	measure("census", func(*testing.B) { r.do((&command.Sealing{Kind: command.Replace, Span: r.span}).Encode(nil)) })
	measure("plan", func(*testing.B) { must(r.NextMerges(nil, 0, func(catalog.TableID) time.Duration { return 0 })) })
	measure("snapshot", func(b *testing.B) {
		bytes, export := 0, r.Export()
		defer export.Close()
		for chunk, err := export.Next(); err == nil; chunk, err = export.Next() {
			bytes += len(chunk)
		}
		b.ReportMetric(float64(bytes)/float64(len(entries)), "B/segment")
	})
	measure("split+merge", func(b *testing.B) {
		left, right := splitAt(r.Range, keys.Device("plant", fmt.Sprint(*benchLines/2), "d0700"))
		check(b, save(right))
		check(b, await(func(done func(error)) {
			r.Range = left.Merge(right, statemachine.Part{ID: left.id, Span: keyspace.Everything}, done).(*Range)
		}))
	})
	measure("start/folder", func(*testing.B) { must(segment.OpenFolder(vfs.Default, r.dir)) })
	measure("start/records", func(*testing.B) { must(readRecords(r.store.db)) })
	b.Run("heap", func(b *testing.B) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&before)
		held := []any{must(segment.OpenFolder(vfs.Default, r.dir)), must(readRecords(r.store.db))}
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(held)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(len(entries)), "B/segment")
	})
}
