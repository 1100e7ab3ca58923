package exec

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// withinPlants narrows a read's boxes to the plants that its session may see. Every read of devices comes through here.
// One that names only other plants is refused, unless the names came from rows.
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
	if len(allowed) > 0 || len(boxes) == 0 || slices.ContainsFunc(boxes, func(b box) bool { return !b[plan.PlantPart].exact }) ||
		slices.ContainsFunc(plan.ExprTraits(g.node.Spans).Free, func(c plan.Column) bool { return c.KeyPart() < 0 }) {
		return allowed, nil
	}
	return nil, plants.Check(boxes[0][plan.PlantPart].low)
}
