// Package wal is a node's write-ahead log: a sequence of checksummed batches,
// each of which is on disk before Append returns.
//
// Only one batch is ever being written, so a crash can tear only the last one.
// Open drops such a tail, and reports any other flaw as damage. It also tells
// whether the files are the very ones that were last written, or a copy.
// docs/internals/formats/log.md specifies the files.
//
// A Log belongs to one goroutine at a time.
package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// Position numbers the batches of a log from 1, with no gaps.
type Position uint64

// Options says where a log is and how it is written.
type Options struct {
	FS  vfs.FS
	Dir string
	// SegmentBytes is the size past which a new file is started.
	SegmentBytes int64
	// Salt goes into checksums, so that no payload can pass for a batch. It should
	// be random.
	Salt uint32
	// Identify may be nil if the files have no identity.
	Identify IdentifyFunc
	// Inspect is for a caller that only looks. Open then needs no room, and damage is its error.
	Inspect bool
}

// Log appends batches to a folder of segment files.
type Log struct {
	options Options
	// segments holds the first position of each file, in order.
	segments []Position
	next     Position
	// file is the newest segment, or nil before the first Append. A file from an
	// earlier run may end in a torn batch, so it is never appended to.
	file vfs.File
	// written is the end of its last batch. Zeros or released batches follow, up to size.
	written, size int64
	scratch       []byte
	// ended says that the next batch starts a new file.
	ended bool
	// spares names the released files that are kept to be written again.
	spares chan string
	// err is the first failure. What reached the disk after it cannot be known.
	err error
}

// Next returns the position that the next batch will get.
func (l *Log) Next() Position { return l.next }

// EndSegment has the next batch start a new file, so that the present one can be released.
func (l *Log) EndSegment() { l.ended = true }

// Append writes one batch and syncs it. After a failure, every call fails.
func (l *Log) Append(payload []byte) error {
	if l.err == nil {
		if err := l.append(payload); err != nil {
			l.err = fmt.Errorf("writing the log in %s: %w", l.options.Dir, err)
		}
	}
	return l.err
}

func (l *Log) append(payload []byte) error {
	if len(payload) > maxBatchBytes {
		return fmt.Errorf("a batch of %d bytes is too large", len(payload))
	}
	batch := appendBatch(l.scratch[:0], l.options.Salt, l.next, payload)
	if batch = slices.Grow(batch, pageBytes); cap(batch) <= maxScratchBytes {
		l.scratch = batch
	}
	var err error
	if l.file == nil || l.ended || l.written >= l.segmentEnd() {
		l.ended = false
		err = l.startSegment(batch)
	} else {
		err = l.writeAndSync(batch)
	}
	l.next++
	return err
}

// startSegment makes a file appear with its first batch already in it. So a
// copied log is not taken for an original until the caller has recorded, in that
// batch, that it was copied.
func (l *Log) startSegment(batch []byte) error {
	if err := l.Close(); err != nil {
		return err
	}
	fs, draft := l.options.FS, l.path(l.next, draftSuffix)
	if err := l.openDraft(draft); err != nil {
		return err
	}
	// The draft is durable before the seal, so a seal alone means a lost segment.
	if err := l.syncDir(); err != nil {
		return err
	}
	if err := l.createSeal(); err != nil {
		return err
	}
	identity, err := l.identify(draft, l.path(l.next, sealSuffix))
	if err != nil {
		return err
	}
	header := segmentHeader{first: l.next, salt: l.options.Salt, identity: identity}
	if err := l.writeAndSync(append(header.append(nil), batch...)); err != nil {
		return err
	}
	if err := fs.Rename(draft, l.path(l.next, segmentSuffix)); err != nil {
		return err
	}
	if err := l.syncDir(); err != nil {
		return err
	}
	l.segments = append(l.segments, l.next)
	if len(l.segments) == 1 {
		return nil
	}
	return durable.Discard(fs, l.path(l.segments[len(l.segments)-2], sealSuffix))
}

