package durability

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// keepFollowing replays a feed beside commits in one range and in several. Each call also reads the table, at the same snapshot.
func keepFollowing(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool) {
	run("CREATE TABLE IF NOT EXISTS followed (plant text, line text, device text, n int, PRIMARY KEY (plant, line, device)) WITH (changes = '1 hour')")
	var writers sync.WaitGroup
	defer writers.Wait()
	writers.Go(func() {
		for !calm.Load() && !t.Failed() {
			run(pick("INSERT INTO followed AS f SELECT 'p', 'l' || i, 'f%d', 0 FROM generate_series(%d, 3) i ON CONFLICT (plant, line, device) DO UPDATE SET n = f.n + 1",
				"DELETE FROM followed WHERE device = 'f%d' AND line > 'l%d'"), rand.IntN(5), rand.IntN(4))
		}
	})
	position, replayed := "NULL", map[string]int{}
	for last := false; !last && !t.Failed(); {
		last = calm.Load()
		answer := run(`SELECT position, diff, concat(line, device, ':', n) FROM shoal.changes('followed', after => %s, wait => '100ms')
			UNION ALL SELECT 'table', 1, concat(line, device, ':', n) FROM followed`, position)
		stored := map[string]int{}
		for row := range strings.SplitSeq(strings.Trim(answer, "[]"), "][") {
			switch fields := strings.Fields(row); {
			case len(fields) != 3:
			case fields[0] == "table":
				stored[fields[2]]++
			default:
				position = "'" + fields[0] + "'"
				replayed[fields[2]] += map[string]int{"1": 1, "-1": -1}[fields[1]]
			}
		}
		if maps.DeleteFunc(replayed, func(_ string, count int) bool { return count == 0 }); !maps.Equal(replayed, stored) && !t.Failed() {
			t.Errorf("at %s the replayed feed has %v, and its table %v", position, replayed, stored)
		}
	}
}
