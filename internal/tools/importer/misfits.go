package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// A value must not be saved beside a status that came with another, as a file's corrected row would be beside the first file's Bad.
// A value with no status may stand beside a sound one, since COPY exports the two apart.

// sensorsPerTrip is how many sensors' statuses are asked for in one round trip.
const sensorsPerTrip = 256

// sensorSpan is the times from a sensor's first stored status to its last.
type sensorSpan struct {
	table    string
	sensor   client.Sensor
	from, to time.Time
}

// findMisfits gives each series the times at which the cluster has a status that does not fit its value. A user who may not read cannot tell.
func (im *Importer) findMisfits(ctx context.Context) error {
	err := im.target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		spans, err := im.readStatusSpans(ctx, connection)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(spans, sensorsPerTrip) {
			var batch pgx.Batch
			for _, span := range some {
				im.queueComparisons(&batch, span)
			}
			if batch.Len() == 0 {
				continue
			}
			if err := connection.SendBatch(ctx, &batch).Close(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && client.Code(err) != pgerrcode.InsufficientPrivilege {
		return fmt.Errorf("the sensors' earlier statuses cannot be read: %w", err)
	}
	return nil
}

// readStatusSpans covers at least the devices that the files have.
func (im *Importer) readStatusSpans(ctx context.Context, connection *pgx.Conn) (spans []sensorSpan, _ error) {
	type plant struct{ table, name string }
	type members struct{ lines, devices map[string]bool }
	plants := map[plant]members{}
	for key := range im.series {
		if names := strings.Split(key[1:], separator); key[:1] == readingsKind {
			at := plant{names[0], names[1]}
			if plants[at].lines == nil {
				plants[at] = members{map[string]bool{}, map[string]bool{}}
			}
			plants[at].lines[names[2]], plants[at].devices[names[3]] = true, true
		}
	}
	for at, named := range plants {
		span := sensorSpan{table: at.table, sensor: client.Sensor{at.name}}
		if !im.has(client.TextTable, span.table) {
			span.table = catalog.TextPrefix + span.table
		}
		if !im.has(client.TextTable, span.table) {
			continue
		}
		rows, _ := connection.Query(ctx, "SELECT line, device, sensor, min(ts), max(ts) FROM "+readingsOf(span.table)+
			" WHERE plant = $1 AND line = ANY($2) AND device = ANY($3) AND sensor LIKE '%"+quality.Suffix+"' GROUP BY 1, 2, 3",
			at.name, slices.Sorted(maps.Keys(named.lines)), slices.Sorted(maps.Keys(named.devices)))
		if _, err := pgx.ForEachRow(rows, []any{&span.sensor[1], &span.sensor[2], &span.sensor[3], &span.from, &span.to}, func() error {
			spans = append(spans, span)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// queueComparisons asks for a sensor's stored statuses as far as the files' values reach.
func (im *Importer) queueComparisons(batch *pgx.Batch, span sensorSpan) {
	statuses := statusesKind + span.table + separator + strings.Join(span.sensor[:], separator) + separator
	codes := cmp.Or(im.Options.QualityCodes, client.QualityCodes(im.definitions, strings.TrimPrefix(span.table, catalog.TextPrefix)))
	for _, values := range im.valuesOf(statuses) {
		from, to := max(values.all.oldest, span.from.UnixMicro()), min(values.all.newest, span.to.UnixMicro())
		if values.misfits = nil; from > to {
			continue
		}
		batch.Queue("SELECT ts, value FROM "+readingsOf(span.table)+" WHERE plant = $1 AND line = $2 AND device = $3 AND sensor = $4 AND ts BETWEEN $5 AND $6",
			span.sensor[0], span.sensor[1], span.sensor[2], span.sensor[3], time.UnixMicro(from), time.UnixMicro(to),
		).Query(func(stored pgx.Rows) error {
			own, err := im.firstTexts(im.series[statuses], from, to)
			if err == nil {
				values.misfits, err = misfitsAmong(stored, own, codes)
			}
			return err
		})
	}
}

// misfitsAmong returns, in order, the times of the stored statuses that differ from the files' own, or are bad where those have none.
func misfitsAmong(stored pgx.Rows, own map[int64]string, codes quality.Codes) (times []int64, _ error) {
	var at time.Time
	var status string
	_, err := pgx.ForEachRow(stored, []any{&at, &status}, func() error {
		if text, hasOwn := own[at.UnixMicro()]; hasOwn && text != status || !hasOwn && codes.IsBad(status) {
			times = append(times, at.UnixMicro())
		}
		return nil
	})
	slices.Sort(times)
	return times, err
}

// firstTexts returns the first text of each time of a series, which may be nil, between two times.
func (im *Importer) firstTexts(s *series, from, to int64) (map[int64]string, error) {
	texts := map[int64]string{}
	if s == nil {
		return texts, nil
	}
	last := int64(math.MinInt64)
	return texts, im.visit(s, func(records []record) error {
		for _, r := range records {
			if r.at >= from && r.at <= to && r.at != last {
				_, texts[r.at], _ = strings.Cut(r.value, separator)
			}
			last = r.at
		}
		return nil
	})
}

// followsBad reports whether a record with a status comes after a bad one of its time, whose status is the one that stays.
func followsBad(records []record, position int) bool {
	first := position
	for first > 0 && records[first-1].at == records[position].at {
		first--
	}
	return first < position && records[position].hasStatus && records[first].hasStatus && strings.HasPrefix(records[first].value, string(backend.RejectedBad)+separator)
}