// openDraft takes a spare if there is one, since that needs no zeros. Its batches all have lower positions, so they read as a torn tail.
func (l *Log) openDraft(draft string) (err error) {
	fs := l.options.FS
	l.written, l.size = 0, 0
	if spare, found := l.takeSpare(); !found {
		l.file, err = fs.Create(draft, vfs.WriteCategoryUnspecified)
	} else if err = fs.Rename(spare, draft); err == nil {
		l.size = l.segmentEnd()
		l.file, err = fs.OpenReadWrite(draft, vfs.WriteCategoryUnspecified)
	}
	return err
}

func (l *Log) createSeal() error {
	seal, err := l.options.FS.Create(l.path(l.next, sealSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(seal.Sync(), seal.Close(), l.syncDir())
}

// Release gives up the files that hold only batches before keep. It returns the work of deleting them, or nil.
// That may run beside Append, but must have succeeded before the next such work starts.
func (l *Log) Release(keep Position) (remove func() error) {
	count := 0
	for l.err == nil && count+1 < len(l.segments) && l.segments[count+1] <= keep {
		count++
	}
	if count == 0 {
		return nil
	}
	released := l.segments[:count]
	l.segments = l.segments[count:]
	idle := len(l.segments) == 1
	return func() (err error) {
		for i := 0; i < len(released) && err == nil; i++ {
			err = l.retire(released[i])
		}
		for idle && err == nil && len(l.spares) > 0 {
			if spare, found := l.takeSpare(); found {
				err = l.options.FS.Remove(spare)
			}
		}
		if err != nil {
			return fmt.Errorf("truncating the log in %s: %w", l.options.Dir, err)
		}
		return nil
	}
}

func (l *Log) takeSpare() (path string, found bool) {
	select {
	case path, found = <-l.spares:
	default:
	}
	return path, found
}

// retire deletes a segment, or keeps it as a spare. It syncs either, so that a crash cannot leave a hole.
func (l *Log) retire(first Position) error {
	fs, segment, spare := l.options.FS, l.path(first, segmentSuffix), l.path(first, spareSuffix)
	info, err := fs.Stat(segment)
	if err != nil || len(l.spares) == cap(l.spares) || info.Size() < l.segmentEnd() || info.Size() > 2*l.segmentEnd() {
		return errors.Join(fs.Remove(segment), l.syncDir())
	}
	if err := errors.Join(fs.Rename(segment, spare), l.syncDir()); err != nil {
		return err
	}
	l.spares <- spare
	return nil
}

// Close closes the newest file.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}

func (l *Log) path(first Position, suffix string) string {
	return l.options.FS.PathJoin(l.options.Dir, fmt.Sprintf("%016x%s", uint64(first), suffix))
}

func (l *Log) segmentEnd() int64 { return int64(segmentHeaderBytes) + l.options.SegmentBytes }

func (l *Log) syncDir() error { return durable.SyncDir(l.options.FS, l.options.Dir) }

func (l *Log) writeAndSync(data []byte) error {
	start := l.written
	l.written += int64(len(data))
	// The kernel would first read a page that is only partly overwritten.
	padding := max(min(-l.written&(pageBytes-1), l.size-l.written), 0)
	if _, err := l.file.WriteAt(append(data, make([]byte, padding)...), start); err != nil {
		return err
	}
	if err := l.zeroAhead(len(data)); err != nil {
		return err
	}
	return l.file.SyncData()
}

// zeroAhead makes room for more batches like a small one that made the file grow. A sync that
// finds its blocks in place need not go through the file system's journal, and takes a third
// of the CPU. Large batches would only be written twice.
func (l *Log) zeroAhead(batchBytes int) error {
	const batches, pieceBytes = 32, 32 << 10
	if l.written <= l.size || batchBytes > pieceBytes {
		return nil
	}
	end := min(l.written+batches*int64(batchBytes), l.segmentEnd())
	// The page cache keeps what one call wrote as one unit, which every later sync would walk.
	zeros := make([]byte, min(pieceBytes, max(end-l.written, 0)))
	for l.size = l.written; l.size < end; {
		n, err := l.file.WriteAt(zeros[:min(pieceBytes, end-l.size)], l.size)
		if err != nil {
			return err
		}
		l.size += int64(n)
	}
	return nil
}
