package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/loads"
	"shoal/internal/tools/torture/mix/traffic"
)

// bucketRefusal is the "about 5 s" of retention.md.
const bucketRefusal = 6 * time.Second

// coldBucket restarts all nodes without their copies and caches of what has moved to the bucket, and pauses the S3 server
// before they start. Every node must refuse what needs it in time, and go on with other tables. Afterwards it must answer again.
func (m *nemesis) coldBucket(ctx context.Context, f *history.Fault) error {
	// Ranges that share a segment each move it in their own time.
	moved, err := m.admin(ctx, m.Named("SELECT segment_id FROM shoal.segments WHERE table_name = '@cold' GROUP BY 1 HAVING count(object) = count(*)"))
	if len(moved) == 0 {
		return errors.Join(errors.New("the load cold has no object yet"), err)
	}
	err = m.down(f, syscall.SIGKILL, func() (err error) {
		for _, n := range m.Nodes {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, "cache")))
			for _, segment := range moved {
				for _, path := range copies(n, segment[0]) {
					err = errors.Join(err, os.Remove(path))
				}
			}
		}
		return errors.Join(err, m.Bucket.Signal(syscall.SIGSTOP))
	}, m.Nodes...)
	if err == nil {
		err = m.withoutBucket(ctx, f)
	}
	err = errors.Join(err, m.Bucket.Signal(syscall.SIGCONT))
	for _, n := range m.Nodes {
		if err := traffic.Retry(ctx, func() error { return loads.ReadCold(ctx, m.Run, n, 0) }); err != nil && ctx.Err() == nil {
			m.Violate("recovery", "%s, %v after the bucket came back: %v", m.Place(n), traffic.Patience, err)
		}
	}
	return err
}

func (m *nemesis) withoutBucket(ctx context.Context, f *history.Fault) error {
	if err := traffic.Retry(ctx, func() error { return m.Healthy(ctx, nil) }); err != nil {
		m.Violate("no-bucket", "the cluster does not serve without its bucket: %v", err)
		return err
	}
	refused, longest := 0, time.Duration(0)
	for _, i := range m.rng.Perm(len(m.Nodes)) { // One at a time, since nodes refuse sooner once any read has failed.
		n, asked := m.Nodes[i], m.Now()
		err := loads.ReadCold(ctx, m.Run, n, i)
		took := m.Now() - asked
		if checkColdRead(&m.History, m.Place(n), took, err); history.Code(err) == "58000" {
			refused, longest = refused+1, max(longest, took)
		}
		_, err = m.Scoped(ctx, n.Writers, history.TotalSQL, 0, fleet.Devices)
		m.CheckCode("no-bucket", "a query of another table on "+m.Place(n), err, "")
	}
	if refused == 0 {
		return errors.New("copies on disk answered every query")
	}
	f.Note = fmt.Sprintf("%d refusals, within %s", refused, history.Millis(longest))
	return nil
}

// checkColdRead allows an answer, as a merge may have replaced the objects.
func checkColdRead(h *history.History, where string, took time.Duration, err error) {
	if err != nil && h.CheckCode("no-bucket", "a read on "+where, err, "58000") && took > bucketRefusal {
		h.Violate("slow-bucket", "a read on %s was refused after %v", where, took)
	}
}
