package durable

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestCrashLeavesOldOrNewContents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if err := (File{disk, "f", 1}).Write([]byte("old")); err != nil {
		t.Fatal(err)
	}
	afterCrash := func() string {
		contents, err := File{disk.CrashClone(vfs.CrashCloneCfg{}), "f", 1}.Read()
		if err != nil {
			t.Fatal(err)
		}
		return string(contents)
	}
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if got := afterCrash(); got != "old" && got != "new" {
			t.Errorf("a crash before %v leaves %q", op, got)
		}
		return nil
	}))
	if err := (File{watched, "f", 1}).Write([]byte("new")); err != nil || afterCrash() != "new" {
		t.Errorf("the write gave %v, and a crash then leaves %q", err, afterCrash())
	}
}

func TestUnreadableFilesAreToldApart(t *testing.T) {
	disk := vfs.NewMem()
	file := File{disk, "f", 1}
	if _, err := file.Read(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v", err)
	}
	if err := (File{disk, "f", 2}).Write([]byte("contents")); err != nil {
		t.Fatal(err)
	}
	if _, err := file.Read(); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a newer file gave %v", err)
	}
	raw, err := disk.OpenReadWrite("f", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := raw.WriteAt([]byte("x"), headerBytes+2); err != nil {
		t.Fatal(err)
	}
	if _, err := file.Read(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged file gave %v", err)
	}
}

func TestNewFoldersOutlastACrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if err := MakeDirs(disk, "a/b/c/"); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("a/b/c"); err != nil {
		t.Error(err)
	}
}
