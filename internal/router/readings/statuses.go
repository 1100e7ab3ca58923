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
