package node

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

// The entries of a data folder. docs/internals/formats/node.md describes them.
const (
	lockName     = "lock"
	identityName = "identity"
	// spareName is a copy of the identity, without which all else in the folder is useless.
	spareName = "identity.spare"
	// siteName is an empty file that is never changed, so only a copy of it has another identity.
	siteName   = "site"
	viewName   = "view"
	clockName  = "clock"
	frozenName = "frozen"
	metaName   = "meta"
	logName    = "log"
	anchorName = "anchor"
	dataName   = "data"
	// segmentsName is apart from dataName, as a node holds segments for ranges that it has no replica of.
	segmentsName = "segments"
	copiesName   = "copies"
	// damagedName holds the entries that have been set aside.
	damagedName = "damaged"
	probeName   = "probe"
	// uncomparedName is within dataName, and belongs to the operator.
	uncomparedName = "uncompared"
	// discardedSuffix marks an entry that is being deleted.
	discardedSuffix = ".discarded"
)

const identityVersion = 1

// identity says whose a data folder is.
type identity struct {
	// Folder is a random name, saved before joining so that joining can be repeated.
	Folder string
	// Place is the machine and peer address that the name was drawn for. It matters only until the node has joined.
	Place string
	// Cluster and Node are zero until the node has joined.
	Cluster string
	Node    topology.NodeID
	// Era is the cluster's when the node joined. See meta.View.
	Era uint64 `json:",omitzero"`
	// Newcomer is set from joining until the node has seen that no range waits for an older node that it may have been, and that history has its copies.
	Newcomer bool `json:",omitzero"`
	// RemovedIn is the Config.Pod in which the node was serving when it was removed.
	RemovedIn string `json:",omitzero"`
	// Founding and Admin are set until this node has finished making the cluster.
	Founding bool
	Admin    firstAdmin `json:",omitzero"`
}

func newIdentity(place string) identity { return identity{Folder: rand.Text(), Place: place} }

// folder is a locked data folder.
type folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

func openFolder(disk vfs.FS, dir string) (*folder, error) {
	f := &folder{fs: disk, dir: dir}
	if err := durable.MakeDirs(disk, dir); err != nil {
		return nil, fmt.Errorf("cannot make the data folder: %w", err)
	}
	// Whoever made it may not have synced its name.
	if err := durable.SyncDir(disk, disk.PathDir(dir)); err != nil {
		return nil, err
	}
	lock, err := durable.UsablePath(disk, f.path(lockName))
	if err != nil {
		return nil, err
	}
	if f.lock, err = disk.Lock(lock); err != nil {
		return nil, fmt.Errorf("cannot lock the data folder %s (%w); if another node is using it, stop that node or choose another folder", dir, err)
	}
	if err := f.removeDiscarded(); err != nil {
		return nil, errors.Join(err, f.lock.Close())
	}
	return f, nil
}

func (f *folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *folder) identityFile(name string) durable.File {
	return durable.File{FS: f.fs, Path: f.path(name), Version: identityVersion}
}

// readIdentity mends either copy from the other.
func (f *folder) readIdentity() ([]byte, error) {
	encoded, err := f.identityFile(identityName).Read()
	spare, spareErr := f.identityFile(spareName).Read()
	switch {
	case err == nil && !bytes.Equal(encoded, spare):
		return encoded, f.identityFile(spareName).Write(encoded)
	case spareErr == nil && (errors.Is(err, durable.ErrDamaged) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist)):
		return spare, f.identityFile(identityName).Write(spare)
	}
	return encoded, err
}

// identity is zero for an empty folder.
func (f *folder) identity() (identity, error) {
	encoded, err := f.readIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		names, err := f.fs.List(f.dir)
		if slices.Contains(names, logName) || slices.Contains(names, dataName) {
			return identity{}, fmt.Errorf("%s holds data but no %q file; empty the folder to start a new node, or choose another", f.dir, identityName)
		}
		return identity{}, err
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
	// The spare goes first, so that it is never the older one.
	if err := f.identityFile(spareName).Write(encoded); err != nil {
		return err
	}
	return f.identityFile(identityName).Write(encoded)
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
