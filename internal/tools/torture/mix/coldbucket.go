package mix

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// bucketRefusal is the "about 5 s" of retention.md.
const bucketRefusal = 6 * time.Second

// One device alone has enough for its range to be sealed soon.
const coldDevices, coldReadings = 3, 600000

// Each query gives the count and sum of every device. No summary can answer them, so they need the objects.
var coldQueries = []string{
	"SELECT count(*), sum(abs(value)) FROM @cold GROUP BY plant, line, device",
	"SELECT count(*), sum(abs(value)) FROM @cold JOIN work_orders w USING (plant, line, device) WHERE w.id = 1 GROUP BY device",
	"SELECT count(*), sum(value) FROM (SELECT * FROM @cold WHERE value::bigint % 2 = 0 UNION ALL SELECT * FROM @cold WHERE value::bigint % 2 = 1) c GROUP BY device",
}

// newCold has history that never changes, so it stays in the bucket once it has moved there.
func newCold(r *run) *work {
	if r.bucket == nil { // Nodes must be told of no bucket but this program's own.
		return &work{needs: []string{long + "cold read"}}
	}
	return &work{prepare: r.fillCold,
		schema: []string{"CREATE TABLE IF NOT EXISTS @cold (LIKE readings INCLUDING ALL)", useBucketSQL, "ALTER TABLE @cold SET (archive_after = '1 day')"},
		audit:  func(ctx context.Context, n *node) error { return r.readCold(ctx, n, 0) }}
}

func (r *run) fillCold(ctx context.Context) error {
	for d := range coldDevices {
		plant, line, device := r.fleet.key(d * devices / coldDevices)
		all := make([]reading, coldReadings)
		for i := range all {
			at := r.began.AddDate(0, 0, -90).Add(time.Duration(i*1e6+i*i%999983) * time.Microsecond)
			all[i] = reading{plant, line, device, "s", at, fmt.Sprint(i + 1)}
		}
		for some := range slices.Chunk(all, 10000) {
			if err := retry(ctx, func() (err error) {
				_, _, err = r.store(patient(ctx), largeWrite, r.Nodes[0], byPost, "cold", false, some)
				return err
			}); err != nil {
				return err
			}
		}
	}
	return retry(ctx, func() error { return r.hasSegment(ctx, "@cold") })
}

// readCold judges an answer, and leaves an error to its caller.
func (r *run) readCold(ctx context.Context, n *node, way int) error {
	res, err := r.sql(patient(ctx), long+"cold read", n, "%s", coldQueries[way%len(coldQueries)])
	wrong := func(row []string) bool {
		return number(row[0]) != coldReadings || number(row[1]) != triangle(coldReadings)
	}
	if err == nil && (len(res.rows) != coldDevices || slices.ContainsFunc(res.rows, wrong)) {
		r.violate("cold", "%s has the counts and sums %v", r.place(n), res.rows)
	}
	return err
}

// coldBucket restarts all nodes without their copies and caches of what has moved to the bucket, and pauses the S3 server
// before they start. Every node must refuse what needs it in time, and go on with other tables. Afterwards it must answer again.
func (m *nemesis) coldBucket(ctx context.Context, f *fault) error {
	// Ranges that share a segment each move it in their own time.
	moved, err := m.admin(ctx, m.named("SELECT segment_id FROM shoal.segments WHERE table_name = '@cold' GROUP BY 1 HAVING count(object) = count(*)"))
	if len(moved) == 0 {
		return errors.Join(errors.New("the load cold has no object yet"), err)
	}
	err = m.down(f, syscall.SIGKILL, func() (err error) {
		for _, n := range m.Nodes {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, "cache")))
			for _, segment := range moved {
				for _, path := range n.copies(segment[0]) {
					err = errors.Join(err, os.Remove(path))
				}
			}
		}
		return errors.Join(err, m.bucket.Signal(syscall.SIGSTOP))
	}, m.Nodes...)
	if err == nil {
		err = m.withoutBucket(ctx, f)
	}
	err = errors.Join(err, m.bucket.Signal(syscall.SIGCONT))
	for _, n := range m.Nodes {
		if err := retry(ctx, func() error { return m.readCold(ctx, n, 0) }); err != nil && ctx.Err() == nil {
			m.violate("recovery", "%s, %v after the bucket came back: %v", m.place(n), patience, err)
		}
	}
	return err
}

func (m *nemesis) withoutBucket(ctx context.Context, f *fault) error {
	if err := retry(ctx, func() error { return m.healthy(ctx, nil) }); err != nil {
		m.violate("no-bucket", "the cluster does not serve without its bucket: %v", err)
		return err
	}
	refused, longest := 0, time.Duration(0)
	for _, i := range m.rng.Perm(len(m.Nodes)) { // One at a time, since nodes refuse sooner once any read has failed.
		n, asked := m.Nodes[i], m.now()
		err := m.readCold(ctx, n, i)
		took := m.now() - asked
		if m.checkColdRead(m.place(n), took, err); code(err) == "58000" {
			refused, longest = refused+1, max(longest, took)
		}
		_, err = m.scoped(ctx, n.writers, totalSQL, 0, devices)
		m.checkCode("no-bucket", "a query of another table on "+m.place(n), err, "")
	}
	if refused == 0 {
		return errors.New("copies on disk answered every query")
	}
	f.note = fmt.Sprintf("%d refusals, within %s", refused, millis(longest))
	return nil
}

// checkColdRead allows an answer, as a merge may have replaced the objects.
func (h *history) checkColdRead(where string, took time.Duration, err error) {
	if err != nil && h.checkCode("no-bucket", "a read on "+where, err, "58000") && took > bucketRefusal {
		h.violate("slow-bucket", "a read on %s was refused after %v", where, took)
	}
}
