package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

func (m *nemesis) admin(ctx context.Context, sql string, args ...any) ([][]string, error) {
	res, err := m.Nodes[rand.IntN(len(m.Nodes))].Writers.Exec(ctx, sql, args...) // Retries leave m.rng alone.
	if err != nil {
		m.Example.LoadOrStore("admin "+history.Code(err), err)
	}
	return res.Rows, err
}

// layout reads the ranges, of which there is at least one, and brings m.ids up to date.
func (m *nemesis) layout(ctx context.Context) (shards []runner.Range, err error) {
	rows, err := m.admin(ctx, "SELECT node_id, machine FROM shoal.nodes ORDER BY node_id")
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		id, machine := int(fleet.Number(row[0])), row[1]
		if i := slices.IndexFunc(m.Nodes, func(n *traffic.Node) bool { return n.ID == id }); i >= 0 {
			m.machines[machine] = m.Nodes[i]
		}
		if _, known := m.ids[id]; !known {
			for old, n := range m.ids {
				if n == m.machines[machine] {
					m.ids[old] = nil
				}
			}
			m.ids[id] = m.machines[machine]
		}
	}
	if rows, err = m.admin(ctx, runner.RangesSQL); err != nil {
		return nil, err
	}
	return runner.ParseRanges(rows)
}

func (m *nemesis) split(ctx context.Context, d int) error {
	plant, line, device := m.Fleet.Key(d)
	_, err := m.admin(ctx, "SELECT shoal.split($1, $2, $3)", plant, line, device)
	return err
}

// reshape makes random calls. Many are refused, such as a merge of the last range.
func (m *nemesis) reshape(ctx context.Context, f *history.Fault, pause time.Duration) error {
	done := map[string]int{}
	for i := 0; i < 12 && runner.Sleep(ctx, pause); i++ {
		shards, err := m.layout(ctx)
		if err != nil {
			continue
		}
		s, call := shards[m.rng.IntN(len(shards))], []string{"split", "split", "merge", "move"}[m.rng.IntN(4)]
		if f.Kind == "churn" {
			call = []string{"split", "merge", "merge", "move", "move", "move"}[m.rng.IntN(6)]
		}
		var spare []int
		for id, n := range m.ids {
			if n != nil && !slices.Contains(s.Voters, id) {
				spare = append(spare, id)
			}
		}
		slices.Sort(spare)
		if call == "move" && len(spare) > 0 && len(s.Voters) > 0 {
			_, err = m.admin(ctx, "SELECT shoal.move($1, $2, $3)", s.ID, s.Voters[m.rng.IntN(len(s.Voters))], spare[m.rng.IntN(len(spare))])
		} else if call == "split" && m.rng.IntN(3) == 0 {
			plant, line, device := m.Fleet.Odd(m.rng.IntN(fleet.OddDevices))
			names := []string{plant, line, device}[:min(3, 1+m.rng.IntN(5))]
			_, err = m.admin(ctx, "SELECT shoal.split('"+strings.Join(names, "', '")+"')")
		} else if call == "split" {
			err = m.split(ctx, m.rng.IntN(fleet.Devices))
		} else {
			call = "merge"
			_, err = m.admin(ctx, "SELECT shoal.merge($1)", s.ID)
		}
		if err == nil {
			done[call]++
			m.Count("fault " + call)
		}
	}
	if f.Note = fmt.Sprintf("%d splits, %d merges, %d moves", done["split"], done["merge"], done["move"]); len(done) == 0 {
		return errors.New("every call failed")
	}
	return nil
}

// locate finds a device's range. The interface does not say how keys are spelled, so it looks for
// the names of a device that was split at in start_key. Failing that, any range may hold it.
func (m *nemesis) locate(ctx context.Context, d int) (holders []runner.Range, err error) {
	plant, _, device := m.Fleet.Key(d)
	err = traffic.Retry(ctx, func() (err error) { holders, err = m.layout(ctx); return err })
	if i := slices.IndexFunc(holders, func(s runner.Range) bool {
		return strings.Contains(s.Start, plant) && strings.HasSuffix(s.Start, device)
	}); i >= 0 {
		holders = holders[i : i+1]
	}
	return holders, err
}

// aim splits at a random device, and gives its range and that range's voters in a random order.
func (m *nemesis) aim(ctx context.Context) (d int, holders []runner.Range, voters []*traffic.Node, err error) {
	d = m.rng.IntN(fleet.Devices)
	_ = m.split(ctx, d) // There may be a cut here already.
	if holders, err = m.locate(ctx, d); err != nil {
		return d, nil, nil, err
	}
	for _, i := range m.rng.Perm(len(holders[0].Voters)) {
		if n := m.ids[holders[0].Voters[i]]; n != nil {
			voters = append(voters, n)
		}
	}
	if len(voters) < 3 {
		err = errors.New("the range has under three voters")
	}
	return d, holders, voters, err
}

// holder finds a device's range by the paths in start_key.
func (m *nemesis) holder(shards []runner.Range, d int) runner.Range {
	plant, line, device := m.Fleet.Key(d)
	return holderOf(shards, []string{"", plant, line, device})
}

func holderOf(shards []runner.Range, path []string) (found runner.Range) {
	for _, s := range shards {
		if slices.Compare(s.Path(), path) <= 0 && (found.ID == 0 || slices.Compare(s.Path(), found.Path()) > 0) {
			found = s
		}
	}
	return found
}

// those lists the nodes for which a column of shoal.nodes is true, in a random order.
func (m *nemesis) those(ctx context.Context, column string) (nodes []*traffic.Node, err error) {
	err = traffic.Retry(ctx, func() error {
		_, err := m.layout(ctx)
		rows, failure := m.admin(ctx, "SELECT node_id FROM shoal.nodes WHERE "+column+" ORDER BY 1")
		nodes = nil
		for _, row := range rows {
			if n := m.ids[int(fleet.Number(row[0]))]; n != nil {
				nodes = append(nodes, n)
			}
		}
		return errors.Join(err, failure)
	})
	m.rng.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes, err
}
