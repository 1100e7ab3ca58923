package durability

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// keepFollowing replays the feeds of rows and of readings, beside writes to one range and to several.
func keepFollowing(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool) {
	run(`CREATE TABLE IF NOT EXISTS followed (plant text, line text, device text, n int, PRIMARY KEY (plant, line, device)) WITH (changes = '1 hour');
		CREATE TABLE IF NOT EXISTS followed_readings (LIKE readings INCLUDING ALL) WITH (late_readings = 'store', changes = '1 hour')`)
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { replay(t, run, calm, "followed", "concat(line, device, ':', n)") })
	all.Go(func() {
		replay(t, run, calm, "followed_readings", "concat(line, device, ':', extract(epoch FROM ts), ':', value)")
	})
	for !calm.Load() && !t.Failed() {
		run(pick("INSERT INTO followed AS f SELECT 'p', 'l' || i, 'f%d', 0 FROM generate_series(%d, 3) i ON CONFLICT (plant, line, device) DO UPDATE SET n = f.n + 1",
			"DELETE FROM followed WHERE device = 'f%d' AND line > 'l%d'",
			"INSERT INTO followed_readings SELECT 'p', 'l' || i, 'f', 's', to_timestamp(%d), random() FROM generate_series(%d, 3) i ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value",
			"DELETE FROM followed_readings WHERE ts >= to_timestamp(%d) AND line > 'l%d'"), rand.IntN(5), rand.IntN(4))
	}
}

// inDoubt is in the error for a position that a cut of most machines has ended.
const inDoubt = "the position may have missed a change"

// replay compares a feed with its table after each call, which reads both at one snapshot.
func replay(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool, table, content string) {
	position, replayed := "NULL", map[string]int{}
	for last := false; !last && !t.Failed(); {
		last = calm.Load()
		answer := run("SELECT position, diff, %s FROM shoal.changes('%s', after => %s, wait => '100ms') UNION ALL SELECT 'table', 1, %[1]s FROM %[2]s", content, table, position)
		if strings.Contains(answer, inDoubt) {
			position, replayed = "NULL", map[string]int{}
			continue
		}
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
			t.Errorf("at %s the replayed feed of %s has %v, and the table %v", position, table, replayed, stored)
		}
	}
}
