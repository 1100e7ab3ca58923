package wal

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncedAnchorSurvivesAPowerCutAndReopening(t *testing.T) {
	disk := vfs.NewCrashableMem()
	want := ""
	for _, note := range []string{"a long first note", "the next"} {
		anchor, err := OpenAnchor(disk, "/anchor", true)
		must(t, err)
		if got, err := ReadAnchor(disk.CrashClone(vfs.CrashCloneCfg{}), "/anchor"); err != nil || string(got) != want {
			t.Fatalf("opening left %q and %v, want %q", got, err, want)
		}
		must(t, anchor.Write([]byte(note)))
		disk, want = disk.CrashClone(vfs.CrashCloneCfg{}), note
	}
	if got, err := ReadAnchor(disk, "/anchor"); err != nil || string(got) != want {
		t.Fatalf("got %q and %v", got, err)
	}
}

func TestADamagedAnchorSaysNothingAndIsWrittenAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	write := func() []byte {
		anchor, err := OpenAnchor(vfs.Default, path, false)
		must(t, err)
		must(t, anchor.Write([]byte("note")))
		must(t, anchor.Close())
		if got, err := ReadAnchor(vfs.Default, path); err != nil || string(got) != "note" {
			t.Fatalf("got %q and %v", got, err)
		}
		data, err := os.ReadFile(path)
		must(t, err)
		return data
	}
	for offset := range anchorBytes {
		flipped := write()
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, write()[:offset], append(write(), 0)} {
			must(t, os.WriteFile(path, damaged, 0o600))
			if got, err := ReadAnchor(vfs.Default, path); got != nil || err != nil {
				t.Fatalf("damage at %d gave %q and %v", offset, got, err)
			}
		}
	}
	newer := write()
	binary.LittleEndian.PutUint32(newer[4:], anchorVersion+1)
	binary.LittleEndian.PutUint32(newer, checksum(0, newer[4:]))
	must(t, os.WriteFile(path, newer, 0o600))
	if _, err := OpenAnchor(vfs.Default, path, false); err == nil || !strings.Contains(err.Error(), "anchor format 2") {
		t.Fatalf("a newer anchor gave %v", err)
	}
}
