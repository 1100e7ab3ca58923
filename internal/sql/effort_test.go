package sql_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
)

// shortLived is canceled once it has been asked so often whether it is.
type shortLived struct {
	context.Context
	looks atomic.Int64
}

func (c *shortLived) Err() error {
	if c.looks.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

// nested puts text in the place of each @ in a form, again and again.
func nested(text, form string, depth int) string {
	for range depth {
		text = strings.ReplaceAll(form, "@", text)
	}
	return text
}

func TestLongWorkLooksAtItsContext(t *testing.T) {
	tier.Long(t)
	const large = "(SELECT repeat('x', 100000) x OFFSET 0) s, generate_series(1, 500) g"
	doubling := "WITH c0 AS (SELECT 1" + strings.Repeat(" + id", 500) + " x FROM work_orders)"
	for i := range 6 {
		doubling += fmt.Sprintf(", c%d AS (TABLE c%d UNION ALL TABLE c%[2]d)", i+1, i)
	}
	c := sqltest.New(t)
	for name, text := range map[string]string{
		"planning":          "EXPLAIN " + doubling + " TABLE c6",
		"many matches":      "SELECT regexp_count(repeat('a', 2500), 'a*b|a')",
		"one search":        "SELECT repeat('a', 30000) ~ '(.{255}){3}b'",
		"dividing a match":  "SELECT regexp_match(repeat('a', 2000), '(a*b|a)*')",
		"last repetition":   "SELECT regexp_match(repeat('a', 2000), '^(a|a.*b)*$')",
		"LIKE":              "SELECT repeat('a', 30000) LIKE '%' || repeat('a', 1000) || 'b'",
		"SIMILAR":           "SELECT substring(repeat('a', 3000) || 'b' SIMILAR '%#\"b#\"' ESCAPE '#')",
		"a replacement":     `SELECT regexp_replace(repeat('a', 1000), '(b?)', repeat('\1', 10000), 'g')`,
		"numerics":          "SELECT count(sqrt(g * 1e2000)) FROM generate_series(1, 500) g",
		"sums of numerics":  "SELECT var_pop(x) FROM (SELECT 1e2000 x OFFSET 0) s, generate_series(1, 500)",
		"long arguments":    "SELECT count(md5(CASE WHEN g > 0 THEN x END)) FROM " + large,
		"a loop of vectors": "SELECT sum(length(CASE WHEN g > 0 THEN x END)) FROM " + large,
		"ALL":               "SELECT count(*) FROM generate_series(1, 500) g WHERE -g <> ALL (ARRAY(SELECT generate_series(1, 2000)))",
	} {
		ctx, s := &shortLived{Context: t.Context()}, c.Session(t)
		ctx.looks.Store(150)
		if err := s.Session.Run(ctx, text, &sqltest.Sink{}); err == nil || sqlstate.From(err).Code != sqlstate.Canceled {
			t.Errorf("%s: %v", name, err)
		}
		// The failure must not stay with the plan.
		s.Must(text)
	}
}

func TestNestingDoesNotDoubleTheWork(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO work_orders SELECT 'p', 'l', 'd', g, 's', g - 2, now() FROM generate_series(1, 4) g")
	for text, want := range map[string]string{
		"SELECT count(*) FROM work_orders WHERE " + nested("id > 1", "(@) IN (id > 2, id > 3)", 60):                                                         "3",
		"SELECT count(*) FROM work_orders WHERE " + nested("id > 1", "(id > 0) IN (@, id > 3)", 60):                                                         "3",
		"SELECT count(*) FROM (" + nested("SELECT priority::float8 AS x FROM work_orders", "SELECT DISTINCT x + x AS x FROM (@) t", 60) + ") t WHERE x > 0": "2",
	} {
		if got := s.Must(text).String(); strings.TrimSpace(got) != want {
			t.Errorf("%.80s gives %s, want %s", text, got, want)
		}
	}
}

func TestWhatCannotBeInterruptedIsRefused(t *testing.T) {
	exponents := "1e100000" + strings.Repeat(", 1e100000", 99)
	s := sqltest.New(t).Session(t)
	for _, text := range []string{
		"SELECT 'a' ~ repeat('a', 300000)",
		"SELECT 'a' ~ repeat('a{255}', 3000)",
		"SELECT 'a' ~ repeat('(a)', 3000)",
		"SELECT 'a' ~* repeat('[b-\U0001e942]', 100)",
		"SELECT count(*) FROM (SELECT repeat('x', 3000000) x OFFSET 0) s, generate_series(1, 1000) g GROUP BY CASE WHEN g > 0 THEN x END",
		"SELECT regexp_match('a', repeat('(', 3) || 'a' || repeat(')+', 2) || repeat('((b{250})+)+', 600) || ')')",
		"SELECT parse_ident(repeat('a.', 40000) || 'a')",
		"SELECT (repeat('a.', 40000) || 'a')::regclass",
		"SELECT pg_get_serial_sequence(repeat('a.', 40000) || 'a', 'id')",
		"SELECT to_char(1, repeat('9', 2000))",
		"SELECT ('{" + exponents + "}'::numeric[])[1] > 0",
		"SELECT 1 WHERE 1.5 IN (" + exponents + ")",
		"SELECT array_agg('a'::text)::char(1000000)[] IS NULL FROM generate_series(1, 40)",
		"SELECT array_agg(1e-16000)::text IS NULL FROM generate_series(1, 9000)",
	} {
		if _, err := s.Run(text); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%.80s: %v", text, err)
		}
	}
	// A dashboard's choice among many devices is far within the limits.
	s.Must("SELECT 'press-7' ~ ('^(' || string_agg('press-' || g, '|') || ')$') FROM generate_series(1, 10000) g")
}

