package mix

import (
	"net/http"
	"testing"

	"shoal/internal/tools/torture/runner"
)

// Each load runs against a stand-in, with one reply that the case chooses.
func TestALoadFailsOnAWrongReplyAndOnlyThen(t *testing.T) {
	type reply struct{ name, text, want string }
	read := func(text string) func(*standIn, *work, string) {
		return func(s *standIn, w *work, reply string) { s.on(text, reply); s.steps(w, 0, 1); s.audited(w) }
	}
	for _, c := range []struct {
		load    string
		play    func(s *standIn, w *work, reply string)
		replies []reply
	}{
		{"rekey", read("SELECT"), []reply{
			{"each row once", "0 a, 1 a, 2 a, 3 a, 4 a, 5 b", ""},
			{"under both keys", "0 a, 1 a, 2 a, 3 a, 4 a, 5 a, 5 b", "rekey"},
			{"under neither", "0 a, 1 a, 2 a, 3 a, 4 a", "rekey"}}},
		{"upsert", func(s *standIn, w *work, reply string) {
			s.on("INSERT", "one, two")
			s.on("min(n)", "0 0")
			s.on("SELECT owner", reply)
			s.steps(w, 1, 1)
			s.audited(w)
		}, []reply{{"a whole claim", "1 2", ""}, {"half a claim", "1 1", "claim"}, {"no claim", "", "lost"}}},
		{"serials", func(s *standIn, w *work, reply string) { s.on("INSERT", "5", reply); s.steps(w, 0, 2) },
			[]reply{{"higher", "9", ""}, {"the same", "5", "serial"}, {"lower", "4", "serial"}}},
		{"scripts", func(s *standIn, w *work, reply string) { s.on("SELECT", reply); s.steps(w, 1, 1) },
			[]reply{{"whole", "1 7, 2 15", ""}, {"some rows", "1 3", "script"}, {"only the reading", "1 8", "script"}}},
		{"access", func(s *standIn, w *work, reply string) {
			s.on("INSERT", "", reply, "")
			s.on("SELECT", "", "!28000")
			s.steps(w, 0, 1)
		}, []reply{{"a revoked right is gone", "!42501", ""}, {"a revoked right holds", "", "access"}}},
		{"access", func(s *standIn, w *work, reply string) {
			s.on("create_token", "secret")
			s.onPost(http.StatusNoContent, int(number(reply)))
			s.steps(w, 1, 1)
		}, []reply{{"a dropped token is refused", "401", ""}, {"a dropped token works", "204", "access"}}},
		{"late", func(s *standIn, w *work, reply string) { s.on("SELECT sensor", reply, ""); s.audited(w) },
			[]reply{{"nothing yet", "", ""}, {"a reading that was never sent", "s0000 0 1", "late"}}},
		{"late", func(s *standIn, w *work, reply string) { s.on("storedroll", reply); s.audited(w) },
			[]reply{{"a roll-up that counts too many", "p0 l0 d000 1 1", "rollup"}}},
		{"frozen", read("SELECT"), []reply{
			{"all three", "p0 l0 d000 3 6", ""}, {"freed before they were frozen", "", "frozen"}, {"counted twice", "p0 l0 d000 6 12", "frozen"}}},
		{"sealed", read("SELECT"), []reply{
			{"the whole post", "p0 l0 d000 1500 1125750", ""}, {"a part of it", "p0 l0 d000 1499 1124250", "sealed"}, {"a wrong value", "p0 l0 d000 1500 1125751", "sealed"}}},
		{"reorder", func(s *standIn, w *work, reply string) { s.on("SELECT", reply); s.steps(w, 0, 1) }, []reply{
			{"both saved", "0, 1", ""}, {"the older is lost", "1", "reorder"}, {"the older is rejected in silence", "1, 2", "reorder"}}},
		{"locks", read("SELECT"), []reply{{"kept", "1 1", ""}, {"lost", "", "locks"}, {"changed", "1 2", "locks"}}},
		{"plants", func(s *standIn, w *work, reply string) {
			own, _, _ := s.fleet.key(s.rng(0).IntN(devices))
			s.on("work_orders", own+reply)
			s.steps(w, 0, 1)
		}, []reply{{"its own plant", "", ""}, {"another too", ", other", "plants"}}},
		{"plants", func(s *standIn, w *work, reply string) {
			s.on("work_orders", "!53000")
			s.on("audit_log", reply)
			s.steps(w, 0, 1)
			s.finished(w)
		}, []reply{{"logged", "1", ""}, {"not logged", "", "unlogged"}}},
		{"cold", func(s *standIn, _ *work, reply string) {
			s.bucket = &runner.Process{}
			s.on("SELECT", "600000 180000300000, "+reply)
			s.audited(newCold(s.run))
		}, []reply{{"whole", "600000 180000300000, 600000 180000300000", ""}, {"a device left out", "600000 180000300000", "cold"}, {"only what is in memory", "600000 180000300000, 1 600000", "cold"}}},
		{"mqtt", func(s *standIn, w *work, reply string) { s.on("SELECT reason", reply); s.finished(w) },
			[]reply{{"none kept apart", "", ""}, {"one overtaken", "late", "rejected"}}},
	} {
		for _, reply := range c.replies {
			s := newStandIn(t)
			c.play(s, workloads[c.load](s.run), reply.text)
			s.expect(t, c.load+": "+reply.name, reply.want)
		}
	}
}
