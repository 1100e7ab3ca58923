package segment

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

// denseLine deals some hours of a line to segments by time, with ragged ends. A few readings come late, and a few twice.
func denseLine(random *rand.Rand, parts int) map[sensorID][]reading {
	all, kind, start := map[sensorID][]reading{}, random.IntN(5), -2*hour+random.Int64N(hour)
	devices := 1 + random.IntN(300)
	for device := range devices {
		var own []reading
		value, length, late, twice := 50.0, 3*hour, random.IntN(200) == 0, random.IntN(200) == 0
		if random.IntN(100) == 0 {
			length = random.Int64N(length)
		}
		for time := start + random.Int64N(5*second); time < start+length+5*second; time += 4*second + random.Int64N(2000)*1000 {
			value = randomValue(random, kind, value)
			own = append(own, reading{time, value, min(int((time-start+int64(device)*second)*int64(parts)/(3*hour)), parts-1)})
			if r := &own[len(own)-1]; late && len(own)/100 == 7 {
				r.part = 0
			} else if twice && len(own)/100 == 9 && r.part != parts-1 {
				own = append(own, reading{time, value, parts - 1})
			}
		}
		all[sensorID{"s", keys.Device("p", "l", fmt.Sprint(1000+device))}] = own
	}
	return all
}

// chart gathers summaries by bucket.
type chart struct {
	Query
	buckets map[classBucket]*scan.Summary
	// class is that of what is added next.
	class uint8
}

type classBucket struct {
	class  uint8
	bucket int64
}

func newChart(q Query) chart { return chart{Query: q, buckets: map[classBucket]*scan.Summary{}} }

func (c *chart) bucketOf(time int64) int64 {
	if c.Width == 0 {
		return 0
	}
	return floorDiv(time-c.Origin, c.Width)
}

func (c *chart) add(t *testing.T, s *scan.Summary) {
	bucket := classBucket{c.class, c.bucketOf(s.FirstTime)}
	if bucket.bucket != c.bucketOf(s.LastTime) {
		t.Fatalf("%+v gives the summary %+v", c.Query, *s)
	}
	c.buckets[bucket] = cmp.Or(c.buckets[bucket], new(scan.Summary))
	block.Merge(c.buckets[bucket], s, cellFields)
}

func (c *chart) addReading(t *testing.T, time int64, value float64) {
	c.add(t, &scan.Summary{Count: 1, Sum: value, Min: value, Max: value, FirstTime: time, LastTime: time})
}

// read returns how many readings came from totals, and from other summaries.
func (c *chart) read(t *testing.T, files Files, parts []Part, members []Member) (byTotals, bySummaries int64) {
	rest, err := (&Across{Keeps: len(members)%2 == 0}).Read(files, "s", parts, members, c.Query, func(class uint8, cells []scan.Summary) error {
		c.class = class
		for i := range cells {
			c.add(t, &cells[i])
			byTotals += cells[i].Count
		}
		return nil
	})
	check(t, err)
	var reader Reader
	for i, m := range rest {
		if i == 0 || len(members)%3 == 0 {
			reader.Reset(files, "s", parts, len(members)%3 > 0)
		}
		q := c.Query
		q.Device, q.Window, c.class = m.Device, m.Window, m.Class
		for reader.Seek(q); ; {
			piece, err := reader.Next()
			if check(t, err); piece.Done() {
				break
			} else if piece.Summary != nil {
				c.add(t, piece.Summary)
				bySummaries += piece.Summary.Count
			}
			for i := range piece.Cells {
				c.add(t, &piece.Cells[i])
				bySummaries += piece.Cells[i].Count
			}
			for i, time := range piece.Times {
				c.addReading(t, time, piece.Values[i])
			}
		}
	}
	return byTotals, bySummaries
}

func (c *chart) mustEqual(t *testing.T, want *chart) {
	if len(c.buckets) != len(want.buckets) {
		t.Fatalf("%+v gives %d buckets, want %d", c.Query, len(c.buckets), len(want.buckets))
	}
	same := func(a, b float64) bool { return a == b || a != a && b != b }
	for bucket, s := range want.buckets {
		got, size := cmp.Or(c.buckets[bucket], new(scan.Summary)), float64(s.Count)*max(s.Max, -s.Min)
		if got.Count != s.Count || !near(got.Sum, s.Sum, size) || c.Only&scan.NeedExtremes != 0 && !(same(got.Min, s.Min) && same(got.Max, s.Max)) ||
			c.Only&scan.NeedSpread != 0 && !near(got.Spread, s.Spread, 1e4*s.Spread+size) {
			t.Fatalf("%+v gives %+v, want %+v", c.Query, *got, *s)
		}
	}
}

