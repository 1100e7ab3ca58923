package wal

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// FileIdentity is what copying a file cannot preserve. Its times are Unix nanoseconds. They are only compared with
// earlier ones of the same file, so the wall clock need not be right.
type FileIdentity struct {
	Inode uint64
	// Changed is the inode's change time, which a new mode or owner moves too.
	Changed int64
	// Born and Written are when the file was made and last written. They are never stored, and are 0 where files have no time of birth.
	Born, Written int64
}

// creationTime bounds how far apart a file's times are when it has just been made.
const creationTime = int64(time.Second)

// is reports whether a file that is never written is the one that had the noted identity just after it was made.
func (id FileIdentity) is(noted FileIdentity) bool {
	atCreation := func(at int64) bool { return at <= noted.Changed && noted.Changed-at < creationTime }
	return id.Inode == noted.Inode && (id.Changed == noted.Changed || id.Born != 0 && atCreation(id.Born) && atCreation(id.Written))
}

// IdentifyFunc returns the identity of the file at path.
type IdentifyFunc func(path string) (FileIdentity, error)

// IdentifyFile is the IdentifyFunc of the operating system's files.
func IdentifyFile(path string) (FileIdentity, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return FileIdentity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	identity := FileIdentity{Inode: stat.Ino, Changed: stat.Ctim.Nano()}
	// Some sandboxes refuse statx.
	var more unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &more); err == nil && more.Mask&unix.STATX_BTIME != 0 {
		identity.Born, identity.Written = time.Unix(more.Btime.Sec, int64(more.Btime.Nsec)).UnixNano(), stat.Mtim.Nano()
	}
	return identity, nil
}

// segmentIdentity ties a segment to the files that it was written as. Appending
// moves the segment's own change time, and inode numbers are reused, so each
// segment has a seal: an empty file that is never touched again.
type segmentIdentity struct {
	inode uint64
	seal  FileIdentity
}

func (l *Log) identify(segmentPath, sealPath string) (segmentIdentity, error) {
	if l.options.Identify == nil {
		return segmentIdentity{}, nil
	}
	segment, err := l.options.Identify(segmentPath)
	if err != nil {
		return segmentIdentity{}, err
	}
	seal, err := l.options.Identify(sealPath)
	return segmentIdentity{inode: segment.Inode, seal: seal}, err
}
