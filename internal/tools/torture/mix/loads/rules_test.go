package loads

import (
	"testing"

	"shoal/internal/tools/torture/mix/mixtest"
)

func TestAnIndexThatDiffersFromItsTableIsCaught(t *testing.T) {
	const a, crew = "table a 1 0,code a 1 0,grade a 1 0,", "crew - 0 0"
	for name, c := range map[string]struct{ reply, insert, want string }{
		"sound":     {a + "table b 2 -1,code b 2 -1,grade b 2 -1," + crew, "", ""},
		"missed":    {a + "table b 2 0,grade b 2 0," + crew, "", "index"},
		"unbuilt":   {a + "table b 2 0,code b 2 0," + crew, "", "index"},
		"twice":     {a + "code a 1 0," + crew, "", "index"},
		"duplicate": {a + "table b 1 0,code b 1 0,grade b 1 0," + crew, "", "unique"},
		"orphan":    {a + "crew - 0 1", "", "orphan"},
		"outlived":  {a + crew, "!23505", "index"},
	} {
		s := mixtest.NewStandIn(t)
		s.On("UNION ALL", c.reply)
		s.On("INSERT", c.insert, "")
		s.Audited(newRules(s.Run))
		mixtest.Expect(&s.History, t, name, c.want)
	}
}
