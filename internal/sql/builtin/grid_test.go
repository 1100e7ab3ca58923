package builtin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/types"
)

// The zones shift by 30 minutes to a whole day, at midnight and at odd times, and up to four times a year.
var shiftingZones = []string{
	"Europe/Berlin", "Europe/London", "Europe/Dublin", "Europe/Moscow", "America/New_York", "America/St_Johns", "America/Havana",
	"America/Sao_Paulo", "America/Santiago", "America/Caracas", "America/Nuuk", "Atlantic/Azores", "Africa/Casablanca", "Africa/Cairo",
	"Asia/Tehran", "Asia/Beirut", "Asia/Pyongyang", "Australia/Lord_Howe", "Pacific/Chatham", "Pacific/Apia", "Antarctica/Troll", "Antarctica/Casey",
}

// eachShift visits the instants at which the clocks of shiftingZones change in some years.
func eachShift(t *testing.T, visit func(zone *types.Zone, at int64)) {
	for _, name := range shiftingZones {
		zone, err := types.LoadZone(name)
		if err != nil {
			t.Fatal(err)
		}
		found := false
		for _, year := range []int{2011, 2016, 2018, 2025, 2040} {
			at := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
			for end := at + 366*types.Day; ; {
				offset, until := zone.Period(at)
				if until >= end {
					break
				}
				at = until + 1
				if zone.Offset(at) != offset {
					found = true
					visit(zone, at)
				}
			}
		}
		if !found {
			t.Fatalf("the clocks of %s never change", name)
		}
	}
}

// edgesByMinute applies the rules in grid's comment to every minute from one instant to another.
func edgesByMinute(g grid, from, to int64) (edges []int64) {
	isMark := func(local int64) bool {
		if g.months == 0 {
			return (local-g.origin-g.offset.Micros)%g.micros == 0
		}
		return timeOf(local-g.offset.Micros) == 0 && types.CivilOf(dateOf(local-g.offset.Micros)).Day == 1
	}
	latest := g.zone.ToLocal(from - types.Minute)
	for at := from; at < to; at += types.Minute {
		local := g.zone.ToLocal(at)
		shift := local - latest - types.Minute
		for skipped := int64(0); skipped < shift && g.widerThan(shift); skipped += types.Minute {
			if isMark(latest + types.Minute + skipped) {
				edges = append(edges, at+skipped)
			}
		}
		if isMark(local) && (local > latest || g.months == 0 && g.micros < types.Day) {
			edges = append(edges, at)
		}
		latest = max(latest, local)
	}
	return edges
}

func TestBucketsTileTimeAcrossEveryChangeOfClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	minutes := []int64{7, 15, 25, 30, 45, 60, 90, 120, 180, 300, 480, 720, 1440, 1500, 2880, 7 * 1440}
	eachShift(t, func(zone *types.Zone, shift int64) {
		for _, width := range append(minutes, 0) {
			g := grid{micros: width * types.Minute, origin: firstMonday, zone: zone}
			if width == 0 {
				g.months, g.origin = 1, millennium
			}
			// Two in three grids have a mark within two hours of the change.
			if random.IntN(3) > 0 {
				local := zone.ToLocal(shift) + (random.Int64N(49)-24)*5*types.Minute
				mark, _ := g.mark(local)
				g.offset.Micros = local - mark
			}
			reach := min(3*g.micros, 8*types.Day) + 26*types.Hour
			checkBuckets(t, g, edgesByMinute(g, shift-reach, shift+reach), shift)
		}
	})
}

// checkBuckets checks that the buckets of g run from each edge to the next.
func checkBuckets(t *testing.T, g grid, edges []int64, shift int64) {
	name := fmt.Sprintf("%s, %d min, offset %d min", g.zone.Name(), g.micros/types.Minute, g.offset.Micros/types.Minute)
	if g.months != 0 && len(edges) == 1 {
		before, _ := g.start(edges[0] - 1)
		after, _ := g.end(edges[0])
		if edges[0]-before < 26*types.Day || after-edges[0] < 26*types.Day {
			t.Fatalf("%s: the months around %v are short", name, time.UnixMicro(edges[0]).UTC())
		}
		edges = []int64{before, edges[0], after}
	}
	for i := 1; i < len(edges); i++ {
		start, end := edges[i-1], edges[i]
		instants := []int64{start, start + 1, (start + end) / 2, end - 1, shift - 1, shift, shift + 10*types.Minute, shift + types.Hour}
		together := make([]int64, len(instants))
		g.starts(together, instants)
		for k, at := range instants {
			if alone, _ := g.start(at); together[k] != alone {
				t.Fatalf("%s: its neighbours put %v in another bucket", name, time.UnixMicro(at).UTC())
			}
		}
		for _, at := range slices.DeleteFunc(instants, func(at int64) bool { return at < start || at >= end }) {
			gotStart, _ := g.start(at)
			gotEnd, _ := g.end(at)
			origin, width, until, _ := g.cells(at)
			cell, _ := bucketStart(at, origin, width)
			if gotStart != start || gotEnd != end || min(cell+width-1, until) >= end {
				t.Fatalf("%s: %v is in [%v, %v) and a cell up to %v; want [%v, %v)", name, time.UnixMicro(at).UTC(), time.UnixMicro(gotStart).UTC(),
					time.UnixMicro(gotEnd).UTC(), time.UnixMicro(min(cell+width-1, until)).UTC(), time.UnixMicro(start).UTC(), time.UnixMicro(end).UTC())
			}
			if origin, width, ok := g.fixed(at, at); ok && ((start-origin)%width != 0 || at-start >= width) {
				t.Fatalf("%s: a vector puts %v in another bucket", name, time.UnixMicro(at).UTC())
			}
		}
	}
}

func TestEachLocalDayIsOneBucket(t *testing.T) {
	eachShift(t, func(zone *types.Zone, shift int64) {
		g := grid{micros: types.Day, origin: firstMonday, zone: zone}
		start, _ := g.start(shift - 2*types.Day)
		for range 4 {
			end, _ := g.end(start)
			if dateOf(zone.ToLocal(end)) <= dateOf(zone.ToLocal(start)) || dateOf(zone.ToLocal(end-1)) != dateOf(zone.ToLocal(start)) {
				t.Fatalf("%s: a day runs from %v to %v", zone.Name(), time.UnixMicro(start).UTC(), time.UnixMicro(end).UTC())
			}
			start = end
		}
	})
}
