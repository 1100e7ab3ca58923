package segment

import "github.com/cockroachdb/pebble/v2/vfs"

// Local is a Source that has some segments on this machine's disk.
type Local interface {
	// ReadResident is ReadFrames, but fails if it would have to wait for the disk.
	ReadResident(ref Ref, frames []byte, offset int64) error
	// Prefetch has the disk start on some bytes of the file, if it is here.
	Prefetch(ref Ref, offset, bytes int64)
}

// readLocal gives up the core while it waits for the disk, and first calls beforeWait if that is set.
func (f Files) readLocal(ref Ref, frames []byte, offset int64, beforeWait func()) error {
	if local, isLocal := f.Source.(Local); isLocal && f.Task != nil {
		if local.ReadResident(ref, frames, offset) == nil {
			return nil
		}
		if beforeWait != nil {
			beforeWait()
		}
		defer f.pause(false)()
	}
	return f.Source.ReadFrames(ref, frames, offset)
}

func (f Files) prefetch(ref Ref, at extent) {
	from, to := ref.framesOf(at)
	f.prefetchFrames(ref, from, to)
}

func (f Files) prefetchFrames(ref Ref, from, to int64) {
	if local, isLocal := f.Source.(Local); isLocal {
		local.Prefetch(ref, from, min(to-from, mostAheadBytes))
	}
}

// ReadResident implements Local.
func (f *Folder) ReadResident(ref Ref, frames []byte, offset int64) error {
	return f.read(ref, frames, offset, readResident)
}

// Prefetch implements Local. The read will meet any error again.
func (f *Folder) Prefetch(ref Ref, offset, bytes int64) {
	_ = f.read(ref, nil, offset, func(file vfs.File, _ []byte, _ int64) (int, error) { return 0, file.Prefetch(offset, bytes) })
}
