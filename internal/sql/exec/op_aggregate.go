package exec

import (
	"cmp"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// grouper is the operator for plan.Aggregate.
type grouper struct {
	x *execution
	outputs
	pager
	input  operator
	keys   operands
	groups *column.Table
	calls  []*aggregateCall
	held   account
	// If device is set, the first key is the number of the fragment's only device. It is then left out of groups.
	device *types.Vector
	// heads holds the keys of the rows that are no repeats.
	repeats column.Repeats
	heads   []*types.Vector
	// whole is the grouping of rows that have no keys: a group and an end.
	whole [2]int32
}

func (b builder) aggregate(n *plan.Aggregate) operator {
	if n = sharingCommon(n); b.groupsAreRows(n) {
		return b.rowAggregate(n)
	}
	input, keys := b.operator(n.Input), plan.Projected(n.Groups)
	g := &grouper{x: b.x, outputs: newOutputs(n.Output()), input: input, keys: b.operands(keys, input)}
	hashed := keys
	if len(keys) > 1 && isDeviceNumber(keys[0], n.Input) && b.x.replica.single {
		g.device, hashed = g.vectors[0], keys[1:]
	}
	g.groups, g.heads = tableFor(hashed), vectorsFor(hashed)
	for i := range hashed {
		g.vectors[len(keys)-len(hashed)+i] = &g.groups.Keys[i]
	}
	g.calls = plan.Map(n.Calls, func(c plan.AggregateCall) *aggregateCall { return b.aggregateCall(c, input) })
	return g
}

// isDeviceNumber reports whether n is a scan of readings or summaries, and key the number of its device.
func isDeviceNumber(key plan.Expr, n plan.Node) bool {
	switch n := n.(type) {
	case *plan.ReadingScan:
		return key == plan.Expr(n.Devices.Number)
	case *plan.SummaryScan:
		return key == plan.Expr(n.Devices.Number)
	}
	return false
}

func (g *grouper) count() int {
	if len(g.keys.list) == 0 {
		return 1
	}
	return g.groups.Len()
}

func (g *grouper) run(next sink) error {
	if len(g.keys.list) > 0 {
		g.groups.Reset()
	}
	for _, call := range g.calls {
		call.reset()
	}
	if err := g.input.run(g); err != nil || g.count() == 0 {
		return err
	}
	if g.device != nil {
		g.device.Ints = column.Extended(g.device.Ints, g.count(), g.device.Ints[0])
	}
	for i, call := range g.calls {
		if err := call.finish(g.x, g.count(), g.vectors[len(g.keys.list)+i]); err != nil {
			return err
		}
	}
	return g.pushAll(g.x, g.count(), next)
}

// grouping gives each of some rows a group.
type grouping struct {
	// If ends is nil, there is a number for each row. Otherwise there is one for each run of rows, which ends there.
	numbers, ends []int32
}

// group finds the groups of some rows, and adds those that are new.
func (g *grouper) group(r rows) (grouping, error) {
	keys, err := g.keys.eval(r)
	if err != nil || len(keys) == 0 {
		g.whole[1] = int32(r.n)
		return grouping{g.whole[:1], g.whole[1:]}, err
	}
	if err := g.x.paceKeys(keys...); err != nil {
		return grouping{}, err
	}
	if g.device != nil && r.n > 0 {
		g.device.Ints = append(g.device.Ints[:0], keys[0].Ints[0])
	}
	keys = keys[len(keys)-len(g.heads):]
	repeats := g.repeats.Find(keys, r.n)
	if repeats {
		truncate(g.heads)
		appendAll(g.heads, keys, g.repeats.Heads)
		keys, r.n = g.heads, len(g.repeats.Heads)
	}
	switch numbers, of := g.groups.Add(keys, r.n), g.repeats.Of; {
	case !repeats:
		return grouping{numbers: numbers}, nil
	case len(g.repeats.Ends) > 0:
		return grouping{numbers, g.repeats.Ends}, nil
	default:
		return grouping{numbers: column.Gathered(of, numbers, of)}, nil
	}
}

func (g *grouper) push(r rows) error {
	groups, err := g.group(r)
	if err != nil {
		return err
	}
	bytes := g.groups.Footprint()
	const callsPerCheck = 16
	for i, call := range g.calls {
		call.state.Resize(g.count())
		if err := call.add(r, groups); err != nil {
			return err
		}
		bytes += call.footprint()
		if (i+1)%callsPerCheck == 0 || call.seen != nil {
			if err := cmp.Or(g.x.charge(&g.held, bytes), g.x.pace(r.n)); err != nil {
				return err
			}
		}
	}
	return g.x.charge(&g.held, bytes)
}
