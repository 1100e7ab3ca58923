package backend

import (
	"strings"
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

func TestATableThatIsFreedPastThePresentAsksForTheClocksToBeChecked(t *testing.T) {
	const table, hour = 1, int64(time.Hour / time.Microsecond)
	s := Snapshot{Now: hour, Catalog: &catalog.Catalog{Tables: map[string]*catalog.Table{"t": {ID: table, Name: "t"}}}}
	s.Catalog.SetRetention(table, catalog.Retention{Period: time.Hour, Freed: 2 * hour})
	err := s.CheckKeeping([]Reading{{Table: table}})
	if err == nil || !strings.Contains(err.Error(), "1970-01-01T01:00:00Z; if that is wrong, put the clocks right") {
		t.Errorf("the refusal is %v", err)
	}
}
