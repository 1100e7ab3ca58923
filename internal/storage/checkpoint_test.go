package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
)

func TestASaveWritesOnlyTheGroupsThatChanged(t *testing.T) {
	const lines, each = 100, 100
	disk := vfs.NewMem()
	s := must(openOn(disk, "data"))
	r := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	write := func(line int, round int64) {
		appendReadings(r, 1, steady(keys.Device("p", fmt.Sprint(line), "d"), epoch+round*each*5*second, each))
	}
	for line := range lines {
		write(line, 0)
	}
	check(t, save(r))
	whole := s.writer.checkpoints[1].files[s.writer.checkpoints[1].file].bytes
	for line := range lines {
		write(line, 1)
		check(t, save(r))
		c := s.writer.checkpoints[1]
		if written := c.files[c.file].bytes; line < 5 && written > whole/5 {
			t.Fatalf("a change to one group of %d wrote %d bytes, and all of them %d", lines, written, whole)
		}
		if files := must(disk.List(s.checkpointDir())); len(files) != len(c.files) || len(files) > maxOlderFiles+1 || c.bytes() > 4*whole {
			t.Fatalf("after %d saves, %d files take %d bytes, and the first took %d", line, len(files), c.bytes(), whole)
		}
	}
	check(t, s.Close())

	s = must(openOn(disk, "data"))
	r = must(s.Recover())[0].Data.(*Range)
	if count := must(countFrom(r, 1, 0)); count != 2*lines*each {
		t.Fatalf("%d readings came back", count)
	}
	check(t, s.Close())
	check(t, disk.Remove(disk.PathJoin(s.checkpointDir(), slices.Min(must(disk.List(s.checkpointDir()))))))
	s = must(openOn(disk, "data"))
	defer s.Close()
	if err := must(s.Recover())[0].Damage; !errors.Is(err, ErrDamaged) {
		t.Fatalf("the loss of an older file gave %v", err)
	}
}
