package loads

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/record"
)

// The retention was 3 hours, and a change to 2 hours ended before the read.
func undone(known record.Outcome, rows string) func(*history.History) {
	return func(h *history.History) {
		s := &setting{sent: []int{3}, outcomes: []record.Outcome{record.Done}}
		s.change(2, func() record.Outcome { return known })
		checkUndo(h, "", mixtest.Table("", rows), s.watch()())
	}
}

// The transaction began at 1 s, and first answered 10 ms later.
func clocked(micros ...int64) func(*history.History) {
	return func(h *history.History) { checkInstants(h, "", micros, time.UnixMilli(1000), time.UnixMilli(1010)) }
}

func hurried(known record.Outcome, rows string) func(*history.History) {
	return func(h *history.History) {
		var l ledger
		l.outcomes.Store(int64(1), known)
		checkHasty(h, &l, mixtest.Table("", rows))
	}
}

func TestChecksOfTablesAndStatements(t *testing.T) {
	rolled := func(rows string) func(*history.History) {
		return func(h *history.History) { checkRollup(h, "", mixtest.Table("", rows), 2, 3) }
	}
	named := func(rows string) func(*history.History) {
		return func(h *history.History) { checkNames(h, "", mixtest.Table("", rows), 5) }
	}
	renamed := func(totals [4][2]int64) func(*history.History) {
		return func(h *history.History) { checkRenamed(h, "", totals, 2, 3) }
	}
	copied := func(known record.Outcome, exists bool, rows int) func(*history.History) {
		return func(h *history.History) { checkCopy(h, "", known, exists, rows) }
	}
	denied := func(err error) func(*history.History) {
		return func(h *history.History) { h.CheckCode("ingest", "", err, "42501") }
	}
	stopped := func(ended bool) func(*history.History) {
		return func(h *history.History) { checkStops(h, []stop{{ended: ended}}) }
	}
	for _, c := range []struct {
		name, want string
		judge      func(*history.History)
	}{
		{"hidden at once", "", undone(record.Done, "12 18, 12 18")},
		{"retention in doubt", "", undone(record.Unknown, "18 36, 18 36")},
		{"not hidden", "undo", undone(record.Done, "18 36, 18 36")},
		{"texts not hidden", "undo", undone(record.Done, "12 18, 18 36")},
		{"hidden by a rollback", "undo", undone(record.Refused, "12 18, 12 18")},
		{"not brought back", "undo", undone(record.Done, "6 6, 6 6")},

		{"buckets outlast readings", "", rolled("12 18, 18 36")},
		{"buckets lost", "rollup-life", rolled("12 18, 12 18")},
		{"buckets doubled", "rollup-life", rolled("12 18, 24 54")},

		{"one name", "", named("6, 6, 6, 6")},
		{"companion left behind", "rename", named("6, 6, 5, 6")},
		{"former name", "rename", named("4, 4, 4, 4")},
		{"post to a former name kept", "", func(h *history.History) { h.CheckDeferred("", 503) }},
		{"post to a former name dropped", "undocumented", func(h *history.History) { h.CheckDeferred("", 400) }},
		{"all follow", "", renamed([4][2]int64{{2, 3}, {2, 3}, {2, 3}, {3, 6}})},
		{"roll-up lags", "rename", renamed([4][2]int64{{3, 6}, {3, 6}, {2, 3}, {3, 6}})},
		{"rejected readings lost", "rename", renamed([4][2]int64{{2, 3}, {2, 3}, {2, 3}, {}})},

		{"whole copy", "", copied(record.Done, true, copiedRows)},
		{"copy under way", "", copied(record.Unknown, false, 0)},
		{"table before its rows", "copy", copied(record.Unknown, true, 0)},
		{"copy lost", "copy", copied(record.Done, false, 0)},
		{"refused copy", "copy", copied(record.Refused, true, copiedRows)},

		{"one time", "", clocked(1_050_000, 1_050_000)},
		{"two times", "now-fixed", clocked(1_000_000, 1_000_001)},
		{"ahead", "now-off", clocked(1_111_000)},
		{"behind", "now-off", clocked(899_000)},

		{"denied", "", denied(&pgconn.PgError{Code: "42501"})},
		{"allowed", "ingest", denied(nil)},

		{"ended", "", stopped(true)},
		{"still running", "unstopped", stopped(false)},
		{"in time", "", hurried(record.Done, "1 3")},
		{"saved after a timeout", "ghost", hurried(record.Refused, "1 3")},
		{"cut in two", "torn", hurried(record.Unknown, "1 2")},
	} {
		h := &history.History{}
		c.judge(h)
		var got []string
		for _, v := range h.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("%s: want %q, got %v", c.name, c.want, h.Violations())
		}
	}
}
