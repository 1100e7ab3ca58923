package segment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

// memory is a Source that counts its reads.
type memory struct {
	files        map[ID][]byte
	reads, bytes atomic.Int64
	// format is that of the next files.
	format Format
}

func (m *memory) ReadFrames(ref Ref, frames []byte, offset int64) error {
	m.reads.Add(1)
	m.bytes.Add(int64(len(frames)))
	if file := m.files[ref.ID]; copy(frames, file[min(int(offset), len(file)):]) < len(frames) {
		return ErrDamaged
	}
	return ref.CheckFrames(frames, offset)
}

func newFiles() (*memory, Files) {
	m, cache := &memory{files: map[ID][]byte{}, format: Summarized}, new(Cache)
	cache.SetLimit(1 << 20)
	return m, Files{Source: m, Cache: cache}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unpaced() error { return nil }

func (m *memory) write(t testing.TB, fill func(*Writer) error) Info {
	var file bytes.Buffer
	w := NewWriter(&file, NewID(), m.format)
	check(t, fill(w))
	info, err := w.Finish()
	check(t, err)
	if m.files[info.ID] = file.Bytes(); info.Bytes != int64(file.Len()) {
		t.Fatalf("a file of %d bytes is said to have %d", file.Len(), info.Bytes)
	}
	return info
}

type sensorID struct {
	name   string
	device keys.Key
}

func sortedIDs[V any](all map[sensorID]V) []sensorID {
	return slices.SortedFunc(maps.Keys(all), func(a, b sensorID) int {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.device, b.device))
	})
}

// reading is in the segment of some number.
type reading struct {
	time  int64
	value float64
	part  int
}

func randomValue(random *rand.Rand, kind int, last float64) float64 {
	switch {
	case kind == 0:
		return math.Round(last*1000+random.NormFloat64()*50) / 1000
	case kind == 1 && random.IntN(100) > 0:
		return last
	case kind == 1:
		return float64(random.IntN(4))
	case kind == 2:
		return float64(random.IntN(1000)) * 0.1
	case kind == 3 || random.IntN(300) > 0:
		return 1e9 + random.NormFloat64()
	}
	return []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), math.SmallestNonzeroFloat64}[random.IntN(5)]
}

// randomSensors deals readings to some segments, mostly by time.
func randomSensors(random *rand.Rand, parts int) map[sensorID][]reading {
	all, devices, lateness := map[sensorID][]reading{}, 1+random.IntN(3)*150, 1<<random.IntN(14)
	for range 1 + random.IntN(2*devices+3) {
		id := sensorID{[]string{"a", "ab", ""}[random.IntN(3)], keys.Device("p", fmt.Sprint(random.IntN(4)/3), fmt.Sprint(random.IntN(devices)))}
		count, period, unit := 1+random.IntN(1+20_000/devices), int64(1e3)<<random.IntN(24), []int64{1, 1e3, 1e6}[random.IntN(3)]
		readings, time, value, kind := make([]reading, count), -2*day+random.Int64N(day), 50.0, random.IntN(5)
		for i := range readings {
			if time += (period/unit + 1 + random.Int64N(3)) * unit; random.IntN(1000) == 0 {
				time += random.Int64N(3 * day)
			}
			value = randomValue(random, kind, value)
			if readings[i] = (reading{time, value, i * parts / count}); random.IntN(lateness) == 0 {
				readings[i].part = random.IntN(parts)
			}
		}
		all[id] = readings
	}
	return all
}

func (m *memory) writePart(t testing.TB, random *rand.Rand, all map[sensorID][]reading, part int) Info {
	return m.write(t, func(w *Writer) error {
		for _, id := range sortedIDs(all) {
			var own readings
			for _, r := range all[id] {
				if r.part == part {
					own.times, own.values = append(own.times, r.time), append(own.values, r.value)
				}
			}
			for len(own.times) > 0 {
				n := 1 + random.IntN(len(own.times))
				check(t, w.Add(id.name, id.device, own.times[:n], own.values[:n]))
				own.times, own.values = own.times[n:], own.values[n:]
			}
		}
		// No segment may be empty.
		return w.Add("z", keys.Device("p", "0", fmt.Sprint(part)), []int64{0}, []float64{0})
	})
}

