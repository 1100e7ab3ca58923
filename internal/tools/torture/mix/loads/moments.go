package loads

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const momentsRestored = 4

// A moment is a time of the cluster's clock. Row number of @moments was acknowledged before it, and all later rows were sent after it.
// If its restore has that row, it is a read like any backup. If not, the follower was away, and it is a read from any time before.
type moment struct {
	backup
	number int
	at     string
}

// newMoments has a backup follow the cluster, and restores some moments.
func newMoments(r *traffic.Run) *traffic.Work {
	place := filepath.Join(r.Dir, "torture-followed")
	var moments []moment
	number := 0
	follow := func(ctx context.Context, w *traffic.Writer) {
		args := []string{"backup", place, "--follow", "--every", "50s"}
		for _, i := range w.Rand.Perm(len(r.Nodes)) {
			args = append(args, "--url", r.Nodes[i].SQLURL)
		}
		life := time.Duration(10+w.Rand.IntN(20)) * time.Second
		began := time.Now()
		switch err := r.Command(ctx, life, args...); {
		case time.Since(began) >= life:
			r.Count("follower killed")
		case strings.Contains(fmt.Sprint(err), "failed to connect"):
			r.Count("follower found no node")
		case ctx.Err() == nil:
			r.Violate("follower", "it ended by itself at %v: %v", r.Now(), err)
		}
	}
	mark := func(ctx context.Context, w *traffic.Writer) {
		const settle, clockError = time.Second, 200 * time.Millisecond
		number++
		m := moment{backup: beginBackup(r), number: number}
		if _, err := w.SQL(ctx, "moment", w.AnyNode(), "INSERT INTO @moments VALUES (%d)", m.number); err != nil || !runner.Sleep(ctx, settle) {
			return
		}
		res, err := w.SQL(ctx, "moment", w.AnyNode(), "SELECT now()")
		if runner.Sleep(ctx, clockError); err == nil && r.Counted("follower killed") > 0 {
			m.at, m.replied = res.Rows[0][0], r.Now()
			moments = append(moments, m)
		}
	}
	return &traffic.Work{
		Schema:  []string{"CREATE TABLE IF NOT EXISTS @moments (n int PRIMARY KEY)"},
		Clients: []traffic.Client{{Copies: 1, Pause: time.Second, Step: follow}, {Copies: 1, Pause: 200 * time.Millisecond, Step: mark}},
		Finish: func(ctx context.Context) (err error) {
			if err := r.Shoal(ctx, "backup", "verify", place); err != nil {
				r.Violate("backup", "%v", err)
			}
			for i := range min(momentsRestored, len(moments)) {
				m := moments[len(moments)-1-i*max(len(moments)/momentsRestored, 1)]
				args := []string{place, "--at", m.at}
				err = errors.Join(err, withRestored(ctx, r, args, func(n *traffic.Node) error {
					return errors.Join(m.judge(ctx, r, n), judgeExcerpt(ctx, r, n, args))
				}))
			}
			return err
		},
		Needs: []string{"moment covered", "follower killed"},
	}
}

func (m moment) judge(ctx context.Context, r *traffic.Run, n *traffic.Node) error {
	res, err := r.SQL(ctx, "audit", n, "SELECT coalesce(max(n), 0) FROM @moments")
	if err != nil {
		return err
	}
	switch newest := int(fleet.Number(res.Rows[0][0])); {
	case newest > m.number:
		r.Violate("moment", "a restore to %s has row %d, which was sent after that", m.at, newest)
	case newest < m.number:
		r.Count("moment not covered")
		m.sent, m.checks = 0, nil
	default:
		r.Count("moment covered")
	}
	return m.backup.judge(ctx, r, n)
}

// judgeExcerpt restores some readings once more, beside the whole.
func judgeExcerpt(ctx context.Context, r *traffic.Run, n *traffic.Node, args []string) error {
	const where = "device LIKE '%1' AND value::int8 % 3 = 0"
	if err := r.Shoal(ctx, append([]string{"restore", "--url", n.SQLURL, "--table", "readings", "--as", "excerpt", "--where", where}, args...)...); err != nil {
		return err
	}
	res, err := r.SQL(ctx, "audit", n, "WITH w AS (SELECT * FROM readings WHERE %s) SELECT count(*) FROM ((TABLE w EXCEPT ALL TABLE excerpt) UNION ALL (TABLE excerpt EXCEPT ALL TABLE w)) d", where)
	if err == nil && res.Rows[0][0] != "0" {
		r.Violate("excerpt", "%v differs from its query by %s readings", args, res.Rows[0][0])
	}
	return err
}
