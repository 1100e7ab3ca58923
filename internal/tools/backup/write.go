package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/storage/segment"
	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

const beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// Options says what a command covers, and how hard it works.
type Options struct {
	// Streams is how many parts are copied at once.
	Streams int
	// Progress is told how many of the parts are done.
	Progress func(done, of int)
	// Env leads to a bucket.
	Env objects.Env
	// NoUsers leaves out users, tokens and the audit log.
	NoUsers bool
	// TakeOver lets a backup follow one of another cluster.
	TakeOver bool
	// SkipVerify has a restore check segments only as it loads them. That reads them once, but may stop it part way.
	SkipVerify bool
	// At, if set, chooses the newest backup from no later than that.
	At time.Time
	// Moment, if set, stands for At among the later moments of a backup that was followed.
	Moment time.Time
	// Tables, if set, limits a restore to those and their companions.
	Tables []string
	// As, if set, is another name for the only one of Tables, and Where a condition on what is restored of it.
	As, Where string
}

// Write adds a backup of the cluster to a folder or a bucket, and stores only what that lacks. The backup holds every
// write that was acknowledged before the call.
func Write(ctx context.Context, target client.Target, address string, options Options) (*Manifest, error) {
	dest, err := options.openDestination(ctx, address, true)
	if err != nil {
		return nil, err
	}
	defer dest.lock.release()
	if err := dest.claim(ctx, target, options.TakeOver); err != nil {
		return nil, err
	}
	for tries := 1; ; tries++ {
		manifest, err := options.write(client.Reached(ctx), target, dest)
		// The snapshot has been lost, or one of its tables dropped.
		if code := client.Code(err); code != sqlstate.SnapshotTooOld && code != pgerrcode.UndefinedTable || tries == backupTries {
			return manifest, err
		}
	}
}

const backupTries = 5

func (o Options) write(ctx context.Context, target client.Target, dest *destination) (*Manifest, error) {
	manifest, err := o.copyTables(ctx, target, dest, func(connection *pgx.Conn) (m *Manifest, tables []client.Definition, err error) {
		m = &Manifest{Cluster: dest.cluster, Extended: true, Noted: true}
		if m.Revised, err = hasRevisedViews(ctx, connection); err == nil {
			err = takeSnapshot(ctx, connection, m)
		}
		if err == nil && m.Revised {
			err = connection.QueryRow(ctx, "SELECT shoal.export_claims()").Scan(&m.Claims)
		}
		if err == nil && !o.NoUsers {
			err = connection.QueryRow(ctx, accountsCall).Scan(&m.Accounts)
		}
		return m, m.Definitions, err
	})
	if err == nil {
		err = target.Retry(ctx, 0, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, "SELECT shoal.note_backup($1)", manifest.TakenAt)
			return err
		})
	}
	if err == nil && !o.NoUsers {
		manifest.auditLog, err = readAuditLog(ctx, target)
	}
	if err == nil {
		err = dest.finish(ctx, manifest)
	}
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

const accountsCall = "SELECT shoal.export_accounts()"

// copyTables stores some tables as of one snapshot, and adds their parts to its manifest. start takes that, and chooses them.
func (o Options) copyTables(ctx context.Context, target client.Target, dest *destination, start func(*pgx.Conn) (*Manifest, []client.Definition, error)) (*Manifest, error) {
	release, err := keepSegments(ctx, target)
	if err != nil {
		return nil, err
	}
	defer release()
	links := newStreams(target, o.Streams)
	defer links.close()
	var manifest *Manifest
	var lines []*line
	var rows drafts
	defer rows.discard()
	file, err := createTemporary()
	if err != nil {
		return nil, err
	}
	defer file.Close() // Its bytes are no longer needed.
	err = target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		rows.discard()
		var tables []client.Definition
		if manifest, tables, err = start(connection); err == nil {
			lines, err = readTables(ctx, connection, tables, &rows)
		}
		if err == nil {
			err = o.exportLines(ctx, links, connection, &spool{File: file}, lines)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if manifest.Parts, err = rows.store(ctx, dest); err == nil {
		err = o.storeLines(ctx, links, dest, lines)
	}
	for _, l := range lines {
		manifest.Parts = append(manifest.Parts, l.Part)
	}
	return manifest, err
}

// storeLines stores their parts and their segments.
func (o Options) storeLines(ctx context.Context, links streams, dest *destination, lines []*line) error {
	compare := newComparer(ctx, links, dest)
	err := o.each(ctx, len(lines), func(ctx context.Context, i int) error { return lines[i].storePart(ctx, links, dest, compare) })
	if err != nil {
		return err
	}
	needed := map[string]segment.Ref{}
	for _, l := range lines {
		maps.Copy(needed, l.refs)
	}
	refs := slices.Collect(maps.Values(needed))
	if progress := o.Progress; progress != nil {
		o.Progress = func(done, of int) { progress(len(lines)+done, len(lines)+of) }
	}
	return o.each(ctx, len(refs), func(ctx context.Context, i int) error { return copySegment(ctx, links, dest, refs[i]) })
}

// each runs count jobs, Streams at a time, until one fails.
func (o Options) each(ctx context.Context, count int, job func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, o.Streams))
	var mu sync.Mutex
	done := 0
	for i := range count {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err := job(ctx, i)
			mu.Lock()
			defer mu.Unlock()
			done++
			if err == nil && o.Progress != nil {
				o.Progress(done, count)
			}
			return err
		})
	}
	return group.Wait()
}

