package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

// Findings is what Open learned about the files.
type Findings struct {
	// Damage, if not nil, says what is wrong with them. They have been set aside in
	// a folder beside the log's, the log is empty, and the caller must discard what
	// was replayed.
	Damage error
	// Copied means that they are sound, but are not the files that were last
	// written. They may be an older copy.
	Copied bool
}

// Open creates a log, or hands each batch of an existing one to replay, oldest
// first. A payload is valid only during its call.
func Open(options Options, replay func(payload []byte) error) (*Log, Findings, error) {
	l := newLog(options)
	copied, err := l.load(replay)
	findings := Findings{Copied: copied}
	if errors.Is(err, errDamaged) && !options.Inspect {
		findings = Findings{Damage: err}
		l = newLog(options)
		err = l.setAside()
	}
	if err != nil {
		return nil, Findings{}, fmt.Errorf("opening the log in %s: %w", options.Dir, err)
	}
	return l, findings, nil
}

func newLog(options Options) *Log {
	return &Log{options: options, next: 1, spares: make(chan string, maxSpares)}
}

func (l *Log) makeDir() error {
	disk := l.options.FS
	if err := disk.MkdirAll(l.options.Dir, 0o700); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(disk, disk.PathDir(l.options.Dir)), l.syncDir())
}

func (l *Log) setAside() error {
	disk, aside := l.options.FS, l.options.Dir+damagedSuffix
	if err := durable.DiscardFolder(disk, aside); err != nil {
		return err
	}
	if err := disk.Rename(l.options.Dir, aside); err != nil {
		return err
	}
	return l.makeDir()
}

func (l *Log) load(replay func([]byte) error) (copied bool, err error) {
	if err := l.makeDir(); err != nil {
		return false, err
	}
	if err := l.findSegments(); err != nil || len(l.segments) == 0 {
		return false, err
	}
	l.next = l.segments[0]
	var header segmentHeader
	for _, first := range l.segments {
		if header, err = l.replaySegment(first, replay); err != nil {
			return false, fmt.Errorf("%s: %w", l.path(first, segmentSuffix), err)
		}
	}
	identity, err := l.identify(l.path(header.first, segmentSuffix), l.path(header.first, sealSuffix))
	if errors.Is(err, fs.ErrNotExist) || err != nil && durable.HasDamagedInode(l.options.FS, l.path(header.first, sealSuffix)) {
		return true, nil
	}
	return identity.inode != header.identity.inode || !identity.seal.is(header.identity.seal), err
}

// findSegments lists the segments, and removes the spares and what a crash left of a new one.
func (l *Log) findSegments() error {
	names, err := l.options.FS.List(l.options.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	files := map[string][]Position{}
	for _, name := range names {
		suffix := path.Ext(name)
		if first, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64); err == nil {
			files[suffix] = append(files[suffix], Position(first))
		}
	}
	l.segments = files[segmentSuffix]
	var newest Position
	if len(l.segments) > 0 {
		newest = l.segments[len(l.segments)-1]
	}
	for _, first := range files[sealSuffix] {
		if first > newest && !slices.Contains(files[draftSuffix], first) {
			return fmt.Errorf("%s is missing, so the log is %w", l.path(first, segmentSuffix), errDamaged)
		}
		if first != newest {
			if err := errors.Join(durable.Discard(l.options.FS, l.path(first, sealSuffix)), l.syncDir()); err != nil {
				return err
			}
		}
	}
	for _, suffix := range [...]string{draftSuffix, spareSuffix} {
		for _, first := range files[suffix] {
			if err := durable.Discard(l.options.FS, l.path(first, suffix)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Log) replaySegment(first Position, replay func([]byte) error) (segmentHeader, error) {
	disk, name := l.options.FS, l.path(first, segmentSuffix)
	file, err := durable.Insist(disk, name, errDamaged, func() (vfs.File, error) { return disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified) })
	if err != nil {
		return segmentHeader{}, err
	}
	defer file.Close()
	data, err := readAll(durable.MarkBadSectors(disk, name, file, errDamaged))
	if err != nil {
		return segmentHeader{}, err
	}
	header, err := readSegmentHeader(data)
	if err != nil {
		return header, err
	}
	if header.first != first || first != l.next {
		return header, fmt.Errorf("batch %d, which should come first, is missing or %w", l.next, errDamaged)
	}
	last, end := segmentHeaderBytes, segmentHeaderBytes
	for ; ; l.next++ {
		payload, ok := readBatch(data[end:], header.salt, l.next)
		if !ok {
			break
		}
		if err := replay(payload); err != nil {
			return header, fmt.Errorf("batch %d: %w", l.next, err)
		}
		last, end = end, end+batchHeaderBytes+len(payload)
	}
	if l.next == first || holdsBatchAfter(data[end:], header.salt, l.next) {
		return header, fmt.Errorf("batch %d is %w", l.next, errDamaged)
	}
	if l.options.Inspect {
		return header, nil
	}
	// The caller will rely on what is replayed, and the log's last batch may be only in the page cache. A sync
	// alone would not do: after one has failed, the kernel takes the pages for written. A segment's first batch is synced before it has its name.
	if first == l.segments[len(l.segments)-1] && last > segmentHeaderBytes {
		if _, err := file.WriteAt(data[last:end], int64(last)); err != nil {
			return header, err
		}
	}
	return header, file.Sync()
}

func readAll(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
