package bridge

import (
	"testing"
	"time"

	"shoal/internal/tools/importer"
	"shoal/internal/values/types"
)

func TestTimesWithNoZoneKeepTheirPassOfTheRepeatedHour(t *testing.T) {
	zone, err := importer.ParseZone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	const minute = 60 * types.Second
	firstPass := time.Date(2024, 10, 27, 0, 0, 0, 0, time.UTC).UnixMicro()
	// Messages from a minute of the first pass queue until a later minute.
	for _, queued := range [][2]int64{{-30, -30}, {20, 20}, {80, 80}, {-30, 70}, {20, 70}, {5, 100}, {20, 600}} {
		clock := localClock{last: firstPass + (queued[0]-1)*minute}
		for at := firstPass + queued[0]*minute; at < firstPass+150*minute; at += minute {
			if got, isSure := clock.instant(zone, at+zone.Offset(at), max(at, firstPass+queued[1]*minute)); got != at || !isSure {
				t.Fatalf("with %v, minute %d is off by %d", queued, (at-firstPass)/minute, (got-at)/minute)
			}
		}
	}
}
