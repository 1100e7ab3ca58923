package storage

import (
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
)

// copyOf returns a copy of a range in a new volatile store.
func copyOf(t testing.TB, source *Range, fs vfs.FS, dir string) *Range {
	s := must(Open(Options{FS: fs, Dir: dir, Logger: slog.New(slog.DiscardHandler), Volatile: true}))
	t.Cleanup(func() { _ = s.Close() })
	return stage(t, source.Export(), s, 1, keyspace.Everything).Install(nil, nil, ignore).(*Range)
}

func TestACopyPullsOnlyTheHistoryThatItsReadsKeepMissing(t *testing.T) {
	const count, hour = 200_000, 720
	back := func(readings int64) int64 { return epoch + (count-readings)*5*second }
	source := newWhole(t, vfs.NewMem())
	appendReadings(source, 1, steady(deviceA, epoch, count))
	miss := func(r *Range, from int64, times int) {
		t.Helper()
		for range times {
			if _, err := countFrom(r, 1, from); !errors.Is(err, scan.ErrHistoryMissing) {
				t.Fatalf("a read of missing history gave %v", err)
			}
		}
	}
	pullNeeded := func(r, peer *Range) (bytes int) {
		for r.NeedsHistory() {
			piece := must(peer.History().Serve(r.History().Want()))
			check(t, r.History().Fill(piece))
			bytes += len(piece)
		}
		return bytes
	}

	first := copyOf(t, source, vfs.NewMem(), "copies")
	miss(first, math.MinInt64, 1)
	if first.NeedsHistory() {
		t.Fatal("one long window makes the copy want history")
	}
	miss(first, back(hour), missesToWant-1)
	anHour := pullNeeded(first, source)
	expectCount(t, first, 1, back(hour), hour)
	miss(first, back(3*hour), 1)

	// A copy serves what it holds to the next, and nothing more. A split keeps it.
	next := copyOf(t, first, vfs.NewMem(), "copies")
	miss(next, back(hour), missesToWant)
	pullNeeded(next, first)
	next, _ = splitAt(next, deviceB)
	expectCount(t, next, 1, back(hour), hour)
	miss(next, back(24*hour), missesToWant)
	if !next.NeedsHistory() {
		t.Fatal("the copy does not want a day")
	}
	if _, err := first.History().Serve(next.History().Want()); err == nil {
		t.Fatal("a copy served history that it lacks")
	}
	pullNeeded(next, source)
	expectCount(t, next, 1, back(24*hour), 24*hour)

	miss(first, math.MinInt64, missesToWant)
	if everything := pullNeeded(first, source); anHour == 0 || anHour > everything/50 {
		t.Errorf("an hour took %d bytes, and the rest %d", anHour, everything)
	}
	expectCount(t, first, 1, math.MinInt64, count)
}

// BenchmarkCopyALine times the two ends of a follower's snapshot of 1,500 devices.
func BenchmarkCopyALine(b *testing.B) {
	p := newPlant(b, lineDevices)
	p.run(20*time.Minute, time.Second)
	outgoing := func() (chunks [][]byte, bytes int) {
		from := p.Export()
		defer from.Close()
		for chunk, err := from.Next(); err == nil; chunk, err = from.Next() {
			chunks, bytes = append(chunks, chunk), bytes+len(chunk)
		}
		return chunks, bytes
	}
	chunks, bytes := outgoing()
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			outgoing()
		}
		b.ReportMetric(float64(bytes), "bytes")
	})
	b.Run("import", func(b *testing.B) {
		s := copyOf(b, p.Range, vfs.Default, b.TempDir()).store
		for b.Loop() {
			staged := s.Import(2, keyspace.Everything)
			for _, chunk := range chunks {
				check(b, staged.Add(chunk))
			}
			staged.Install(nil, nil, ignore).Drop(ignore)
		}
	})
}

func TestAWarmCopyPullsHistoryOnlyOnceThatPays(t *testing.T) {
	const count = 20_000
	source := newWhole(t, vfs.NewMem())
	appendReadings(source, 1, steady(deviceA, epoch, count))
	warm, end := copyOf(t, source, vfs.NewMem(), "copies"), epoch+count*5*second
	for range missesPerPull {
		if warm.NeedsHistory() {
			t.Fatal("a few of the store's reads make the copy want history")
		}
		for range 2 * leastMissedShare {
			expectCount(t, warm, 1, end-5*second, 1)
		}
		if _, err := countFrom(warm, 1, epoch); !errors.Is(err, scan.ErrHistoryMissing) {
			t.Fatalf("a read of missing history gave %v", err)
		}
	}
	if !warm.NeedsHistory() {
		t.Error("the copy never wants history")
	}
}
