package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"shoal/internal/storage/segment"
)

// stretch is the bytes of an object from start up to end.
type stretch struct{ start, end int64 }

// noteRead remembers that an object is damaged, until the same bytes have been read sound.
func (a *Archive) noteRead(ref segment.Ref, read stretch, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if bad := a.damaged[ref]; errors.Is(err, segment.ErrDamaged) {
		a.damaged[ref] = read
	} else if errors.Is(err, fs.ErrNotExist) || err == nil && read.start <= bad.start && bad.end <= read.end {
		delete(a.damaged, ref)
	}
}

// Damaged returns the objects that reads have found so.
func (a *Archive) Damaged() []segment.Ref {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.damaged))
}

// Recheck reads a whole object again. Only segment.ErrDamaged says anything of its bytes.
func (a *Archive) Recheck(ctx context.Context, ref segment.Ref) error {
	store, err := a.store(ctx, ref.Bin)
	if err == nil {
		err = verify(ctx, store, ref, func(int) error { return ctx.Err() })
	}
	if err == nil {
		a.noteRead(ref, stretch{0, ref.Bytes}, nil)
	}
	return err
}

// CheckEnd reads an object's last frame from the bucket.
func (a *Archive) CheckEnd(ctx context.Context, ref segment.Ref) error {
	offset := (ref.Bytes - 1) / segment.FrameBytes * segment.FrameBytes
	return a.readFromBucket(ctx, ref, make([]byte, ref.Bytes-offset), offset)
}

// IsLoss reports whether a read has found its object missing or damaged. Any other failure says nothing of it.
func IsLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, segment.ErrDamaged)
}

// RecheckDamage reads each damaged stretch again, since its object may have been put right or deleted.
func (a *Archive) RecheckDamage() {
	a.mu.Lock()
	damaged := maps.Clone(a.damaged)
	a.mu.Unlock()
	for ref, bad := range damaged {
		_ = a.download(ref, make([]byte, bad.end-bad.start), bad.start) // It notes what it finds.
	}
}
