package exec

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// unionReads judges the reads under a union together. It is refused only if they name nothing but other plants.
type unionReads struct {
	operator
	anyAllowed bool
	refusal    error
}

// union builds a UNION ALL.
func (b builder) union(n *plan.SetOp) operator {
	if b.unionReads != nil {
		return b.setOp(n)
	}
	b.unionReads = &unionReads{}
	b.unionReads.operator = b.setOp(n)
	return b.unionReads
}

func (u *unionReads) run(next sink) error {
	u.anyAllowed, u.refusal = false, nil
	if err := u.operator.run(next); err != nil || u.anyAllowed {
		return err
	}
	return u.refusal
}

// withinPlants narrows a read's boxes to the plants that its session may see. Every read of devices comes through here.
// One that names only other plants is refused, unless the names came from rows, or a union above it has the last word.
func (g *gather) withinPlants(boxes []box, plants catalog.Plants) (allowed []box, _ error) {
	for _, b := range boxes {
		asked := b[plan.PlantPart]
		first, _ := slices.BinarySearch(plants, asked.low)
		for _, plant := range plants[first:] {
			if !asked.contains(plant) {
				break
			}
			b[plan.PlantPart] = nameRange{low: plant, exact: true}
			allowed = append(allowed, b)
		}
		if err := g.x.charge(&g.spansHeld, boxBytes*len(allowed)); err != nil {
			return nil, err
		}
	}
	if g.union != nil && len(allowed) > 0 {
		g.union.anyAllowed = true
	}
	if len(allowed) > 0 || len(boxes) == 0 || slices.ContainsFunc(boxes, func(b box) bool { return !b[plan.PlantPart].exact }) ||
		slices.ContainsFunc(plan.ExprTraits(g.node.Spans).Free, func(c plan.Column) bool { return c.KeyPart() < 0 }) {
		return allowed, nil
	}
	refusal := plants.Check(boxes[0][plan.PlantPart].low)
	if g.union != nil {
		g.union.refusal, refusal = refusal, nil
	}
	return nil, refusal
}
