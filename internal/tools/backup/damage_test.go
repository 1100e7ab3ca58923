package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"shoal/internal/tools/backup"
)

func TestAnyDamageToABackupIsFound(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format-2")); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	var files [][]byte
	for _, path := range paths {
		whole, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, whole)
	}
	for i, whole := range files {
		// A file may be zeroed, grown, cut short or replaced by another, or have a flipped bit.
		versions := append([][]byte{make([]byte, len(whole)), append(bytes.Clone(whole), 0), bytes.Repeat(whole, 2)}, files...)
		for at := 0; at < len(whole); at += 1 + at/100 {
			flipped := bytes.Clone(whole)
			flipped[at] ^= 1 << (at % 8)
			versions = append(versions, flipped, whole[:at])
		}
		for _, version := range append(versions, whole) {
			if err := os.WriteFile(paths[i], version, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := backup.Verify(t.Context(), dir, backup.Options{}); (err == nil) != bytes.Equal(version, whole) {
				t.Fatalf("%s as %q gave %v", paths[i], version, err)
			}
		}
	}
}
