package export

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// A restore edits pages to leave some readings out, or to bring them to a later moment. No segment is touched for that.
// Such pages have their outlines, and each of their sensors whole.

// NewSensor returns one that has no readings, whichever page it is put in.
func NewSensor(device keys.Key, name string) Sensor {
	return Sensor{Device: device, Name: name, Layers: []Layer{{Through: math.MinInt64}}}
}

// Compare orders sensors as an export does.
func (s *Sensor) Compare(device keys.Key, name string) int {
	return cmp.Or(cmp.Compare(s.Device, device), cmp.Compare(s.Name, name))
}

// Add gives the sensor some readings, oldest first, at times that it lacks.
func (s *Sensor) Add(encoder *block.Encoder, times []int64, values []float64) {
	if len(times) > 0 {
		s.Unsealed = AppendReadings(s.Unsealed, encoder, times, values)
		addPiece(&s.Outline, segment.Piece{Times: times, Values: values})
	}
}

// Text returns what a value of a text table's sensor stands for.
func (s *Sensor) Text(value float64) (_ string, found bool) {
	code := int64(value)
	i := sort.Search(len(s.Texts), func(i int) bool { return s.Texts[i].First <= code })
	if i == len(s.Texts) || code-s.Texts[i].First >= int64(len(s.Texts[i].List)) {
		return "", false
	}
	return s.Texts[i].List[code-s.Texts[i].First], true
}

// TakeRest moves to the page's last sensor what the next page has of it.
func (p *Page) TakeRest(next *Page) {
	if len(p.Sensors) == 0 || len(next.Sensors) == 0 || next.Sensors[0].Layers != nil {
		return
	}
	last, more := &p.Sensors[len(p.Sensors)-1], &next.Sensors[0]
	last.Unsealed, last.Texts, next.Sensors = append(last.Unsealed, more.Unsealed...), append(last.Texts, more.Texts...), next.Sensors[1:]
	addPiece(&last.Outline, segment.Piece{Summary: &more.Outline})
}

// byName returns the positions of the sensors in the order in which their segments are quickest to read.
func (p *Page) byName() []int {
	order := make([]int, len(p.Sensors))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.Sensors[a].Name, p.Sensors[b].Name) })
	return order
}

// Narrow leaves only the readings within a window.
func (p *Page) Narrow(files segment.Files, window scan.Window) error {
	p.From = max(p.From, window.From)
	r := pageReader{Page: p, files: files}
	for _, i := range p.byName() {
		switch s, o := &p.Sensors[i], p.Sensors[i].Outline; {
		case o.Count == 0 || window.From <= o.FirstTime && o.LastTime <= window.To:
		case o.LastTime < window.From || window.To < o.FirstTime || window.To < window.From:
			*s = NewSensor(s.Device, s.Name)
		default:
			for k := range s.Layers {
				s.Layers[k].Through = min(s.Layers[k].Through, window.To)
			}
			if err := s.keepUnsealed(window, nil, &r.encoder); err != nil {
				return err
			}
			if err := r.outline(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// Widen lets the page take readings from an earlier time on. It shows no more than it did, whatever its segments have before From.
func (p *Page) Widen(from int64) error {
	if from >= p.From {
		return nil
	}
	var encoder block.Encoder
	hidden := corrections.DeadTimes{{From: corrections.Earliest, To: p.From - 1}}
	for i := range p.Sensors {
		s := &p.Sensors[i]
		for k, l := range s.Layers {
			hasHidden := func(part segment.Part) bool { return part.Window.From < p.From && part.Span.Contains(s.Device) }
			if slices.ContainsFunc(p.Segments, hasHidden) || slices.ContainsFunc(p.Layered, hasHidden) {
				s.Layers[k].Deleted = slices.Concat(hidden, l.Deleted).Joined()
			}
		}
		if err := s.keepUnsealed(scan.Window{From: p.From, To: corrections.EveryTime.To}, nil, &encoder); err != nil {
			return err
		}
	}
	p.From = from
	return nil
}

// keepUnsealed leaves of those readings only the ones in a window that are not dead.
func (s *Sensor) keepUnsealed(window scan.Window, dead corrections.DeadTimes, encoder *block.Encoder) error {
	all, err := unsealedStreams(s, window)
	s.Unsealed = nil
	for _, piece := range all {
		for times, values := range dead.Outside(piece.Times, piece.Values) {
			s.Unsealed = AppendReadings(s.Unsealed, encoder, times, values)
		}
	}
	return err
}

// Tidy ends the edits. It drops the sensors that have no readings, and the segments that no other needs.
func (p *Page) Tidy() {
	p.Sensors = slices.DeleteFunc(p.Sensors, func(s Sensor) bool { return s.Outline.Count == 0 })
	slices.SortFunc(p.Sensors, func(a, b Sensor) int { return a.Compare(b.Device, b.Name) })
	needed := func(parts []segment.Part) []segment.Part {
		return slices.DeleteFunc(slices.Clone(parts), func(part segment.Part) bool {
			first := sort.Search(len(p.Sensors), func(i int) bool { return p.Sensors[i].Device >= part.Span.Start })
			for i := first; i < len(p.Sensors) && part.Span.Contains(p.Sensors[i].Device); i++ {
				s := &p.Sensors[i]
				isSealed := slices.ContainsFunc(s.Layers, func(l Layer) bool { return l.Through >= part.Window.From })
				if isSealed && s.Outline.FirstTime <= part.Window.To && part.Window.From <= s.Outline.LastTime {
					return false
				}
			}
			return true
		})
	}
	p.Segments, p.Layered = needed(p.Segments), needed(p.Layered)
}
