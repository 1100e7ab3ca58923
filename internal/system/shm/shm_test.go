package shm

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASegmentLastsAsLongAsItsFolderAndHasOneUser(t *testing.T) {
	for name, folder := range map[string]string{"short": "data", "long once escaped": strings.Repeat("計", 30)} {
		t.Run(name, func(t *testing.T) { testSegment(t, filepath.Join(t.TempDir(), folder)) })
	}
}

func testSegment(t *testing.T, folder string) {
	root := must(os.MkdirTemp(Root, ""))
	defer os.RemoveAll(root)
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	use := func(folder string, work func(*Segment)) {
		s, err := Open(root, folder)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		work(s)
	}
	use(folder, func(s *Segment) {
		s.Bytes()[0] = 1
		if err := s.Grow(); err != nil {
			t.Fatal(err)
		}
		s.Bytes()[os.Getpagesize()] = 2
		if _, err := Open(root, folder); err == nil {
			t.Error("a second user opened the segment")
		}
	})
	detached := must(Open(root, folder))
	if err := detached.Detach(); err != nil {
		t.Fatal(err)
	}
	detached.Bytes()[0] = 3
	use(folder, func(s *Segment) {
		if s.Bytes()[0] != 1 || s.Bytes()[os.Getpagesize()] != 2 {
			t.Error("the bytes were lost")
		}
	})
	if err := os.Remove(folder); err != nil {
		t.Fatal(err)
	}
	use(t.TempDir(), func(*Segment) {})
	if dir, _ := privateDir(root); len(must(os.ReadDir(dir))) != 1 {
		t.Error("the segment outlasted its folder")
	}
}

func TestAFolderOnADiskIsNoSharedMemory(t *testing.T) {
	root := t.TempDir()
	var system unix.Statfs_t
	if err := unix.Statfs(root, &system); err != nil || system.Type == unix.TMPFS_MAGIC {
		t.Skip("needs a temporary folder on a disk")
	}
	if _, err := Open(root, t.TempDir()); !errors.Is(err, errOnDisk) {
		t.Errorf("got %v", err)
	}
}

// Linux may free the memory of a killed process well after it has closed its files.
func TestAMappingThatOutlastsItsProcessKeepsNobodyOut(t *testing.T) {
	root, folder := must(os.MkdirTemp(Root, "")), t.TempDir()
	defer os.RemoveAll(root)
	killed := must(Open(root, folder))
	defer func() { _ = unix.Munmap(killed.data) }() // It fails only for what is not mapped.
	killed.Bytes()[0] = 1
	if err := killed.closeFiles(); err != nil {
		t.Fatal(err)
	}
	next, err := Open(root, folder)
	if err != nil || next.Bytes()[0] != 1 {
		t.Fatalf("the next process has not found the bytes: %v", err)
	}
	defer next.Close()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
