package console

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

func TestResultsWithoutRowsCountTowardTheBudget(t *testing.T) {
	c := sqltest.New(t)
	console := Console{Reader: c, Line: cpu.New(1, cpu.RealRuntime()).Line(), Engine: sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: memory.New(16 << 20)})}
	text := "PREPARE p AS SELECT 1" + strings.Repeat(", 1", 199) + " WHERE false;" + strings.Repeat("EXECUTE p;", 1000)
	console.Query(t.Context(), Request{Checked: c.Catalog(), IsCurrent: true, Caller: auth.Identity{Name: sqltest.Admin}, Text: text}, func(result *Result) {
		if !strings.Contains(result.Error, "out of memory") {
			t.Errorf("%d results were kept, with the error %q", len(result.Earlier), result.Error)
		}
	})
}

func TestTheConsoleQuotesOnlyTheStartOfALongValue(t *testing.T) {
	c := sqltest.New(t)
	console := Console{Reader: c, Line: cpu.New(1, cpu.RealRuntime()).Line(), Engine: sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: memory.New(256 << 20)})}
	console.Query(t.Context(), Request{Checked: c.Catalog(), IsCurrent: true, Caller: auth.Identity{Name: sqltest.Admin}, Text: "SELECT repeat('a', 1000000)::int"}, func(result *Result) {
		if len(result.Error) > 20<<10 || !strings.HasSuffix(result.Error, "aaa... (22P02)") {
			t.Errorf("the error has %d bytes: %.80s", len(result.Error), result.Error)
		}
	})
}

// bubbleRuntime waits on the clock of a synctest bubble.
type bubbleRuntime struct{ cpu.Runtime }

func (bubbleRuntime) Yield()           {}
func (bubbleRuntime) Collecting() bool { return false }

func TestQueriesOverHTTPWaitInTheLineOfSQLAndAreRefusedWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The watcher of sessions ends a while after the last of them.
		defer time.Sleep(time.Minute)
		c, line := sqltest.New(t), cpu.New(1, bubbleRuntime{cpu.RealRuntime()}).Line()
		defer line.Dismiss()
		overloaded := func(backend.LateQueries) error { return sqlstate.Errorf(sqlstate.Overloaded, "overloaded") }
		console := Console{Reader: c, Line: line, Engine: sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AdmitLate: overloaded})}
		for _, test := range []struct {
			ahead      int
			text, want string
		}{{0, "TABLE equipment", ""}, {2000, "TABLE equipment", "overloaded (53000)"}, {2000, "INSERT INTO equipment VALUES ('p', 'l', 'd')", ""}} {
			for range test.ahead {
				line.Add([]*cpu.Job{{User: sqltest.Admin, Run: func() { time.Sleep(500 * time.Microsecond) }}}, false)
			}
			console.Query(t.Context(), Request{Checked: c.Catalog(), IsCurrent: true, Caller: auth.Identity{Name: sqltest.Admin}, Text: test.text}, func(result *Result) {
				if result.Error != test.want {
					t.Errorf("behind %d others, %s gave %q", test.ahead, test.text, result.Error)
				}
			})
		}
		synctest.Wait()
	})
}
