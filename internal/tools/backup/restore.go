package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// Restore loads a backup into a cluster that holds no data in the tables that it restores. It writes nothing unless the
// whole backup is intact. If only some views, defaults or tables that it lacks cannot be made again for certain, it restores all
// else, and returns the manifest with an error that lists them.
func Restore(ctx context.Context, target client.Target, address string, options Options) (*Manifest, error) {
	store := new(staging)
	defer store.discard()
	manifest, err := options.prepare(ctx, target, address, store)
	if err != nil {
		return nil, err
	}
	isPartial := options.Tables != nil
	target.Await(ctx)
	schema := schemaMaker{target: target, manifest: manifest, isPartial: isPartial, ruleTables: map[string]string{}}
	// A paused node could drop a table long after the restore had succeeded without it.
	if err := target.RetryUnlessSilent(client.WithWarnings(ctx, manifest.noteOldView), 0, joined(ctx, func(connection *pgx.Conn) error { return schema.try(ctx, connection) })); err != nil {
		return nil, err
	}
	ctx, omitted := client.Reached(ctx), slices.Concat(schema.omitted, dropShadowed(manifest), manifest.loosened)
	if manifest.Emptied != nil {
		omitted = append(omitted, fmt.Errorf("the data of the tables %q, which were being restored at that moment", manifest.Emptied))
	}
	if err = options.loadParts(ctx, target, store, manifest, schema.closed); err == nil {
		err = checkCounts(ctx, target, manifest, schema.closed, options.Streams)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore stopped part way; %s: %w", options.remedyFor(err), err)
	}
	// A paused node could set a sequence or a setting back long after the restore had succeeded without it.
	err = target.RetryUnlessSilent(ctx, 0, joined(ctx, func(connection *pgx.Conn) error {
		lacking, err := schema.finish(ctx, connection, !options.NoUsers)
		if err == nil {
			omitted = append(omitted, lacking...)
		}
		// A dead node's locks last for some seconds.
		return client.PassingIf(err, pgerrcode.SerializationFailure)
	}))
	if err == nil {
		// No counter may be set again once its table is open.
		err = target.Retry(ctx, 0, func(connection *pgx.Conn) error { return schema.closed.open(ctx, connection) })
	}
	if err == nil && isPartial {
		err = target.Retry(ctx, 0, func(connection *pgx.Conn) error {
			advice, err := schema.reviewReplaced(ctx, connection)
			if err == nil {
				manifest.Advice = append(manifest.Advice, advice...)
			}
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("the data is restored, but not all sequences, retentions and settings are; %s: %w", options.remedyFor(err), err)
	}
	if omitted != nil {
		err = fmt.Errorf("all other data and settings are restored, but these are not, or may have changed, and must be made again by hand:\n%w", errors.Join(omitted...))
	}
	return manifest, err
}

// finish does all that comes after a restore's data, and returns what it must leave out. It is safe to repeat.
// Retentions and settings come this late so that none can turn readings away or end a statement.
func (s *schemaMaker) finish(ctx context.Context, connection *pgx.Conn, wantsUsers bool) (omitted []error, err error) {
	manifest := s.manifest
	if err := putBackMaxFuture(ctx, connection, s.maxFuture); err != nil {
		return nil, err
	}
	if err := cmp.Or(define(ctx, connection, manifest.Definitions, client.Resume), restoreCounters(ctx, connection, manifest, s.counters, s.closed)); err != nil {
		return nil, err
	}
	if manifest.Withheld, err = restoreRetentions(ctx, connection, manifest); err != nil {
		return nil, err
	}
	if manifest.Claims != "" && !s.isPartial {
		if _, err := connection.Exec(ctx, "SELECT shoal.import_claims($1)", manifest.Claims); client.IsRefusal(err) {
			omitted = append(omitted, fmt.Errorf("which device has which sensor of shoal mqtt: %w", err))
		} else if err != nil {
			return nil, err
		}
	}
	refused, err := restoreRules(ctx, connection, manifest)
	if err != nil {
		return nil, err
	}
	unreferred, err := s.restoreReferringKeys(ctx, connection)
	if err != nil {
		return nil, err
	}
	settings, doubtful, err := s.chooseSettings(ctx, connection)
	if err != nil {
		return nil, err
	}
	if manifest.Accounts != "" && wantsUsers && !s.isPartial {
		if err := connection.QueryRow(ctx, "SELECT shoal.import_accounts($1)", manifest.Accounts).Scan(&manifest.KeptAccounts); client.IsRefusal(err) {
			omitted = append(omitted, fmt.Errorf("the users and tokens: %w", err))
		} else if err != nil {
			return nil, err
		}
	}
	unset, err := restoreSettings(ctx, connection, settings)
	return slices.Concat(omitted, refused, unreferred, doubtful, unset), err
}

// remedyFor says what to do about a restore that has stopped.
func (o Options) remedyFor(err error) (remedy string) {
	if remedy = "start again with a new cluster"; o.As != "" {
		remedy = "drop its table, and start again"
	} else if o.Tables != nil {
		// Dropping them would take their views.
		remedy = "truncate its tables, with CASCADE if they have roll-ups, and start again"
	}
	if client.Code(err) == pgerrcode.ObjectNotInPrerequisiteState {
		return "unless another restore has taken its place, " + remedy
	}
	return remedy
}

func isArchiveAfter(d client.Definition) bool { return strings.HasSuffix(d.Name, ".archive_after") }

// loadParts tells Progress of the bytes that are done.
func (o Options) loadParts(ctx context.Context, target client.Target, store objects.Store, manifest *Manifest, closed closedTables) error {
	var mu sync.Mutex
	var done int64
	_, _, all := manifest.Totals()
	progress := func(bytes int64) {
		mu.Lock()
		defer mu.Unlock()
		if done += bytes; o.Progress != nil {
			o.Progress(int(min(done, all)), int(all))
		}
	}
	if err := o.adoptSeries(ctx, target, store, manifest, closed, progress); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(manifest.Parts), Part.hasSegments)
	return Options{Streams: o.Streams}.each(ctx, len(others), func(ctx context.Context, i int) error {
		part := others[i]
		defer progress(part.Bytes)
		if part.Series {
			return replaySeries(ctx, target, i, store, part, lanesFor(part, manifest, o.Streams))
		}
		retry := target.Retry
		if !hasKey(manifest, part.Table) {
			// A paused node could save its rows a second time after they were counted.
			retry = target.RetryUnlessSilent
		}
		var saved int64
		return part.eachRecord(ctx, store, func(record []byte) error {
			save := closed.confined(ctx, part.Table, copyRecord(ctx, part.Table, record, &saved))
			return awaitRoom(ctx, 0, func() error { return retry(ctx, i, save) })
		})
	})
}

const longestMaxFuture = "36525d"

// swapMaxFuture sets shoal.max_future, and returns the value that it had.
func swapMaxFuture(ctx context.Context, connection *pgx.Conn, value string) (old string, err error) {
	if err := connection.QueryRow(ctx, "SHOW shoal.max_future").Scan(&old); err != nil {
		return "", err
	}
	_, err = connection.Exec(ctx, "ALTER SYSTEM SET shoal.max_future = '"+value+"'")
	return old, err
}

// putBackMaxFuture undoes any swap. If that found the longest limit, an earlier restore had stopped before it could.
func putBackMaxFuture(ctx context.Context, connection *pgx.Conn, old string) (err error) {
	if old == longestMaxFuture {
		_, err = connection.Exec(ctx, "ALTER SYSTEM RESET shoal.max_future")
	} else if old != "" {
		_, err = swapMaxFuture(ctx, connection, old)
	}
	return err
}

// checkCounts confirms that each table has as many rows as the backup. One with no primary key takes
// a repeated statement's rows twice, and one of readings does not report a repeat.
func checkCounts(ctx context.Context, target client.Target, manifest *Manifest, closed closedTables, streams int) error {
	want := map[string]int64{}
	for _, part := range manifest.Parts {
		want[part.Table] += part.Rows
	}
	tables := slices.Sorted(maps.Keys(want))
	return Options{Streams: streams}.each(ctx, len(tables), func(ctx context.Context, i int) error {
		return target.Retry(ctx, i, closed.confined(ctx, tables[i], func(connection *pgx.Conn) error {
			var rows int64
			err := connection.QueryRow(ctx, "SELECT count(*) FROM "+client.Table(tables[i])).Scan(&rows)
			if err == nil && rows != want[tables[i]] {
				return fmt.Errorf("the table %s has %d rows, and the backup %d", tables[i], rows, want[tables[i]])
			}
			return client.PassingIf(err, sqlstate.SnapshotTooOld)
		}))
	})
}

// copyRecord returns the work that saves a record of rows, however often it is tried, and adds them to the count of its table's.
func copyRecord(ctx context.Context, table string, record []byte, saved *int64) func(*pgx.Conn) error {
	repeated, before := false, *saved
	var fence client.Fence
	return func(connection *pgx.Conn) error {
		if repeated {
			// A statement is atomic, so a try whose outcome was unknown wrote all or none.
			if err := connection.QueryRow(ctx, "SELECT count(*) FROM "+client.Table(table)).Scan(saved); err != nil || *saved > before {
				return client.PassingIf(err, sqlstate.SnapshotTooOld)
			}
		}
		rows := io.MultiReader(strings.NewReader(client.CopyHeader), bytes.NewReader(record), strings.NewReader(client.CopyTrailer))
		err := fence.Write(ctx, connection, func(setting string) error {
			tag, err := connection.PgConn().CopyFrom(ctx, rows, setting+"COPY "+client.Table(table)+" FROM STDIN (FORMAT binary, VERBATIM)")
			*saved += tag.RowsAffected()
			return err
		})
		if repeated {
			// That try's commit may have ended only now.
			return client.PassingIf(err, pgerrcode.UniqueViolation, pgerrcode.SerializationFailure)
		}
		repeated = true
		return err
	}
}
