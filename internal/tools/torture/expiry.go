package torture

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// localRetention is short enough that a node whose clock is a day ahead would expire everything.
const localRetention = 12 * time.Hour

// In each lap, every device gets the same readings that are about to expire:
// expiringCount of them, expiringStep apart.
const (
	expiringCount = 250
	expiringStep  = 100 * time.Millisecond
)

// learnRetention gives the run's tables the cluster's retention. It refuses one under which their
// readings would expire.
func (a *arena) learnRetention(ctx context.Context) error {
	rows, err := a.insist(ctx, "SELECT extract(epoch FROM current_setting('shoal.retention')::interval)")
	if err != nil {
		return err
	}
	a.retention = time.Duration(integer(rows[0][0])) * time.Second
	if needed := archiveAge + a.Duration + time.Hour; a.retention != 0 && a.retention < needed {
		return fmt.Errorf("shoal.retention is %v, and this run needs at least %v", a.retention, needed)
	}
	for _, table := range []string{"torture_readings", "torture_probes", "torture_archive", "torture_dense", "torture_tracks", "torture_late"} {
		if a.retention == 0 {
			break
		}
		if _, err := a.insist(ctx, fmt.Sprintf("ALTER TABLE %s SET (retention = '%d seconds')", table, a.retention/time.Second)); err != nil {
			return err
		}
		// Otherwise nodes would delete nothing for a day, and a wrong cutoff could do no harm.
		if _, err := a.insist(ctx, fmt.Sprintf("SELECT shoal.free_expired('%s')", table)); err != nil {
			return err
		}
	}
	return nil
}

func (l *lap) writeExpiring(ctx context.Context) error {
	if l.retention == 0 {
		return nil
	}
	return eventually(ctx, "write readings that are about to expire", func() error { return l.anyNode().post(ctx, l.nextExpiring()) })
}

// nextExpiring returns the lines of a new sensor. Those of a failed attempt may have expired, and some may have been saved.
func (l *lap) nextExpiring() string {
	l.expiring = fmt.Sprint("expiring", time.Now().UnixNano())
	l.firstExpiring = time.Now().Truncate(time.Millisecond).Add(2*time.Second - l.retention)
	var lines strings.Builder
	for d := range device(devices) {
		for i := range time.Duration(expiringCount) {
			fmt.Fprintf(&lines, "torture_probes,plant=%s,line=%s,device=%s,sensor=%s value=1 %d\n",
				d.plant(), d.line(), d.name(), l.expiring, l.firstExpiring.Add(i*expiringStep).UnixNano())
		}
	}
	return lines.String()
}

// readExpiring checks that one query sees one cutoff on every range, and that
// nothing expires before its time.
func (l *lap) readExpiring(ctx context.Context) {
	if l.retention == 0 {
		return
	}
	n := l.anyNode()
	result, err := n.query(ctx, fmt.Sprintf("SELECT count(*), min(ts) FROM torture_probes WHERE %s AND sensor = '%s' GROUP BY plant, line, device", allDevices, l.expiring))
	if err != nil {
		return
	}
	mayHaveExpired := int64(0)
	if age := time.Since(l.firstExpiring) + clockTolerance - l.retention; age > 0 {
		mayHaveExpired = int64(age/expiringStep) + 1
	}
	expired, right := int64(expiringCount), true
	if len(result.Rows) > 0 {
		first := result.Rows[0]
		expired -= integer(first[0])
		oldest, err := time.Parse(timeLayout, first[1])
		right = err == nil && oldest.Equal(l.firstExpiring.Add(time.Duration(expired)*expiringStep)) && len(result.Rows) == devices &&
			!slices.ContainsFunc(result.Rows, func(row []string) bool { return !slices.Equal(row, first) })
	}
	if !right || expired > mayHaveExpired {
		l.violated("at most the first %d of %d readings may have expired, the same for every device, but %v counts: %v", mayHaveExpired, expiringCount, n, result.Rows)
	}
	if expired > 0 {
		l.Count("reads across the cutoff")
	}
}
