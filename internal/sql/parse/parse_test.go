package parse

import (
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func scanAll(text string) (statements []Statement) {
	for from := 0; ; {
		var s Statement
		next, found := s.Scan(text, from)
		if !found {
			return statements
		}
		statements, from = append(statements, s), next
	}
}

func TestScan(t *testing.T) {
	for text, want := range map[string][]string{
		"":                                   nil,
		" ; -- ping":                         nil,
		"select 1; /* a /* ; */ */ select 2": {"select ? | i 1", "select ? | i 2"},
		"select 'a;''b', a1, \"x;1\", $1":    {`select ?, a1, "x;1", $1 | s a;'b`},
		`select E'\';', e1'\'`:               {`select E?, e1? | o '\';' | s \`},
		"select $q$;$$ $q$, a$b$c":           {"select ?, a$b$c | o $q$;$$ $q$"},
		"select 'a' -- c\n 'b' /* x */":      {"select ? /**/ | o 'a' -- c\n 'b'"},
		"values (-1, 3000000000, .5e-3)":     {"values (?, ?, ?) | i -1 | l 3000000000 | n .5e-3"},
		"select a -1, (-2::int), 0x1F":       {"select a -?, (-?::int), ? | i 1 | i 2 | o 0x1F"},
		"select a = -2147483648 or a !=-1":   {"select a = ? or a !=-? | i -2147483648 | i 1"},
	} {
		var got []string
		for _, s := range scanAll(text) {
			line := s.Redacted()
			for _, literal := range s.Literals {
				line += " | " + string(literal.Kind) + " " + literal.Value()
			}
			got = append(got, line)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q:\n got %q\nwant %q", text, got, want)
		}
	}
}

// chains are the ways to make a tree deep: a prefix, a repeated opening, a
// middle and a repeated closing.
var chains = [][4]string{
	{"select 1", "+1", "", ""},
	{"select ", "- ", "a", ""},
	{"select ", "not ", "a", ""},
	{"select 1", "::int", "", ""},
	{"select a", " isnull", "", ""},
	{"select ", "f(1,", "1", ")"},
	{"select ", "(select ", "1", ")"},
	{"select array", "[", "1", "]"},
	{"select ", "case when a then ", "1", " end"},
	{"select 1,1", " union select 1,1", "", ""},
	{"select from a", " join a using (a,b)", "", ""},
	{"", "with a as (select 1), b as (", "select 1", ") select 1"},
}

func TestDeepStatementsAreRefused(t *testing.T) {
	for _, chain := range chains {
		for _, n := range []int{300, MaxChainTokens/2 - 2, 30000} {
			text := chain[0] + strings.Repeat(chain[1], n) + chain[2] + strings.Repeat(chain[3], n)
			_, err := One(text)
			refused := sqlstate.Is(err, sqlstate.PastLimit)
			if err != nil && !refused || n == 300 && refused || n == 30000 && !refused {
				t.Errorf("%q repeated %d times: %v", chain[1], n, err)
			}
		}
	}
}

func TestRunsOfOperatorsAreRefused(t *testing.T) {
	for _, run := range []string{"++", "/*", "+/**/"} {
		run = strings.Repeat(run, 40000)
		if _, err := scanAll("select 1" + run)[0].Parse(); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%.10s: %v", run, err)
		}
		if _, err := scanAll("select '" + run + "'")[0].Parse(); err != nil {
			t.Errorf("%.10s in a string: %v", run, err)
		}
	}
}

func TestLongListsAreAccepted(t *testing.T) {
	text := "insert into t values (0, 'a')" + strings.Repeat(", (1, 'b')", 20000)
	if _, err := scanAll(text)[0].Parse(); err != nil {
		t.Fatal(err)
	}
}

func TestSyntaxErrorPosition(t *testing.T) {
	_, err := One("select 'é' from from")
	if got := sqlstate.From(err); got.Code != "42601" || got.Position != 17 {
		t.Fatalf("got %+v", got)
	}
}

// FuzzScan checks that Scan agrees with PostgreSQL's lexer on where statements
// end, and that changing a literal's value changes no other token.
func FuzzScan(f *testing.F) {
	for _, seed := range []string{
		"select 'a''b', E'\\'', $a$;$a$; select -1, (-1.5e3) -- c\n", "select 'a'\n'b' /* ; */; x1$'1'", "u&'a' b'1' 1..2 1_0.5",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if types.CheckString(text) != nil {
			return
		}
		for _, s := range scanAll(text) {
			if _, err := s.Parse(); err != nil {
				return
			}
			original := tokenKinds(t, s.Text)
			if slices.Contains(original, ';') {
				t.Fatalf("%q holds two statements", s.Text)
			}
			for _, literal := range s.Literals {
				if literal.Kind != String {
					continue
				}
				changed := s.Text[:literal.Start] + "'01'" + s.Text[literal.Start+len(literal.Source):]
				if got := tokenKinds(t, changed); !slices.Equal(got, original) {
					t.Fatalf("%q and %q have one shape but other tokens", s.Text, changed)
				}
			}
		}
	})
}

// FuzzParse checks that no repetition of fragments can overflow the parser's stack.
func FuzzParse(f *testing.F) {
	for _, chain := range chains {
		f.Add(chain[0], chain[1], chain[2], chain[3], uint16(40000))
	}
	f.Fuzz(func(t *testing.T, prefix, opening, middle, closing string, n uint16) {
		if len(opening)+len(closing) > 20 {
			return
		}
		text := prefix + strings.Repeat(opening, int(n)) + middle + strings.Repeat(closing, int(n))
		if tree, err := One(text); (tree == nil) == (err == nil) {
			t.Fatalf("got %v and %v", tree, err)
		}
	})
}

func tokenKinds(t *testing.T, text string) (kinds []pg.Token) {
	scanned, err := pg.Scan(text)
	if err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	for _, token := range scanned.Tokens {
		kinds = append(kinds, token.Token)
	}
	return kinds
}

const dashboardQuery = `SELECT r.sensor, e.model, count(*) AS n, avg(r.value) AS mean, max(r.value) AS peak,
       (SELECT count(*) FROM work_orders w
        WHERE w.plant = 'p01' AND w.line = 'l3' AND w.device = 'd0042' AND w.status = 'open') AS open_orders
FROM readings r JOIN equipment e USING (plant, line, device)
WHERE r.plant = 'p01' AND r.line = 'l3' AND r.device = 'd0042'
  AND r.ts BETWEEN '2026-01-05T10:00:00.123Z' AND '2026-01-05T10:10:00.123Z'
GROUP BY r.sensor, e.model ORDER BY r.sensor`

func BenchmarkScan(b *testing.B) {
	var s Statement
	for b.Loop() {
		s.Scan(dashboardQuery, 0)
	}
}

func BenchmarkParse(b *testing.B) {
	s := scanAll(dashboardQuery)[0]
	for b.Loop() {
		if _, err := s.Parse(); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkNormalize(b *testing.B) {
	for b.Loop() {
		if _, err := pg.Normalize(dashboardQuery); err != nil {
			b.Fatal(err)
		}
	}
}

func TestRows(t *testing.T) {
	rows := strings.Repeat("(1, 'a'), ", minRowLiterals) + "/* c */ (f(-2, 3), \"b)\")"
	for text, want := range map[string]string{
		`insert into "values" (a, b) VALUES` + rows + " returning 4": `insert into "values" (a, b) VALUES /**/ (f(-2, 3), "b)") returning 4`,
		"insert into t values " + rows + " limit 1":                  "",
		"insert into t values " + rows + ", (1)":                     "",
		"insert into t values " + rows + ", (1, $1)":                 "",
		"insert into t values " + rows + ", (1, 2":                   "",
		"insert into t select 1, 2 union values " + rows:             "",
		"with w as (select) insert into t values " + rows:            "",
	} {
		got := ""
		if split := scanAll(text)[0].Rows(); split != nil {
			var last Statement
			split.Select(split.Len()-1, &last)
			got = last.Rebuilt().Text
		}
		if got != want {
			t.Errorf("%s\n got %q\nwant %q", text, got, want)
		}
	}
}