func TestTotalsAndCellsGiveWhatTheReadingsDo(t *testing.T) {
	tier.Long(t)
	var byTotals, bySummaries, all int64
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, files := newFiles()
		parts := make([]Part, 1+random.IntN(5))
		line := denseLine(random, len(parts))
		ids := sortedIDs(line)
		for i := range parts {
			source.format = []Format{Plain, Summarized}[min(random.IntN(8), 1)]
			info := source.writePart(t, random, line, i)
			check(t, Verify(source, info, unpaced))
			if parts[i] = info.Part(); random.IntN(8) == 0 {
				parts[i].Span.Start = ids[random.IntN(len(ids))].device
			}
		}
		if seed%3 == 0 {
			files.Source = &elsewhere{memory: source}
		}
		for range 8 {
			got := newChart(Query{
				Window: randomWindow(random, line[ids[0]]), Summaries: true, Only: []scan.Need{scan.NeedSum, scan.NeedExtremes, cellFields}[random.IntN(3)],
				Width: []int64{0, 15 * second, minute, 5 * minute, 7 * minute, hour}[random.IntN(6)], Origin: []int64{0, 0, 0, -330 * minute, 1}[random.IntN(5)],
			})
			want, classes := newChart(got.Query), []int{1, 1, 3, 50}[random.IntN(4)]
			var members []Member
			for _, id := range ids {
				m := Member{Device: id.device, Window: got.Window, Class: uint8(random.IntN(classes))}
				if roll := random.IntN(400); roll == 0 {
					continue
				} else if roll < 3 {
					m.Window = intersect(m.Window, randomWindow(random, line[id]))
				}
				members, want.class = append(members, m), m.Class
				wanted := slices.DeleteFunc(slices.Clone(line[id]), func(r reading) bool {
					return r.time < m.Window.From || r.time > m.Window.To || !parts[r.part].Span.Contains(id.device)
				})
				for _, r := range slices.CompactFunc(wanted, func(a, b reading) bool { return a.time == b.time }) {
					want.addReading(t, r.time, r.value)
					all++
				}
			}
			for _, got.Window = range Stretches(got.Window, parts, 1<<(18+random.IntN(4))) {
				totals, summaries := got.read(t, files, parts, members)
				byTotals, bySummaries = byTotals+totals, bySummaries+summaries
			}
			got.mustEqual(t, &want)
		}
	}
	if byTotals < all/5 || bySummaries < all/20 {
		t.Errorf("of %d readings, totals stood for %d and other summaries for %d", all, byTotals, bySummaries)
	}
}

func TestAChartOfALineReadsLittleOfItsSegment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	source, files := newFiles()
	var members []Member
	info := source.write(t, func(w *Writer) (err error) {
		for device := range 256 {
			own, value := steady(int(day/5e6)), 50.0
			for i := range own.values {
				value = randomValue(random, 0, value)
				own.values[i] = value
			}
			members = append(members, Member{Device: keys.Device("p", "l", fmt.Sprint(1000+device)), Window: everyTime})
			err = cmp.Or(err, w.Add("s", members[device].Device, own.times, own.values))
		}
		return err
	})
	for name, test := range map[string]struct {
		members []Member
		width   int64
		perCent int64
	}{
		"of all devices":              {members, 5 * minute, 10},
		"of all devices, by seconds":  {members, 20 * second, 10},
		"of some devices of each run": {members[20:240], 5 * minute, 20},
	} {
		source.bytes.Store(0)
		c := newChart(Query{Window: everyTime, Summaries: true, Only: cellFields, Width: test.width})
		files.Cache = new(Cache)
		files.Cache.SetLimit(1 << 20)
		if c.read(t, files, []Part{info.Part()}, test.members); 100*source.bytes.Load() > test.perCent*info.Bytes {
			t.Errorf("a chart %s read %d bytes of %d", name, source.bytes.Load(), info.Bytes)
		}
	}
}