func TestAMalformedLongInsertStopsItsWholeMessage(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE notes (id int PRIMARY KEY)")
	_, err := s.Run("INSERT INTO notes VALUES (1); COMMIT; INSERT INTO notes VALUES " + strings.Repeat("(2), ", 30) + "(3 +)")
	if !sqlstate.Is(err, pgerrcode.SyntaxError) || len(s.Must("TABLE notes").Rows) > 0 {
		t.Errorf("%v, with the rows %s", err, s.Must("TABLE notes"))
	}
}

func TestTimeoutCoversAStatementThatIsOnlyPrepared(t *testing.T) {
	// Binding this ends only at the limit of a plan's size.
	text := "WITH c0 AS (SELECT id FROM work_orders)"
	for i := range 40 {
		text += fmt.Sprintf(", c%d AS (TABLE c%d UNION ALL TABLE c%[2]d)", i+1, i)
	}
	s := sqltest.New(t).Session(t)
	s.Must("SET statement_timeout = 1")
	// On a crowded machine, the limit can come before the timer has had a core.
	var err error
	for range 100 {
		if _, err = s.Prepare(t.Context(), "", text+" TABLE c40", nil); !sqlstate.Is(err, sqlstate.PastLimit) {
			break
		}
	}
	if !sqlstate.Is(err, sqlstate.Canceled) || !strings.Contains(err.Error(), "timeout") {
		t.Error(err)
	}
}

func TestCollatingElementsAreRefusedAndNotMisread(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, pattern := range []string{"[[.-.]]", "[b[=a=]]"} {
		_, err := s.Run("SELECT 'a-' ~ '" + pattern + "'")
		expectCode(t, err, pgerrcode.FeatureNotSupported)
	}
	expect(t, s, `SELECT '.' ~ '[\[.]', '=' ~ '[=[]', 'a.' ~ '[[:alpha:]][.]'`, "t|t|t")
}

func TestGroupsThatAreRepeatedLazilyMatchAsInPostgres(t *testing.T) {
	expect(t, sqltest.New(t).Session(t), "SELECT regexp_match('ababc', '(ab)*?c'), 'bb' ~ '(a|b)*?', regexp_replace('abc', '(?:a|b)*?c$', 'x')", "{ab}|t|x")
}
