package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"shoal/internal/system/objects"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A backup's log has its later moments. Each is a snapshot of the cluster: a manifest, after the changes of all tables since
// the moment before. That manifest has parts only for the tables whose changes do not reach it, as after TRUNCATE.
//
// A file starts at the stamp at which another ends, or at the backup's, and its name says so. So a listing shows a missing file,
// and two programs that follow one backup only make two branches.

const logsDir = "changes"

func logDir(manifest string) string { return path.Join(logsDir, path.Base(manifest)) }

// The kinds of record in a log's file. Changes that no moment follows in their file do not count.
const (
	momentRecord byte = iota + 1
	changesRecord
)

// logFile has the moments above one stamp and up to another.
type logFile struct {
	Part
	after, through topology.Stamp
	Stretch
	// copies counts the tables that its moments have parts for.
	copies int
	// gaps counts the pauses between them that are over LongestPause.
	gaps int
}

// Stretch is the times of a first moment and a last.
type Stretch struct{ First, Last time.Time }

const logNameLayout = "%016x-%016x-%d-%d-%d-%d-%64s"

func (f logFile) name() string {
	return fmt.Sprintf(logNameLayout, uint64(f.through), uint64(f.after), f.First.UnixMicro(), f.Last.UnixMicro(), f.copies, f.gaps, f.SHA256)
}

func parseLogFile(info objects.Info) (f logFile, isOne bool) {
	var first, last int64
	_, err := fmt.Sscanf(path.Base(info.Name), logNameLayout, &f.through, &f.after, &first, &last, &f.copies, &f.gaps, &f.SHA256)
	f.File, f.Bytes, f.Stretch = info.Name, info.Bytes, Stretch{time.UnixMicro(first), time.UnixMicro(last)}
	return f, err == nil && f.after < f.through
}

// eachMoment visits the file's moments, and before each the changes that lead to it. visitChanges may be nil.
func (f logFile) eachMoment(file io.Reader, visitChanges func(catalog.TableID, topology.Stamp, []byte) error, visit func(encoded []byte) error) error {
	return f.eachRecordIn(file, func(record []byte) error {
		in := wire.NewReader(record)
		switch kind := in.Byte(); {
		case kind == momentRecord:
			return visit(in.Take(in.Len()))
		case kind != changesRecord:
			return fmt.Errorf("%s has a record that this program does not know; run a newer shoal", f.File)
		case visitChanges == nil:
			return nil
		}
		return visitChanges(catalog.TableID(in.Uint()), topology.Stamp(in.Uint()), in.Take(in.Len()))
	})
}

// fetch copies the file, and checks it.
func (f logFile) fetch(ctx context.Context, store objects.Store, to io.Writer) error {
	file, err := store.Get(ctx, f.File, 0, -1)
	if err != nil {
		return err
	}
	defer file.Close()
	download := watchedReader{Reader: io.TeeReader(file, to)}
	if err := f.check(&download); download.failure != nil {
		return fmt.Errorf("%s could not be read: %w", f.File, download.failure)
	} else if err != nil {
		return fmt.Errorf("the changes are %w: %w", errDamaged, err)
	}
	return nil
}

// moments returns all the file's, oldest first.
func (f logFile) moments(ctx context.Context, store objects.Store) (all []*Manifest, _ error) {
	file, err := createTemporary()
	if err != nil {
		return nil, err
	}
	defer file.Close() // Its bytes are no longer needed.
	if err := f.fetch(ctx, store, file); err != nil {
		return nil, err
	}
	err = f.eachMoment(io.NewSectionReader(file, 0, f.Bytes), nil, func(encoded []byte) error {
		m := &Manifest{version: format}
		all = append(all, m)
		return cmp.Or(json.Unmarshal(encoded, m), checkKinds(m.Definitions))
	})
	return all, err
}

// changeLog is the log of one backup.
type changeLog struct {
	store objects.Store
	base  *Manifest
	// files are in the order of their last stamps.
	files []logFile
}

