package optimize_test

import (
	"flag"
	"os"
	"strings"
	"testing"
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
