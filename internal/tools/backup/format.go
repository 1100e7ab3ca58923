// Package backup writes one snapshot of a live cluster to a folder, and loads such a
// folder into another cluster. It does both as an SQL client.
//
// A snapshot is readable for only some seconds, and a backup can take far longer. But a
// sensor's readings only append. So a backup reads the rows, and each sensor's newest
// time, in one snapshot. It then copies each sensor's readings up to that time at leisure.
// docs/internals/formats/backup.md describes the folder.
package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"shoal/internal/system/durable"
	"shoal/internal/tools/client"
	"shoal/internal/values/wire"
)

const (
	format       = 3
	manifestName = "manifest"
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
	// Withheld, after a restore, holds the retentions that were not set because they would hide some
	// of what was restored. Each is the statements for one table and its companions.
	Withheld []string `json:"-"`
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
}

// Totals returns the number of rows, of readings, and of bytes in the files.
func (m *Manifest) Totals() (rows, readings, bytes int64) {
	for _, part := range m.Parts {
		bytes += part.Bytes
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

// checkFolder refuses the address of something remote, such as s3://bucket or host:path, which would otherwise name a local folder.
func checkFolder(dir string) error {
	if first, _, _ := strings.Cut(dir, "/"); strings.Contains(first, ":") {
		return fmt.Errorf("%s names something remote, and a backup is a local folder; for a folder of that name, write ./%[1]s", dir)
	}
	return nil
}

func manifestFile(dir string) durable.File {
	return durable.File{FS: vfs.Default, Path: filepath.Join(dir, manifestName), Version: format}
}

// Verify returns a backup's manifest, having checked every byte of the backup.
func Verify(dir string) (*Manifest, error) {
	if err := checkFolder(dir); err != nil {
		return nil, err
	}
	text, err := manifestFile(dir).Read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no manifest: it is not a backup, or the backup did not finish", dir)
	}
	manifest := new(Manifest)
	if err == nil {
		err = json.Unmarshal(text, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's manifest cannot be used: %w", err)
	}
	if err := checkKinds(manifest.Definitions); err != nil {
		return nil, err
	}
	for _, part := range manifest.Parts {
		if err := part.verify(dir); err != nil {
			return nil, fmt.Errorf("the backup is damaged or incomplete: %w", err)
		}
	}
	return manifest, nil
}

// checkKinds fails if there is a definition that this program would skip.
func checkKinds(definitions []client.Definition) error {
	for _, d := range definitions {
		switch d.Kind {
		case client.SeriesTable, client.TextTable, client.RowTable, client.RejectedTable, client.View, client.Sequence, client.Setting, client.Retention:
		default:
			return fmt.Errorf("%q is of the kind %q, which this program does not know; run a newer shoal", d.Name, d.Kind)
		}
	}
	return nil
}

func (p Part) verify(dir string) error {
	file, err := os.OpenInRoot(dir, p.File)
	if err != nil {
		return err
	}
	defer file.Close()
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

func createPart(dir string, part Part) (*partWriter, error) {
	file, err := os.OpenFile(filepath.Join(dir, part.File), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	w := &partWriter{Part: part, file: file, sum: sha256.New()}
	w.compressor, err = zstd.NewWriter(io.MultiWriter(file, w.sum), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return w, err
}

func (w *partWriter) add(record []byte, rows int) error {
	w.Rows += int64(rows)
	_, lengthErr := w.compressor.Write(binary.AppendUvarint(nil, uint64(len(record))))
	_, err := w.compressor.Write(record)
	return errors.Join(lengthErr, err)
}

// finish makes the file durable, and closes it.
func (w *partWriter) finish() (Part, error) {
	err := errors.Join(w.compressor.Close(), w.file.Sync())
	size, seekErr := w.file.Seek(0, io.SeekCurrent)
	w.Bytes, w.SHA256 = size, hex.EncodeToString(w.sum.Sum(nil))
	return w.Part, errors.Join(err, seekErr, w.file.Close())
}

// eachRecord visits a part's records. Each is valid only during its visit.
func (p Part) eachRecord(dir string, visit func(record []byte) error) error {
	file, err := os.OpenInRoot(dir, p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	in := bufio.NewReader(decompressor)
	var record []byte
	for {
		length, err := binary.ReadUvarint(in)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || length > maxRecordBytes {
			return errors.Join(fmt.Errorf("%s is malformed", p.File), err)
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

// appendSeries writes a record of a series part. Times come as steps, and apart from the
// values, because that compresses well.
func appendSeries(dst []byte, series client.Series) []byte {
	for _, name := range series.Sensor {
		dst = wire.AppendBytes(dst, name)
	}
	dst = wire.AppendUint(dst, len(series.Points))
	var previous int64
	for _, point := range series.Points {
		dst, previous = wire.AppendInt(dst, point.Time-previous), point.Time
	}
	if series.Texts == nil {
		for _, point := range series.Points {
			dst = wire.AppendFloat(dst, point.Value)
		}
		return dst
	}
	dst = wire.AppendUint(dst, len(series.Texts))
	for _, text := range series.Texts {
		dst = wire.AppendBytes(dst, text)
	}
	for _, point := range series.Points {
		dst = wire.AppendUint(dst, int(point.Value))
	}
	return dst
}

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
