// Package reserve keeps some of a disk back for when it is full.
//
// Reads need small writes: the clock's keepers save their bounds, and ranges log that they have
// closed. So a Disk holds files of allocated space, and when a write finds no room it deletes one and
// tries again. It says that it is full before that, and until the files are back, so that the node
// can turn new data away and leave the space to those writes.
//
// Only calls that are safe to repeat are repeated. A sync that fails is never retried or hidden.
//
// Any goroutine may call a Disk, except that only one calls Tend.
package reserve

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MostBytes is the most that a node keeps back.
const MostBytes = 1 << 30

const (
	// The space is in pieces, so that whatever else fills the disk gets little of it. They double
	// from firstPieceBytes to largestPieceBytes.
	firstPieceBytes, largestPieceBytes = 256 << 10, 8 << 20
	// The reserve is at most one part in maxShare of the disk.
	maxShare = 16
	// A disk is full with less than one part in lowShare free, or lowBytes if that is less.
	lowShare, lowBytes = 20, 1 << 30
)

// Compaction is Pebble's name for the tables that its compactions write. Those can be done without for a
// while, so they get only about half of the reserve.
const Compaction vfs.DiskWriteCategory = "pebble-compaction"

// Spare is for files whose writers cope with a full disk. They get none of the reserve.
const Spare vfs.DiskWriteCategory = "spare"

// Disk is a file system with a reserve.
type Disk struct {
	vfs.FS
	dir      string
	full     atomic.Bool
	lendable atomic.Int64

	mu sync.Mutex
	// pieces counts the files, which are numbered from 0. drawn means that some have been used up.
	pieces int
	drawn  bool
	// kept is how many pieces compactions must leave.
	kept int
}

// Open returns fs with the reserve that dir holds. It writes nothing.
func Open(fs vfs.FS, dir string) *Disk {
	names, _ := fs.List(dir) // The folder is made with the first piece.
	d := &Disk{FS: fs, dir: dir, pieces: len(names), kept: lowerHalf(len(names))}
	d.lendable.Store(math.MaxInt64)
	return d
}

// Full reports whether the disk should be given no new data.
func (d *Disk) Full() bool { return d.full.Load() }

// Lendable returns how much a full disk has for work that can wait: its free space, and the upper half of its reserve.
// One that has not been measured has no limit.
func (d *Disk) Lendable() int64 { return d.lendable.Load() }

func pieceBytes(piece int) int64 {
	return min(int64(firstPieceBytes)<<min(piece, 10), largestPieceBytes)
}

func totalBytes(pieces int) (sum int64) {
	for piece := range pieces {
		sum += pieceBytes(piece)
	}
	return sum
}

// lowerHalf returns how many of some pieces make at most half of their size.
func lowerHalf(pieces int) (lower int) {
	for upperLessLower := totalBytes(pieces); upperLessLower >= 2*pieceBytes(lower); lower++ {
		upperLessLower -= 2 * pieceBytes(lower)
	}
	return lower
}

func (d *Disk) path(piece int) string { return d.PathJoin(d.dir, fmt.Sprint(piece)) }

// Tend brings the reserve to about the given size if there is room, and Full up to date. The owed bytes, which
// are sure to be written soon, do not count as free.
// A file system that cannot allocate ahead has no reserve, and one that cannot be measured is never full.
func (d *Disk) Tend(wantedBytes, owedBytes int64) {
	usage, err := d.GetDiskUsage(d.PathDir(d.dir))
	if err != nil {
		return
	}
	free, total := int64(usage.AvailBytes), int64(usage.TotalBytes)
	low := min(total/lowShare, lowBytes)
	d.mu.Lock()
	defer d.mu.Unlock()
	lacking := min(wantedBytes, total/maxShare) - totalBytes(d.pieces)
	for size := pieceBytes(d.pieces); lacking > 0 && free-size >= low && d.allocate(d.pieces) == nil; size = pieceBytes(d.pieces) {
		d.pieces, lacking, free = d.pieces+1, lacking-size, free-size
	}
	// One piece too many is kept, so that a size which wavers does not make and delete it again and again.
	for d.pieces > 1 && lacking+pieceBytes(d.pieces-1)+pieceBytes(d.pieces-2) <= 0 && d.Remove(d.path(d.pieces-1)) == nil {
		d.pieces--
		lacking += pieceBytes(d.pieces)
	}
	d.drawn = d.drawn && lacking > 0
	if !d.drawn {
		d.kept = lowerHalf(d.pieces)
	}
	d.lendable.Store(max(0, free+totalBytes(d.pieces)-totalBytes(d.kept)))
	d.full.Store(free-low < owedBytes || d.drawn)
}

func (d *Disk) allocate(piece int) error {
	if err := d.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	file, err := d.FS.Create(d.path(piece), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Preallocate(0, pieceBytes(piece)), file.Close()); err != nil {
		return errors.Join(err, d.Remove(d.path(piece)))
	}
	return nil
}

// retry runs a call until it finds room, or the reserve is used up.
func (d *Disk) retry(optional bool, call func() error) error {
	for {
		if err := call(); err == nil || !IsFull(err) || !d.draw(optional) {
			return err
		}
	}
}

// draw frees a piece, and reports whether there was one.
func (d *Disk) draw(optional bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full.Store(true)
	if d.pieces == 0 || optional && d.pieces <= d.kept {
		return false
	}
	d.pieces, d.drawn = d.pieces-1, true
	_ = d.Remove(d.path(d.pieces)) // If it is gone already, the next one is tried.
	return true
}

// IsFull reports whether an error means that a disk or a quota is full.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (d *Disk) open(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (opened vfs.File, err error) {
	if category == Spare {
		return open()
	}
	optional := category == Compaction
	err = d.retry(optional, func() (err error) {
		opened, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file{opened, d, optional}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(category, func() (vfs.File, error) { return d.FS.ReuseForWrite(from, to, category) })
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.retry(false, func() error { return d.FS.Rename(from, to) })
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	disk     *Disk
	optional bool
}

func (f file) Write(data []byte) (written int, err error) {
	err = f.disk.retry(f.optional, func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

func (f file) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.disk.retry(f.optional, func() (err error) {
		written, err = f.File.WriteAt(data, offset)
		return err
	})
	return written, err
}
