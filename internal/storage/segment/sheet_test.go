package segment

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/system/cpu"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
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

// steadyLine writes an hour of some devices, each of whose values are all its number.
func steadyLine(t *testing.T, source *memory, devices int) (parts []Part, members []Member) {
	info := source.write(t, func(w *Writer) (err error) {
		for device := range devices {
			own := steady(int(hour / 5e6))
			for i := range own.values {
				own.values[i] = float64(device)
			}
			members = append(members, Member{Device: keys.Device("p", "l", fmt.Sprint(1000+device)), Window: scan.Window{From: own.times[0], To: own.times[len(own.times)-1]}})
			err = cmp.Or(err, w.Add("s", members[device].Device, own.times, own.values))
		}
		return err
	})
	return []Part{info.Part()}, members
}

func TestSpareCoresMakeTheSheetsOfALinesNextRuns(t *testing.T) {
	const runDevices = scan.MaxBatchDevices
	source, files := newFiles()
	files.Cache.SetLimit(64 << 20)
	parts, members := steadyLine(t, source, 6*runDevices)
	files.Task = cpu.New(8, cpu.RealRuntime()).Start(t.Context(), "user")
	defer files.Task.Pause()
	window := scan.Window{From: members[0].Window.From + 11*minute + 1, To: members[0].Window.From + 14*minute}
	for i := range members {
		members[i].Window = window
	}
	sheets, sums := Sheets{Onward: true}, make([]scan.Summary, runDevices)
	defer sheets.Release()
	for first := 0; first < len(members); first += runDevices {
		rest, made, err := sheets.Read(files, "s", parts, members[first:][:runDevices], window, scan.NeedSum, sums)
		if check(t, err); made != (first == 0) || len(rest) > 0 {
			t.Errorf("from device %d on, a sheet was made: %v, and %d devices are left", first, made, len(rest))
		}
		for i, sum := range sums {
			if want := 3 * minute / 5e6; sum.Count != want || sum.Sum != float64(want)*float64(first+i) {
				t.Fatalf("device %d has %+v", first+i, sum)
			}
		}
		files.Task.Pause()
		sheets.helpers.running.Wait()
	}
}

func TestALastReadingThatMemoryHasTooCountsOnceAndCostsNoTotals(t *testing.T) {
	source, files := newFiles()
	parts, members := steadyLine(t, source, 2*scan.MaxBatchDevices)
	var want scan.Summary
	for i := range members {
		m, count := &members[i], hour/5e6
		// The segments lack every third.
		if m.HasLast, m.Last = true, float64(i); i%3 == 0 {
			m.Window.To, count = m.Window.To+second, count+1
		}
		want.Count, want.Sum = want.Count+count, want.Sum+float64(count)*float64(i)
	}
	var got scan.Summary
	rest, err := new(Across).Read(files, "s", parts, members, Query{Window: everyTime, Summaries: true, Only: scan.NeedCount | scan.NeedSum}, func(_ uint8, cells []scan.Summary) error {
		for _, cell := range cells {
			got.Count, got.Sum = got.Count+cell.Count, got.Sum+cell.Sum
		}
		return nil
	})
	if check(t, err); got != want || len(rest) > 0 {
		t.Errorf("got %+v with %d devices left, want %+v", got, len(rest), want)
	}
}
