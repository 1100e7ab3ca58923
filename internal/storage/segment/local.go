package segment

// Local is a Source that has some segments on this machine's disk.
type Local interface {
	// ReadResident is ReadFrames, but fails if it would have to wait for the disk.
	ReadResident(ref Ref, frames []byte, offset int64) error
	// Prefetch has the disk start on some bytes of the file, if it is here.
	Prefetch(ref Ref, offset, bytes int64)
}

// readLocal gives up the core while it waits for the disk.
func (f Files) readLocal(ref Ref, frames []byte, offset int64) error {
	if local, isLocal := f.Source.(Local); isLocal && f.Task != nil {
		if local.ReadResident(ref, frames, offset) == nil {
			return nil
		}
		defer f.pause(false)()
	}
	return f.Source.ReadFrames(ref, frames, offset)
}

func (f Files) prefetch(ref Ref, at extent) {
	if local, isLocal := f.Source.(Local); isLocal {
		from, to := ref.framesOf(at)
		local.Prefetch(ref, from, min(to-from, mostAheadBytes))
	}
}

// ReadResident implements Local.
func (f *Folder) ReadResident(ref Ref, frames []byte, offset int64) error {
	return f.read(ref, frames, offset, readResident)
}

// Prefetch implements Local. It does nothing unless the file is open, as it is after a read.
func (f *Folder) Prefetch(ref Ref, offset, bytes int64) {
	c, _ := f.Find(ref.ID)
	if file := f.open.take(openKey{copy: c.File}); file.File != nil {
		_ = file.Prefetch(offset, bytes) // The read will meet any error again.
		f.open.giveBack(file, true)
	}
}
