package segment

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/values/topology"
)

// File is a segment as a cluster holds it. The file's name has all of this but the size, so a folder says by itself what it has.
type File struct {
	Ref
	// Deadline is the highest stamp at which a command can first name the file.
	Deadline topology.Stamp
}

const nameFormat, draftSuffix = "%08x-%016x-%s", ".draft"

func (f File) name() string { return fmt.Sprintf(nameFormat, uint32(f.Bin), uint64(f.Deadline), f.ID) }

func parseName(name string) (f File, ok bool) {
	fields, err := hex.DecodeString(strings.ReplaceAll(name, "-", ""))
	if err != nil || len(fields) != 4+8+len(f.ID) {
		return f, false
	}
	f.Bin, f.Deadline, f.ID = Bin(binary.BigEndian.Uint32(fields)), topology.Stamp(binary.BigEndian.Uint64(fields[4:])), ID(fields[12:])
	return f, f.name() == name
}

// ErrAbsent means that a folder has no copy of a segment.
var ErrAbsent = errors.New("no copy of the segment is here")

// Copy is a file in a folder. A damaged one still serves its other frames, which may be the last that are sound.
type Copy struct {
	File
	Damaged bool
}

// Folder is the segments that a node holds. It is a Source. Any goroutine may use it.
type Folder struct {
	disk  vfs.FS
	dir   string
	bytes atomic.Int64
	open  openFiles

	// changing is held while a name changes on disk, and mu only while copies is used.
	changing sync.Mutex
	mu       sync.Mutex
	copies   map[ID]Copy
	// detours has the names of the copies whose own names have damaged inodes. Nothing can replace or delete those.
	detours map[ID]string
}

// OpenFolder makes a folder if there is none, and deletes its drafts. It leaves alone what is not a segment, or has a damaged inode.
func OpenFolder(disk vfs.FS, dir string) (*Folder, error) {
	if err := errors.Join(disk.MkdirAll(dir, 0o700), durable.SyncDir(disk, disk.PathDir(dir))); err != nil {
		return nil, err
	}
	names, err := disk.List(dir)
	f := &Folder{disk: disk, dir: dir, copies: map[ID]Copy{}, detours: map[ID]string{}}
	// A detour comes before the name that it stands for.
	slices.Sort(names)
	for i := len(names) - 1; i >= 0 && err == nil; i-- {
		err = f.load(names[i])
	}
	for i := 0; i < len(names) && err == nil; i++ {
		_ = f.takeIn(names[i]) // A file that is damaged, or has no room, leaves its segment as it was.
	}
	// A name that an earlier process gave and did not sync must not count as held until it is.
	return f, errors.Join(err, durable.SyncDir(disk, dir))
}

func (f *Folder) load(name string) error {
	file, isSegment := parseName(strings.TrimRight(name, durable.DetourMark))
	if !isSegment && !strings.HasSuffix(name, draftSuffix) {
		return nil
	}
	info, err := f.stat(name)
	switch _, repeated := f.copies[file.ID]; {
	case errors.Is(err, ErrDamaged):
		return nil
	case err != nil:
		return err
	case !isSegment || repeated:
		return f.disk.Remove(f.disk.PathJoin(f.dir, name))
	}
	file.Bytes = info.Size()
	f.note(file, name)
	return nil
}

func (f *Folder) stat(name string) (vfs.FileInfo, error) {
	path := f.disk.PathJoin(f.dir, name)
	return durable.Insist(f.disk, path, ErrDamaged, func() (vfs.FileInfo, error) { return f.disk.Stat(path) })
}

// note lists a sound copy, in place of any other.
func (f *Folder) note(file File, name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes.Add(file.Bytes - f.copies[file.ID].Bytes)
	f.copies[file.ID] = Copy{File: file}
	if delete(f.detours, file.ID); name != file.name() {
		f.detours[file.ID] = name
	}
}

func (f *Folder) nameOf(file File) string {
	f.mu.Lock()
	detour := f.detours[file.ID]
	f.mu.Unlock()
	return cmp.Or(detour, file.name())
}