func openLog(ctx context.Context, store objects.Store, base *Manifest) (changeLog, error) {
	l := changeLog{store: store, base: base}
	if base.Moment == nil {
		return l, nil
	}
	listed, err := objects.ListTwice(ctx, store, logDir(base.name))
	for _, info := range listed {
		if f, isOne := parseLogFile(info); isOne {
			l.files = append(l.files, f)
		}
	}
	return l, err
}

var errLogBroken = errors.New("a file of its changes is missing")

// leadingTo returns the files from the backup up to one, in order.
func (l changeLog) leadingTo(last logFile) ([]logFile, error) {
	chain := []logFile{last}
	for f := last; f.after != l.base.Moment.Stamp; chain = append(chain, f) {
		i, found := slices.BinarySearchFunc(l.files, f.after, func(other logFile, stamp topology.Stamp) int { return cmp.Compare(other.through, stamp) })
		if !found {
			return nil, l.base.damaged(fmt.Errorf("%w, which comes before %s", errLogBroken, f.First.UTC().Format(time.RFC3339Nano)))
		}
		f = l.files[i]
	}
	slices.Reverse(chain)
	return chain, nil
}

// lastFile returns the last with a moment that is no later than a time, unless that is zero. It returns nil if there is none.
func (l changeLog) lastFile(at time.Time) *logFile {
	for _, f := range slices.Backward(l.files) {
		if at.IsZero() || !f.First.After(at) {
			return &f
		}
	}
	return nil
}

// lastUpTo returns that moment, and the files that lead to it.
func (l changeLog) lastUpTo(ctx context.Context, at time.Time) (*Manifest, []logFile, error) {
	f := l.lastFile(at)
	if f == nil {
		return nil, nil, nil
	}
	all, err := f.moments(ctx, l.store)
	if err != nil {
		return nil, nil, err
	}
	for !at.IsZero() && len(all) > 1 && all[len(all)-1].TakenAt.After(at) {
		all = all[:len(all)-1]
	}
	chain, err := l.leadingTo(*f)
	return all[len(all)-1], chain, err
}

// eachCopying visits the moments of some files that may have parts.
func (l changeLog) eachCopying(ctx context.Context, files []logFile, visit func(*Manifest)) error {
	for _, f := range files {
		if f.copies == 0 {
			continue
		}
		all, err := f.moments(ctx, l.store)
		if err != nil {
			return err
		}
		for _, m := range all {
			visit(m)
		}
	}
	return nil
}

// appendCopies adds the parts that the log's moments have.
func (l changeLog) appendCopies(ctx context.Context, parts []Part) (_ []Part, err error) {
	err = l.eachCopying(ctx, l.files, func(m *Manifest) { parts = append(parts, m.Parts...) })
	return parts, err
}

// addLog gives a backup the files of its log, and all that those need, as further parts. It fails if one is missing.
func (m *Manifest) addLog(ctx context.Context, store objects.Store) error {
	l, err := openLog(ctx, store, m)
	if err != nil || len(l.files) == 0 {
		return err
	}
	if _, err := l.leadingTo(l.files[len(l.files)-1]); err != nil {
		return err
	}
	for _, f := range l.files {
		m.Parts = append(m.Parts, f.Part)
	}
	m.Parts, err = l.appendCopies(ctx, m.Parts)
	return err
}

// LongestPause is how far apart two moments can be, and still count as covering the time between them.
const LongestPause = 2 * time.Second

func (l changeLog) stretches(ctx context.Context) (all []Stretch, _ error) {
	add := func(s Stretch) {
		if n := len(all); n > 0 && s.First.Sub(all[n-1].Last) <= LongestPause {
			all[n-1].Last = s.Last
		} else {
			all = append(all, s)
		}
	}
	for _, f := range l.files {
		if f.gaps == 0 {
			add(f.Stretch)
			continue
		}
		moments, err := f.moments(ctx, l.store)
		if err != nil {
			return all, err
		}
		for _, m := range moments {
			add(Stretch{m.TakenAt, m.TakenAt})
		}
	}
	return all, nil
}
