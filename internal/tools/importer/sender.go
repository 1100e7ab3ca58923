package importer

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// A batch is held and sorted before any of it is sent, so that within it the order of a file does
// not matter. It ends at this many readings, or bytes of texts and flawed readings.
const batchReadings, batchBytes = 8_000_000, 1 << 30

// separator ends the table, plant, line and device in a sensor's key. No name holds it.
const separator = "\x00"

// dealt is a block's readings, in file order, by the stream that is to send them. A
// device always has the same stream.
type dealt struct {
	hands []hand
	count int
	key   []byte
}

type hand struct {
	// keys holds each reading's key, up to its keyEnd.
	keys     []byte
	readings []keyedPoint
	// repeats marks the readings whose time the clocks showed twice.
	repeats []repeated
	// texts holds the values of the readings that are text.
	texts []heldText
	// flawed marks the readings that go to the rejected readings.
	flawed []heldFlaw
	// fine holds, in place of their times, the positions of the readings that may be stored a microsecond away.
	fine []client.FineTime
}

type heldText struct {
	position int
	text     string
}

type keyedPoint struct {
	keyEnd int
	client.Point
}

func (d *dealt) reset(streams int) {
	d.hands, d.count = slices.Grow(d.hands[:0], streams)[:streams], 0
	for i, h := range d.hands {
		d.hands[i] = hand{h.keys[:0], h.readings[:0], h.repeats[:0], nil, nil, h.fine[:0]}
	}
}

func (d *dealt) addText(table string, sensor client.Sensor, when moment, text string) {
	h := d.addAt(table, sensor, when, 0)
	h.texts = append(h.texts, heldText{len(h.readings) - 1, text})
}

// addFlawed puts a reading among its sensor's others in a table, which may have to settle its time.
func (d *dealt) addFlawed(table string, when moment, reading flawedReading) {
	h := d.addAt(table, reading.sensor, when, reading.value)
	h.flawed = append(h.flawed, heldFlaw{len(h.readings) - 1, reading})
}

// addAt keeps none of the strings.
func (d *dealt) addAt(table string, sensor client.Sensor, when moment, value float64) *hand {
	d.key = append(append(d.key[:0], table...), separator...)
	for _, name := range sensor[:sensorColumn] {
		d.key = append(append(d.key, name...), separator...)
	}
	h := &d.hands[crc32.ChecksumIEEE(d.key)%uint32(len(d.hands))]
	h.keys = append(append(h.keys, d.key...), sensor[sensorColumn]...)
	if when.repeat != 0 {
		h.repeats = append(h.repeats, repeated{len(h.readings), when.repeat})
	}
	if when.roundedUp || when.cutDown {
		h.fine = append(h.fine, client.FineTime{Time: int64(len(h.readings)), RoundedUp: when.roundedUp})
	}
	h.readings = append(h.readings, keyedPoint{len(h.keys), client.Point{Time: when.at, Value: value}})
	d.count++
	return h
}

// sender saves one batch of readings while the next is being read. Batches are saved one
// after the other, so a sensor's readings stay in order.
type sender struct {
	target       client.Target
	repeatedHour RepeatedHour
	backfill     bool
	// streams holds each connection's share of the batch being filled.
	streams                 []share
	held                    int
	mostReadings, mostBytes int
	// file counts the files.
	file int

	sending                   errgroup.Group
	saved, rejected, repeated atomic.Int64
	// mu guards rejectedIn.
	mu         sync.Mutex
	rejectedIn map[string]bool
}

// share is readings by sensor.
type share struct {
	series    []keyedSeries
	positions map[string]int
	// last is the series that was added to last. Files tend to repeat it, or to go on to
	// the one that came after it before, and both are cheaper to try than the map.
	last int
	// bytes is the size of the texts and flawed readings.
	bytes int
}

type keyedSeries struct {
	key     string
	points  []client.Point
	texts   []string
	repeats []repeated
	flawed  []heldFlaw
	// fine holds positions of points, and once their times are settled, those times.
	fine []client.FineTime
	// file is the last that added to the series, which had earlier points by then.
	file, earlier int
}

// cut takes off and returns the points from a position on.
func (s *keyedSeries) cut(from int) keyedSeries {
	rest := keyedSeries{key: s.key, points: slices.Clone(s.points[from:]), texts: slices.Clone(s.texts), file: s.file, earlier: max(s.earlier-from, 0)}
	s.points = s.points[:from]
	s.repeats = slices.DeleteFunc(s.repeats, func(r repeated) bool {
		if r.position >= from {
			rest.repeats = append(rest.repeats, repeated{r.position - from, r.repeat})
		}
		return r.position >= from
	})
	s.flawed = slices.DeleteFunc(s.flawed, func(f heldFlaw) bool {
		if f.position >= from {
			rest.flawed = append(rest.flawed, heldFlaw{f.position - from, f.flawedReading})
		}
		return f.position >= from
	})
	kept, _ := slices.BinarySearchFunc(s.fine, client.FineTime{Time: int64(from)}, client.FineTime.Compare)
	for _, fine := range s.fine[kept:] {
		fine.Time -= int64(from)
		rest.fine = append(rest.fine, fine)
	}
	s.fine = s.fine[:kept]
	return rest
}

func (s *keyedSeries) settleFineTimes() {
	for i, position := range s.fine {
		s.fine[i].Time = s.points[position.Time].Time
	}
	slices.SortStableFunc(s.fine, client.FineTime.Compare)
}

func (s *sender) isFull() bool {
	bytes := 0
	for _, own := range s.streams {
		bytes += own.bytes
	}
	return s.held >= s.mostReadings || bytes >= s.mostBytes
}

func (s *sender) startFile() { s.file++ }

