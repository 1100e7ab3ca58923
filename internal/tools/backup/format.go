// Package backup writes one snapshot of a live cluster to a folder or a bucket, and loads it
// into another cluster. It does both as an SQL client.
//
// A backup can take far longer than a snapshot lives. But history lies in segments, which never change. So a backup reads the
// rows, and all else that package export has, in one snapshot. It then copies the segments that it lacks at leisure.
// docs/internals/formats/backup.md describes the folder.
package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"shoal/internal/storage/export"
	"shoal/internal/system/durable"
	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

const (
	format = version.BackupFormat
	// maxRecordBytes is above any record that a backup writes.
	maxRecordBytes = 256 << 20
)

// Manifest lists a backup's contents. It is written last, so a backup that has one was
// finished.
type Manifest struct {
	// Format is 0 if the definitions are those of a release with format 1 or 2.
	Format      int                 `json:"format"`
	TakenAt     time.Time           `json:"taken_at"`
	Definitions []client.Definition `json:"definitions"`
	Parts       []Part              `json:"parts"`
	// Cluster is the id of the one that was backed up.
	Cluster string `json:"cluster,omitempty"`
	// Accounts is the result of shoal.export_accounts(), or empty if the backup has no users.
	Accounts string `json:"accounts,omitempty"`
	// Claims is the result of shoal.export_claims().
	Claims string `json:"claims,omitempty"`
	// Noted says that the cluster remembers the backup, which a copy of its folders from before then does not.
	Noted bool `json:"noted,omitempty"`
	// Extended says that the pages list the stretches that were deleted. Those of release 0.4.0 have only tombstones.
	Extended bool `json:"extended,omitempty"`
	// Revised says that the cluster had version 7, so that each view that depends on earlier functions says so itself.
	Revised bool `json:"revised,omitempty"`
	// Follows has the manifests that were there before this one, and yet are named for its time or a later one.
	Follows []string `json:"follows,omitempty"`
	// Previous is the manifest that was the newest before this one.
	Previous string `json:"previous,omitempty"`
	// Moment is nil below cluster version 7.
	Moment *export.Moment `json:"moment,omitempty"`
	// Follower, in a later moment, names the run of the program that took it.
	Follower string `json:"follower,omitempty"`
	// Copies is set in a later moment of a backup. It says of each table which copy its changes follow.
	Copies map[catalog.TableID]Copy `json:"copies,omitempty"`
	// IsLater, after a restore, says that it is such a moment.
	IsLater bool `json:"-"`
	// Emptied, after a restore, has the tables that were themselves being restored at that moment.
	Emptied []string `json:"-"`
	// Followed, in a list, has the stretches of time in which the backup has later moments.
	Followed []Stretch `json:"-"`
	// Added, after a backup, is how many bytes its destination did not have yet.
	Added int64 `json:"-"`
	// KeptAccounts, after a restore, lists the users and tokens that the cluster already had, with other secrets.
	KeptAccounts []string `json:"-"`
	// Advice, after a restore, has what differs from the tables' namesakes in the cluster, or from new tables.
	Advice []Advice `json:"-"`
	// OldViews, after a restore, has the cluster's warnings on the views of an earlier release.
	OldViews []string `json:"-"`
	// Withheld, after a restore, holds the retentions that were not set because they would hide some
	// of what was restored. Each is the statements for one table and its companions.
	Withheld []string `json:"-"`

	// name and version are those of the manifest's object.
	name    string
	version uint32
	// auditLog, unless it is nil, is stored beside it.
	auditLog []byte
	// loosened has what a restore leaves out of the definitions, since the rows do not pass it.
	loosened []error
	// referring has the foreign keys that narrow has taken out, and that refer to a table which it has left.
	referring []referringKey
	// only, if set, is the one table whose data is wanted.
	only string
}

// A cluster that can still go back to release 0.6.0 gets backups of that one's format.
const formatOfVersion7 = 5

// needsRevised stands among the definitions of such a backup. Release 0.6.0 runs it to no effect. Release 0.5.0 has the same
// format, and would give the views another meaning, but refuses this kind.
var needsRevised = client.Definition{Kind: client.Rule, Name: "shoal.revised", Statement: "SELECT 'this backup needs shoal 0.6.0 or later'"}

// encode returns a backup's manifest as it is stored.
func (m *Manifest) encode() ([]byte, error) {
	stored := *m
	if stored.Format = formatOfVersion7; m.Moment != nil && m.Moment.Version >= version.V8 {
		stored.Format = format
	} else if m.Revised {
		stored.Definitions = append(slices.Clip(m.Definitions), needsRevised)
	}
	text, err := json.MarshalIndent(stored, "", " ")
	return durable.File{Version: uint32(stored.Format)}.Encode(text), err
}

// Copy is the snapshot at which all of a table was stored.
type Copy struct {
	Stamp topology.Stamp `json:"stamp"`
	// From is that of the table then.
	From int64 `json:"from"`
}

// Part is a file with some of one table's data.
type Part struct {
	File   string `json:"file"`
	Table  string `json:"table"`
	Series bool   `json:"series"`
	Text   bool   `json:"text,omitempty"`
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Outline is set in a series part from format 4 on. It is the same for parts that have the same readings, and may be for others.
	Outline string `json:"outline,omitempty"`
	// Segments has the size of each one that the part needs, by its id.
	Segments map[string]int64 `json:"segments,omitempty"`
}

func (p Part) hasSegments() bool { return p.Outline != "" }