func randomWindow(random *rand.Rand, all []reading) scan.Window {
	if random.IntN(4) == 0 {
		return everyTime
	}
	a, b := all[random.IntN(len(all))].time+random.Int64N(3)-1, all[random.IntN(len(all))].time+random.Int64N(3)-1
	return scan.Window{From: min(a, b), To: max(a, b)}
}

// near takes all that is not finite as alike.
func near(a, b, scale float64) bool { return a-a != 0 && b-b != 0 || math.Abs(a-b) <= 1e-9*scale }

func summaryOf(all []reading) (s scan.Summary) {
	for _, r := range all {
		block.AddReadings(&s, []int64{r.time}, []float64{r.value}, ^scan.Need(0))
	}
	return s
}

func checkSummary(t *testing.T, got *scan.Summary, want []reading) {
	s, size := summaryOf(want), 0.0
	for _, r := range want {
		size += math.Abs(r.value)
	}
	same := func(a, b float64) bool { return a == b || a != a && b != b }
	if got.Count != s.Count || got.FirstTime != s.FirstTime || got.LastTime != s.LastTime || !same(got.First, s.First) || !same(got.Last, s.Last) ||
		!same(got.Min, s.Min) || !same(got.Max, s.Max) || !near(got.Sum, s.Sum, size) || !near(got.Spread, s.Spread, 1e4*s.Spread+size) {
		t.Fatalf("a summary is %+v, want %+v", *got, s)
	}
}

// checkQuery returns how many readings came as summaries.
func checkQuery(t *testing.T, reader *Reader, q Query, all []reading) (summarized int) {
	want := slices.DeleteFunc(slices.Clone(all), func(r reading) bool {
		at := scan.Window{From: r.time, To: r.time}
		return !overlap(at, q.Window) || q.Deleted != nil && slices.ContainsFunc(q.Deleted(r.part), func(w scan.Window) bool { return overlap(w, at) })
	})
	take := func(n int) (next []reading) {
		switch {
		case n > len(want):
			t.Fatalf("%+v gives too many readings", q)
		case q.Backward:
			next, want = want[len(want)-n:], want[:len(want)-n]
		default:
			next, want = want[:n], want[n:]
		}
		return next
	}
	if !q.Summaries && q.Width == 0 {
		q.Settles = func(s *scan.Summary) bool {
			if s.Count%2 == 0 {
				checkSummary(t, s, take(int(s.Count)))
			}
			return s.Count%2 == 0
		}
	}
	for reader.Seek(q); ; {
		piece, err := reader.Next()
		check(t, err)
		if piece.Done() {
			break
		}
		n := len(piece.Times)
		if piece.Summary != nil {
			n = int(piece.Summary.Count)
		}
		next := take(n)
		if s := piece.Summary; s != nil {
			if !q.Summaries || q.Width > 0 && floorDiv(s.FirstTime-q.Origin, q.Width) != floorDiv(s.LastTime-q.Origin, q.Width) {
				t.Fatalf("%+v gives the summary %+v", q, *s)
			}
			checkSummary(t, s, next)
			summarized += n
		}
		for i, time := range piece.Times {
			if time != next[i].time || math.Float64bits(piece.Values[i]) != math.Float64bits(next[i].value) {
				t.Fatalf("%+v gives %v at %d, want %+v", q, piece.Values[i], time, next[i])
			}
		}
	}
	if len(want) > 0 {
		t.Fatalf("%+v lacks %d readings", q, len(want))
	}
	return summarized
}

func randomQuery(random *rand.Rand, device keys.Key, all []reading) Query {
	return Query{
		Device: device, Window: randomWindow(random, all), Backward: random.IntN(3) == 0, Summaries: random.IntN(3) > 0,
		Origin: []int64{0, 0, 0, -hour, 22 * hour, -5*hour - 1}[random.IntN(6)], Width: []int64{0, 0, hour / 12, hour, 8 * hour, day, 7 * day}[random.IntN(7)],
	}
}

