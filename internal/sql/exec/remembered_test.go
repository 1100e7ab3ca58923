package exec_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func TestRememberedFragmentsAreBounded(t *testing.T) {
	for size, count := range map[int]int{1: exec.MaxFragments + 10, exec.MaxFragmentBytes / 8: 20, exec.MaxFragmentBytes: 2} {
		e := exec.NewExecutor()
		for i := range count {
			text := plan.Const{Type: types.Text, Value: types.NewText(fmt.Sprint(strings.Repeat("x", size), i))}
			fragments, bytes, err := e.Remember(plan.Fragment{Root: &plan.Values{Rows: [][]plan.Expr{{text}}}}.Encode())
			if err != nil || fragments > exec.MaxFragments || bytes > exec.MaxFragmentBytes {
				t.Fatalf("%d fragments of %d bytes in all: %v", fragments, bytes, err)
			}
		}
	}
}

func TestPlansOverOwnWritesAreBounded(t *testing.T) {
	const tables = 5
	c := sqltest.New(t)
	c.Session(t).Must(listOf(tables, "CREATE TABLE t# (id int PRIMARY KEY)", "; "))
	query, env := prepare(t, c, listOf(tables, "TABLE t#", " UNION ALL "))
	var ids []catalog.TableID
	for name, table := range c.Catalog().Tables {
		if len(name) == len("t0") {
			ids = append(ids, table.ID)
		}
	}
	for changed := range 1 << tables {
		env.Changes = map[catalog.TableID]exec.Changes{}
		for i, id := range ids {
			if changed>>i&1 != 0 {
				env.Changes[id] = exec.Changes{Added: [][]types.Value{{types.NewInt(1)}}}
			}
		}
		got := 0
		if err := query.Run(t.Context(), env, func(rows [][]types.Value) error { got += len(rows); return nil }); err != nil || got != len(env.Changes) {
			t.Fatalf("%d rows from %d changed tables: %v", got, len(env.Changes), err)
		}
	}
	if kept := query.Overlays(); kept != exec.MaxOverlays {
		t.Errorf("%d plans are kept", kept)
	}
}
