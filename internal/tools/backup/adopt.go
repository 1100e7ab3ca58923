package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/objects"
	"shoal/internal/system/wait"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// adopter gives a cluster the segments of a backup, and then their sensors.
type adopter struct {
	store   objects.Store
	streams streams
	format  segment.Format
	// diskPatience is how long full disks may take to make room, as by moving history to a bucket.
	diskPatience time.Duration
	progress     func(bytes int64)
}

// adoptSeries restores the parts that have segments, into closed tables.
func (o Options) adoptSeries(ctx context.Context, target client.Target, store objects.Store, manifest *Manifest, closed closedTables, progress func(bytes int64)) error {
	a := adopter{store: store, streams: newStreams(target, o.Streams), progress: progress, diskPatience: 5 * time.Second}
	defer a.streams.close()
	if slices.ContainsFunc(manifest.Definitions, isArchiveAfter) {
		a.diskPatience = 15 * time.Minute
	}
	if err := a.run(ctx, func(connection *pgx.Conn) error {
		cluster, err := client.ClusterVersion(ctx, connection)
		a.format = segment.FormatFor(cluster)
		return err
	}); err != nil {
		return err
	}
	parts := map[string][]Part{}
	for _, part := range manifest.Parts {
		if part.hasSegments() {
			parts[part.Table] = append(parts[part.Table], part)
		}
	}
	// The next batches keep the streams busy while one sends its sensors.
	const batchesAtOnce = 3
	batches, running := errgroup.WithContext(ctx)
	batches.SetLimit(batchesAtOnce)
	steps := make(chan struct{}, max(1, o.Streams))
	corrected := map[string][]Part{}
	for table, own := range parts {
		var err error
		corrected[table], err = a.eachBatch(running, own, func(b *export.Batch) {
			batches.Go(func() error { return a.adoptBatch(running, closed[table], b, steps) })
		})
		batches.Go(func() error { return err })
	}
	if err := batches.Wait(); err != nil {
		return err
	}
	// A range adopts nothing into a table that has corrections, so these come last.
	for _, table := range slices.Sorted(maps.Keys(corrected)) {
		if err := a.bar(ctx, closed[table], corrected[table], manifest.Extended); err != nil {
			return err
		}
	}
	return nil
}

func (a adopter) exec(ctx context.Context, statement string, args ...any) error {
	return a.run(ctx, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, statement, args...)
		return err
	})
}

// eachBatch takes one table's parts. Neighbouring lines may share their segments, and so go together.
// It returns those from which something was deleted.
func (a adopter) eachBatch(ctx context.Context, parts []Part, visit func(*export.Batch)) (corrected []Part, _ error) {
	const batchBytes = 64 << 20
	batch, size := &export.Batch{Format: a.format}, 0
	for _, part := range parts {
		hasDeletions := false
		err := part.eachRecord(ctx, a.store, func(record []byte) error {
			page, err := export.ReadPage(slices.Clone(record))
			if err != nil {
				return err
			}
			if size >= batchBytes && !batch.Continues(page) {
				visit(batch)
				batch, size = &export.Batch{Format: a.format}, 0
			}
			hasDeletions = hasDeletions || page.HasDeletions()
			batch.Add(page)
			size += len(record) + len(page.Sensors)*sensorBytes
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		} else if hasDeletions {
			corrected = append(corrected, part)
		}
		a.progress(part.Bytes)
	}
	visit(batch)
	return corrected, nil
}

// sensorBytes is about what a decoded sensor takes.
const sensorBytes = 300

// adoptBatch holds a place in steps for each that it takes.
func (a adopter) adoptBatch(ctx context.Context, table int64, batch *export.Batch, steps chan struct{}) error {
	taking, running := errgroup.WithContext(ctx)
	taking.SetLimit(cap(steps))
	files := storedSegments(running, a.store)
	for _, step := range batch.Steps() {
		taking.Go(func() error {
			steps <- struct{}{}
			defer func() { <-steps }()
			return step(segmentStore{running, a.store}, files, func(file export.File) error { return a.adoptFile(running, table, file) })
		})
	}
	err := taking.Wait()
	for sensors := range batch.Sensors() {
		if err == nil {
			err = a.exec(ctx, adoptCall, table, (&command.Adoption{Sensors: sensors}).Encode(nil))
		}
	}
	return err
}

const adoptCall = "SELECT shoal.adopt($1, $2)"

// AdoptFile uploads one for a table that is being restored, and has its ranges name it. It is safe to repeat.
func AdoptFile(ctx context.Context, connection *pgx.Conn, table int64, file export.File) error {
	// A bucket takes some 50 ms for each piece.
	const ahead = 7
	upload := export.Upload{Source: file.Ref}.Append(nil)
	err := segment.EachTransfer(file.Source, file.Ref, ahead, func(frames []byte) error {
		return connection.QueryRow(ctx, "SELECT shoal.write_segment($1, $2)", upload, frames).Scan(&upload)
	})
	if err == nil {
		entry := sealed.Entry{File: export.ReadUpload(new(wire.NewReader(upload))).File, Span: file.Span, Window: file.Window, Final: file.Final}
		_, err = connection.Exec(ctx, adoptCall, table, (&command.Adoption{Entries: []sealed.Entry{entry}}).Encode(nil))
	}
	return err
}

func (a adopter) adoptFile(ctx context.Context, table int64, file export.File) error {
	defer a.progress(file.Bytes)
	return a.run(ctx, func(connection *pgx.Conn) error { return AdoptFile(ctx, connection, table, file) })
}

// run waits a while for nodes that are full. A file's next try goes to others, and ranges move to those.
func (a adopter) run(ctx context.Context, work func(*pgx.Conn) error) error {
	return awaitRoom(ctx, a.diskPatience, func() error { return a.streams.run(ctx, work) })
}

// awaitRoom repeats work for a while if nodes are too full for it. Memory is also full for as long as a large save takes.
func awaitRoom(ctx context.Context, diskPatience time.Duration, work func() error) error {
	const pause, memoryPatience = 250 * time.Millisecond, 2 * time.Minute
	patience := map[sqlstate.Code]time.Duration{pgerrcode.DiskFull: diskPatience, pgerrcode.OutOfMemory: memoryPatience}
	for began := time.Now(); ; {
		if err := work(); time.Since(began) >= patience[client.Code(err)] || !wait.Sleep(ctx, pause) {
			return err
		}
	}
}
