package sql

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/parse"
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
		s, err := e.statement(c, &source, nil)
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
