package durability

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/system/objects/s3test"
)

// keepArchiving adds ten days of history at each step, all of which is due for the bucket, and reads every reading back.
func keepArchiving(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool) {
	const batch = 144
	run("CREATE TABLE IF NOT EXISTS archived (LIKE readings INCLUDING ALL)")
	run("ALTER SYSTEM SET shoal.archive = '%s'", s3test.Address)
	run("ALTER TABLE archived SET (archive_after = '30 days')")
	for count, last := batch, false; !last && !t.Failed(); count += batch {
		last = calm.Load()
		run("INSERT INTO archived SELECT 'p', 'l' || l, 'd', 's', to_timestamp(6000 * i), i FROM generate_series(0, 3) l, generate_series(%d, %d) i", count-batch, count-1)
		if got, want := run("SELECT count(*), sum(value)::bigint FROM archived WHERE sin(value) <> 2"), fmt.Sprintf("[%d %d]", 4*count, 2*count*(count-1)); got != want && !t.Failed() {
			t.Errorf("the archived table gives %s, and not %s", got, want)
		}
		time.Sleep(300 * time.Millisecond)
	}
}
