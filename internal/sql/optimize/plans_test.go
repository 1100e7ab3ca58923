package optimize_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

var update = flag.Bool("update", false, "rewrite testdata with the plans that are made now")

// TestPlans checks the plan and the answer of each query in testdata/plans.txt.
func TestPlans(t *testing.T) {
	const path = "testdata/plans.txt"
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	whole, cut := fleet(t, false), fleet(t, true)
	cases := strings.Split(strings.TrimSpace(string(data)), "\n\n")
	for i, text := range cases {
		query, want, _ := strings.Cut(text, "\n----")
		got := whole.Must("EXPLAIN " + query).String()
		cases[i] = query + "\n----\n" + got
		if !*update && got != strings.TrimPrefix(want, "\n") {
			t.Errorf("%s\nwant:%s", cases[i], want)
		}
		if len(whole.Must(query).Rows) == 0 {
			t.Errorf("%s\nreturns no rows", query)
		}
		checkAnswer(t, whole, query)
		checkAnswer(t, cut, query)
	}
	if *update {
		if err := os.WriteFile(path, []byte(strings.Join(cases, "\n\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBucketsOfAnEpochHoldAround1970(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(n / 4.0), n FROM generate_series(10, 29) d, generate_series(-40, 40) n ORDER BY d, n`)
	for _, bucket := range []string{"%s::bigint / 2 * 2", "round(%s / 3)", "(%s * 1000)::bigint / 1500", "floor(trunc(%s) / 3)", "%s::int - %[1]s::int %% 4"} {
		for _, where := range []string{"true", "ts >= to_timestamp(0)", "ts > to_timestamp(0.3) AND ts < to_timestamp(9)"} {
			query := func(epoch string) string {
				return "SELECT " + fmt.Sprintf(bucket, epoch) + ", count(*), min(value) FROM readings WHERE " + where + " GROUP BY 1 ORDER BY 1"
			}
			// No rule sees through the sum.
			if got, want := s.Must(query("extract(epoch FROM ts)")).String(), s.Must(query("(extract(epoch FROM ts) + 0)")).String(); got != want {
				t.Errorf("%s\ngot:\n%s\nwant:\n%s", query("epoch"), got, want)
			}
		}
	}
}
