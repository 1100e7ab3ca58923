package optimize_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

// BenchmarkLongStatements plans statements in which one list is long.
func BenchmarkLongStatements(b *testing.B) {
	list := func(n int, format, separator string) string {
		items := make([]string, n)
		for i := range items {
			items[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(items, separator)
	}
	for name, query := range map[string]string{
		"in":         "SELECT avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'p' AND line = 'l' AND device IN (" + list(4000, "'d%d'", ",") + ")",
		"or":         "SELECT avg(value) FROM readings WHERE " + list(600, "plant = 'p' AND device = 'd%d'", " OR "),
		"and":        "SELECT avg(value) FROM readings JOIN equipment USING (plant, line, device) WHERE " + list(1000, "device > 'd%d'", " AND "),
		"aggregates": "SELECT " + list(800, "avg(value + %d)", ",") + " FROM readings",
		"sum":        "SELECT " + list(900, "value * %d", "+") + " FROM readings",
		"joins":      "SELECT count(*) FROM readings " + list(60, "JOIN equipment e%d USING (plant, line, device)", " ") + " WHERE plant = 'p'",
		"outer":      "SELECT count(*) FROM readings " + list(60, "LEFT JOIN equipment e%d USING (plant, line, device)", " ") + " WHERE plant = 'p'",
		"unions":     list(300, "SELECT max(value) FROM readings WHERE sensor = 's%d'", " UNION "),
		"subqueries": "SELECT " + list(100, "(SELECT max(value) FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 's%d')", ",") + " FROM equipment e",
		"nested":     "SELECT device FROM equipment e0 WHERE " + list(9, "1 < (SELECT count(*) FROM equipment e%[1]d1 JOIN work_orders USING (plant, line, device) WHERE e0.model = e%[1]d1.model", " AND ") + strings.Repeat(")", 9),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sqltest.New(b).Session(b).Must(query)
			}
		})
	}
}
