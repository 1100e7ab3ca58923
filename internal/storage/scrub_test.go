package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
)

func TestAScrubThatKeepsStartingAgainFindsDamageInTheLastTable(t *testing.T) {
	files := vfs.NewMem()
	s := must(openOn(files, "data"))
	key := func(i int) []byte { return append(keyspace.RowPrefix(99, 1), 1, byte(i)) }
	const rows = 48
	for i := range rows {
		check(t, s.db.Set(key(i), make([]byte, 1<<20), nil))
	}
	check(t, errors.Join(s.db.Set(key(rows), []byte("the last row"), nil), s.db.Compact(t.Context(), key(0), key(rows+1), false), s.Close()))
	flipAt(t, files, "data/pebble", holding("the last row"))
	s = must(openOn(files, "data"))
	defer s.Close()
	// Over half of all starts reach the end in one step.
	for range 60 {
		steps := 0
		s.scrubWhile(func(time.Duration) bool { steps++; return steps == 1 })
	}
	if !errors.Is(s.Err(), ErrDamaged) {
		t.Errorf("the store's error is %v", s.Err())
	}
}
