package export

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// Batch turns some pages in a row into what a command.Adoption needs: segments that have exactly their readings, all in layer 0.
// Most of the pages' own are such, and it writes the others again. The zero Batch is empty.
type Batch struct {
	// Format is the newest that the cluster can read. Files of a later one are written again.
	Format  segment.Format
	pages   []*Page
	sensors map[sensorID]placedSensor
}

type sensorID struct {
	device keys.Key
	name   string
}

type placedSensor struct {
	*Sensor
	page *Page
}

// Continues reports whether the next page goes on with the batch's last device, so that the batch cannot end before it.
func (b *Batch) Continues(next *Page) bool {
	return len(b.pages) > 0 && (len(next.Sensors) == 0 || next.Sensors[0].Device == b.last().Device)
}

func (b *Batch) last() *Sensor {
	sensors := b.pages[len(b.pages)-1].Sensors
	return &sensors[len(sensors)-1]
}

// Add keeps the next page.
func (b *Batch) Add(p *Page) {
	if len(b.pages) == 0 {
		b.sensors = map[sensorID]placedSensor{}
	} else {
		b.pages[len(b.pages)-1].TakeRest(p)
	}
	for i, s := range p.Sensors {
		b.sensors[sensorID{s.Device, s.Name}] = placedSensor{&p.Sensors[i], p}
	}
	if len(p.Sensors) > 0 {
		b.pages = append(b.pages, p)
	}
}

// File is a part to adopt, and where its bytes are. Final is that of its entry.
type File struct {
	segment.Part
	Source segment.Source
	Final  bool
}

// Step gives some of a batch's files to adopt. It copies them from source, and reads them through files.
type Step func(source segment.Source, files segment.Files, adopt func(File) error) error

// listed is a segment of layer 0, with the span for which each page lists it.
type listed struct {
	segment.Part
	spans map[*Page][]keys.Span
}

// Steps may be taken side by side. No page may be added after the call.
func (b *Batch) Steps() []Step {
	if len(b.pages) == 0 {
		return nil
	}
	steps, all, newest := []Step{b.writeRest}, map[segment.ID]*listed{}, int64(math.MinInt64)
	for _, p := range b.pages {
		own := keys.Span{Start: p.Sensors[0].Device, End: p.Sensors[len(p.Sensors)-1].Device.Next()}
		for _, part := range p.Segments {
			if part.Span = part.Span.Intersect(own); part.Span.Empty() || part.Window.To < p.From {
				continue
			}
			l := all[part.ID]
			if l == nil {
				l = &listed{part, map[*Page][]keys.Span{}}
				all[part.ID], newest = l, max(newest, part.Window.To)
				steps = append(steps, func(source segment.Source, files segment.Files, adopt func(File) error) error {
					// The cluster that wrote the earlier days has merged them.
					const day = int64(24 * time.Hour / time.Microsecond)
					return b.pass(l, l.Window.To < newest-newest%day, source, files, adopt)
				})
			}
			l.Span, l.spans[p] = keys.Span{Start: min(l.Span.Start, part.Span.Start), End: max(l.Span.End, part.Span.End)}, append(l.spans[p], part.Span)
		}
	}
	return steps
}

// unwanted returns the times of a sensor's that do not count in a segment.
func (b *Batch) unwanted(l *listed, name string, device keys.Key) corrections.DeadTimes {
	s, found := b.sensors[sensorID{device, name}]
	if !found || s.Outline.Count == 0 || !slices.ContainsFunc(l.spans[s.page], func(span keys.Span) bool { return span.Contains(device) }) {
		return corrections.DeadTimes{corrections.EveryTime}
	}
	first, last := s.Outline.FirstTime, min(s.Outline.LastTime, s.Layers[0].Through)
	return append(corrections.DeadTimes{{From: corrections.Earliest, To: first - 1}, {From: last + 1, To: corrections.EveryTime.To}}, s.Layers[0].Deleted...).Joined()
}

