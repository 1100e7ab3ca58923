package catalog

import (
	"testing"
	"time"
)

func TestFreeingGoesByTheLongestRecentPeriod(t *testing.T) {
	const day = 24 * time.Hour
	at := func(days float64) int64 { return int64(days * float64(day.Microseconds())) }
	r := Retention{Period: 30 * day, Freed: NoCutoff}
	for _, step := range []struct {
		now            float64
		period         time.Duration
		hidden, freeTo float64
	}{
		{100, 10 * day, 90, 70},
		{100.5, 2 * day, 98.5, 70.5},
		{101.25, 5 * day, 96.25, 71.25},
		{101.5, 5 * day, 96.5, 96.5},
		{102, 20 * day, 96.5, 96.5},
		{103, 0, 96.5, 96.5},
		{104, day, 103, 96.5},
		{105, day, 104, 104},
	} {
		now := at(step.now)
		r = r.WithPeriod(step.period, now)
		r.Freed = r.Freeable(now)
		if r.Cutoff(now) != at(step.hidden) || r.Freed != at(step.freeTo) {
			t.Fatalf("on day %v the retention is %+v, and hides up to %d", step.now, r, r.Cutoff(now))
		}
	}
}

func TestAnOldCatalogKeepsItsRetentionOnlyForReadings(t *testing.T) {
	const now, table = int64(1e15), `"Kind": 1, "Columns": [{}, {}, {}, {}, {}, {"Name": "value"}]`
	c, err := Decode([]byte(`{"NextTableID": 5, "Settings": {"Retention": 3600000000000, "Expired": 7}, "Tables": {
		"readings": {"ID": 1, "Name": "readings", "Rejected": 2, ` + table + `}, "rejected_readings": {"ID": 2, "Name": "rejected_readings"},
		"power": {"ID": 3, "Name": "power", "Rejected": 4, ` + table + `}, "rejected_power": {"ID": 4, "Name": "rejected_power"}}}`))
	if err != nil {
		t.Fatal(err)
	}
	reached, later := now-time.Hour.Microseconds(), now+time.Minute.Microseconds()
	c.Adopt(c.Tables["readings"], now)
	c.Adopt(c.Tables["power"], now)
	for name, want := range map[string]int64{"readings": reached + later - now, "text_readings": reached + later - now, "power": reached, "text_power": NoCutoff} {
		if id := c.Tables[name].ID; c.Retention(id).Cutoff(later) != want || !c.Issued(id) {
			t.Errorf("%s has the retention %+v", name, c.Retention(id))
		}
	}
}
