package mix

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"shoal/internal/tools/torture/faults"
)

func links(from, to []*node, drops faults.Packets) (all []faults.Link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				all = append(all, faults.Link{From: a.Machine, To: b.Machine, Drops: drops})
			}
		}
	}
	return all
}

func bothWays(a, b []*node, drops faults.Packets) []faults.Link {
	return append(links(a, b, drops), links(b, a, drops)...)
}

func (c *cluster) except(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *node) bool { return slices.Contains(some, n) })
}

// wire sets up the firewall, and restarts the nodes behind it with their faults files.
func (r *run) wire(ctx context.Context) (err error) {
	if r.net, err = faults.NewFirewall(machines(r.Nodes)); err != nil {
		return err
	}
	for _, n := range r.Nodes {
		n.HeedEffects()
	}
	return r.RestartEach(ctx, patience)
}

// partition cuts a minority off from the rest, or from only some of it. Clients still reach all.
func (m *nemesis) partition(f *fault, rng *rand.Rand, during func() error) error {
	nodes := slices.Clone(m.Nodes)
	rng.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	size := 1 + rng.IntN(max(1, (len(nodes)-1)/2))
	from, to := nodes[:size], nodes[size:]
	if rng.IntN(3) == 0 {
		to = to[:1+rng.IntN(len(to))]
	}
	f.victims = ids(from)
	if f.kind != "oneway" {
		f.note = fmt.Sprintf("between %v and %v", ids(from), ids(to))
		return m.net.Cut(bothWays(from, to, map[string]faults.Packets{"partition": faults.Everything, "lossy": faults.OneInTen}[f.kind]), during)
	}
	if rng.IntN(2) == 0 {
		from, to = to, from
	}
	f.note = fmt.Sprintf("%v cannot send to %v", ids(from), ids(to))
	return m.net.Cut(links(from, to, faults.AllData), during)
}

func ids(nodes []*node) (all []int) {
	for _, n := range nodes {
		all = append(all, n.ID)
	}
	return all
}
