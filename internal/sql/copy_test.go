package sql_test

import (
	"io"
	"strconv"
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

func TestCopySavesTheReadingsAroundANameThatIsTooLong(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE v (plant text, line text, device text, sensor varchar(4), ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts))")
	var input strings.Builder
	for line := 1; line <= 3000; line++ {
		sensor, value := strconv.Itoa(line), "1"
		switch {
		case line == 2 || line == 1024 || line == 1700 || line == 3000:
			sensor = "toolong"
		case line > 10 && line <= 30:
			value = "x"
		}
		input.WriteString("p,l,d," + sensor + ",2024-01-01," + value + "\n")
	}
	s.Must("BEGIN")
	if _, err := s.Copy("COPY v FROM STDIN (FORMAT csv)", "p,l,d,s,2024-01-01,1\np,l,d,toolong,2024-01-01,1\n"); !sqlstate.Is(err, "22001") || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("in a block, the error is %v", err)
	}
	s.Must("COMMIT")
	_, err := s.Copy("COPY v FROM STDIN (FORMAT csv)", input.String())
	if !sqlstate.Is(err, "22001") || !strings.Contains(err.Error(), "2976 readings were saved, 0 rejected and 24 malformed; line 2:") {
		t.Errorf("the error is %v", err)
	}
	expect(t, s, "SELECT count(*) FROM v", "2976")
}

func TestCopyCountsTheLinesThatAStrayQuoteSwallows(t *testing.T) {
	const good, stray = "p,l,d,s,2024-01-01,1\n", "p,l,d,5\" pipe,2024-01-01,1\n"
	for _, c := range []struct{ input, want string }{
		{good + stray + good + good + good, "; 3 more lines were not saved"},
		{stray + good + strings.TrimSpace(good), "; 2 more lines were not saved"},
		{good + stray + good + "p,l,d,s,2024-01-01,\"1\n" + good, "; 2 more lines were not saved"},
		{strings.Repeat("bad\n", 20) + stray + good + good, "; 2 more lines were not saved"},
		{good + stray, "unterminated"},
	} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			_, err := sqltest.New(t).Session(t).Copy("COPY readings FROM STDIN (FORMAT csv)", strings.ReplaceAll(c.input, "\n", end))
			if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "more lines") != strings.Contains(c.want, "more lines") {
				t.Errorf("%q with lines that end in %q gave %v", c.input, end, err)
			}
		}
	}
}

func TestCopyCountsTheSwallowedLinesOfARowThatIsCheckedLater(t *testing.T) {
	const good, stray = "p,l,d,s,2024-01-01,1\n", "p,l,d,5\",2024-01-01,1\n"
	const tooLong, withNull = stray + good + good + stray, "p,l,d,\"\n\n\n\",2024-01-01,\n"
	for _, bad := range []string{tooLong, withNull} {
		for _, after := range []string{"", good, "p,l,d,\"a\nb\",2024-01-01,1\n", strings.Repeat(good, 1100)} {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE t (plant text, line text, device text, sensor varchar(8), ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts))")
			_, err := s.Copy("COPY t FROM STDIN (FORMAT csv)", good+bad+after)
			if err == nil || !strings.Contains(err.Error(), "; 3 more lines were not saved") {
				t.Errorf("%q before %.40q gave %v", bad, after, err)
			}
		}
	}
}

func TestACopiedTimeCanBeNow(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE times (ts timestamptz PRIMARY KEY, day date)")
	s.Must("BEGIN")
	if _, err := s.Copy("COPY times FROM STDIN", "now\tyesterday\n"); err != nil {
		t.Fatal(err)
	}
	expect(t, s, "SELECT count(*) FROM times WHERE ts = now() AND day = current_date - 1", "1")
}

func TestCSVQuotesATextThatStartsLikeAFile(t *testing.T) {
	got := sqltest.New(t).Session(t).Must("COPY (SELECT chr(65279) || 'a') TO STDOUT (FORMAT csv)").Copied.String()
	if want := "\"\ufeffa\"\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