// Totals returns the number of rows, of readings, and of bytes in the files.
func (m *Manifest) Totals() (rows, readings, bytes int64) {
	for _, o := range m.objects() {
		bytes += o.bytes
	}
	for _, part := range m.Parts {
		if part.Series {
			readings += part.Rows
		} else {
			rows += part.Rows
		}
	}
	return rows, readings, bytes
}

// Uncounted returns the sequences whose counters the backup lacks. Each goes on after the highest value in its column.
func (m *Manifest) Uncounted() (names []string) {
	for _, d := range m.Definitions {
		if d.Kind == client.Sequence && m.Format == 0 {
			names = append(names, d.Name)
		}
	}
	return names
}

// object is one that a backup needs.
type object struct {
	name  string
	bytes int64
	// check reads all of it.
	check func(io.Reader) error
}

// objects lists all that the backup needs. Verifying and pruning go by that alone.
func (m *Manifest) objects() (all []object) {
	listed := map[string]bool{}
	for _, part := range m.Parts {
		for _, o := range part.objects() {
			if !listed[o.name] {
				all, listed[o.name] = append(all, o), true
			}
		}
	}
	return all
}

func (p Part) objects() []object {
	all := []object{{p.File, p.Bytes, p.check}}
	for id, bytes := range p.Segments {
		all = append(all, object{segmentObject(id), bytes, func(file io.Reader) error { return checkSegment(id, bytes, file) }})
	}
	return all
}

// checkKinds fails if there is a definition that this program would skip.
func checkKinds(definitions []client.Definition) error {
	for _, d := range definitions {
		switch d.Kind {
		case client.SeriesTable, client.TextTable, client.RowTable, client.RejectedTable, client.View, client.Rollup, client.FrozenTable, client.Resume, client.Rule, client.Sequence, client.Setting, client.Retention:
		default:
			return fmt.Errorf("%q is of the kind %q, which this program does not know; run a newer shoal", d.Name, d.Kind)
		}
	}
	return nil
}

func (p Part) check(file io.Reader) error {
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != p.SHA256 {
		return fmt.Errorf("%s does not match its checksum", p.File)
	}
	return nil
}

// partWriter writes a part: a Zstandard stream of records, each after its length.
type partWriter struct {
	Part
	file       *os.File
	sum        hash.Hash
	compressor *zstd.Encoder
}

// createTemporary starts a file that has no name, and so ends with the process.
func createTemporary() (*os.File, error) {
	file, err := os.CreateTemp("", "shoal-backup-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func createPart(part Part) (*partWriter, error) {
	file, err := createTemporary()
	if err != nil {
		return nil, err
	}
	w := &partWriter{Part: part, file: file, sum: sha256.New()}
	w.compressor, err = zstd.NewWriter(io.MultiWriter(file, w.sum), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return w, err
}

func (w *partWriter) add(record []byte, rows int) error {
	if len(record) > maxRecordBytes {
		return fmt.Errorf("the table %q has over %d bytes that belong together", w.Table, maxRecordBytes)
	}
	w.Rows += int64(rows)
	_, lengthErr := w.compressor.Write(binary.AppendUvarint(nil, uint64(len(record))))
	_, err := w.compressor.Write(record)
	return errors.Join(lengthErr, err)
}

// finish names the part by its contents.
func (w *partWriter) finish() error {
	err := w.compressor.Close()
	size, seekErr := w.file.Seek(0, io.SeekCurrent)
	w.Bytes, w.SHA256, w.compressor = size, hex.EncodeToString(w.sum.Sum(nil)), nil
	w.File = path.Join(partsDir, w.SHA256)
	return errors.Join(err, seekErr)
}

// eachRecord visits a part's records. Each is valid only during its visit.
func (p Part) eachRecord(ctx context.Context, store objects.Store, visit func(record []byte) error) error {
	file, err := store.Get(ctx, p.File, 0, -1)
	if err != nil {
		return err
	}
	defer file.Close()
	return p.eachRecordIn(file, visit)
}

func (p Part) eachRecordIn(file io.Reader, visit func(record []byte) error) error {
	decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	in := bufio.NewReader(decompressor)
	var record []byte
	for {
		length, err := binary.ReadUvarint(in)
		switch {
		case err == io.EOF: //nolint:errorlint // A download that has failed may wrap it.
			return nil
		case err != nil:
			return fmt.Errorf("reading %s: %w", p.File, err)
		case length > maxRecordBytes:
			return fmt.Errorf("%s is malformed", p.File)
		}
		record = append(record[:0], make([]byte, length)...)
		if _, err := io.ReadFull(in, record); err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}

// readSeries reads a record of a series part before format 4.
func readSeries(record []byte, isText bool) (client.Series, error) {
	in := wire.NewReader(record)
	series := client.Series{Sensor: client.Sensor{in.Text(), in.Text(), in.Text(), in.Text()}, Points: make([]client.Point, in.Count())}
	var at int64
	for i := range series.Points {
		at += in.Int()
		series.Points[i].Time = at
	}
	if !isText {
		for i := range series.Points {
			series.Points[i].Value = in.Float()
		}
		return series, in.Err()
	}
	for range in.Count() {
		series.Texts = append(series.Texts, in.Text())
	}
	for i := range series.Points {
		position := in.Uint()
		series.Points[i].Value = float64(position)
		if position >= uint64(len(series.Texts)) {
			in.Fail()
		}
	}
	return series, in.Err()
}