// drafts are finished parts in temporary files, so that no snapshot waits for a slow destination.
type drafts []*partWriter

// write adds one, unless it fails.
func (d *drafts) write(part Part, fill func(*partWriter) error) error {
	w, err := createPart(part)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(w), w.finish()); err != nil {
		return errors.Join(err, w.file.Close())
	}
	*d = append(*d, w)
	return nil
}

func (d *drafts) store(ctx context.Context, dest *destination) (parts []Part, _ error) {
	for _, w := range *d {
		if err := dest.put(ctx, w.File, w.file, w.Bytes); err != nil {
			return nil, err
		}
		parts = append(parts, w.Part)
	}
	return parts, nil
}

func (d *drafts) discard() {
	for _, w := range *d {
		_ = w.file.Close() // Its bytes are no longer needed.
	}
	*d = nil
}

// takeSnapshot begins a transaction, and gives the manifest its time, its definitions and its moment.
func takeSnapshot(ctx context.Context, connection *pgx.Conn, manifest *Manifest) error {
	err := begin(ctx, connection, manifest)
	for tries := 1; errors.Is(err, errSetBack) && tries < snapshotTries; tries++ {
		if _, err = connection.Exec(ctx, "ROLLBACK"); err == nil {
			err = begin(ctx, connection, manifest)
		}
	}
	if err != nil || !manifest.Revised {
		return err
	}
	var moment []byte
	if err := connection.QueryRow(ctx, "SELECT shoal.export_moment()").Scan(&moment); err != nil {
		return err
	}
	return json.Unmarshal(moment, &manifest.Moment)
}

// readTables writes the tables of rows among some definitions, and lists the lines of the others.
func readTables(ctx context.Context, connection *pgx.Conn, definitions []client.Definition, rows *drafts) (lines []*line, _ error) {
	for _, definition := range definitions {
		switch definition.Kind {
		case client.SeriesTable, client.TextTable, client.FrozenTable:
			found, err := findLines(ctx, connection, definition.Name)
			if err != nil {
				return nil, err
			}
			lines = append(lines, found...)
		case client.RowTable, client.RejectedTable:
			if err := rows.write(Part{Table: definition.Name}, func(w *partWriter) error { return copyRows(ctx, connection, w) }); err != nil {
				return nil, err
			}
		}
	}
	return lines, nil
}

const snapshotTries = 20

var errSetBack = errors.New("setval kept lowering a sequence during the backup; try again")

// begin starts the snapshot, and reads its definitions.
func begin(ctx context.Context, connection *pgx.Conn, manifest *Manifest) error {
	counters, err := readCounters(ctx, connection)
	if err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, beginSnapshot); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, "SELECT now()").Scan(&manifest.TakenAt); err != nil {
		return err
	}
	if manifest.Definitions, err = client.Definitions(ctx, connection); err != nil {
		return err
	}
	if err := checkKinds(manifest.Definitions); err != nil {
		return err
	}
	return keepCounters(ctx, connection, manifest, counters)
}

// counter is where a sequence stands.
type counter struct {
	table, column string
	value         int64
	used          bool
	setBacks      int64
}

// statement returns what puts the sequence there.
func (c counter) statement() string {
	return fmt.Sprintf("SELECT setval(pg_get_serial_sequence(%s, %s), %d, %t)", literal(client.Table(c.table)), literal(c.column), c.value, c.used)
}

func readCounters(ctx context.Context, connection *pgx.Conn) (map[string]counter, error) {
	var name string
	var c counter
	counters := map[string]counter{}
	rows, _ := connection.Query(ctx, "SELECT name, table_name, column_name, last_value, is_called, times_set_back FROM shoal.sequences")
	_, err := pgx.ForEachRow(rows, []any{&name, &c.table, &c.column, &c.value, &c.used, &c.setBacks}, func() error {
		counters[name] = c
		return nil
	})
	return counters, err
}

// keepCounters makes the definitions of sequences set them past every value that they gave to a row of
// the snapshot. Counters are no part of a snapshot, and setval can lower them. So it is called as soon as the
// snapshot is taken, and keeps the higher of what they are then and what they were just before.
// It returns errSetBack if one was lowered in between, since neither then shows how high it was.
func keepCounters(ctx context.Context, connection *pgx.Conn, manifest *Manifest, before map[string]counter) error {
	counters, err := readCounters(ctx, connection)
	if err != nil {
		return err
	}
	manifest.Format = format
	for i, d := range manifest.Definitions {
		if d.Kind != client.Sequence {
			continue
		}
		c := counters[d.Name]
		switch old := before[d.Name]; {
		case old.setBacks != c.setBacks:
			return errSetBack
		case old.table == c.table && old.column == c.column && old.value > c.value:
			c = old
		}
		manifest.Definitions[i].Statement = c.statement()
	}
	return nil
}

func literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func copyRows(ctx context.Context, connection *pgx.Conn, w *partWriter) error {
	out := rowWriter{partWriter: w}
	var row []byte
	err := client.CopyOut(ctx, connection, "SELECT * FROM "+client.Table(w.Table), func(fields [][]byte) error {
		row = client.AppendCopyRow(row[:0], fields)
		return out.addRow(row)
	})
	if err != nil {
		return err
	}
	return out.flush()
}
