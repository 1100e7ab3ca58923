package console

import (
	"strings"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
)

func TestResultsWithoutRowsCountTowardTheBudget(t *testing.T) {
	c := sqltest.New(t)
	console := Console{Engine: sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: memory.New(16 << 20)})}
	text := "PREPARE p AS SELECT 1" + strings.Repeat(", 1", 199) + " WHERE false;" + strings.Repeat("EXECUTE p;", 1000)
	console.Query(t.Context(), c.Catalog(), true, auth.Identity{Name: sqltest.Admin}, text, func(result *Result) {
		if !strings.Contains(result.Error, "out of memory") {
			t.Errorf("%d results were kept, with the error %q", len(result.Earlier), result.Error)
		}
	})
}

func TestTheConsoleQuotesOnlyTheStartOfALongValue(t *testing.T) {
	c := sqltest.New(t)
	console := Console{Engine: sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: memory.New(256 << 20)})}
	console.Query(t.Context(), c.Catalog(), true, auth.Identity{Name: sqltest.Admin}, "SELECT repeat('a', 1000000)::int", func(result *Result) {
		if len(result.Error) > 20<<10 || !strings.HasSuffix(result.Error, "aaa... (22P02)") {
			t.Errorf("the error has %d bytes: %.80s", len(result.Error), result.Error)
		}
	})
}
