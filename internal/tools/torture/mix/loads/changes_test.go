package loads

import (
	"testing"
	"time"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestAFeedThatDiffersFromItsTableIsCaught(t *testing.T) {
	const start, moved = "p1 1 a 5,p1 1 b -5,p1 0 / 0,table 1 a 5,table 1 b -5", "table 1 a 7,table 1 b -7"
	const commit = "p2 -1 a 5,p2 -1 b -5,p2 1 a 7,p2 1 b -7,"
	for name, c := range map[string]struct {
		replies []string
		want    string
	}{
		"sound":    {[]string{commit + moved, "!58000", "p3 0 / 0," + moved}, ""},
		"missed":   {[]string{"p2 0 / 0," + moved}, "feed"},
		"repeated": {[]string{commit + moved, commit + moved}, "feed-order"},
		"again":    {[]string{commit + moved, "p3 -1 a 5,p3 -1 b -5,p3 1 a 7,p3 1 b -7," + moved}, "feed"},
		"torn":     {[]string{"p2 -1 a 5,p2 1 a 7,p3 -1 b -5,p3 1 b -7," + moved}, "feed-torn"},
		"ghost":    {[]string{commit + "table 1 a 5,table 1 b -5"}, "feed"},
		"ended":    {[]string{"!72000"}, "feed-ended"},
		"back":     {[]string{"p0 0 / 0,table 1 a 5,table 1 b -5"}, "feed-order"},
	} {
		s := mixtest.NewStandIn(t)
		s.On("shoal.changes", append([]string{start}, c.replies...)...)
		s.Steps(newChanges(s.Run), 1, 1+len(c.replies))
		mixtest.Expect(&s.History, t, name, c.want)
	}
}

func TestAPositionMayEndOnlyByTheRebootsThatCanPutItInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		forgetfulUntil history.Instant
		message, want  string
	}{
		"during reboots":        {history.Never, inDoubt, ""},
		"with no reboots":       {0, inDoubt, "feed-ended"},
		"given after they end":  {1, inDoubt, "feed-ended"},
		"for some other reason": {history.Never, "the snapshot was lost when most of a range's nodes restarted", "feed-ended"},
	} {
		s := mixtest.NewStandIn(t)
		s.ForgetfulUntil.Store(int64(c.forgetfulUntil))
		s.On("shoal.changes", "p1 0 / 0", "!72000 "+c.message)
		s.Steps(newChanges(s.Run), 1, 2)
		mixtest.Expect(&s.History, t, name, c.want)
	}
}

func TestAViewThatNeverCatchesUpIsCaught(t *testing.T) {
	for behind, want := range map[string]string{"0": "", "3": "view"} {
		s := mixtest.NewStandIn(t)
		s.On("refreshed_views", "2", "0")
		s.On("AS behind", "5", behind)
		if err := awaitViews(t.Context(), s.Run, s.Nodes[0], 0); err != nil {
			t.Fatal(err)
		}
		mixtest.Expect(&s.History, t, behind, want)
	}
}

func TestOnlyAFaultMayLeaveAViewStale(t *testing.T) {
	outage := &history.Fault{Kind: "majority", Start: 10 * time.Second, End: 20 * time.Second}
	for name, c := range map[string]struct {
		ofView bool
		at     history.Instant
		want   string
	}{
		"during it":  {true, 18 * time.Second, ""},
		"just after": {true, 21 * time.Second, ""},
		"long after": {true, 30 * time.Second, "view"},
		"before it":  {true, 5 * time.Second, "view"},
		"a table":    {false, 18 * time.Second, "view"},
	} {
		h := &history.History{Faults: []*history.Fault{outage}}
		(&replay{ofView: c.ofView, staleAt: []history.Instant{c.at}}).judgeStale(h)
		mixtest.Expect(h, t, name, c.want)
	}
}
