package loads

import (
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// Transactions 1 and 2 were acknowledged.
func TestARelayedCommitMustBeWholeAndFresh(t *testing.T) {
	team := func(first, others string) (rows [][]string) {
		for i := range spread {
			rows = append(rows, append(mixtest.Table("", []string{first, others}[min(i, 1)])[0], fleet.Cells(i)...))
		}
		return rows
	}
	for _, c := range []struct {
		name, want string
		rows       [][]string
	}{
		{"whole", "", team("2 3 2 3", "2 3 2 3")},
		{"one range lacks it", "torn", team("1 1 2 3", "2 3 2 3")},
		{"applied twice", "torn", team("3 5 2 3", "3 5 2 3")},
		{"a row is missing", "torn", team("2 3 2 3", "2 3 2 3")[1:]},
		{"old", "stale", team("1 1 1 1", "1 1 1 1")},
	} {
		var h history.History
		checkTeam(&h, "", c.rows, 2)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}

func TestACommitCountsAsRelayedOnlyIfItsNodeAskedNoReplica(t *testing.T) {
	before := []float64{5, 5}
	if !onlyForwarded(before, []float64{9, 5}) || onlyForwarded(before, []float64{9, 6}) || onlyForwarded(before, before) || onlyForwarded(before, nil) {
		t.Error("the counts were misjudged")
	}
}
