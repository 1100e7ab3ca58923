package sql

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/define"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// countPlans returns how many plans a run of statements needs.
func countPlans(t *testing.T, e *Engine, n int, text func(i int) string) int {
	c, err := NewCatalog()
	if err != nil {
		t.Fatal(err)
	}
	plans := map[*statement]bool{}
	for i := range n {
		var source parse.Statement
		source.Scan(text(i), 0)
		s, err := e.statement(nil, c, &source, nil)
		if err != nil {
			t.Fatalf("%s: %v", source.Text, err)
		}
		plans[s] = true
	}
	return len(plans)
}

func TestPastedLiteralsShareFewPlans(t *testing.T) {
	for format, most := range map[string]int{
		"SELECT max(value) FROM readings WHERE device = 'd%d' AND value > -1 AND ts > now() - interval '%[1]d s' /* %[1]d */": 1,
		"SELECT count(*) FILTER (WHERE ts > '2026-01-01 00:00:00.%dZ') FROM readings":                                         1,
		"UPDATE work_orders SET priority = %d, summary = 'n%[1]d' WHERE id = 7":                                               1,
		"SELECT 'd%d' AS metric, value + %[1]d, count(*) FROM readings GROUP BY 1, value + %[1]d HAVING count(*) > %[1]d":     maxVariants + 2,
	} {
		if got := countPlans(t, &Engine{}, 200, func(i int) string { return fmt.Sprintf(format, i) }); got > most {
			t.Errorf("%s needed %d plans, want at most %d", format, got, most)
		}
	}
}

func TestCacheIsBounded(t *testing.T) {
	e := &Engine{}
	countPlans(t, e, 1000, func(i int) string {
		return fmt.Sprintf("SELECT 1::numeric(%d)%s", i+1, strings.Repeat(" ", 10_000+i%16))
	})
	weight := 0
	for _, plans := range e.cache.shapes {
		for _, s := range plans.variants {
			weight += s.weight
		}
	}
	if weight != e.cache.weight || weight > maxCacheWeight || weight < maxCacheWeight/2 {
		t.Errorf("the cache holds %d, and counts %d", weight, e.cache.weight)
	}
}

func TestPlansOutlastChangesToOtherRelations(t *testing.T) {
	e := &Engine{}
	c, err := NewCatalog()
	if err != nil {
		t.Fatal(err)
	}
	planOf := func(text string) *statement {
		var source parse.Statement
		source.Scan(text, 0)
		s, err := e.statement(nil, c, &source, nil)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	change := func(text string) {
		tree, err := parse.One(text)
		c = c.Clone()
		if err == nil {
			c.Version++
			none := func(plan.Node) (types.Value, error) { return types.Null(), nil }
			_, err = (&define.Statement{Source: &parse.Statement{Text: text}, Tree: tree, Evaluate: none}).Apply(c)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	change("CREATE VIEW inner_view AS SELECT model FROM equipment")
	change("CREATE VIEW outer_view AS TABLE inner_view")
	texts := [...]string{"TABLE outer_view", "DELETE FROM work_orders"}
	for _, step := range []struct {
		text string
		kept [len(texts)]bool
	}{
		{"CREATE TABLE other (k int)", [...]bool{true, true}},
		{"CREATE USER guest PASSWORD 'x'", [...]bool{true, true}},
		{"CREATE OR REPLACE VIEW inner_view AS SELECT vendor AS model FROM equipment", [...]bool{false, true}},
		{"ALTER TABLE equipment ADD note text", [...]bool{false, true}},
		{"ALTER TABLE work_orders ADD note text", [...]bool{true, false}},
	} {
		before := plan.Map(texts[:], planOf)
		change(step.text)
		for i, text := range texts {
			if after := planOf(text); (after == before[i]) != step.kept[i] || planOf(text) != after {
				t.Errorf("after %s, keeping the plan of %s should be %v", step.text, text, step.kept[i])
			}
		}
	}
}