func (f *Folder) path(file File) string { return f.disk.PathJoin(f.dir, f.nameOf(file)) }

// Check fails if the disk does as a whole. Otherwise it stops listing the copies whose files are gone.
func (f *Folder) Check() error {
	if err := durable.ReadBack(f.disk, f.draftPath()); durable.IsFailing(err) {
		return err
	}
	f.changing.Lock()
	defer f.changing.Unlock()
	names, err := f.disk.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, c := range f.List() {
		if _, found := slices.BinarySearch(names, f.nameOf(c.File)); !found {
			f.forget(c.ID)
		}
	}
	return nil
}

// forget needs changing.
func (f *Folder) forget(id ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes.Add(-f.copies[id].Bytes)
	delete(f.copies, id)
	delete(f.detours, id)
}

// draftPath never repeats, since an earlier draft may have a damaged inode.
func (f *Folder) draftPath() string { return f.disk.PathJoin(f.dir, rand.Text()+draftSuffix) }

// List returns the copies, in no order. Each is synced.
func (f *Folder) List() []Copy {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.copies))
}

// Bytes returns the size of all the copies.
func (f *Folder) Bytes() int64 { return f.bytes.Load() }

// Find returns the copy of a segment, if there is one.
func (f *Folder) Find(id ID) (Copy, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c, found := f.copies[id]
	return c, found
}

// ReadFrames implements Source. It marks a copy that it finds damaged.
func (f *Folder) ReadFrames(ref Ref, frames []byte, offset int64) error {
	return f.read(ref, frames, offset, vfs.File.ReadAt)
}

func (f *Folder) read(ref Ref, frames []byte, offset int64, read readAt) error {
	c, found := f.Find(ref.ID)
	if !found {
		return fmt.Errorf("%w: %s", ErrAbsent, ref.ID)
	}
	err := f.open.readFrames(f.disk, openKey{copy: c.File}, func() string { return f.path(c.File) }, ref, frames, offset, read)
	if errors.Is(err, ErrDamaged) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if c, found = f.copies[ref.ID]; !found {
			return fmt.Errorf("%w: %s", ErrAbsent, ref.ID)
		}
		// A copy that was cut short is from now on listed at the size that it should have.
		f.bytes.Add(max(0, ref.Bytes-c.Bytes))
		c.Bytes = max(c.Bytes, ref.Bytes)
		f.copies[ref.ID] = Copy{c.File, true}
	}
	return err
}

// Draft is a file that is being written. It is a Source of that one segment, and must end with Keep or Discard.
type Draft struct {
	folder *Folder
	path   string
	file   vfs.File
	open   openFiles
}

// NewDraft starts a file.
func (f *Folder) NewDraft() (*Draft, error) {
	// Writing back as it goes keeps the last sync short, and with it those of the Raft log.
	const syncBytes = 1 << 20
	path := f.draftPath()
	file, err := f.disk.Create(path, reserve.Spare)
	if err != nil {
		return nil, err
	}
	return &Draft{folder: f, path: path, file: vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})}, nil
}

func (d *Draft) Write(data []byte) (int, error) { return d.file.Write(data) }

// ReadFrames implements Source.
func (d *Draft) ReadFrames(ref Ref, frames []byte, offset int64) error {
	return d.open.readFrames(d.folder.disk, openKey{name: d.path}, func() string { return d.path }, ref, frames, offset, vfs.File.ReadAt)
}

// Discard deletes the draft.
func (d *Draft) Discard() error {
	d.open.closeAll()
	return errors.Join(d.file.Close(), d.folder.disk.Remove(d.path))
}

