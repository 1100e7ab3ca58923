package wal

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// FileIdentity is what copying a file cannot preserve.
type FileIdentity struct {
	Inode uint64
	// Changed is the inode's change time in Unix nanoseconds. It is only compared
	// for equality, so the wall clock need not be right.
	Changed int64
}

// IdentifyFunc returns the identity of the file at path.
type IdentifyFunc func(path string) (FileIdentity, error)

// IdentifyFile is the IdentifyFunc of the operating system's files.
func IdentifyFile(path string) (FileIdentity, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return FileIdentity{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return FileIdentity{Inode: stat.Ino, Changed: stat.Ctim.Nano()}, nil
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
