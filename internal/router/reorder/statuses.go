package reorder

import (
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// A range keeps a value from standing beside a stored status that is not its own, but takes those of one command to belong together.
// So where a write differs from an earlier one about the status of a sensor's time, its readings of that time are held back for its sender to check.

// moment is a time of a sensor and of its statuses, which are in table.
type moment struct {
	device keys.Key
	table  catalog.TableID
	sensor string
	time   int64
}

// statuses is what some writes have said of each moment. That is empty for a value with no status.
type statuses struct {
	tables []command.StatusTable
	said   map[moment]string
}

// newStatuses returns nil if there is nothing to differ about.
func newStatuses(writes []*write, tables []command.StatusTable) *statuses {
	if len(writes) < 2 || len(tables) == 0 || !slices.ContainsFunc(writes, (*write).hasStatuses) {
		return nil
	}
	return &statuses{tables, map[moment]string{}}
}

func (w *write) hasStatuses() bool {
	return slices.ContainsFunc(w.runs, func(r run) bool { return strings.HasSuffix(r.name, quality.Suffix) })
}

// momentOf returns a reading's moment, whose table is 0 if it can have no status.
func (s *statuses) momentOf(r *backend.Reading) (at moment, isStatus bool) {
	at = moment{device: r.Device, sensor: r.Sensor, time: r.Time}
	owner, hasSuffix := strings.CutSuffix(r.Sensor, quality.Suffix)
	for _, pair := range s.tables {
		if pair.Statuses == r.Table && hasSuffix {
			at.table, at.sensor = pair.Statuses, owner
			return at, true
		} else if pair.Values == r.Table {
			at.table = pair.Statuses
		}
	}
	return at, false
}

// add takes the next write, and returns in order the positions of its readings that are in dispute. One that heeds no statuses has none.
func (s *statuses) add(w *write) (disputed []int) {
	if s == nil {
		return nil
	}
	own := make(map[moment]string, len(w.readings))
	for i := range w.readings {
		at, isStatus := s.momentOf(&w.readings[i])
		status := own[at]
		if isStatus && status == "" {
			status, _ = w.readings[i].Text()
		}
		own[at] = status
	}
	for i := range w.readings {
		at, _ := s.momentOf(&w.readings[i])
		if other, isSaid := s.said[at]; !isSaid {
			s.said[at] = own[at]
		} else if other != own[at] && at.table != 0 && len(w.terms.Statuses) > 0 {
			disputed = append(disputed, i)
		}
	}
	return disputed
}
