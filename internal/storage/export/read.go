package export

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/segment"
	"shoal/internal/values/wire"
)

// Visit is given some of a sensor's readings, which are valid only during the call.
type Visit func(s *Sensor, times []int64, values []float64) error

// Each visits all the page's readings, each sensor's oldest first. It fails unless every sensor has as many as its outline says.
func (p *Page) Each(files segment.Files, visit Visit) error {
	counts, err := p.each(files, visit)
	for i, s := range p.Sensors {
		if err == nil && counts[i] != s.Outline.Count {
			return fmt.Errorf("the sensor %q of %s has %d readings, and should have %d", s.Name, s.Device, counts[i], s.Outline.Count)
		}
	}
	return err
}

// each sorts the sensors by name, and counts their readings.
func (p *Page) each(files segment.Files, visit Visit) ([]int64, error) {
	slices.SortFunc(p.Sensors, func(a, b Sensor) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device)) })
	r, counts := pageReader{Page: p, files: files}, make([]int64, len(p.Sensors))
	for _, window := range p.stretches() {
		for i := range p.Sensors {
			err := r.read(&p.Sensors[i], window, func(times []int64, values []float64) error {
				counts[i] += int64(len(times))
				return visit(&p.Sensors[i], times, values)
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return counts, nil
}

// stretches tiles the page's time where segments start, so that few are read at once.
func (p *Page) stretches() []scan.Window {
	const least = int64(12 * time.Hour / time.Microsecond)
	all := []scan.Window{{From: p.From, To: math.MaxInt64}}
	for _, part := range p.Segments {
		if last, start := &all[len(all)-1], part.Window.From; start-least > last.From {
			last.To = start - 1
			all = append(all, scan.Window{From: start, To: math.MaxInt64})
		}
	}
	return all
}

type pageReader struct {
	*Page
	files     segment.Files
	layers    []*layerReader
	summaries bool
	encoder   block.Encoder
}

type layerReader struct {
	segment.Reader
	sensor *Sensor
}

// read merges a sensor's layers and its unsealed blocks.
func (r *pageReader) read(s *Sensor, window scan.Window, emit func([]int64, []float64) error) error {
	all, err := unsealedStreams(s, window)
	for layer := 0; layer < len(s.Layers) && err == nil; layer++ {
		next := &stream{more: r.seek(s, layer, window)}
		if next.Piece, err = next.more.Next(); !next.Done() {
			all = append(all, next)
		}
	}
	for heap.Init(&all); len(all) > 0 && err == nil; {
		first, n := all[0], len(all[0].Times)
		for _, child := range all[1:min(len(all), 3)] {
			n, _ = slices.BinarySearch(first.Times[:n], child.Times[0]+1)
		}
		err = emit(first.Times[:n], first.Values[:n])
		if first.Times, first.Values = first.Times[n:], first.Values[n:]; first.Done() && first.more != nil && err == nil {
			first.Piece, err = first.more.Next()
		}
		if first.Done() {
			heap.Pop(&all)
		} else {
			heap.Fix(&all, 0)
		}
	}
	return err
}

func unsealedStreams(s *Sensor, window scan.Window) (all streams, _ error) {
	in := wire.NewReader(s.Unsealed)
	for in.Len() > 0 {
		var header block.Header
		b := block.Read(&in, in.Int(), &header)
		if in.Err() != nil {
			break
		}
		if i, j := b.Locate(window.From, window.To); i < j {
			piece := segment.Piece{Times: make([]int64, j-i), Values: make([]float64, j-i)}
			b.DecodeTimes(i, piece.Times)
			b.DecodeValues(i, piece.Values)
			all = append(all, &stream{Piece: piece})
		}
	}
	return all, in.Err()
}

func (r *pageReader) seek(s *Sensor, layer int, window scan.Window) *segment.Reader {
	// A wide reader holds much memory.
	const wideLayers = 3
	for len(r.layers) <= layer {
		r.layers = append(r.layers, new(layerReader))
	}
	reader, l := r.layers[layer], s.Layers[layer]
	if reader.sensor == nil || reader.sensor.Name != s.Name {
		name, parts := s.Name, r.Segments
		if layer > 0 {
			name, parts = corrections.LayerName(s.Name, layer), r.Layered
		}
		reader.sensor = s
		reader.Reset(r.files, name, parts, layer < wideLayers)
	}
	window.To = min(window.To, l.Through)
	reader.Seek(segment.Query{Device: s.Device, Window: window, Summaries: r.summaries, Deleted: func(int) []scan.Window { return l.Deleted }})
	return &reader.Reader
}

// stream is some readings, and where the next come from, if any do.
type stream struct {
	segment.Piece
	more *segment.Reader
}

// streams is a heap, by their next time.
type streams []*stream

func (s streams) Len() int           { return len(s) }
func (s streams) Less(i, j int) bool { return s[i].Times[0] < s[j].Times[0] }
func (s streams) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *streams) Push(item any)     { *s = append(*s, item.(*stream)) }

func (s *streams) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
