package segment

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func unpacedBytes(int) error { return nil }

func someSegment(t *testing.T) (*memory, Info, File) {
	source, _ := newFiles()
	all := steady(1_500_000)
	info := source.write(t, func(w *Writer) error { return w.Add("s", deviceA, all.times, all.values) })
	return source, info, File{Ref{info.ID, info.Bytes, 7}, 1 << 40}
}

func openFolder(t testing.TB, disk vfs.FS, dir string) *Folder {
	f, err := OpenFolder(disk, dir)
	check(t, err)
	return f
}

func TestACopyIsWholeOrAbsentAfterAFailureAndAPowerCutAtAnyStep(t *testing.T) {
	source, info, file := someSegment(t)
	for step := 0; ; step++ {
		disk, left := vfs.NewCrashableMem(), -1
		folder := openFolder(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left == -1 {
				return syscall.ENOSPC
			}
			return nil
		})), "segments")
		left = step
		err := folder.Fetch(file, source, unpacedBytes)
		if listed := len(folder.List()) > 0; listed != (err == nil) {
			t.Fatalf("at step %d the error is %v, and the folder has %v", step, err, folder.List())
		}
		for _, percent := range []int{0, 50, 100} {
			after := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(step)))})
			found := openFolder(t, after, "segments")
			names, _ := after.List("segments")
			if len(names) > 0 || err == nil {
				if !slices.Equal(found.List(), []Copy{{File: file}}) || len(names) != 1 {
					t.Fatalf("at step %d the folder has %v", step, names)
				}
				check(t, found.Scrub(info.Ref, unpacedBytes))
			}
		}
		if left >= 0 {
			return
		}
	}
}

func TestCopiesThatAreAllDamagedMendEachOther(t *testing.T) {
	source, info, file := someSegment(t)
	var holders Sources
	for frame := range int64(3) {
		disk := vfs.NewMem()
		folder := openFolder(t, disk, "segments")
		check(t, folder.Fetch(file, source, unpacedBytes))
		opened, err := disk.OpenReadWrite(folder.path(file), vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = opened.WriteAt([]byte("damage"), frame*FrameBytes+9)
		check(t, errors.Join(err, opened.Close()))
		if err := folder.Scrub(info.Ref, unpacedBytes); !errors.Is(err, ErrDamaged) || !folder.List()[0].Damaged {
			t.Fatalf("the scrub gives %v, and the folder has %v", err, folder.List())
		}
		holders = append(holders, folder)
	}
	first := holders[0].(*Folder)
	if err := first.Fetch(file, holders[:1], unpacedBytes); !errors.Is(err, ErrDamaged) {
		t.Fatalf("a copy of a damaged copy gives %v", err)
	}
	check(t, first.Fetch(file, holders, unpacedBytes))
	check(t, Verify(first, info, unpaced))
	if first.List()[0].Damaged {
		t.Error("the new copy counts as damaged")
	}
	check(t, first.Remove(info.ID))
	for _, none := range []Sources{holders[:1], nil} {
		if err := Verify(none, info, unpaced); !errors.Is(err, ErrAbsent) {
			t.Errorf("a missing segment gives %v", err)
		}
	}
}

func TestAFileStaysOpenOnlyUntilItIsScrubbedOrReplaced(t *testing.T) {
	source, info, file := someSegment(t)
	disk, opens := vfs.NewMem(), 0
	folder := openFolder(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			opens++
		}
		return nil
	})), "segments")
	for range 2 {
		check(t, folder.Fetch(file, source, unpacedBytes))
		opens = 0
		if check(t, Verify(folder, info, unpaced)); opens != 1 {
			t.Errorf("a new copy was opened %d times", opens)
		}
	}
	check(t, disk.Remove(folder.path(file)))
	if err := folder.Scrub(info.Ref, unpacedBytes); !errors.Is(err, ErrDamaged) {
		t.Errorf("the scrub of a file that is gone gives %v", err)
	}
}

func TestACopyWithADamagedInodeIsFetchedUnderAnotherName(t *testing.T) {
	source, info, file := someSegment(t)
	sound := vfs.NewMem()
	check(t, openFolder(t, sound, "segments").Fetch(file, source, unpacedBytes))
	disk := damagedInode{sound, "segments/" + file.name()}
	folder := openFolder(t, disk, "segments")
	if held := folder.List(); len(held) > 0 {
		t.Fatalf("the folder lists %v", held)
	}
	check(t, folder.Fetch(file, source, unpacedBytes))
	for _, disk := range []vfs.FS{disk, sound} {
		folder = openFolder(t, disk, "segments")
		check(t, folder.Check())
		check(t, folder.Scrub(info.Ref, unpacedBytes))
	}
	check(t, folder.Remove(file.ID))
	if names, _ := sound.List("segments"); len(names) > 0 || folder.Bytes() != 0 {
		t.Errorf("%v is left, with %d bytes", names, folder.Bytes())
	}
}

// damagedInode refuses whatever needs the inode at a path, as ext4 does.
type damagedInode struct {
	vfs.FS
	path string
}

func (d damagedInode) Stat(path string) (vfs.FileInfo, error) {
	if path == d.path {
		return nil, syscall.EBADMSG
	}
	return d.FS.Stat(path)
}

func (d damagedInode) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == d.path {
		return nil, syscall.EBADMSG
	}
	return d.FS.Open(path, options...)
}

func (d damagedInode) Rename(from, to string) error {
	if to == d.path {
		return syscall.EBADMSG
	}
	return d.FS.Rename(from, to)
}

func TestACheckFindsThatACopyHasBeenDeleted(t *testing.T) {
	source, _, file := someSegment(t)
	disk := vfs.NewMem()
	folder := openFolder(t, disk, "segments")
	check(t, folder.Fetch(file, source, unpacedBytes))
	check(t, disk.Remove("segments/"+file.name()))
	if check(t, folder.Check()); len(folder.List()) > 0 {
		t.Error("the folder still lists it")
	}
}

func TestAFileFromABackupIsTakenInIfItIsSoundAndNeeded(t *testing.T) {
	source, info, file := someSegment(t)
	disk, given := vfs.NewMem(), "segments/"+file.ID.String()
	folder := openFolder(t, disk, "segments")
	check(t, folder.Fetch(file, source, unpacedBytes))
	check(t, vfs.Copy(disk, folder.path(file), given))
	damage := func(path string) error {
		opened, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = opened.WriteAt([]byte("damage"), FrameBytes+9)
		return errors.Join(err, opened.Close())
	}
	for _, harm := range []func() error{
		func() error { return damage(folder.path(file)) },
		func() error { return disk.Remove(folder.path(file)) },
		func() error { return damage(given) },
	} {
		check(t, harm())
		check(t, openFolder(t, disk, "segments").Scrub(info.Ref, unpacedBytes))
	}
	check(t, openFolder(t, disk, "segments").Remove(file.ID))
	held := openFolder(t, disk, "segments").List()
	if names, _ := disk.List("segments"); len(held) > 0 || !slices.Equal(names, []string{file.ID.String()}) {
		t.Errorf("given a damaged file, the folder holds %v in %v", held, names)
	}
}
