package backend

import (
	"testing"
	"time"

	"shoal/internal/values/catalog"
)

func TestASlowKeeperBringsNoExpiredReadingsBack(t *testing.T) {
	const table, hour = 1, int64(time.Hour / time.Microsecond)
	s := Snapshot{Now: 100 * hour, SafeNow: 80 * hour, Catalog: new(catalog.Catalog)}
	s.Catalog.SetRetention(table, catalog.Retention{Period: time.Hour, Freed: catalog.NoCutoff})
	if got := s.Cutoff(table); got != 99*hour {
		t.Errorf("readings are hidden before hour %d", got/hour)
	}
}
