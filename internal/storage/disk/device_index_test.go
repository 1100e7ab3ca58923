package disk

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Device indexes may only pass over what has no bearing on a span: none of its rows, and no deletion of one.
func TestDeviceIndexesHideNoChangeToASpansRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	device := func(plant int) keys.Key {
		return keys.Device(fmt.Sprint(plant), fmt.Sprint(random.IntN(20)), fmt.Sprint(random.IntN(30)))
	}
	disk := vfs.NewMem()
	check(t, disk.MkdirAll("data", 0o700))
	s := must(Open(Options{FS: disk, Dir: "data", Logger: slog.New(slog.DiscardHandler)}))
	var written [][]byte
	// The first round fills a table with an index of several blocks.
	for round, count := range []int{40_000, 3000, 200, 20, 20, 5} {
		batch := s.NewBatch()
		for range count {
			key := keyspace.RowID{Table: catalog.TableID(random.IntN(3)), Device: device(random.IntN(10)), Key: fmt.Sprint(random.IntN(2))}.DiskKey(1)
			if written = append(written, key); random.IntN(3) == 0 {
				Remove(batch, written[random.IntN(len(written))])
			} else {
				Set(batch, key, bytes.Repeat([]byte{byte(round)}, 100))
			}
		}
		if round == 4 {
			from, end := keyspace.Bounds(keyspace.RowPrefix(1, 1), keys.Span{Start: device(2), End: device(6)})
			check(t, batch.DeleteRange(from, end, nil))
		}
		check(t, s.Commit(batch, pebble.Sync))
		check(t, s.Flush())
	}
	s.StopUpkeep()
	check(t, s.Close())
	s = &DB{options: s.options}
	s.DB = must(s.openDamaged())
	defer s.DB.Close()
	emptied := 0
	for range 60 {
		plant := random.IntN(10)
		a, b := device(plant), device(plant+random.IntN(2))
		span := keys.Span{Start: min(a, b), End: max(a, b)}
		read := func(source *DB, filters ...pebble.BlockPropertyFilter) (rows []string) {
			for table := range catalog.TableID(3) {
				from, end := keyspace.Bounds(keyspace.RowPrefix(1, table), span)
				check(t, source.Each(from, end, func(key, value []byte) error {
					rows = append(rows, string(key)+string(value[:1]))
					return nil
				}, filters...))
			}
			return rows
		}
		want := read(s)
		same := slices.Equal(read(s, rowsOf(span)), want)
		if second := must(s.withoutOthersTables(span)); second != nil {
			same = same && slices.Equal(read(second, rowsOf(span)), want)
			check(t, second.DB.Close())
			emptied++
		}
		if !same {
			t.Fatalf("the rows of %v differ", span)
		}
	}
	if emptied == 0 {
		t.Error("no table was ever left out")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