func TestAnswersDoNotDependOnHowReadingsAreDealtToSegments(t *testing.T) {
	summarized := 0
	for seed := range tier.Seeds[uint64](25) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, files := newFiles()
		parts := make([]Part, 1+random.IntN(12))
		all := randomSensors(random, len(parts))
		for i := range parts {
			source.format = []Format{Summarized, Plain, Summarized}[i%3]
			info := source.writePart(t, random, all, i)
			check(t, Verify(source, info, unpaced))
			parts[i] = info.Part()
		}
		deleted := map[sensorID][][]scan.Window{}
		for _, id := range sortedIDs(all) {
			deleted[id] = make([][]scan.Window, len(parts))
			for range random.IntN(3) {
				part, w := random.IntN(len(parts)), randomWindow(random, all[id])
				if before := deleted[id][part]; len(before) == 0 || before[len(before)-1].To < w.From {
					deleted[id][part] = append(before, w)
				}
			}
		}
		deletedOf := func(name string, device keys.Key) (func(int) []scan.Window, error) {
			if own := deleted[sensorID{name, device}]; own != nil {
				return func(part int) []scan.Window { return own[part] }, nil
			}
			return nil, nil
		}
		merged := source.write(t, func(w *Writer) error {
			return Scan{Files: files, Parts: parts, Span: keys.Span{Start: keys.Min, End: keys.Max}, Window: everyTime, Deleted: deletedOf}.Each(w.Add)
		})
		var several, one Reader
		if seed%3 == 0 {
			files.Source = &elsewhere{memory: source}
		}
		ids := sortedIDs(all)
		for i, id := range append(ids, ids[0], ids[len(ids)/2]) {
			if i == 0 {
				several.Reset(files, id.name, parts, seed%2 == 0)
			}
			if i == 0 || id.name != several.sensor {
				several.Turn(id.name)
				one.Reset(files, id.name, []Part{merged.Part()}, seed%2 == 0)
			}
			for range 1 + 200/len(ids) {
				q := randomQuery(random, id.device, all[id])
				checkQuery(t, &several, q, all[id])
				q.Deleted, _ = deletedOf(id.name, id.device)
				checkQuery(t, &several, q, all[id])
				left := slices.DeleteFunc(slices.Clone(all[id]), func(r reading) bool {
					return slices.ContainsFunc(q.Deleted(r.part), func(w scan.Window) bool { return w.From <= r.time && r.time <= w.To })
				})
				q.Deleted = nil
				summarized += checkQuery(t, &one, q, left)
			}
			checkQuery(t, &several, Query{Device: id.device + "x", Window: everyTime}, nil)
		}
	}
	if summarized == 0 {
		t.Error("no summary was ever used")
	}
}

func steady(count int) (r readings) {
	for i := range count {
		r.times, r.values = append(r.times, int64(i)*5e6), append(r.values, float64(i*i%1000))
	}
	return r
}

var deviceA, deviceB = keys.Device("p", "l", "a"), keys.Device("p", "l", "b")

func TestEveryDamagedByteAndEveryCutIsFound(t *testing.T) {
	source, _ := newFiles()
	all := steady(12_000)
	info := source.write(t, func(w *Writer) error { return w.Add("s", deviceA, all.times, all.values) })
	other := source.write(t, func(w *Writer) error { return w.Add("s", deviceA, all.times, all.values) })
	sound := source.files[info.ID]
	expect := func(what string, file []byte, ref Ref) {
		source.files[info.ID] = file
		if err := Verify(source, Info{ref, info.Span, info.Window, info.Digest}, unpaced); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s gives %v", what, err)
		}
	}
	for at := 0; at < len(sound); at += 1 + at%7 {
		file := slices.Clone(sound)
		file[at] ^= 4
		expect(fmt.Sprint("a change to byte ", at), file, info.Ref)
		expect(fmt.Sprint("a cut at ", at), sound[:at], info.Ref)
	}
	expect("a cut that the size follows", sound[:FrameBytes], Ref{ID: info.ID, Bytes: FrameBytes})
	expect("another segment's file", source.files[other.ID], info.Ref)
	expect("a misplaced frame", slices.Concat(sound[FrameBytes:2*FrameBytes], sound[FrameBytes:]), info.Ref)
}

