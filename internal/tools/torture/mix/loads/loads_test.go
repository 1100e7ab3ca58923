package loads

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// Each load runs against a stand-in, with one reply that the case chooses.
func TestALoadFailsOnAWrongReplyAndOnlyThen(t *testing.T) {
	type reply struct{ name, text, want string }
	read := func(text string) func(*mixtest.StandIn, *traffic.Work, string) {
		return func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On(text, reply)
			s.Steps(w, 0, 1)
			s.Audited(w)
		}
	}
	// A third transaction is refused.
	twoTurns := func(s *mixtest.StandIn, w *traffic.Work, reply string) {
		s.On("pg_try", "t")
		s.On("count(*)", "0")
		s.On("COMMIT", "", "", "!40001")
		s.On("SELECT id", reply)
		s.Steps(w, 0, 3)
		s.Audited(w)
	}
	for _, c := range []struct {
		load    string
		play    func(s *mixtest.StandIn, w *traffic.Work, reply string)
		replies []reply
	}{
		{"rekey", read("SELECT"), []reply{
			{"each row once", "0 a, 1 a, 2 a, 3 a, 4 a, 5 b", ""},
			{"under both keys", "0 a, 1 a, 2 a, 3 a, 4 a, 5 a, 5 b", "rekey"},
			{"under neither", "0 a, 1 a, 2 a, 3 a, 4 a", "rekey"}}},
		{"upsert", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("INSERT", "one, two")
			s.On("min(n)", "0 0")
			s.On("SELECT owner", reply)
			s.Steps(w, 1, 1)
			s.Audited(w)
		}, []reply{{"a whole claim", "1 2", ""}, {"half a claim", "1 1", "claim"}, {"no claim", "", "lost"}}},
		{"serials", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("INSERT", "5", reply); s.Steps(w, 0, 2) },
			[]reply{{"higher", "9", ""}, {"the same", "5", "serial"}, {"lower", "4", "serial"}}},
		{"scripts", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("SELECT", reply); s.Steps(w, 1, 1) },
			[]reply{{"whole", "1 7, 2 15", ""}, {"some rows", "1 3", "script"}, {"only the reading", "1 8", "script"}}},
		{"access", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("INSERT", "", reply, "")
			s.On("SELECT", "", "!28000")
			s.Steps(w, 0, 1)
		}, []reply{{"a revoked right is gone", "!42501", ""}, {"a revoked right holds", "", "access"}}},
		{"access", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("create_token", "secret")
			s.OnPost(http.StatusNoContent, int(fleet.Number(reply)))
			s.Steps(w, 1, 1)
		}, []reply{{"a dropped token is refused", "401", ""}, {"a dropped token works", "204", "access"}}},
		{"grants", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("SELECT id", "", "!42501", "", reply, "!53000")
			s.Steps(w, 0, 1)
		}, []reply{{"a revoked grant is gone", "!42501", ""}, {"a revoked grant holds", "", "grants"}}},
		{"grants", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.OnPost(http.StatusNoContent, int(fleet.Number(reply)), http.StatusNoContent)
			s.Steps(w, 1, 2)
		}, []reply{{"a former bucket is refused", "503", ""}, {"a former bucket is taken", "204", "buckets"}}},
		{"late", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("SELECT sensor", reply, "")
			s.Audited(w)
		},
			[]reply{{"nothing yet", "", ""}, {"a reading that was never sent", "s0000 0 1", "late"}}},
		{"late", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("storedroll", reply); s.Audited(w) },
			[]reply{{"a roll-up that counts too many", "p0 l0 d000 1 1", "rollup"}}},
		{"frozen", read("SELECT"), []reply{
			{"all three", "p0 l0 d000 3 6", ""}, {"freed before they were frozen", "", "frozen"}, {"counted twice", "p0 l0 d000 6 12", "frozen"}}},
		{"sealed", read("SELECT"), []reply{
			{"the whole post", "p0 l0 d000 1500 1125750", ""}, {"a part of it", "p0 l0 d000 1499 1124250", "sealed"}, {"a wrong value", "p0 l0 d000 1500 1125751", "sealed"}}},
		{"reorder", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("SELECT", reply); s.Steps(w, 0, 1) }, []reply{
			{"both saved", "0, 1", ""}, {"the older is lost", "1", "reorder"}, {"the older is rejected in silence", "1, 2", "reorder"}}},
		{"locks", read("SELECT"), []reply{{"kept", "1 1", ""}, {"lost", "", "locks"}, {"changed", "1 2", "locks"}}},
		{"plants", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			own, _, _ := s.Fleet.Key(s.Rand(0).IntN(fleet.Devices))
			s.On("work_orders", own+reply)
			s.Steps(w, 0, 1)
		}, []reply{{"its own plant", "", ""}, {"another too", ", other", "plants"}}},
		{"plants", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("work_orders", "!53000")
			s.On("audit_log", reply)
			s.Steps(w, 0, 1)
			s.Finished(w)
		}, []reply{{"logged", "1", ""}, {"not logged", "", "unlogged"}}},
		{"resends", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("shoal.stamp", "1000")
			s.On("DELETE", "one")
			s.On("SELECT value", reply)
			s.Steps(w, 0, 1)
			s.Audited(w)
		}, []reply{{"gone", "", ""}, {"one that was not deleted", "2", ""}, {"back again", "1", "resent"}}},
		{"cold", func(s *mixtest.StandIn, _ *traffic.Work, reply string) {
			s.Bucket = &runner.Process{}
			s.On("SELECT", "600000 180000300000, "+reply)
			s.Audited(newCold(s.Run))
		}, []reply{{"whole", "600000 180000300000, 600000 180000300000", ""}, {"a device left out", "600000 180000300000", "cold"}, {"only what is in memory", "600000 180000300000, 1 600000", "cold"}}},
		{"mqtt", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("SELECT reason", reply); s.Finished(w) },
			[]reply{{"none kept apart", "", ""}, {"one overtaken", "late", "rejected"}}},
		{"kafka", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("SELECT reason", reply); s.Finished(w) },
			[]reply{{"none kept apart", "", ""}, {"one with no usable time", "doubtful", "rejected"}}},
		{"kafka", func(s *mixtest.StandIn, w *traffic.Work, reply string) { s.On("consumed", reply); s.Steps(w, 2, 1) },
			[]reply{{"nothing yet", "", ""}, {"a record that was never sent", "p0 l0 d002 2 2", "published"}}},
		{"byplant", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("shifts", strings.Replace(reply, "own", fmt.Sprint("p", s.Rand(0).IntN(fleet.Devices)/fleet.PerPlant), 1))
			s.Steps(w, 0, 1)
		}, []reply{{"its own plant", "own", ""}, {"another too", "own, other", "byplant"}, {"its former one", "other", "byplant"}, {"none", "", "byplant"}}},
		{"summaries", read("SELECT"), []reply{
			{"all three", "p0 l0 d000 3 6", ""}, {"a bucket is missing", "", "summaries"}, {"the kinds disagree", "p0 l0 d000 3 0", "summaries"}}},
		{"checks", func(s *mixtest.StandIn, w *traffic.Work, reply string) {
			s.On("UPDATE", "!23514")
			read("min(coins)")(s, w, reply)
		}, []reply{{"sound", "0 40", ""}, {"overdrawn", "-1 40", "check"}, {"half a transfer", "0 37", "check"}}},
		{"forupdate", twoTurns, []reply{
			{"in turn", "1 0, 2 1", ""}, {"both at once", "1 0, 2 0", "forupdate"}, {"a commit is lost", "1 0", "lost"}, {"a refused one is there", "1 0, 2 1, 3 2", "ghost"}}},
		{"advisory", twoTurns, []reply{
			{"in turn", "1 0, 2 1", ""}, {"both at once", "1 0, 2 0", "advisory"}, {"a commit is lost", "2 0", "lost"}, {"a refused one is there", "1 0, 2 1, 3 2", "ghost"}}},
	} {
		for _, reply := range c.replies {
			s := mixtest.NewStandIn(t)
			c.play(s, Workloads[c.load](s.Run), reply.text)
			mixtest.Expect(&s.History, t, c.load+": "+reply.name, reply.want)
		}
	}
}
