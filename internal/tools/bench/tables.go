package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
)

// postgresSchema gives PostgreSQL what a new Shoal cluster has, and the indexes that its owner would
// add: by them, a query of one device or of one line's sensor reads only an index.
const postgresSchema = `
CREATE TABLE IF NOT EXISTS equipment (
  plant text COLLATE "C", line text COLLATE "C", device text COLLATE "C", model text COLLATE "C",
  vendor text, installed_at timestamptz, PRIMARY KEY (plant, line, device));
CREATE TABLE IF NOT EXISTS work_orders (
  plant text COLLATE "C", line text COLLATE "C", device text COLLATE "C", id bigint, status text,
  priority bigint, opened_at timestamptz, summary text, PRIMARY KEY (plant, line, device, id));
CREATE TABLE IF NOT EXISTS readings (
  plant text COLLATE "C", line text COLLATE "C", device text COLLATE "C", sensor text COLLATE "C",
  ts timestamptz, value double precision, PRIMARY KEY (plant, line, device, sensor, ts) INCLUDE (value));
CREATE INDEX IF NOT EXISTS readings_by_line ON readings (plant, line, sensor, ts) INCLUDE (device, value);
CREATE INDEX IF NOT EXISTS open_orders ON work_orders (plant, line, device) WHERE status = 'open';
CREATE OR REPLACE FUNCTION time_bucket(width interval, ts timestamptz) RETURNS timestamptz
  LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN date_bin(width, ts, timestamptz '2000-01-03 00:00:00+00')`

// prepareStore returns a tag for the plants' names that no earlier run has used.
func (r *run) prepareStore(ctx context.Context) (string, error) {
	setUp := "SELECT 1"
	if r.Target.Postgres {
		setUp = postgresSchema
	}
	// This is not repeated, so that a wrong address or password fails at once.
	if _, err := r.cluster.Query(ctx, 0, setUp); err != nil {
		return "", err
	}
	for number, tag := 2, ""; ; number, tag = number+1, fmt.Sprintf("run%d-", number) {
		first := tag + r.Workload.Fleet.PlantPrefix
		// The character after '9' is ':'.
		result, err := r.query(ctx, "look for earlier runs", fmt.Sprintf(
			"SELECT count(*) FROM equipment WHERE plant >= '%s0' AND plant < '%s:'", first, first))
		if err != nil || result.Rows[0][0] == "0" {
			return tag, err
		}
	}
}

// eachLine visits this client's lines, several at a time. In key order, a load would
// always be at the last range, and so go no faster than one machine.
func (r *run) eachLine(ctx context.Context, visit func(context.Context, *fleet.Line) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(2*len(r.nodes.mine), 16))
	for _, i := range rand.Perm(len(r.fleet.Lines)) {
		if r.owns(i) {
			group.Go(func() error { return visit(ctx, &r.fleet.Lines[i]) })
		}
	}
	return group.Wait()
}

func (r *run) loadTables(ctx context.Context) error {
	return r.eachLine(ctx, func(ctx context.Context, line *fleet.Line) error {
		const devicesPerStatement = 2000
		for first := line.First; first < line.End; first += devicesPerStatement {
			equipment, orders := r.firstRows(line, fleet.Span{First: first, End: min(first+devicesPerStatement, line.End)})
			for table, rows := range map[string][]byte{"equipment": equipment, "work_orders": orders} {
				_, err := r.insist(ctx, "copy into "+table, longTimeout, adding(func(ctx context.Context, node int) error {
					return r.cluster.Copy(ctx, node, table, rows)
				}))
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// firstRows returns the devices' equipment and work orders in COPY's text format.
func (r *run) firstRows(line *fleet.Line, devices fleet.Span) (equipment, orders []byte) {
	daysAgo := func(days int) string { return r.fleet.Origin.UTC().AddDate(0, 0, -days).Format(time.RFC3339) }
	for device := devices.First; device < devices.End; device++ {
		plantName, lineName, deviceName := r.fleet.Names(line, device)
		key, model := plantName+"\t"+lineName+"\t"+deviceName, r.fleet.Model(device)
		equipment = fmt.Appendf(equipment, "%s\t%s\tvendor-%d\t%s\n", key, r.fleet.ModelNames[model], model%4+1, daysAgo(400+device%3000))
		total, open := r.fleet.FirstOrders(device)
		for id := 1; id <= total; id++ {
			status := "closed"
			if id > total-open {
				status = "open"
			}
			orders = fmt.Appendf(orders, "%s\t%d\t%s\t%d\t%s\t%s\n", key, id, status, (device+id)%5+1, daysAgo(7*(total-id)+1), orderSummary(device+id))
		}
	}
	return equipment, orders
}

// auditFrom returns a time after which no reading will expire during the audit.
func (r *run) auditFrom(ctx context.Context) (fleet.Time, error) {
	if r.Target.Postgres {
		return 0, nil
	}
	result, err := r.query(ctx, "audit", "SELECT extract(epoch FROM current_setting('shoal.retention')::interval)")
	if err != nil {
		return 0, err
	}
	retention := fleet.Time(number(result.Rows[0][0])) * fleet.Second
	if retention == 0 {
		return 0, nil
	}
	return r.clock.now() - retention + min(retention/2, 120*fleet.Second), nil
}

// audit compares every line's totals with the ledger, once all writes have ended.
func (r *run) audit(ctx context.Context) error {
	fmt.Fprintln(r.Progress, "auditing every line")
	after, err := r.auditFrom(ctx)
	if err != nil {
		return err
	}
	return r.eachLine(ctx, func(ctx context.Context, line *fleet.Line) error {
		plantName, lineName, _ := r.fleet.Names(line, line.First)
		where := fmt.Sprintf("WHERE plant = '%s' AND line = '%s'", plantName, lineName)
		var totals []float64
		for _, sql := range []string{
			"SELECT count(*), coalesce(sum(value), 0) FROM readings " + where + " AND ts > '" + after.UTC().Format(time.RFC3339Nano) + "'",
			"SELECT count(*) FROM work_orders " + where + " AND status = 'open'",
		} {
			result, err := r.query(ctx, "audit", sql)
			if err != nil {
				return err
			}
			for _, cell := range slices.Concat(result.Rows...) {
				total, err := strconv.ParseFloat(cell, 64)
				if err != nil {
					return fmt.Errorf("audit: %w", err)
				}
				totals = append(totals, total)
			}
		}
		if len(totals) != 3 {
			return fmt.Errorf("audit: got %v instead of three totals", totals)
		}
		readings, wrong := r.checker.Audit(line, after, int64(totals[0]), totals[1], int64(totals[2]))
		if wrong != nil {
			r.recorder.wrong("audit: " + wrong.Error())
		}
		r.recorder.update(func(recording *report.Recording) {
			recording.AuditedLines++
			recording.AuditedReadings += readings
		})
		return nil
	})
}