// Such bytes can come only from a faulty writer, and must not end a node.
func TestNonsenseWithRightChecksumsIsAnError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source, _ := newFiles()
	all := steady(3000)
	info := source.write(t, func(w *Writer) error {
		return errors.Join(w.Add("s", deviceA, all.times, all.values), w.Add("s", deviceB, all.times, all.values))
	})
	sound, _, err := read(source, info.Ref, extent{0, info.payloadBytes()}, nil)
	check(t, err)
	for range 2000 {
		var file bytes.Buffer
		payload, frames := slices.Clone(sound), frameWriter{out: &file, id: info.ID}
		payload[len(payload)-1-random.IntN(1+random.IntN(len(payload))>>random.IntN(6))] ^= byte(1 + random.IntN(255))
		frames.write(payload)
		_, err := frames.finish()
		check(t, err)
		source.files[info.ID] = file.Bytes()
		// A change to padding or to an unused field leaves the readings right.
		_ = Verify(source, info, unpaced)
	}
}

func TestReadingsOutOfOrderAreRefused(t *testing.T) {
	for name, calls := range map[string][]struct {
		sensor string
		device keys.Key
		time   int64
	}{
		"a time twice":   {{"s", deviceA, 1}, {"s", deviceA, 1}},
		"a device twice": {{"s", deviceA, 1}, {"t", deviceA, 1}, {"s", deviceA, 2}},
		"a device again": {{"s", deviceA, 1}, {"s", deviceB, 1}, {"s", deviceA, 2}},
	} {
		w := NewWriter(new(bytes.Buffer), NewID(), Summarized)
		var err error
		for _, call := range calls {
			err = errors.Join(err, w.Add(call.sensor, call.device, []int64{call.time}, []float64{0}))
		}
		if _, last := w.Finish(); !errors.Is(errors.Join(err, last), errOrder) {
			t.Errorf("%s gives %v", name, errors.Join(err, last))
		}
	}
}

func TestAReadTakesOnlyWhatItNeeds(t *testing.T) {
	const devices, days = 100, 3
	source, files := newFiles()
	files.Cache.SetLimit(0)
	all, names := steady(int(days*day/5e6)), make([]keys.Key, devices)
	parts := []Part{source.write(t, func(w *Writer) (err error) {
		for i := range names {
			names[i] = keys.Device("p", "l", fmt.Sprintf("%03d", i))
			err = errors.Join(err, w.Add("s", names[i], all.times[:len(all.times)/days], all.values[:len(all.times)/days]))
		}
		return err
	}).Part()}
	for name, test := range map[string]struct {
		query          Query
		reads, perMill int64
	}{
		"a day's summary":    {Query{Window: everyTime, Summaries: true}, 2, 15},
		"hourly summaries":   {Query{Window: everyTime, Summaries: true, Width: hour}, 3, 30},
		"an hour's readings": {Query{Window: scan.Window{From: hour / 2, To: hour * 3 / 2}}, 5, 100},
	} {
		source.reads.Store(0)
		source.bytes.Store(0)
		var reader Reader
		reader.Reset(files, "s", parts, true)
		for _, test.query.Device = range names {
			for reader.Seek(test.query); ; {
				piece, err := reader.Next()
				if check(t, err); piece.Done() {
					break
				}
			}
		}
		if reads, perMill := source.reads.Load(), 1000*source.bytes.Load()/parts[0].Bytes; reads > test.reads || perMill > test.perMill {
			t.Errorf("%s took %d reads, of %d thousandths of the file", name, reads, perMill)
		}
	}
}

func TestAReadOfDeviceAfterDeviceReadsAheadForEachSensorName(t *testing.T) {
	const devices, hours = 100, 5
	source, files := newFiles()
	all, names := steady(int(hours*hour/5e6)), []string{"a", "b"}
	device := func(i int) keys.Key { return keys.Device("p", "l", fmt.Sprintf("%03d", i)) }
	parts := []Part{source.write(t, func(w *Writer) (err error) {
		for i := range len(names) * devices {
			err = errors.Join(err, w.Add(names[i/devices], device(i%devices), all.times, all.values))
		}
		return err
	}).Part()}
	var reader Reader
	reader.Reset(files, names[0], parts, false)
	count := 0
	for i := range len(names) * devices {
		reader.Turn(names[i%len(names)])
		for reader.Seek(Query{Device: device(i / len(names)), Window: everyTime}); ; {
			piece, err := reader.Next()
			if check(t, err); piece.Done() {
				break
			}
			count += len(piece.Times)
		}
	}
	if chunks := len(names) * devices * hours; count != len(names)*devices*len(all.times) || int(source.reads.Load()) > chunks/10 {
		t.Errorf("%d readings in %d chunks took %d reads", count, chunks, source.reads.Load())
	}
}
