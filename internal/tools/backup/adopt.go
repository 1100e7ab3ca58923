package backup

import (
	"context"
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
	// diskPatience is how long full disks may take to make room, as by moving history to a bucket.
	diskPatience time.Duration
	progress     func(bytes int64)
}

// adoptSeries restores the parts that have segments. Their tables take no other write until all of that has succeeded.
func (o Options) adoptSeries(ctx context.Context, target client.Target, store objects.Store, manifest *Manifest, progress func(bytes int64)) error {
	a := adopter{store: store, streams: newStreams(target, o.Streams), progress: progress, diskPatience: 5 * time.Second}
	defer a.streams.close()
	if slices.ContainsFunc(manifest.Definitions, isArchiveAfter) {
		a.diskPatience = 15 * time.Minute
	}
	parts, ids := map[string][]Part{}, map[string]int64{}
	for _, part := range manifest.Parts {
		if part.hasSegments() {
			parts[part.Table] = append(parts[part.Table], part)
		}
	}
	for table := range parts {
		var id int64
		// A paused node could close the table to writes long after the restore had succeeded without it.
		if err := target.RetryUnlessSilent(ctx, 0, func(c *pgx.Conn) error { return c.QueryRow(ctx, "SELECT shoal.begin_restore($1)", table).Scan(&id) }); err != nil {
			return err
		}
		ids[table] = id
	}
	// The next batches keep the streams busy while one sends its sensors.
	const batchesAtOnce = 3
	batches, running := errgroup.WithContext(ctx)
	batches.SetLimit(batchesAtOnce)
	steps := make(chan struct{}, max(1, o.Streams))
	for table, id := range ids {
		err := a.eachBatch(running, parts[table], func(b *export.Batch) { batches.Go(func() error { return a.adoptBatch(running, id, b, steps) }) })
		batches.Go(func() error { return err })
	}
	err := batches.Wait()
	for _, id := range ids {
		if err == nil {
			err = a.exec(ctx, "SELECT shoal.end_restore($1)", id)
		}
	}
	return err
}

func (a adopter) exec(ctx context.Context, statement string, args ...any) error {
	return a.run(ctx, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, statement, args...)
		return err
	})
}

// eachBatch takes one table's parts. Neighbouring lines may share their segments, and so go together.
func (a adopter) eachBatch(ctx context.Context, parts []Part, visit func(*export.Batch)) error {
	const batchBytes = 64 << 20
	batch, size := new(export.Batch), 0
	for _, part := range parts {
		err := part.eachRecord(ctx, a.store, func(record []byte) error {
			page, err := export.ReadPage(slices.Clone(record))
			if err != nil {
				return err
			}
			if size >= batchBytes && !batch.Continues(page) {
				visit(batch)
				batch, size = new(export.Batch), 0
			}
			batch.Add(page)
			size += len(record) + len(page.Sensors)*sensorBytes
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		a.progress(part.Bytes)
	}
	visit(batch)
	return nil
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
	const pause, memoryPatience = 250 * time.Millisecond, 2 * time.Minute
	patience := map[sqlstate.Code]time.Duration{pgerrcode.DiskFull: a.diskPatience, pgerrcode.OutOfMemory: memoryPatience}
	for began := time.Now(); ; {
		if err := a.streams.run(ctx, work); time.Since(began) >= patience[client.Code(err)] || !wait.Sleep(ctx, pause) {
			return err
		}
	}
}
