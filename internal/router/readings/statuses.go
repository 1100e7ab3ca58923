package readings

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// anyText is the value of a status that is only looked for.
var anyText = &backend.Detail{IsText: true}

// statusOf returns where a reading's status is kept, unless it can have none.
func statusOf(tables *catalog.Catalog, r backend.Reading) (_ backend.Reading, mayHave bool) {
	table := tables.TableByID(r.Table)
	if r.IsStatus() || table == nil || table.Text == 0 && !table.HoldsText() {
		return r, false
	}
	return backend.Reading{Device: r.Device, Table: cmp.Or(table.Text, table.ID), Sensor: quality.Sensor(r.Sensor), Time: r.Time, Line: r.Line, Detail: anyText}, true
}

// withholdBadStatuses moves from sorted to rejected the status of each bad reading whose time already has a value and no status.
// The bad reading itself meets no other, so its status would be saved, and would pass for that of the value.
func (s *readingStream) withholdBadStatuses(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) ([]backend.Reading, []rejectedReading, error) {
	// The Line of each is the position of the status.
	var asked []backend.Reading
	hasValue := map[int32]bool{}
	for _, r := range rejected {
		status, mayHave := statusOf(snapshot.Catalog, r.Reading)
		position, wasSent := slices.BinarySearchFunc(sorted, status, compareForAppend)
		if r.reason != backend.RejectedBad || !mayHave || !wasSent {
			continue
		}
		behind, _ := slices.BinarySearchFunc(sorted, r.Reading, compareForAppend)
		r.Line, status.Line, status.Detail = int32(position), int32(position), sorted[position].Detail
		hasValue[r.Line] = behind > 0 && sameSensor(&sorted[behind-1], &r.Reading) && sorted[behind-1].Time == r.Time
		asked = append(asked, r.Reading, status)
	}
	if len(asked) == 0 {
		return sorted, rejected, nil
	}
	slices.SortFunc(asked, compareForAppend)
	s.checked = max(s.checked, snapshot.Stamp)
	verdicts, err := s.compare(ctx, command.Terms{}, asked)
	hasStatus := map[int32]bool{}
	for i, v := range verdicts {
		if v != vacant && asked[i].IsStatus() {
			hasStatus[asked[i].Line] = true
		} else if v != vacant {
			hasValue[asked[i].Line] = true
		}
	}
	for position, has := range hasValue {
		// A line may have two.
		for i := int(position); has && !hasStatus[position] && i < len(sorted) && compareForAppend(sorted[i], sorted[position]) == 0; i++ {
			backend.Reject(&sorted[i], backend.RejectedConflict, "the sensor has a value at the same time, from a line that was not bad")
		}
	}
	sorted, withheld := setAside(sorted, snapshot)
	return sorted, append(rejected, withheld...), err
}

// checkStatuses appends to rejected the repeats that differ from the stored reading in having a status, or in having none.
// Two statuses that differ are a conflict by themselves. All three lists are sorted.
func (s *readingStream) checkStatuses(ctx context.Context, tables *catalog.Catalog, sent, skipped, repeats []backend.Reading, rejected []rejectedReading) ([]rejectedReading, error) {
	// The Line of each is the position of its repeat.
	var absent []backend.Reading
	for i, r := range repeats {
		status, mayHave := statusOf(tables, r)
		if !mayHave {
			continue
		}
		if _, wasSent := slices.BinarySearchFunc(sent, status, compareForAppend); !wasSent {
			status.Line = int32(i)
			absent = append(absent, status)
		} else if _, wasSkipped := slices.BinarySearchFunc(skipped, status, compareForAppend); !wasSkipped {
			rejected = append(rejected, conflictOfStatus(r))
		}
	}
	slices.SortFunc(absent, compareForAppend)
	verdicts, err := s.compare(ctx, command.Terms{}, absent)
	for i, v := range verdicts {
		if v != vacant {
			rejected = append(rejected, conflictOfStatus(repeats[absent[i].Line]))
		}
	}
	return rejected, err
}

func conflictOfStatus(r backend.Reading) rejectedReading {
	backend.Reject(&r, backend.RejectedConflict, backend.OneHasStatus)
	return rejectedReading{r, backend.RejectedConflict}
}
