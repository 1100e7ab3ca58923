package export

import (
	"cmp"
	"errors"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/segment"
)

var errEnough = errors.New("no more readings are wanted")

func (s *Sensor) tombstones() (all []scan.Window) {
	for _, l := range s.Layers {
		all = append(all, l.Deleted...)
	}
	return all
}

// HasDeletions reports whether the page has any Barred, or may derive some.
func (p *Page) HasDeletions() bool {
	return len(p.Barred) > 0 || slices.ContainsFunc(p.Sensors, func(s Sensor) bool { return len(s.tombstones()) > 0 })
}

// MarkOverwrittenTexts adds to Barred the sensors whose dictionaries may have texts that only their tombstones' readings used.
func (p *Page) MarkOverwrittenTexts() {
	for i := range p.Sensors {
		if s := &p.Sensors[i]; len(s.Texts) > 0 && len(s.tombstones()) > 0 {
			p.Barred = append(p.Barred, command.BarredSensor{Device: s.Device, Name: s.Name, Stretches: []scan.Window{corrections.Overwritten}})
		}
	}
	slices.SortStableFunc(p.Barred, func(a, b command.BarredSensor) int { return cmp.Compare(a.Device, b.Device) })
}

// DeriveBarred gives a page that is not extended the Barred that its tombstones stand for.
func (p *Page) DeriveBarred(files segment.Files) error {
	for i := range p.Sensors {
		s := &p.Sensors[i]
		tombstones := slices.DeleteFunc(s.tombstones(), func(w scan.Window) bool { return w.To < p.From })
		stretches, err := corrections.Deletions(tombstones, func(window scan.Window, visit func([]int64) bool) error {
			if len(s.Layers) == 1 {
				return nil // Only another layer can have a reading at a tombstone's end.
			}
			err := (&pageReader{Page: p, files: files}).read(s, window, func(times []int64, _ []float64) error {
				if !visit(times) {
					return errEnough
				}
				return nil
			})
			if errors.Is(err, errEnough) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		} else if len(stretches) > 0 {
			p.Barred = append(p.Barred, command.BarredSensor{Device: s.Device, Name: s.Name, Stretches: stretches})
		}
	}
	return nil
}
