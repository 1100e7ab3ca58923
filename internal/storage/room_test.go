package storage

import (
	"errors"
	"math"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// crampedFS has no room for compactions.
type crampedFS struct{ vfs.FS }

func (f crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if category == "pebble-compaction" {
		file = crampedFile{file}
	}
	return file, err
}

type crampedFile struct{ vfs.File }

func (crampedFile) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func longTexts(count int) []string {
	texts := numberedTexts(count, func(i int) int { return i })
	for i := range texts {
		texts[i] += strings.Repeat("x", 10_000)
	}
	return texts
}

func TestACompactionThatFindsNoRoomStopsNothing(t *testing.T) {
	r := newWhole(t, crampedFS{vfs.NewMem()})
	s, texts := r.store, longTexts(60)
	for i := range 2 {
		writeTexts(r, 1, deviceA, 20*i, texts[20*i:20*i+20])
		check(t, errors.Join(save(r), s.db.Flush()))
	}
	s.db.NoteFreed([]byte{0}, []byte{0xff}, disk.WholeRun)
	for !s.Cramped() {
		check(t, s.Err())
		time.Sleep(time.Millisecond)
	}
	writeTexts(r, 2, deviceA, 40, texts[40:])
	check(t, errors.Join(save(r), s.db.Flush(), s.Err()))
	expectTexts(t, r, 2, deviceA, 0, texts)
}

func TestUnsavedRowsAreOwedAndLeaveNoLogBehind(t *testing.T) {
	disk := vfs.NewMem()
	r := newWhole(t, disk)
	writeTexts(r, 1, deviceA, 0, longTexts(1000))
	if owed := r.store.OwedBytes(); owed < 15e6 {
		t.Errorf("%d bytes are owed before the save", owed)
	}
	check(t, errors.Join(save(r), r.store.db.Flush()))
	if owed := r.store.OwedBytes(); owed > 1e6 {
		t.Errorf("%d bytes are owed after it", owed)
	}
	r.store.db.TestOnlyWaitForCleaning()
	for _, name := range must(disk.List("data/pebble")) {
		if info, err := disk.Stat("data/pebble/" + name); err == nil && filepath.Ext(name) == ".log" && info.Size() > 1e6 {
			t.Errorf("%s still has %d bytes", name, info.Size())
		}
	}
}

func TestDeletedRowsAreFreedSoonerWhereRoomIsShort(t *testing.T) {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 50 << 20, TotalBytes: 1 << 30})
	r, asked := newWhole(t, disk), false
	writeTexts(r, 1, deviceA, 0, longTexts(200))
	writeTexts(r, 1, deviceB, 0, longTexts(2000))
	check(t, errors.Join(save(r), r.store.db.Flush()))
	before := tableBytes(disk)
	r.store.options.NeedsSave = func(topology.RangeID) { asked = true }
	expect(t, r, 2, command.Change{Kind: command.ForgetSensors, Table: readingsTable, Span: keys.Point(deviceA), Before: math.MaxInt64 / 2}, command.Done)
	if !asked {
		t.Error("the range does not ask to be saved")
	}
	check(t, save(r))
	for tableBytes(disk) > before-1e6 {
		time.Sleep(10 * time.Millisecond)
	}
}

func tableBytes(files vfs.FS) (total int64) {
	names, _ := files.List("data/pebble")
	for _, name := range names {
		if info, err := files.Stat("data/pebble/" + name); err == nil && filepath.Ext(name) == ".sst" {
			total += info.Size()
		}
	}
	return total
}
