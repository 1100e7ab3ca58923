package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"shoal/internal/replication/replica"
	"shoal/internal/storage/wal"
	"shoal/internal/system/durable"
	"shoal/internal/system/shm"
)

// anchorsName is the folder, beside a data folder, that holds anchors by default.
const anchorsName = "shoal-anchors"

var errAnchorInUse = errors.New("another process on this machine is running as the same node")

// openAnchors opens the two notes of how far the log went. The one outside the data folder outlasts a
// rollback of the folder. The one inside goes wherever the folder goes, and exposes a log that has lost its end.
// The machine's memory keeps a third, beside the node's life.
func (n *Node) openAnchors() (replica.Anchors, error) {
	var usual []string
	if n.config.FS == vfs.Default {
		usual = anchorFolders(n.config.Dir)
	}
	anchors, err := n.openAnchorsAmong(usual)
	remembered := n.lives.Memory.LogNote()
	anchors.Last, anchors.Kept = remembered.Read(), append(anchors.Kept, remembered)
	return anchors, err
}

func (n *Node) anchorName() string { return fmt.Sprint(n.identity.Cluster, "-", n.ID()) }

// openAnchorsAmong takes the first of the usual folders that works, unless the operator has named one.
func (n *Node) openAnchorsAmong(usual []string) (anchors replica.Anchors, err error) {
	inside, name := n.folder.path(anchorName), n.anchorName()
	// The place may have changed since the last start.
	for _, dir := range usual {
		if note, err := wal.ReadAnchor(n.config.FS, filepath.Join(dir, name)); err == nil && note != nil && isOwnFolder(dir) {
			anchors.Found = append(anchors.Found, note)
		}
	}
	if dir := n.config.AnchorDir; dir != "" {
		if err := n.openOutsideAnchor(&anchors, dir, name); err != nil {
			return anchors, fmt.Errorf("cannot keep this node's anchor in %s, which --anchors names: %w", dir, err)
		}
	}
	var failures error
	for i := 0; i < len(usual) && len(anchors.Kept) == 0; i++ {
		err := os.MkdirAll(usual[i], 0o700)
		if err == nil && !isOwnFolder(usual[i]) {
			err = fmt.Errorf("%s belongs to another user", usual[i])
		}
		if err == nil {
			err = n.openOutsideAnchor(&anchors, usual[i], name)
		}
		if errors.Is(err, errAnchorInUse) {
			return anchors, err
		}
		failures = errors.Join(failures, err)
	}
	alone := len(anchors.Kept) == 0
	if alone && failures != nil {
		n.log.Warn("found no place for an anchor outside the data folder, so only peers can tell if the folder is rolled back; name one with --anchors", "error", failures)
	}
	return anchors, n.openAnchor(&anchors, n.folder.fs, inside, alone)
}

func (n *Node) openOutsideAnchor(anchors *replica.Anchors, dir, name string) error {
	disk := n.config.FS
	if err := errors.Join(disk.MkdirAll(dir, 0o700), durable.SyncDir(disk, disk.PathDir(dir))); err != nil {
		return err
	}
	path := disk.PathJoin(dir, name)
	lock, err := disk.Lock(path + ".lock")
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
		return err
	} else if err != nil {
		return fmt.Errorf("%w, and has locked %s; stop it, or empty this data folder to start a new node", errAnchorInUse, path)
	}
	n.closers = append(n.closers, lock.Close)
	if err := n.openAnchor(anchors, disk, path, true); err != nil {
		return err
	}
	n.log.Info("keeping an anchor", "file", path, "trusted", n.config.TrustAnchor)
	if n.config.TrustAnchor {
		anchors.Kept[0], err = n.trustAnchor(anchors.Kept[0], path)
	}
	return err
}

func (n *Node) openAnchor(anchors *replica.Anchors, disk vfs.FS, path string, synced bool) error {
	path, err := durable.UsablePath(disk, path)
	if err != nil {
		return err
	}
	note, err := wal.ReadAnchor(disk, path)
	if err != nil {
		return err
	}
	if note != nil {
		anchors.Found = append(anchors.Found, note)
	}
	anchor, err := wal.OpenAnchor(disk, path, synced)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, anchor.Close)
	anchors.Kept = append(anchors.Kept, anchor)
	return nil
}

// anchorFolders returns the default places for the anchor of a data folder, best first. One on
// another volume is better, since a snapshot of the data's volume does not hold it.
func anchorFolders(dataDir string) []string {
	var folders []string
	if absolute, err := filepath.Abs(dataDir); err == nil {
		folders = append(folders, filepath.Join(filepath.Dir(absolute), anchorsName))
	}
	if home, err := os.UserHomeDir(); err == nil {
		folders = append(folders, filepath.Join(home, ".local", "state", anchorsName))
	}
	folders = append(folders, fmt.Sprint("/var/tmp/", anchorsName, "-", os.Geteuid()))
	return rankAnchorFolders(folders, volumeOf(dataDir), volumeOf)
}

func rankAnchorFolders(folders []string, data volume, volumeOf func(string) volume) []string {
	rank := func(dir string) int {
		switch v := volumeOf(dir); {
		case data.inMemory:
			// Any place lasts as long as the data does.
			return 0
		case v.inMemory:
			return 2
		case v.device == data.device:
			return 1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(folders), func(a, b string) int { return rank(a) - rank(b) })
}

type volume struct {
	device   uint64
	inMemory bool
}

// volumeOf returns the volume that holds a path, or would if the path existed.
func volumeOf(path string) volume {
	var file unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Stat(path, &file), unix.Statfs(path, &system)); err != nil && filepath.Dir(path) != path {
		return volumeOf(filepath.Dir(path))
	}
	return volume{device: file.Dev, inMemory: system.Type == unix.TMPFS_MAGIC}
}

// isOwnFolder keeps another user of a shared place, such as /var/tmp, from supplying the anchor.
func isOwnFolder(dir string) bool {
	var stat unix.Stat_t
	return unix.Lstat(dir, &stat) == nil && int(stat.Uid) == os.Geteuid()
}

// openSharedMemory returns nil if the node has none.
func (n *Node) openSharedMemory() replica.SharedMemory {
	if n.config.FS != vfs.Default {
		return nil
	}
	segment, err := shm.Open(shm.Root, n.config.Dir)
	if err != nil {
		n.log.Warn("there is no shared memory, so restarts of this node may end open snapshots", "error", err)
		return nil
	}
	n.closers = append(n.closers, segment.Close)
	return segment
}
