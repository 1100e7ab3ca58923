package readings

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// A bare value is one with no quality tag. A stored status of its time, as a bad line or a DELETE leaves one, would pass for its own.
// A live write is spared the read that finds those: from version.V8, a range leaves alone each device where there may be one.

// statusTables returns the command.Terms.Statuses of a write.
func (s *readingStream) statusTables(tables *catalog.Catalog) (all []command.StatusTable) {
	if !s.options.WithStatuses || tables.ClusterVersion < version.V8 {
		return nil
	}
	for _, id := range s.tables {
		if status, mayHave := statusOf(tables, backend.Reading{Table: id}); mayHave {
			all = append(all, command.StatusTable{Values: id, Statuses: status.Table})
		}
	}
	return all
}

// arePaired reports whether some readings have as many statuses as values, and none has been rejected beside them.
// A range that takes each for its sensor's newest then need not compare the two kinds.
func arePaired(sorted []backend.Reading, rejected []rejectedReading) bool {
	statuses := 0
	for i := range sorted {
		if sorted[i].IsStatus() {
			statuses++
		}
	}
	return 2*statuses == len(sorted) && len(rejected) == 0
}

// withholdBare moves from sorted to rejected the bare values whose times have no value, and a status that their lines do not have as a field.
func (s *readingStream) withholdBare(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) ([]backend.Reading, []rejectedReading, error) {
	if !s.options.WithStatuses {
		return sorted, rejected, nil
	}
	positions, err := s.findNearStatuses(ctx, snapshot, sorted)
	if len(positions) == 0 {
		return sorted, rejected, err
	}
	// The Line of each is the position of its value.
	var statuses, values []backend.Reading
	isBare := map[int32]bool{}
	for _, position := range positions {
		value := sorted[position]
		status, _ := statusOf(snapshot.Catalog, value)
		own := ofLine(atMoment(sorted, status), value.Line)
		if own != nil && own.IsStatus() {
			continue
		} else if own != nil {
			status = *own
		}
		status.Line, value.Line, isBare[position] = position, position, own == nil
		statuses, values = append(statuses, status), append(values, value)
	}
	sortForAppend(statuses)
	onStatuses, err := s.compare(ctx, command.Terms{}, statuses)
	if err != nil {
		return nil, nil, err
	}
	isTaken := map[int32]bool{}
	for i, v := range onStatuses {
		isTaken[statuses[i].Line] = v == otherValue || v == sameValue && isBare[statuses[i].Line]
	}
	values = slices.DeleteFunc(values, func(r backend.Reading) bool { return !isTaken[r.Line] })
	onValues, err := s.compare(ctx, command.Terms{}, values)
	for i, v := range onValues {
		if v == vacant {
			backend.Reject(&sorted[values[i].Line], backend.RejectedConflict, besideOtherStatus)
		}
	}
	sorted, withheld := setAside(sorted, snapshot)
	return sorted, append(rejected, withheld...), err
}

// findNearStatuses returns the positions of the values whose sensors have a stored status from their first time to their last. Few have.
func (s *readingStream) findNearStatuses(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading) (positions []int32, _ error) {
	// The Line of each is twice the position of its sensor's first value, plus one for the last.
	var ends []backend.Reading
	for start, length := 0, 0; start < len(sorted); start += length {
		length = sensorLength(sorted[start:])
		if first, mayHave := statusOf(snapshot.Catalog, sorted[start]); mayHave {
			last := first
			first.Line, last.Line, last.Time = int32(2*start), int32(2*start+1), sorted[start+length-1].Time
			ends = append(ends, first, last)
		}
	}
	slices.SortFunc(ends, compareForAppend)
	verdicts, err := s.compare(ctx, command.Terms{Checked: max(snapshot.Stamp, s.highest, s.checked)}, ends)
	for i := 0; i < len(verdicts); i += 2 {
		if v := verdicts[i]; v == verdicts[i+1] && (v == vacant || v == beforeNewest) {
			continue
		}
		start := ends[i].Line / 2
		for offset := range int32(sensorLength(sorted[start:])) {
			positions = append(positions, start+offset)
		}
	}
	slices.Sort(positions)
	return positions, err
}
