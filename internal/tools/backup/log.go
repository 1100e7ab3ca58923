package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"shoal/internal/system/objects"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A backup's log has its later moments. Each is a snapshot of the cluster: a manifest, after the changes of all tables since
// the moment before. That manifest has parts only for the tables whose changes do not reach it, as after TRUNCATE.
//
// A file starts at the stamp at which another ends, or at the backup's, and its name says so. So a listing shows a missing file.
// Two programs that follow one backup make two branches, which may copy other tables and yet share stamps. So the name has its forerunner's hash too.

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
	// follows is the link to its forerunner. Release 0.6.0 gives none.
	follows string
}

// backupLink stands for the backup itself.
const backupLink = "0"

func (f logFile) link() string { return f.SHA256[:16] }

// Stretch is the times of a first moment and a last.
type Stretch struct{ First, Last time.Time }

const logNameLayout = "%016x-%016x-%d-%d-%d-%d-%64s"

func (f logFile) name() string {
	return fmt.Sprintf(logNameLayout, uint64(f.through), uint64(f.after), f.First.UnixMicro(), f.Last.UnixMicro(), f.copies, f.gaps, f.SHA256) + "-" + f.follows
}

func parseLogFile(info objects.Info) (f logFile, isOne bool) {
	var first, last int64
	_, err := fmt.Sscanf(path.Base(info.Name), logNameLayout, &f.through, &f.after, &first, &last, &f.copies, &f.gaps, &f.SHA256)
	f.File, f.Bytes, f.Stretch = info.Name, info.Bytes, Stretch{time.UnixMicro(first), time.UnixMicro(last)}
	_, f.follows, _ = strings.Cut(path.Base(info.Name), f.SHA256+"-")
	return f, err == nil && f.after < f.through && len(f.SHA256) == hex.EncodedLen(sha256.Size)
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
		m, err := decodeMoment(encoded)
		all = append(all, m)
		return err
	})
	if err == nil && len(all) == 0 {
		err = fmt.Errorf("the changes are %w: %s has no moment", errDamaged, f.File)
	}
	return all, err
}

func decodeMoment(encoded []byte) (*Manifest, error) {
	m := &Manifest{version: format}
	return m, cmp.Or(json.Unmarshal(encoded, m), checkKinds(m.Definitions))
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
func (l changeLog) leadingTo(ctx context.Context, last logFile) (chain []logFile, err error) {
	chain = []logFile{last}
	for f := last; f.after != l.base.Moment.Stamp; chain = append(chain, f) {
		if f, err = l.forerunnerOf(ctx, f); err != nil {
			return nil, err
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// mayPrecede returns the files that a file's name allows for as its forerunner.
func (l changeLog) mayPrecede(f logFile) (candidates []logFile) {
	i, _ := slices.BinarySearchFunc(l.files, f.after, func(other logFile, stamp topology.Stamp) int { return cmp.Compare(other.through, stamp) })
	for ; i < len(l.files) && l.files[i].through == f.after; i++ {
		if f.follows == "" || f.follows == l.files[i].link() {
			candidates = append(candidates, l.files[i])
		}
	}
	return candidates
}

// forerunnerOf reads the files if the name leaves a choice. Any then serves that ends with the copies from which the file starts.
func (l changeLog) forerunnerOf(ctx context.Context, f logFile) (logFile, error) {
	candidates := l.mayPrecede(f)
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	missing := l.base.damaged(fmt.Errorf("%w, which comes before %s", errLogBroken, f.First.UTC().Format(time.RFC3339Nano)))
	if len(candidates) == 0 {
		return f, missing
	}
	own, err := f.moments(ctx, l.store)
	if err != nil {
		return f, err
	}
	for _, candidate := range candidates {
		earlier, failure := candidate.moments(ctx, l.store)
		if err = cmp.Or(err, failure); failure == nil && own[0].keepsCopiesOf(earlier[len(earlier)-1]) {
			return candidate, nil
		}
	}
	return f, cmp.Or(err, missing)
}

// keepsCopiesOf reports whether each of a moment's copies is that of an earlier one, or has been made since.
func (m *Manifest) keepsCopiesOf(earlier *Manifest) bool {
	for id, own := range m.Copies {
		if own.Stamp <= earlier.Moment.Stamp && own != earlier.Copies[id] {
			return false
		}
	}
	return true
}

// ends returns the files that no other follows.
func (l changeLog) ends() []logFile {
	followed := map[string]bool{}
	for _, f := range l.files {
		for _, earlier := range l.mayPrecede(f) {
			followed[earlier.File] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(l.files), func(f logFile) bool { return followed[f.File] })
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
	chain, err := l.leadingTo(ctx, *f)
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
