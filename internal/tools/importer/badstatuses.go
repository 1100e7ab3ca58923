package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// A bad reading goes straight to the rejected ones, and so meets no stored value. Its status must not pass for that of one.

// ofBadReading stands for the reason in the record of such a status, until it is known whether there is any.
const ofBadReading = "?"

// findTaken returns the times of those among some records at which their sensor has a value, and no status.
func (s *sender) findTaken(ctx context.Context, table string, statuses client.Sensor, records []record) (taken map[int64]bool, _ error) {
	var times []time.Time
	for _, r := range records {
		if strings.HasPrefix(r.value, ofBadReading) {
			times = append(times, time.UnixMicro(r.at))
		}
	}
	if times == nil {
		return nil, nil
	}
	timesOf := func(table, sensor string) string {
		return "SELECT ts FROM " + readingsOf(table) + " WHERE plant = $1 AND line = $2 AND device = $3 AND sensor = " + sensor + " AND ts BETWEEN $6 AND $7"
	}
	values := timesOf(table, "$4")
	if numbers, isCompanion := strings.CutPrefix(table, catalog.TextPrefix); isCompanion && s.has(client.SeriesTable, numbers) {
		values += " UNION ALL " + timesOf(numbers, "$4")
	}
	query := "SELECT ts FROM (" + values + ") v WHERE ts IN (SELECT unnest($8::timestamptz[])) EXCEPT " + timesOf(table, "$5")
	taken = map[int64]bool{}
	for part := range slices.Chunk(times, rowsPerStatement) {
		err := s.lookups.Retry(ctx, func(connection *pgx.Conn) error {
			var at time.Time
			rows, _ := connection.Query(ctx, query, statuses[0], statuses[1], statuses[2], strings.TrimSuffix(statuses[3], quality.Suffix), statuses[3], part[0], part[len(part)-1], part)
			_, err := pgx.ForEachRow(rows, []any{&at}, func() error {
				taken[at.UnixMicro()] = true
				return nil
			})
			// Such an answer leaves the connection fit for the next sensor.
			if client.Code(err) == pgerrcode.InsufficientPrivilege {
				s.noteUnchecked()
				return nil
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("the values beside bad statuses cannot be read: %w", err)
		}
	}
	return taken, nil
}

func (s *sender) noteUnchecked() {
	const note = "saved the statuses of bad readings, and may not read whether their times have other values"
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.report.Notes, note) {
		s.report.Notes = append(s.report.Notes, note)
	}
}
