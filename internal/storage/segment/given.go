package segment

import (
	"encoding/hex"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// givenFile is one that an operator has put into a Folder, under the bare id by which backups and buckets name it. It is a Source.
type givenFile struct {
	folder *Folder
	name   string
}

// ReadFrames implements Source.
func (g givenFile) ReadFrames(ref Ref, frames []byte, offset int64) error {
	f := g.folder
	return f.open.readFrames(f.disk, openKey{name: g.name}, func() string { return f.disk.PathJoin(f.dir, g.name) }, ref, frames, offset, vfs.File.ReadAt)
}

// takeIn makes a copy of a givenFile, unless the folder has a sound one. The file itself stays the operator's.
func (f *Folder) takeIn(name string) error {
	id, err := hex.DecodeString(name)
	if isID := err == nil && len(id) == len(ID{}); !isID {
		return nil
	}
	info, err := f.stat(name)
	if err != nil {
		return err
	}
	defer f.open.closeAll()
	unpaced := func(int) error { return nil }
	held, found := f.Find(ID(id))
	if info.Size() < max(1, held.Bytes) || found && info.Size() == held.Bytes && f.Scrub(held.Ref, unpaced) == nil {
		return nil
	}
	held.ID, held.Bytes = ID(id), info.Size()
	return f.Fetch(held.File, givenFile{f, name}, unpaced)
}
