package difftest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

type patternMaker struct{ *rand.Rand }

func (m patternMaker) one(choices ...string) string { return choices[m.IntN(len(choices))] }

func (m patternMaker) pattern(depth int) (pattern string) {
	for range m.IntN(4) + depth/2 {
		switch n := m.IntN(20); {
		case n == 0:
			pattern += m.one("^", "$", `\y`, `\Y`, `\A`, `\Z`)
			continue
		case n < 9 && depth > 0:
			pattern += m.one("(", "(", "(?:") + m.pattern(depth-1) + ")"
		default:
			pattern += m.one("a", "a", "b", "b", "c", "ab", ".", ".", "[ab]", "[^a]", "[(|)b]", "é", `\s`, `\(`, `\w`, `[^\W_]`, "[[:upper:]]")
		}
		if m.IntN(2) == 0 {
			pattern += m.one("*", "*", "+", "+", "?", "?", "{2}", "{1}", "{0}", "{1,1}", "{2,2}", "{0,2}", "{1,3}", "{2,}") + m.one("", "", "?")
		}
	}
	if m.IntN(4) == 0 {
		pattern += "|" + m.pattern(depth)
	}
	return pattern
}

func (m patternMaker) query() string {
	pattern := m.one("", "", "", "", "", "(?i)", "(?n)", "(?m)") + m.pattern(1+m.IntN(3))
	flags := m.one("g", "g", "g", "gi", "gn", "gw")
	var texts []string
	for range 6 {
		text := ""
		for range m.IntN(10) {
			text += m.one("a", "a", "a", "b", "b", "c", "A", "é", "É", "°", " ", `\n`)
		}
		texts = append(texts, "(E'"+text+"')")
	}
	return fmt.Sprintf(`SELECT replace(string_agg(regexp_replace(s, '%s', '<\&:\1,\2,\3>', '%s') || ARRAY(SELECT m::text FROM regexp_matches(s, '%[1]s', '%[2]s') m)::text, ';'), E'\n', '/')
		FROM (VALUES %s) t (s)`, pattern, flags, strings.Join(texts, ", "))
}

func TestRandomPatternsCaptureAsInPostgres(t *testing.T) {
	if !*live {
		t.Skip("needs -postgres")
	}
	postgres, shoal := connect(t, startPostgres(t)), sqltest.New(t).Session(t)
	maker, wrong := patternMaker{rand.New(rand.NewPCG(*seed, 0))}, 0
	for range *count / 4 {
		text := maker.query()
		want := postgres.ExecParams(t.Context(), text, nil, nil, nil, nil).Read()
		if want.Err != nil {
			t.Logf("%s\nPostgreSQL: %v", text, want.Err)
			continue
		}
		if got, err := shoal.Run(text); err != nil || strings.TrimSuffix(got.String(), "\n") != string(want.Rows[0][0]) {
			t.Errorf("%s\n got %s (%v)\nwant %s", text, got, err, want.Rows[0][0])
			if wrong++; wrong == *shown {
				return
			}
		}
	}
}
