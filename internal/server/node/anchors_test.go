package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/replication/replica"
)

func TestAnAnchorPrefersAnotherVolumeThatLasts(t *testing.T) {
	volumes := map[string]volume{"beside": {device: 1}, "memory": {device: 2, inMemory: true}, "other": {device: 3}}
	rank := func(data volume) string {
		return strings.Join(rankAnchorFolders([]string{"memory", "beside", "other"}, data, func(dir string) volume { return volumes[dir] }), " ")
	}
	if got := rank(volume{device: 1}); got != "other beside memory" {
		t.Errorf("got %s", got)
	}
	if got := rank(volume{device: 2, inMemory: true}); got != "memory beside other" {
		t.Errorf("for data in memory, got %s", got)
	}
}

func TestAnAnchorIsKeptInTheFirstPlaceThatWorks(t *testing.T) {
	dir := t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	// Nothing can be made below a file, even by root.
	if err := os.WriteFile(path("file"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	open := func(data, named string, usual ...string) (replica.Anchors, func(), error) {
		if err := os.MkdirAll(path(data), 0o700); err != nil {
			t.Fatal(err)
		}
		n := &Node{
			config: Config{FS: vfs.Default, AnchorDir: named}, log: slog.New(slog.DiscardHandler),
			folder: &folder{fs: vfs.Default, dir: path(data)}, identity: identity{Cluster: "c", Node: 1},
		}
		anchors, err := n.openAnchorsAmong(usual)
		return anchors, func() {
			for _, closer := range n.closers {
				_ = closer() // Nothing is left to write.
			}
		}, err
	}
	found := func(anchors replica.Anchors) bool {
		return slices.ContainsFunc(anchors.Found, func(note []byte) bool { return string(note) == "note" })
	}

	anchors, release, err := open("data", "", path("file/a"), path("b"))
	if err != nil || len(anchors.Kept) != 2 || anchors.Kept[0].Write([]byte("note")) != nil {
		t.Fatalf("got %d anchors and %v", len(anchors.Kept), err)
	}
	if _, _, err := open("copy", "", path("b"), path("c")); !errors.Is(err, errAnchorInUse) {
		t.Errorf("a copy beside its running original gave %v", err)
	}
	release()
	anchors, release, err = open("data", path("named"), path("b"))
	if release(); err != nil || !found(anchors) {
		t.Errorf("after a change of place, got %q and %v", anchors.Found, err)
	}
	anchors, release, err = open("data", "", path("file/a"))
	if release(); err != nil || len(anchors.Kept) != 1 {
		t.Errorf("with no place outside, got %d anchors and %v", len(anchors.Kept), err)
	}
	if _, _, err := open("data", path("file/a"), path("b")); err == nil || !strings.Contains(err.Error(), "--anchors") {
		t.Errorf("a named place that does not work gave %v", err)
	}
}
