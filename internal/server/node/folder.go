package node

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

// The entries of a data folder. docs/formats/node.md describes them.
const (
	lockName     = "lock"
	identityName = "identity"
	viewName     = "view"
	clockName    = "clock"
	metaName     = "meta"
	logName      = "log"
	anchorName   = "anchor"
	dataName     = "data"
	copiesName   = "copies"
	// damagedName holds the entries that were last set aside.
	damagedName = "damaged"
	probeName   = "probe"
)

const identityVersion = 1

// identity says whose a data folder is.
type identity struct {
	// Folder is a random name, saved before joining so that joining can be repeated.
	Folder string
	// Cluster and Node are zero until the node has joined.
	Cluster string
	Node    topology.NodeID
	// Founding and Admin are set until this node has finished making the cluster.
	Founding bool
	Admin    firstAdmin `json:",omitzero"`
}

// folder is a locked data folder.
type folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

func openFolder(disk vfs.FS, dir string) (*folder, error) {
	f := &folder{fs: disk, dir: dir}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make the data folder: %w", err)
	}
	if err := durable.SyncDir(disk, disk.PathDir(dir)); err != nil {
		return nil, err
	}
	var err error
	if f.lock, err = disk.Lock(f.path(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the data folder %s (%w); if another node is using it, stop that node or choose another folder", dir, err)
	}
	return f, nil
}

func (f *folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *folder) identityFile() durable.File {
	return durable.File{FS: f.fs, Path: f.path(identityName), Version: identityVersion}
}

// identity gives an empty folder a name, which the caller must save before using it.
func (f *folder) identity() (identity, error) {
	encoded, err := f.identityFile().Read()
	if errors.Is(err, fs.ErrNotExist) {
		names, err := f.fs.List(f.dir)
		if slices.Contains(names, logName) || slices.Contains(names, dataName) {
			return identity{}, fmt.Errorf("%s holds data but no %q file; empty the folder to start a new node, or choose another", f.dir, identityName)
		}
		return identity{Folder: rand.Text()}, err
	} else if err != nil {
		return identity{}, err
	}
	var id identity
	return id, json.Unmarshal(encoded, &id)
}

func (f *folder) saveIdentity(id identity) error {
	encoded, err := json.Marshal(id)
	if err != nil {
		return err
	}
	return f.identityFile().Write(encoded)
}

// setAside moves entries out of use, in place of any that were set aside before.
func (f *folder) setAside(names ...string) error {
	aside := f.path(damagedName)
	if err := f.fs.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if _, err := f.fs.Stat(f.path(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		target := f.fs.PathJoin(aside, name)
		if err := errors.Join(f.fs.RemoveAll(target), f.fs.Rename(f.path(name), target), durable.SyncDir(f.fs, f.dir)); err != nil {
			return err
		}
	}
	return nil
}

const (
	// probeBytes is how much the disk must take before a node that failed tries again.
	probeBytes = 32 << 20
	// startProbeBytes is how much it must take before a start changes anything.
	startProbeBytes = 256 << 10
)

func (f *folder) probe(bytes int) error {
	file := durable.File{FS: f.fs, Path: f.path(probeName)}
	// A probe that fails must not keep the space that it got.
	return errors.Join(file.Write(make([]byte, bytes)), f.fs.RemoveAll(file.Path+".new"), file.Remove())
}
