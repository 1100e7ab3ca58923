package nodetest

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/storage/segment"
)

// SealBusyLine gives 60 devices of the line "busy" three hours of readings, enough for all kinds of summary. It returns once they are sealed.
func (c *Cluster) SealBusyLine(slot int) {
	c.t.Helper()
	c.Await(slot, "", `INSERT INTO readings SELECT 'p', 'busy', 'd' || 100 + d, 's', timestamptz '2024-01-01Z' + (5000 * n + 77 * d) * interval '1 ms', (n * n * d % 4001) / 4.0
		FROM generate_series(1, 60) d, generate_series(0, 2199) n`)
	c.Await(slot, "t", "SELECT max(last_ts) = '2024-01-01 03:03:19.62Z' FROM shoal.segments WHERE table_name = 'readings' AND '2024-01-01 03:03:19.62Z' BETWEEN first_ts AND last_ts AND last_ts < '2024-01-02'")
}

// BusyLineChart gives one value, which stands for charts of that line as a whole, of a part, of one device and of each.
const BusyLineChart = `WITH w AS NOT MATERIALIZED (SELECT * FROM readings WHERE plant = 'p' AND line = 'busy' AND sensor = 's' AND ts >= '2024-01-01 00:07:13Z' AND ts < '2024-01-01 02:58:01Z')
	SELECT md5(string_agg(concat_ws(' ', k, n, total, peak), ',' ORDER BY k)) FROM (
		SELECT time_bucket('5 minutes', ts)::text, count(*), sum(value), max(value) FROM w GROUP BY time_bucket('5 minutes', ts)
		UNION ALL SELECT 'part ' || time_bucket('15 minutes', ts)::text, count(*), sum(value), max(value) FROM w WHERE device <> 'd120' GROUP BY time_bucket('15 minutes', ts)
		UNION ALL SELECT 'one ' || time_bucket('5 minutes', ts)::text, count(*), sum(value), max(value) FROM w WHERE device = 'd130' GROUP BY time_bucket('5 minutes', ts)
		UNION ALL SELECT device, count(*), sum(value), max(value) FROM w GROUP BY 1) x (k, n, total, peak)`

// AwaitFormats returns once the segments that ranges name have just those formats, on a slot's disk.
func (c *Cluster) AwaitFormats(slot int, want ...segment.Format) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(slot))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		var ids []string
		if err := connection.QueryRow(ctx, "SELECT array_agg(segment_id::text) FROM shoal.segments").Scan(&ids); err != nil {
			return err
		}
		formats := map[segment.Format]bool{}
		for _, id := range ids {
			format, err := c.formatOf(slot, id)
			if err != nil {
				return err
			}
			formats[format] = true
		}
		if got := slices.Sorted(maps.Keys(formats)); !slices.Equal(got, want) {
			return fmt.Errorf("the segments have the formats %v, want %v", got, want)
		}
		return nil
	})
}

// formatOf takes the byte before a file's last checksum.
func (c *Cluster) formatOf(slot int, id string) (segment.Format, error) {
	const fromEnd = 5
	disk := c.CopyDisk(slot)
	names, err := disk.List(SegmentsDir)
	at := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, id) })
	if at < 0 {
		return 0, fmt.Errorf("segment %s is not on the disk: %w", id, err)
	}
	file, err := disk.Open(disk.PathJoin(SegmentsDir, names[at]))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	return segment.Format(content[len(content)-fromEnd]), nil
}
