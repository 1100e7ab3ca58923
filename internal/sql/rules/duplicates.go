package rules

import (
	"slices"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// A recovery may leave duplicates, of which one must be deleted before the indexes can be built again. So a parent can be deleted
// while its index is lost. No child can come to refer to it meanwhile, since that takes the index.

// spareDuplicated takes from lost the keys that another row of the parent still has, and has the commit fail if that row has changed.
func (k *Keeper) spareDuplicated(l link, lost map[string]Change) error {
	deleted := make([][]types.Value, 0, len(lost))
	for _, c := range lost {
		if c.New != nil {
			return errLost(l.parent)
		}
		deleted = append(deleted, c.Old)
	}
	searched := storedAlike(l.parent, l.ParentColumns)
	q, err := k.planned(planKey{table: l.parent, other: l.child, job: "duplicates", rule: l.Name}, func() (plan.Node, error) {
		return bind.Among(l.parent, searched, 0), nil
	})
	if err != nil {
		return err
	}
	var heirs [][]types.Value
	err = k.run(q, candidates(deleted, searched), nil, func(rows [][]types.Value) error {
		for _, row := range rows {
			if _, given := lost[l.ofParent(row)]; given {
				delete(lost, l.ofParent(row))
				heirs = append(heirs, slices.Clone(row))
			}
		}
		return nil
	})
	for i := 0; i < len(heirs) && err == nil; i++ {
		err = k.replace(commit.Identify(l.parent, heirs[i]), heirs[i], heirs[i])
	}
	return err
}