// dropFile gives up what is held of the last file.
func (s *sender) dropFile() {
	for _, own := range s.streams {
		for i := range own.series {
			if series := &own.series[i]; series.file == s.file {
				s.held -= len(series.cut(series.earlier).points)
			}
		}
	}
}

// add holds the readings of some blocks, and keeps none of their memory.
func (s *sender) add(blocks []*dealt) {
	var adding sync.WaitGroup
	for nth := range s.streams {
		adding.Go(func() {
			own := s.streams[nth]
			for _, b := range blocks {
				own.add(b.hands[nth], s.file)
			}
			s.streams[nth] = own
		})
	}
	adding.Wait()
	for _, b := range blocks {
		s.held += b.count
	}
}

func (s *share) add(h hand, file int) {
	start := 0
	for i, reading := range h.readings {
		s.last = s.find(h.keys[start:reading.keyEnd])
		series := &s.series[s.last]
		if series.file != file {
			series.file, series.earlier = file, len(series.points)
		}
		if len(h.flawed) > 0 && h.flawed[0].position == i {
			s.bytes += int(unsafe.Sizeof(h.flawed[0])) + h.flawed[0].textBytes()
			series.flawed, h.flawed = append(series.flawed, heldFlaw{len(series.points), h.flawed[0].flawedReading}), h.flawed[1:]
		}
		if len(h.repeats) > 0 && h.repeats[0].position == i {
			series.repeats, h.repeats = append(series.repeats, repeated{len(series.points), h.repeats[0].repeat}), h.repeats[1:]
		}
		if len(h.fine) > 0 && h.fine[0].Time == int64(i) {
			h.fine[0].Time = int64(len(series.points))
			series.fine, h.fine = append(series.fine, h.fine[0]), h.fine[1:]
		}
		start = reading.keyEnd
		if len(h.texts) == 0 || h.texts[0].position != i {
			series.points = append(series.points, reading.Point)
			continue
		}
		texts := client.Series{Points: series.points, Texts: series.texts}
		texts.AddText(reading.Time, h.texts[0].text)
		s.bytes += (len(texts.Texts) - len(series.texts)) * len(h.texts[0].text)
		series.points, series.texts, h.texts = texts.Points, texts.Texts, h.texts[1:]
	}
}

func (s *share) find(key []byte) int {
	for guess := s.last; guess < min(s.last+2, len(s.series)); guess++ {
		if s.series[guess].key == string(key) {
			return guess
		}
	}
	if position, known := s.positions[string(key)]; known {
		return position
	}
	if s.positions == nil {
		s.positions = map[string]int{}
	}
	added := keyedSeries{key: string(key)}
	s.positions[added.key], s.series = len(s.series), append(s.series, added)
	return len(s.series) - 1
}

// flush starts to send what is held. None of it is sent if a time is in doubt.
func (s *sender) flush(ctx context.Context, ended bool) error {
	streams := s.streams
	s.streams, s.held = make([]share, len(streams)), 0
	var flawed []flawedReading
	if err := s.sending.Wait(); err != nil {
		return err
	}
	for nth, own := range streams {
		for i := range own.series {
			open, err := own.series[i].settleRepeats(s.repeatedHour, ended)
			if err != nil {
				s.streams = make([]share, len(streams))
				return err
			}
			if next := &s.streams[nth]; len(open.points) > 0 {
				position := next.find([]byte(open.key))
				next.series[position] = open
			}
			own.series[i].settleFineTimes()
			flawed = own.series[i].moveFlawed(flawed)
		}
	}
	s.sending.Go(func() error { return s.sendFlawed(ctx, 0, flawed) })
	for nth, own := range streams {
		s.sending.Go(func() error {
			for table, series := range own.sorted(&s.repeated) {
				// Streams start at different places, and so keep different ranges busy.
				first := len(series) * nth / len(streams)
				if err := s.send(ctx, nth, table, slices.Concat(series[first:], series[:first])); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return nil
}

// sorted returns each table's series in the cluster's order, which it saves fastest.
// It leaves out, and counts, the readings that repeat the one before.
func (s *share) sorted(repeats *atomic.Int64) map[string][]client.Series {
	slices.SortFunc(s.series, func(a, b keyedSeries) int { return cmp.Compare(a.key, b.key) })
	tables := map[string][]client.Series{}
	for _, each := range s.series {
		if len(each.points) == 0 {
			continue
		}
		// Of two readings with one time, the first in the file is the one that is kept.
		slices.SortStableFunc(each.points, client.Point.Compare)
		held := len(each.points)
		each.points = slices.Compact(each.points)
		repeats.Add(int64(held - len(each.points)))
		names := strings.Split(each.key, separator)
		tables[names[0]] = append(tables[names[0]], client.Series{Sensor: client.Sensor(names[1:]), Points: each.points, Texts: each.texts, Fine: each.fine})
	}
	return tables
}

func (s *sender) send(ctx context.Context, nth int, table string, series []client.Series) error {
	count := 0
	for _, each := range series {
		count += len(each.Points)
	}
	return s.target.Retry(ctx, nth, func(connection *pgx.Conn) error {
		rejected, err := client.CopySeries(ctx, connection, table, series, s.backfill)
		if err == nil {
			s.saved.Add(int64(count - rejected))
			s.countRejected(table, rejected)
		}
		return err
	})
}

func (s *sender) countRejected(table string, count int) {
	if count == 0 {
		return
	}
	s.rejected.Add(int64(count))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rejectedIn[catalog.RejectedPrefix+table] = true
}

func (s *sender) finish(ctx context.Context) error {
	if err := s.flush(ctx, true); err != nil {
		return err
	}
	return s.sending.Wait()
}