func (b *Batch) pass(l *listed, final bool, source segment.Source, files segment.Files, adopt func(File) error) error {
	exact, err := files.EverySensor(l.Part, func(name string, device keys.Key, times scan.Window) bool {
		return !slices.ContainsFunc(b.unwanted(l, name, device), func(w scan.Window) bool { return w.From <= times.To && times.From <= w.To })
	})
	format, formatErr := files.FormatOf(l.Ref)
	if err = cmp.Or(err, formatErr); err != nil {
		return err
	} else if exact && format <= b.Format {
		return adopt(File{l.Part, source, final})
	}
	w := fileWriter{format: b.Format, adopt: adopt, final: final}
	wanted := segment.Scan{Files: files, Parts: []segment.Part{l.Part}, Span: l.Span, Window: l.Window}
	wanted.Deleted = func(name string, device keys.Key) (func(int) []scan.Window, error) {
		unwanted := b.unwanted(l, name, device)
		return func(int) []scan.Window { return unwanted }, nil
	}
	if err := wanted.Each(w.add); err != nil {
		return err
	}
	return w.finish()
}

// writeRest is the Step for the further layers, and for the readings that were not yet sealed.
func (b *Batch) writeRest(_ segment.Source, files segment.Files, adopt func(File) error) error {
	w := fileWriter{format: b.Format, adopt: adopt}
	for _, p := range b.pages {
		rest := Page{From: p.From, Layered: p.Layered, Sensors: slices.Clone(p.Sensors)}
		if _, err := rest.each(files, func(s *Sensor, times []int64, values []float64) error { return w.add(s.Name, s.Device, times, values) }); err != nil {
			return err
		}
	}
	return w.finish()
}

// fileWriter writes segments in memory.
type fileWriter struct {
	format segment.Format
	adopt  func(File) error
	final  bool
	memory bytes.Buffer
	writer *segment.Writer
	last   sensorID
}

func (w *fileWriter) add(name string, device keys.Key, times []int64, values []float64) (err error) {
	const mostBytes, mostRuns = 64 << 20, 1 << 16
	if w.writer != nil && w.last != (sensorID{device, name}) && (w.writer.Bytes() >= mostBytes || w.writer.Runs() >= mostRuns) {
		err = w.finish()
	}
	if w.last = (sensorID{device, name}); w.writer == nil {
		w.memory.Reset()
		w.writer = segment.NewWriter(&w.memory, segment.NewID(), w.format)
	}
	return cmp.Or(err, w.writer.Add(name, device, times, values))
}

func (w *fileWriter) finish() error {
	if w.writer == nil {
		return nil
	}
	info, err := w.writer.Finish()
	if w.writer = nil; err == nil {
		err = segment.Verify(segment.Memory(w.memory.Bytes()), info, func() error { return nil })
	}
	if err != nil {
		return err
	}
	return w.adopt(File{info.Part(), segment.Memory(w.memory.Bytes()), w.final})
}

// Sensors yields those of one command at a time. They must follow all the steps, and each other.
func (b *Batch) Sensors() iter.Seq[[]command.AdoptedSensor] {
	// A command of this size holds up its range for a few milliseconds.
	const commandBytes, sensorBytes = 512 << 10, 256
	return func(yield func([]command.AdoptedSensor) bool) {
		var next []command.AdoptedSensor
		size := 0
		for _, p := range b.pages {
			for i := range p.Sensors {
				for piece, bytes := range p.Sensors[i].pieces(commandBytes) {
					if next, size = append(next, piece), size+sensorBytes+len(piece.Device)+len(piece.Name)+bytes; size < commandBytes {
						continue
					} else if !yield(next) {
						return
					}
					next, size = nil, 0
				}
			}
		}
		_ = len(next) == 0 || yield(next)
	}
}

// pieces yields the sensor after those of its texts that do not fit beside it, each with the size of its own.
func (s *Sensor) pieces(mostBytes int) iter.Seq2[command.AdoptedSensor, int] {
	return func(yield func(command.AdoptedSensor, int) bool) {
		if s.Outline.Count == 0 {
			return // Its history was given up.
		}
		piece, size := command.AdoptedSensor{Device: s.Device, Name: s.Name, Window: corrections.NoTimes}, 0
		for i, t := range s.Texts {
			if size >= mostBytes {
				if !yield(piece, size) {
					return
				}
				piece.Dictionaries, size = nil, 0
			}
			// Only the newest, which comes first, is used again.
			if t.LastUse = min(t.LastUse, s.Outline.LastTime); i == 0 {
				t.LastUse = math.MaxInt64
			}
			piece.Dictionaries = append(piece.Dictionaries, command.AdoptedTexts{First: t.First, Texts: t.List, LastUse: t.LastUse})
			for _, text := range t.List {
				size += 1 + len(text)
			}
		}
		piece.Window, piece.Last = scan.Window{From: s.Outline.FirstTime, To: s.Outline.LastTime}, s.Outline.Last
		yield(piece, size)
	}
}
