package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/quality"
)

// statusSensor is a sensor of statuses, in a table of text.
type statusSensor struct {
	table string
	client.Sensor
}

// readingsOf returns a table as an item of FROM whose columns have the usual names, whatever its own are.
func readingsOf(table string) string {
	return client.Table(table) + " t (plant, line, device, sensor, ts, value)"
}

// noteZero takes a status that is bad only in OPC DA, such as 0, where nothing says whose codes they are.
func (b *block) noteZero(status *reading) {
	if key := (statusSensor{status.table, status.sensor}); !b.zeros[key] {
		b.zeros[statusSensor{status.table, cloned(status.sensor)}] = true
	}
}

// checkStoredCodes fails if one of such sensors has OPC DA's codes in the cluster, as it would if the file had those too.
func (im *Importer) checkStoredCodes(ctx context.Context, zeros map[statusSensor]bool) error {
	lines := map[statusSensor][]string{}
	for each := range zeros {
		line := statusSensor{each.table, client.Sensor{each.Sensor[0], each.Sensor[1]}}
		lines[line] = append(lines[line], each.Sensor[2])
	}
	if len(lines) == 0 {
		return nil
	}
	var classic client.Sensor
	err := im.target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		for line, devices := range lines {
			var oldest, newest string
			found := line
			rows, _ := connection.Query(ctx, "SELECT device, sensor, first(value, ts), last(value, ts) FROM "+readingsOf(line.table)+
				" WHERE plant = $1 AND line = $2 AND device = ANY($3) AND sensor LIKE '%"+quality.Suffix+"' GROUP BY 1, 2", line.Sensor[0], line.Sensor[1], slices.Compact(slices.Sorted(slices.Values(devices))))
			_, err = pgx.ForEachRow(rows, []any{&found.Sensor[2], &found.Sensor[3], &oldest, &newest}, func() error {
				isClassic, isShown := quality.ShowsClassic(newest)
				if !isShown {
					isClassic, _ = quality.ShowsClassic(oldest)
				}
				if isClassic && zeros[found] {
					classic = cmp.Or(classic, found.Sensor)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	switch {
	case client.Code(err) == pgerrcode.InsufficientPrivilege:
		im.note("took the status 0 for good, and may not read whether its sensors have had OPC DA's 192")
	case err != nil:
		return fmt.Errorf("the sensors' earlier statuses cannot be read: %w", err)
	case classic != client.Sensor{}:
		return ambiguous("%q of the device %q has had OPC DA's codes, in which a status such as this file's 0 is bad; give --quality-codes da or --quality-codes ua", classic[3], classic[2])
	}
	return nil
}
