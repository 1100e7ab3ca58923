package loads

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// One device alone has enough for its range to be sealed soon.
const coldDevices, coldReadings = 3, 600000

// Each query gives the count and sum of every device. No summary can answer them, so they need the objects.
var coldQueries = []string{
	"SELECT count(*), sum(abs(value)) FROM @cold GROUP BY plant, line, device",
	"SELECT count(*), sum(abs(value)) FROM @cold JOIN work_orders w USING (plant, line, device) WHERE w.id = 1 GROUP BY device",
	"SELECT count(*), sum(value) FROM (SELECT * FROM @cold WHERE value::bigint % 2 = 0 UNION ALL SELECT * FROM @cold WHERE value::bigint % 2 = 1) c GROUP BY device",
}

// newCold has history that never changes, so it stays in the bucket once it has moved there.
func newCold(r *traffic.Run) *traffic.Work {
	if r.Bucket == nil { // Nodes must be told of no bucket but this program's own.
		return &traffic.Work{Needs: []string{history.Long + "cold read"}}
	}
	return &traffic.Work{Prepare: func(ctx context.Context) error { return fillCold(ctx, r) },
		Schema: []string{"CREATE TABLE IF NOT EXISTS @cold (LIKE readings INCLUDING ALL)", useBucketSQL, "ALTER TABLE @cold SET (archive_after = '1 day')"},
		Audit:  func(ctx context.Context, n *traffic.Node) error { return ReadCold(ctx, r, n, 0) }}
}

func fillCold(ctx context.Context, r *traffic.Run) error {
	for d := range coldDevices {
		plant, line, device := r.Fleet.Key(d * fleet.Devices / coldDevices)
		all := make([]traffic.Reading, coldReadings)
		for i := range all {
			at := r.Began.AddDate(0, 0, -90).Add(time.Duration(i*1e6+i*i%999983) * time.Microsecond)
			all[i] = traffic.Reading{Plant: plant, Line: line, Device: device, Sensor: "s", At: at, Value: fmt.Sprint(i + 1)}
		}
		for some := range slices.Chunk(all, 10000) {
			if err := traffic.Retry(ctx, func() (err error) {
				_, _, err = r.Store(traffic.Patient(ctx), history.LargeWrite, r.Nodes[0], traffic.ByPost, "cold", false, some)
				return err
			}); err != nil {
				return err
			}
		}
	}
	return traffic.Retry(ctx, func() error { return hasSegment(ctx, r, "@cold") })
}

// ReadCold judges an answer, and leaves an error to its caller.
func ReadCold(ctx context.Context, r *traffic.Run, n *traffic.Node, way int) error {
	res, err := r.SQL(traffic.Patient(ctx), history.Long+"cold read", n, "%s", coldQueries[way%len(coldQueries)])
	wrong := func(row []string) bool {
		return fleet.Number(row[0]) != coldReadings || fleet.Number(row[1]) != fleet.Triangle(coldReadings)
	}
	if err == nil && (len(res.Rows) != coldDevices || slices.ContainsFunc(res.Rows, wrong)) {
		r.Violate("cold", "%s has the counts and sums %v", r.Place(n), res.Rows)
	}
	return err
}
