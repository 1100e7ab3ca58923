package durability

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// keepCorrecting has two clients correct a device's number and text at once. Each leaves one of the two as it was.
// Then a correction of two numbers runs beside their deletion.
func keepCorrecting(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool) {
	const set = "INSERT INTO %s VALUES ('p', 'l1', 'c%d', '%s', 'epoch', '%d') ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value;"
	run("CREATE TABLE IF NOT EXISTS corrected (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')")
	for device, last := 0, false; !last && !t.Failed(); device++ {
		last = calm.Load()
		table := []string{"text_corrected", "corrected"}[device%2]
		pair := func(a, b int) string {
			return fmt.Sprintf(set, "corrected", device, "a", a) + fmt.Sprintf(set, table, device, "b", b)
		}
		rival, result := pair(2, 0), "[2 0]"
		if table == "corrected" {
			rival, result = fmt.Sprintf("DELETE FROM corrected WHERE device = 'c%d'", device), "[ ]"
		}
		run("%s", pair(0, 0))
		var rivals sync.WaitGroup
		rivals.Go(func() { run("%s", rival) })
		run("%s", pair(0, 1))
		rivals.Wait()
		got := run("SELECT (SELECT value FROM corrected WHERE device = 'c%d' AND sensor = 'a'), (SELECT value FROM %s WHERE device = 'c%[1]d' AND sensor = 'b')", device, table)
		if got != "[0 1]" && got != result && !t.Failed() {
			t.Errorf("a correction to [0 1] beside %s leaves %s", rival, got)
		}
	}
}
