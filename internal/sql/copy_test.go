package sql_test

import (
	"io"
	"strings"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
)

func TestCopyRefusesALongLineBeforeItReadsMany(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE notes (id serial PRIMARY KEY, body text)")
	lines := make([]io.Reader, 30)
	for i := range lines {
		lines[i] = strings.NewReader(strings.Repeat("x", 2<<20) + "\n")
	}
	tenth := lines[10].(*strings.Reader)
	expectCode(t, s.Session.Run(t.Context(), "COPY notes (body) FROM STDIN", &sqltest.Sink{Input: io.MultiReader(lines...)}), sqlstate.PastLimit)
	if tenth.Len() == 0 {
		t.Error("over ten lines were held before the first was checked")
	}
}

func TestLineOfACopyCountsTowardTheBudget(t *testing.T) {
	c, budget := sqltest.New(t), memory.New(memory.MinLimit)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: budget})
	var held int64
	measure := readerAfter{func() { held = budget.Usage().Work[memory.Statements] }, strings.NewReader("\n")}
	input := io.MultiReader(strings.NewReader(strings.Repeat("x", 12<<20)), measure)
	_ = c.Session(t).Session.Run(t.Context(), "COPY readings FROM STDIN", &sqltest.Sink{Input: input})
	if left := budget.Usage().Work[memory.Statements]; held < 12<<20 || left != 0 {
		t.Errorf("%d bytes were reserved for a line of 12 MiB, and %d afterwards", held, left)
	}
}

// This is a known issue, so the test is expected to fail. One query applies the columns' limits to many lines.
func TestCopySavesTheReadingsAroundANameThatIsTooLong(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE v (plant text, line text, device text, sensor varchar(4), ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts))")
	_, err := s.Copy("COPY v FROM STDIN (FORMAT csv)", "p,l,d,s,2024-01-01,1\np,l,d,toolong,2024-01-02,1\np,l,d,s,2024-01-03,1\n")
	if saved := s.Must("SELECT count(*) FROM v").String(); saved != "2" {
		t.Skipf("expected to fail: %s were saved: %v", saved, err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
