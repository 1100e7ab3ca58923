package exec

import (
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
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

// sessionPlants evaluates plan.SessionPlants.
type sessionPlants struct {
	x   *execution
	out types.Vector
}

func (s *sessionPlants) eval(rows) (*types.Vector, error) {
	s.out.Resize(types.TextArray.Kind(), 1)
	if plants := s.x.env.Plants; plants == nil {
		s.out.SetNull(0)
	} else {
		s.out.Set(0, types.NewTextArray(plants))
	}
	return &s.out, nil
}

// rangesWithin narrows some ranges of row keys to an array of plants. Both are in order.
func rangesWithin(ranges []scan.KeyRange, plants types.Value) []scan.KeyRange {
	allowed := []scan.KeyRange{}
	for _, plant := range plants.Elements() {
		own := (&box{{low: keyOf(plant), exact: true}}).keyRange()
		first := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > own.From })
		for i := first; i < len(ranges) && ranges[i].From < own.End; i++ {
			allowed = append(allowed, scan.KeyRange{From: max(ranges[i].From, own.From), End: min(ranges[i].End, own.End)})
		}
	}
	return allowed
}
