package types

import (
	"strings"
	"testing"
	"time"
)

// Buckets and summaries take a zone's offset to hold throughout each period that it reports.
func TestEveryZoneLoadsAndKeepsItsOffsetThroughEachPeriod(t *testing.T) {
	from, to := time.Date(1900, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), time.Date(2045, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	for name := range namedZones() {
		zone, err := LoadZone(name)
		if err != nil || !strings.EqualFold(zone.Name(), name) {
			t.Fatalf("%s loads as %s: %v", name, zone.Name(), err)
		}
		for at := from; at < to; {
			offset, until := zone.Period(at)
			last := min(until, to)
			_, since := zone.PeriodStart(last)
			if last < at || since > last || zone.Offset(last) != offset || zone.Offset(max(since, from)) != offset {
				t.Errorf("%s changes between %v and %v", name, time.UnixMicro(since).UTC(), time.UnixMicro(last).UTC())
				break
			}
			at = last + 1
		}
	}
}

func TestListedPeriodsHaveTheOffsetsOfPackageTime(t *testing.T) {
	for name, load := range namedZones() {
		zone := load()
		for i, p := range zone.periods {
			if i > 0 && p.since != zone.periods[i-1].until+1 {
				t.Fatalf("%s has a gap before %v", name, time.UnixMicro(p.since).UTC())
			}
			last := min(p.until, 40_000*Day)
			for at := max(p.since, -1000*Day); at < last+50*Day; at += 50 * Day {
				instant := time.UnixMicro(min(at, last)).In(zone.location)
				if _, want := instant.Zone(); zone.Offset(instant.UnixMicro()) != int64(want)*Second {
					t.Fatalf("%s has the wrong offset at %v", name, instant)
				}
			}
		}
	}
}
