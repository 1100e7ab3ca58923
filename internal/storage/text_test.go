package storage

import (
	"fmt"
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
)

// writeTexts gives a device a text every five seconds, from the one with the number first on.
func writeTexts(r *Range, stamp topology.Stamp, device keys.Key, first int, texts []string) {
	readings := steady(device, epoch+int64(first)*5*second, len(texts))
	for i, text := range texts {
		readings[i].Detail = &backend.Detail{Text: text, IsText: true}
	}
	r.Apply(stamp, command.EncodeWrite(nil, command.Terms{Since: stamp - 1}, readings))
}

func expectTexts(t *testing.T, r *Range, stamp topology.Stamp, device keys.Key, from int, want []string) {
	t.Helper()
	view := must(r.Open(Read{Span: keys.Point(device), Stamp: stamp}))
	defer view.Close()
	var got []string
	check(t, view.Batches(func(b scan.Batch) error {
		if b.Sensors(readingsTable) == nil {
			return nil
		}
		return b.Readings(readingsTable, 0, 0, scan.Window{From: epoch + int64(from)*5*second, To: math.MaxInt64}, false, func(_ []int64, codes []float64) bool {
			got = must(b.Texts(readingsTable, 0, 0, codes, got))
			return true
		})
	}))
	if !slices.Equal(got, want) {
		t.Fatalf("%s has %d texts at %d, and not the %d that were written", device, len(got), stamp, len(want))
	}
}

func numberedTexts(count int, number func(i int) int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint("The operation succeeded. StatusGood ", number(i)))
	}
	return texts
}

func TestTextsOutlastSplitsAndRestartsAndExpire(t *testing.T) {
	const count = 3000
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	unique, states := numberedTexts(count, func(i int) int { return i }), numberedTexts(count, func(i int) int { return i / 7 % 3 })
	writeTexts(r, 1, deviceA, 0, unique[:1000])
	writeTexts(r, 1, deviceB, 0, states[:1000])
	left, right := splitAt(r, deviceB)
	writeTexts(left, 2, deviceA, 900, unique[900:2000])
	pieces := reopen(t, fs, left, right)
	left, right = pieces[0], pieces[1]
	writeTexts(left, 3, deviceA, 2000, unique[2000:])
	writeTexts(right, 3, deviceB, 1000, states[1000:])
	expectTexts(t, left, 2, deviceA, 0, unique[:2000])
	expectTexts(t, left, 3, deviceA, 0, unique)
	expectTexts(t, right, 3, deviceB, 0, states)

	for _, step := range []struct{ kept, mostRows int }{{100, 4}, {0, 0}} {
		for _, piece := range pieces {
			forget := command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: piece.span, Before: epoch + int64(count-step.kept)*5*second}
			piece.Apply(4, forget.Encode(nil))
			check(t, save(piece))
		}
		expectTexts(t, left, 4, deviceA, count-step.kept, unique[count-step.kept:])
		expectTexts(t, right, 4, deviceB, count-step.kept, states[count-step.kept:])
		if rows := keysOnDisk(left.store, keyspace.KindRow); rows > step.mostRows {
			t.Fatalf("%d readings of each sensor keep %d dictionaries", step.kept, rows)
		}
	}
	writeTexts(right, 5, deviceB, count, unique[:5])
	expectTexts(t, right, 5, deviceB, count, unique[:5])
}

func TestRepeatedTextsTakeNextToNoDisk(t *testing.T) {
	const count = 100_000
	for name, test := range map[string]struct {
		number    func(int) int
		mostBytes float64
	}{"one text": {func(int) int { return 0 }, 0.8}, "four states": {func(i int) int { return i / 10 % 4 }, 1.1}} {
		r := newWhole(t, vfs.NewMem())
		writeTexts(r, 1, deviceA, 0, numberedTexts(count, test.number))
		check(t, save(r))
		check(t, r.store.db.Flush())
		bytes := float64(r.store.db.Metrics().Total().TablesSize) / count
		t.Logf("%s: %.2f bytes a reading", name, bytes)
		if bytes > test.mostBytes {
			t.Fail()
		}
	}
}
