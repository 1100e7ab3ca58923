package export

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/segment"
)

// Reading is one of a known sensor.
type Reading struct {
	Time  int64
	Value float64
}

func compareReadings(a, b Reading) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Compare(math.Float64bits(a.Value), math.Float64bits(b.Value))
}

// Changes are the readings of one sensor that came and went since a page, in any order. The zero value has none.
type Changes struct {
	Came, Went []Reading
	// In a table of text, a reading's value is a position in Texts.
	Texts     []string
	positions map[string]int
}

// ValueOf returns the value that stands for a text.
func (c *Changes) ValueOf(text string) float64 {
	position, known := c.positions[text]
	if !known {
		if position, c.Texts = len(c.Texts), append(c.Texts, text); c.positions == nil {
			c.positions = map[string]int{}
		}
		c.positions[text] = position
	}
	return float64(position)
}

// cancel drops the readings before a time, and each that both came and went. It returns the times at which any went.
func (c *Changes) cancel(from int64) (deleted []int64) {
	inOrder := func(list []Reading) []Reading {
		list = slices.DeleteFunc(list, func(r Reading) bool { return r.Time < from })
		slices.SortFunc(list, compareReadings)
		return list
	}
	came, went := inOrder(c.Came), inOrder(c.Went)
	c.Came, c.Went = came[:0], went[:0]
	for _, r := range went {
		deleted = append(deleted, r.Time)
		for ; len(came) > 0 && compareReadings(came[0], r) < 0; came = came[1:] {
			c.Came = append(c.Came, came[0])
		}
		if len(came) > 0 && compareReadings(came[0], r) == 0 {
			came = came[1:]
		} else {
			c.Went = append(c.Went, r)
		}
	}
	c.Came = append(c.Came, came...)
	return slices.Compact(deleted)
}

// Apply takes each sensor's changes, which may be nil, and uses them up. It fails if they do not fit the page's readings.
func (p *Page) Apply(files segment.Files, changes []*Changes) error {
	r := pageReader{Page: p, files: files}
	var times []int64
	var values []float64
	for _, i := range p.byName() {
		s, c := &p.Sensors[i], changes[i]
		if c == nil {
			continue
		}
		if deleted := c.cancel(p.From); deleted != nil {
			if err := r.remove(s, c, deleted); err != nil {
				return err
			}
		}
		if err := r.checkFree(s, c.Came); err != nil {
			return err
		}
		s.giveCodes(c)
		if err := s.checkTexts(); err != nil {
			return err
		}
		times, values = times[:0], values[:0]
		for k, reading := range c.Came {
			if k > 0 && reading.Time == times[k-1] {
				return errMisfit(s, reading.Time)
			}
			times, values = append(times, reading.Time), append(values, reading.Value)
		}
		s.Add(&r.encoder, times, values)
	}
	return nil
}

// ErrMisfit says that some changes cannot have followed the copy to which they are applied.
var ErrMisfit = errors.New("the changes do not fit the backup")

func errMisfit(s *Sensor, time int64) error {
	return fmt.Errorf("%w: the sensor %q of %s has another reading at %d", ErrMisfit, s.Name, s.Device, time)
}

// checkFree fails if the sensor has a reading at the time of one of some, which are in order.
func (r *pageReader) checkFree(s *Sensor, came []Reading) error {
	if len(came) == 0 || s.Outline.Count == 0 || came[0].Time > s.Outline.LastTime {
		return nil
	}
	r.summaries = false
	return r.read(s, scan.Window{From: came[0].Time, To: min(came[len(came)-1].Time, s.Outline.LastTime)}, func(times []int64, _ []float64) error {
		for _, time := range times {
			if _, found := slices.BinarySearchFunc(came, time, func(r Reading, time int64) int { return cmp.Compare(r.Time, time) }); found {
				return errMisfit(s, time)
			}
		}
		return nil
	})
}

