package reorder

import (
	"maps"
	"slices"
	"strings"

	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// A range keeps a value from standing beside a stored status that is not its own, but takes those of one command to belong together.
// So two writes that differ about the status of a sensor's time are not merged.

// moment is a time of a sensor and of its statuses.
type moment struct {
	device keys.Key
	sensor string
	time   int64
}

// byStatuses returns the writes that agree with all before them, and then the others, likewise.
func byStatuses(writes []*write) (groups [][]*write) {
	for len(writes) > 1 && slices.ContainsFunc(writes, (*write).hasStatuses) {
		var agreeing, others []*write
		said := map[moment]string{}
		for _, w := range writes {
			if w.addStatuses(said) {
				agreeing = append(agreeing, w)
			} else {
				others = append(others, w)
			}
		}
		groups, writes = append(groups, agreeing), others
	}
	if len(writes) > 0 {
		groups = append(groups, writes)
	}
	return groups
}

func (w *write) hasStatuses() bool {
	return len(w.terms.Statuses) > 0 && slices.ContainsFunc(w.runs, func(r run) bool { return strings.HasSuffix(r.name, quality.Suffix) })
}

// addStatuses adds the status of each of its moments, which is empty if it has none, unless one differs from what has been said.
func (w *write) addStatuses(said map[moment]string) bool {
	own := make(map[moment]string, len(w.readings))
	for i := range w.readings {
		r := &w.readings[i]
		owner, isStatus := strings.CutSuffix(r.Sensor, quality.Suffix)
		at := moment{r.Device, owner, r.Time}
		status := own[at]
		if isStatus && status == "" {
			status, _ = r.Text()
		}
		own[at] = status
	}
	for at, status := range own {
		if other, isSaid := said[at]; isSaid && other != status {
			return false
		}
	}
	maps.Copy(said, own)
	return true
}
