package optimize

import (
	"slices"
	"testing"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

func TestRulesGiveUpOnLongLists(t *testing.T) {
	var columns []plan.Column
	var tests, equalities []plan.Expr
	for i := range 60 {
		columns = append(columns, plan.Column{ID: plan.ColumnID(i + 1), Type: types.Int8})
		equalities = append(equalities, &plan.Compare{Op: plan.Equal, Left: columns[0], Right: columns[i]})
	}
	for i := range maxCompared + 1 {
		tests = append(tests, &plan.Compare{Op: plan.Less, Left: columns[0], Right: bigint(int64(i))})
	}
	if got := len(appendNew(tests, tests[0])); got == len(tests) {
		t.Error("a long list was searched")
	}
	if or := (&plan.Or{Args: []plan.Expr{&plan.And{Args: tests}, tests[0]}}); factor(or) != plan.Expr(or) {
		t.Error("a long branch was factored")
	}
	if got := len(infer(slices.Concat(equalities[1:], tests[:100]), columns)); got == 0 || got > maxCompared+len(columns) {
		t.Errorf("%d conditions were inferred", got)
	}
}
