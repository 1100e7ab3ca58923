package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// A reshaping is a call of shoal.split, shoal.merge or shoal.move that succeeded.
type reshaping struct {
	call     string
	id       int    // the range that a split returned, or that was moved
	cut      string // the key that a split makes a range start at, or that a merge removes
	from, to int
}

// shownBy reports whether the ranges have the whole change.
func (c reshaping) shownBy(shards []runner.Range) bool {
	switch c.call {
	case "split":
		return slices.ContainsFunc(shards, func(s runner.Range) bool { return s.ID == c.id && s.Start == c.cut })
	case "merge":
		return !slices.ContainsFunc(shards, func(s runner.Range) bool { return s.Start == c.cut })
	}
	return slices.ContainsFunc(shards, func(s runner.Range) bool {
		return s.ID == c.id && slices.Contains(s.Voters, c.to) && !slices.Contains(s.Voters, c.from)
	})
}

// byHand reshapes with the balancer off, and wants each change in shoal.ranges as soon as its call has returned.
func (m *nemesis) byHand(ctx context.Context) error {
	balance := func(state string) error {
		return traffic.Retry(ctx, func() error { _, err := m.admin(ctx, "ALTER SYSTEM SET shoal.balancing = "+state); return err })
	}
	if err := balance("off"); err != nil {
		return err
	}
	runner.Sleep(ctx, rest) // For the balancer's steps that are under way.
	result := errors.New("every call failed")
	for end := m.Now() + stormTime; m.Now() < end && ctx.Err() == nil; {
		c, err := m.reshapeOnce(ctx)
		if err != nil {
			continue
		}
		if shards, err := m.layout(ctx); err == nil {
			m.Count("fault complete " + c.call)
			if result = nil; !c.shownBy(shards) {
				m.Violate("incomplete", "at %v, %+v had returned, and the ranges were %v", m.Now(), c, shards)
			}
		}
	}
	return errors.Join(result, balance("on"))
}

func (m *nemesis) reshapeOnce(ctx context.Context) (c reshaping, err error) {
	shards, err := m.layout(ctx)
	if err != nil {
		return c, err
	}
	d := m.rng.IntN(fleet.Devices)
	plant, line, device := m.Fleet.Key(d)
	s := m.holder(shards, d)
	var rows [][]string
	switch c.id, c.call = s.ID, []string{"split", "merge", "move"}[m.rng.IntN(3)]; c.call {
	case "split":
		if rows, err = m.admin(ctx, "SELECT shoal.split($1, $2, $3)", plant, line, device); err == nil {
			c.id, c.cut = int(fleet.Number(rows[0][0])), fmt.Sprintf("/%s/%s/%s", plant, line, device)
		}
	case "merge":
		if rows, err = m.admin(ctx, "SELECT end_key FROM shoal.ranges WHERE range_id = $1", s.ID); len(rows) != 1 {
			return c, errors.Join(errors.New("the range has gone"), err)
		}
		c.cut = rows[0][0]
		_, err = m.admin(ctx, "SELECT shoal.merge($1)", s.ID)
	case "move":
		if c.to = 1 + m.rng.IntN(len(m.ids)); len(s.Voters) == 0 || m.ids[c.to] == nil || slices.Contains(s.Voters, c.to) {
			return c, errors.New("no spare node was drawn")
		}
		c.from = s.Voters[m.rng.IntN(len(s.Voters))]
		_, err = m.admin(ctx, "SELECT shoal.move($1, $2, $3)", s.ID, c.from, c.to)
	}
	return c, err
}
