package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

func links(from, to []*traffic.Node, drops faults.Packets) (all []faults.Link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				all = append(all, faults.Link{From: a.Machine, To: b.Machine, Drops: drops})
			}
		}
	}
	return all
}

func bothWays(a, b []*traffic.Node, drops faults.Packets) []faults.Link {
	return append(links(a, b, drops), links(b, a, drops)...)
}

func except(c *traffic.Cluster, some ...*traffic.Node) []*traffic.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *traffic.Node) bool { return slices.Contains(some, n) })
}

// Wire sets up the firewall, and restarts the nodes behind it with their faults files.
func Wire(ctx context.Context, r *traffic.Run) (err error) {
	if r.Firewall, err = faults.NewFirewall(traffic.Machines(r.Nodes)); err != nil {
		return err
	}
	for _, n := range r.Nodes {
		n.HeedEffects()
	}
	return r.RestartEach(ctx, traffic.Patience)
}

// partition cuts a minority off from the rest, or from only some of it. Clients still reach all.
func (m *nemesis) partition(f *history.Fault, rng *rand.Rand, during func() error) error {
	nodes := slices.Clone(m.Nodes)
	rng.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	size := 1 + rng.IntN(max(1, (len(nodes)-1)/2))
	from, to := nodes[:size], nodes[size:]
	if rng.IntN(3) == 0 {
		to = to[:1+rng.IntN(len(to))]
	}
	f.Victims = ids(from)
	if f.Kind != "oneway" {
		f.Note = fmt.Sprintf("between %v and %v", ids(from), ids(to))
		return m.Firewall.Cut(bothWays(from, to, map[string]faults.Packets{"partition": faults.Everything, "lossy": faults.OneInTen}[f.Kind]), during)
	}
	if rng.IntN(2) == 0 {
		from, to = to, from
	}
	f.Note = fmt.Sprintf("%v cannot send to %v", ids(from), ids(to))
	return m.Firewall.Cut(links(from, to, faults.AllData), during)
}

func ids(nodes []*traffic.Node) (all []int) {
	for _, n := range nodes {
		all = append(all, n.ID)
	}
	return all
}
