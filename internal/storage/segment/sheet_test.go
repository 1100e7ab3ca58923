package segment

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/tests/tier"
)

// sumUp returns each member's summary, and how many a Reader had to finish.
func sumUp(t *testing.T, files Files, parts []Part, members []Member, window scan.Window, need scan.Need) (sums []scan.Summary, unfinished int, made bool) {
	sums = make([]scan.Summary, len(members))
	rest, made, err := (&Sheets{Onward: len(members)%2 == 0}).Read(files, "s", parts, members, window, need, sums)
	check(t, err)
	var reader Reader
	reader.Reset(files, "s", parts, true)
	for _, m := range rest {
		sum := &sums[slices.IndexFunc(members, func(own Member) bool { return own.Device == m.Device })]
		for reader.Seek(Query{Device: m.Device, Window: m.Window}); ; {
			piece, err := reader.Next()
			if check(t, err); piece.Done() {
				break
			}
			block.AddReadings(sum, piece.Times, piece.Values, need)
		}
	}
	return sums, len(rest), made
}

func TestSheetsGiveWhatTheReadingsDo(t *testing.T) {
	var all, unfinished int
	for seed := range tier.Seeds[uint64](10) {
		random := rand.New(rand.NewPCG(seed, 1))
		source, files := newFiles()
		parts := make([]Part, 1+random.IntN(5))
		line := denseLine(random, len(parts))
		if seed%4 == 3 {
			sparse := randomSensors(random, len(parts))
			clear(line)
			for _, id := range sortedIDs(sparse) {
				line[sensorID{"s", id.device}] = sparse[id]
			}
		}
		ids := sortedIDs(line)
		for i := range parts {
			source.format = []Format{Plain, Summarized}[min(random.IntN(4), 1)]
			if parts[i] = source.writePart(t, random, line, i).Part(); random.IntN(8) == 0 {
				parts[i].Span.Start = ids[random.IntN(len(ids))].device
			}
		}
		window := everyTime
		for round := range 12 {
			switch first := random.IntN(len(ids)); {
			case round%3 == 0:
				window = randomWindow(random, line[ids[first]])
			case round%3 == 1 && window != everyTime:
				window.From = min(window.From+random.Int64N(20*second), window.To)
			case window != everyTime:
				window = scan.Window{From: floorDiv(window.From, 5*minute) * 5 * minute, To: floorDiv(window.To, minute)*minute + minute - 1}
			}
			var members []Member
			held, need := random.IntN(3), []scan.Need{^scan.Need(0), cellFields, scan.NeedSum}[random.IntN(3)]
			for _, id := range ids[random.IntN(len(ids)):] {
				own, m := line[id], Member{Device: id.device, Window: window}
				if m.Window.To = min(window.To, own[max(len(own)-1-held, 0)].time); random.IntN(50) == 0 {
					m.Window.To = min(window.To, own[random.IntN(len(own))].time)
				}
				if len(members) == 0 || random.IntN(10) > 0 {
					members = append(members, m)
				}
			}
			sums, left, _ := sumUp(t, files, parts, members, window, need)
			all, unfinished = all+len(members), unfinished+left
			for i, m := range members {
				want := slices.DeleteFunc(slices.Clone(line[sensorID{"s", m.Device}]), func(r reading) bool {
					return r.time < m.Window.From || r.time > m.Window.To || !parts[r.part].Span.Contains(m.Device)
				})
				want = slices.CompactFunc(want, func(a, b reading) bool { return a.time == b.time })
				if n := len(want); need != ^scan.Need(0) && n > 0 {
					sums[i].FirstTime, sums[i].First, sums[i].LastTime, sums[i].Last = want[0].time, want[0].value, want[n-1].time, want[n-1].value
				}
				if need == scan.NeedSum {
					all := summaryOf(want)
					sums[i].Min, sums[i].Max, sums[i].Spread = all.Min, all.Max, all.Spread
				}
				checkSummary(t, &sums[i], want)
			}
		}
	}
	if unfinished > all/4 {
		t.Errorf("sheets left %d of %d sums to a reader", unfinished, all)
	}
}

func TestWindowsThatSlideShareOneReadOfTheirEdge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	source, files := newFiles()
	files.Cache.SetLimit(64 << 20)
	line := denseLine(random, 1)
	parts := []Part{source.writePart(t, random, line, 0).Part()}
	files.Source = &elsewhere{source, time.Millisecond}
	readAll := func(readers int) (reads int64) {
		source.reads.Store(0)
		synctest.Test(t, func(t *testing.T) {
			var reading sync.WaitGroup
			for i := range readers {
				window := scan.Window{From: 7*minute + int64(1+i)*second, To: everyTime.To}
				var members []Member
				for _, id := range sortedIDs(line) {
					members = append(members, Member{Device: id.device, Window: window})
				}
				reading.Go(func() { sumUp(t, files, parts, members, window, scan.NeedSum) })
			}
			reading.Wait()
		})
		return source.reads.Load()
	}
	together := readAll(20)
	if again := readAll(20); again > 0 {
		t.Errorf("the same windows took %d reads again", again)
	}
	files.Cache.SetLimit(0)
	files.Cache.SetLimit(64 << 20)
	if alone := readAll(1); alone == 0 || together > alone {
		t.Errorf("one cold window took %d reads, and twenty at once %d", alone, together)
	}
}