// Keep makes the draft the folder's copy of a file, in place of any other. It is durable once that has returned nil.
func (d *Draft) Keep(file File) error {
	f := d.folder
	d.open.closeAll()
	if err := errors.Join(d.file.Sync(), d.file.Close()); err != nil {
		return errors.Join(err, f.disk.Remove(d.path))
	}
	f.changing.Lock()
	defer f.changing.Unlock()
	old, replaces := f.Find(file.ID)
	name, oldName := file.name(), f.nameOf(old.File)
	err := f.disk.Rename(d.path, f.disk.PathJoin(f.dir, name))
	for err != nil {
		if _, cause := f.stat(name); !errors.Is(cause, ErrDamaged) {
			return errors.Join(err, f.disk.Remove(d.path))
		}
		name, replaces = name+durable.DetourMark, replaces && name != oldName
		err = f.disk.Rename(d.path, f.disk.PathJoin(f.dir, name))
	}
	f.open.closeAll()
	if err := durable.SyncDir(f.disk, f.dir); err != nil {
		return err
	}
	if f.note(file, name); replaces && oldName != name {
		return f.disk.Remove(f.disk.PathJoin(f.dir, oldName))
	}
	return nil
}

// Fetch copies a file from a source. pace is told of each piece, and stops it with an error.
func (f *Folder) Fetch(file File, source Source, pace func(bytes int) error) error {
	const ahead = 2
	draft, err := f.NewDraft()
	if err != nil {
		return err
	}
	err = EachTransfer(source, file.Ref, ahead, func(frames []byte) error {
		_, err := draft.Write(frames)
		return errors.Join(err, pace(len(frames)))
	})
	if err != nil {
		return errors.Join(err, draft.Discard())
	}
	return draft.Keep(file)
}

// Scrub reads a copy, and so marks it if it is damaged.
func (f *Folder) Scrub(ref Ref, pace func(bytes int) error) error {
	f.open.closeAll() // An open file would hide that its name is gone.
	return EachTransfer(f, ref, 0, func(frames []byte) error { return pace(len(frames)) })
}

// DamagedFrames returns the offsets of a copy's frames that cannot be read, in order.
func (f *Folder) DamagedFrames(ref Ref) (offsets []int64, _ error) {
	frame := make([]byte, FrameBytes)
	for offset := int64(0); offset < ref.Bytes; offset += FrameBytes {
		if err := f.ReadFrames(ref, frame[:min(FrameBytes, ref.Bytes-offset)], offset); errors.Is(err, ErrDamaged) || errors.Is(err, ErrAbsent) {
			offsets = append(offsets, offset)
		} else if err != nil {
			return nil, err
		}
	}
	return offsets, nil
}

// AsideName is the folder, within a Folder, of the files that only an operator deletes.
const AsideName = "aside"

// SetAside gives a copy, if there is one, a second name that outlasts Remove.
func (f *Folder) SetAside(id ID) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	c, found := f.Find(id)
	if !found {
		return nil
	}
	dir := f.disk.PathJoin(f.dir, AsideName)
	if err := errors.Join(f.disk.MkdirAll(dir, 0o700), durable.SyncDir(f.disk, f.dir)); err != nil {
		return err
	}
	if err := vfs.LinkOrCopy(f.disk, f.path(c.File), f.disk.PathJoin(dir, c.name())); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(f.disk, dir)
}

// Remove deletes a copy, if there is one.
func (f *Folder) Remove(id ID) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	c, found := f.Find(id)
	if !found {
		return nil
	}
	defer f.open.closeAll()
	path := f.path(c.File)
	f.forget(id)
	if err := f.disk.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(f.disk, f.dir)
}

// Sources is a Source that takes each frame from the first of several that has it sound.
type Sources []Source

// ReadFrames implements Source.
func (all Sources) ReadFrames(ref Ref, frames []byte, offset int64) error {
	failures := []error{}
	for _, source := range all {
		err := source.ReadFrames(ref, frames, offset)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	err := fmt.Errorf("no holder can give segment %s: %w", ref.ID, errors.Join(append(failures, ErrAbsent)[:max(len(failures), 1)]...))
	if half := len(frames) / (2 * FrameBytes) * FrameBytes; errors.Is(err, ErrDamaged) && len(frames) > FrameBytes {
		// The copies may be damaged in different frames.
		half = max(half, FrameBytes)
		if err = all.ReadFrames(ref, frames[:half], offset); err == nil {
			err = all.ReadFrames(ref, frames[half:], offset+int64(half))
		}
	}
	return err
}