// remove takes out the readings that went, and bars each stretch of deleted times in which none is left.
func (r *pageReader) remove(s *Sensor, c *Changes, deleted []int64) error {
	// These say of each deleted time whether a reading stays at it, and between it and the one before.
	staysAt, staysBefore := make([]bool, len(deleted)), make([]bool, len(deleted)+1)
	noteStaying := func(time int64) {
		if i, found := slices.BinarySearch(deleted, time); found {
			staysAt[i] = true
		} else {
			staysBefore[i] = true
		}
	}
	var dead corrections.DeadTimes
	went, extends := c.Went, false
	r.summaries = false
	err := r.read(s, scan.Window{From: deleted[0], To: deleted[len(deleted)-1]}, func(times []int64, values []float64) error {
		for i, time := range times {
			if len(went) == 0 || went[0].Time != time {
				noteStaying(time)
				extends = false
				continue
			}
			if text, _ := s.Text(values[i]); c.Texts == nil && compareReadings(went[0], Reading{time, values[i]}) != 0 || c.Texts != nil && text != c.Texts[int(went[0].Value)] {
				return errMisfit(s, time)
			}
			dead, went, extends = withTime(dead, time, extends), went[1:], true
		}
		return nil
	})
	if err != nil {
		return err
	} else if len(went) > 0 {
		return errMisfit(s, went[0].Time)
	}
	for _, reading := range c.Came {
		noteStaying(reading.Time)
	}
	var barred corrections.DeadTimes
	for i, time := range deleted {
		if !staysAt[i] {
			barred = withTime(barred, time, i > 0 && !staysAt[i-1] && !staysBefore[i])
		}
	}
	if barred != nil {
		r.Barred = append(r.Barred, command.BarredSensor{Device: s.Device, Name: s.Name, Stretches: barred.Joined()})
	}
	if dead = dead.Joined(); dead == nil {
		return nil
	}
	for i := range s.Layers {
		s.Layers[i].Deleted = slices.Concat(dead, s.Layers[i].Deleted).Joined()
	}
	if err := s.keepUnsealed(corrections.EveryTime, dead, &r.encoder); err != nil {
		return err
	}
	return r.outline(s)
}

// withTime adds a later time to the last of some windows, or as another.
func withTime(windows corrections.DeadTimes, time int64, extends bool) corrections.DeadTimes {
	if !extends {
		return append(windows, scan.Window{From: time, To: time})
	}
	windows[len(windows)-1].To = time
	return windows
}

// giveCodes puts the texts that came in new dictionaries, and their codes in the place of their positions.
func (s *Sensor) giveCodes(c *Changes) {
	if c.Texts == nil || len(c.Came) == 0 {
		return
	}
	var open group.Dictionary
	if len(s.Texts) > 0 {
		open.First = s.Texts[0].First + int64(len(s.Texts[0].List))
	}
	// Erasing texts leaves an empty dictionary, whose place the new one takes.
	s.Texts = slices.DeleteFunc(s.Texts, func(t Texts) bool { return t.First == open.First })
	slices.Reverse(s.Texts)
	codes := map[float64]float64{}
	for i, r := range c.Came {
		if _, known := codes[r.Value]; !known {
			if open.Full() {
				s.Texts, open = append(s.Texts, Texts{open.First, open.Texts, math.MaxInt64}), open.Next()
			}
			codes[r.Value], open.Texts = float64(open.First+int64(len(open.Texts))), append(open.Texts, c.Texts[int(r.Value)])
		}
		c.Came[i].Value = codes[r.Value]
	}
	s.Texts = append(s.Texts, Texts{open.First, open.Texts, math.MaxInt64})
	slices.Reverse(s.Texts)
}

// checkTexts fails unless the dictionaries are newest first, and share no code. A cluster stores each under its first.
func (s *Sensor) checkTexts() error {
	for i := 1; i < len(s.Texts); i++ {
		if older := s.Texts[i]; older.First+int64(max(len(older.List), 1)) > s.Texts[i-1].First {
			return fmt.Errorf("%w: the sensor %q of %s has two texts for the code %d", ErrMisfit, s.Name, s.Device, s.Texts[i-1].First)
		}
	}
	return nil
}
