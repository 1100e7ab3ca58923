package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// No summary can answer everyReadingSQL. Each device's values count up from 1.
const everyReadingSQL = "SELECT device, count(*), sum(abs(value)) FROM @sealed GROUP BY plant, line, device ORDER BY 1"

// noCopy spoils every copy of one segment of the load sealed, while all nodes are down, and later puts the files back.
// That load goes on judging its answers, and queries of other tables must work meanwhile.
func (m *nemesis) noCopy(ctx context.Context, f *history.Fault) error {
	rows, err := m.admin(ctx, m.Named("SELECT segment_id FROM shoal.segments WHERE table_name = '@sealed'"))
	if len(rows) == 0 {
		return errors.Join(errors.New("the load sealed has no segment yet"), err)
	}
	var before [][]string
	if err = traffic.Retry(ctx, func() (err error) { before, err = m.admin(ctx, m.Named(everyReadingSQL)); return err }); err != nil {
		return err
	}
	name, how := rows[m.rng.IntN(len(rows))][0], []string{"deleted", "cut short", "overwritten in part"}[m.rng.IntN(3)]
	sound := map[string][]byte{}
	err = m.down(f, syscall.SIGKILL, func() (err error) {
		for _, n := range m.Nodes {
			for _, path := range copies(n, name) {
				if data, unread := os.ReadFile(path); unread == nil {
					sound[path] = data
					err = errors.Join(err, spoil(path, data, how))
				}
			}
		}
		return err
	}, m.Nodes...)
	f.Note = fmt.Sprintf("%d copies of %s were %s", len(sound), name, how)
	if err == nil && len(sound) == 0 {
		err = errors.New("no node had the file")
	}
	for i := 0; err == nil && i < len(m.Nodes); i++ {
		n := m.Nodes[i]
		if err = traffic.Retry(ctx, func() error { _, err := m.Scoped(ctx, n.Writers, history.TotalSQL, 0, fleet.Devices); return err }); err != nil && ctx.Err() == nil {
			m.Violate("no-copy", "%s cannot read another table: %v", m.Place(n), err)
		}
		runner.Sleep(ctx, 2*time.Second)
		res, refusal := m.SQL(ctx, "read with no copy", n, everyReadingSQL)
		checkNoCopy(&m.History, m.Place(n), before, res.Rows, refusal)
	}
	return errors.Join(err, m.down(f, syscall.SIGKILL, func() (err error) {
		for path, data := range sound {
			err = errors.Join(err, os.WriteFile(path, data, 0o600))
		}
		return err
	}, m.Nodes...))
}

func copies(n *traffic.Node, segment string) []string {
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "segments", "*"+segment))
	return paths
}

// checkNoCopy wants 58000, or an answer with no gap and no less than an earlier one. A merge may have replaced the segment.
func checkNoCopy(h *history.History, where string, before, rows [][]string, err error) {
	if err != nil {
		h.CheckCode("no-copy", "a read on "+where, err, "58000")
		return
	}
	if !slices.EqualFunc(before, rows, func(was, is []string) bool {
		return was[0] == is[0] && fleet.Number(is[1]) >= fleet.Number(was[1]) && fleet.Number(is[2]) == fleet.Triangle(fleet.Number(is[1]))
	}) {
		h.Violate("no-copy", "%s has the counts and sums %v, after %v", where, rows, before)
	}
}

func spoil(path string, data []byte, how string) error {
	switch how {
	case "deleted":
		return os.Remove(path)
	case "cut short":
		return os.Truncate(path, int64(len(data)/2))
	}
	damaged := append([]byte{}, data...)
	clear(damaged[len(data)/4 : len(data)/2])
	return os.WriteFile(path, damaged, 0o600)
}
