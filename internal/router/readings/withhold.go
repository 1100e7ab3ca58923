package readings

import (
	"context"
	"math"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// A status is a text reading of its own. If its time has a value from another line and no status, it would be saved, and pass for that value's.
// So it is withheld, as a conflict. Finding that out takes a read, which a live write is spared: a value that is its sensor's newest meets no other,
// and under command.Unchecked a range leaves alone each device that has any other.
// The rule holds both ways. A value whose time has a status that is not its own is a conflict too.

const besideOtherStatus = "the sensor has a status at the same time that did not come with this value; to replace that, first delete it from the table of text"

// A value that was saved would lack its status for good, if that is late.
const statusIsLate = "the sensor already has a newer status, so this one cannot be saved beside the value; send lines in order, or have the table store late readings"

func (s *readingStream) isStatus(r *backend.Reading) bool {
	return s.options.OnlyStatuses || s.options.WithStatuses && r.IsStatus()
}

// guardStatuses withholds those that a range cannot guard, as when their own values are not sent to it. isLeft says that the others are left to the range.
func (s *readingStream) guardStatuses(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading) (_ []backend.Reading, _ []rejectedReading, isLeft bool, err error) {
	hasStatus, hasTwins := false, false
	for i := 0; i < len(sorted) && !hasStatus && (s.options.WithStatuses || s.options.OnlyStatuses); i++ {
		hasStatus = s.isStatus(&sorted[i])
	}
	if !hasStatus {
		return sorted, rejected, false, nil
	}
	for i := 1; i < len(sorted) && !hasTwins; i++ {
		hasTwins = sameMoment(&sorted[i-1], &sorted[i])
	}
	var lines map[int32]bool
	// A device that a range left alone would lose its place in a reorder window, in every write that waited with this one.
	if isLeft = !s.options.OnlyStatuses && !hasTwins && s.window(snapshot.Catalog) == 0 && fitsOneChunk(sorted); isLeft {
		if len(rejected) == 0 {
			return sorted, rejected, true, nil
		}
		lines = map[int32]bool{}
		for i := range rejected {
			lines[rejected[i].Line] = true
		}
	}
	sorted, rejected, err = s.withholdStatuses(ctx, snapshot, sorted, rejected, lines)
	return sorted, rejected, isLeft, err
}

func sameMoment(a, b *backend.Reading) bool { return a.Time == b.Time && sameSensor(a, b) }

// atMoment returns those of some sorted readings that have one's sensor and time.
func atMoment(sorted []backend.Reading, r backend.Reading) []backend.Reading {
	r.Line = math.MinInt32
	first, _ := slices.BinarySearchFunc(sorted, r, compareForAppend)
	end := first
	for end < len(sorted) && sameMoment(&sorted[end], &r) {
		end++
	}
	return sorted[first:end]
}

func ofLine(readings []backend.Reading, line int32) *backend.Reading {
	if i := slices.IndexFunc(readings, func(r backend.Reading) bool { return r.Line == line }); i >= 0 {
		return &readings[i]
	}
	return nil
}

// suspect is a status that may stand beside another line's value. own is its line's value, if that is to be saved.
type suspect struct {
	status, own                   *backend.Reading
	hasValue, isRepeat, hasStatus bool
	// isValueStored is hasValue without the request's earlier lines, whose values may yet be rejected.
	isValueStored bool
	// places has what the request has at its time, for each table that its value could be in.
	places [][]backend.Reading
	// differs says that its time has another status, which is stored or is an earlier line's.
	differs bool
	// isLate and isOwnLate say that it, and its line's value, will be rejected as late.
	isLate, isOwnLate bool
}

// withholdStatuses moves such statuses from sorted to rejected, and with them the values that would pass for repeats. Unless lines is nil, it looks only at those.
func (s *readingStream) withholdStatuses(ctx context.Context, snapshot backend.Snapshot, sorted []backend.Reading, rejected []rejectedReading, lines map[int32]bool) ([]backend.Reading, []rejectedReading, error) {
	var suspects []suspect
	// The Line of each is the position of its suspect.
	var asked []backend.Reading
	numbersOf := numberTables(snapshot.Catalog, s.tables)
	for i := range sorted {
		if status := &sorted[i]; s.isStatus(status) && (lines == nil || lines[status.Line]) {
			first, each := len(asked), suspect{status: status}
			asked = each.appendQuestions(asked, sorted, numbersOf[status.Table])
			for j := first; j < len(asked); j++ {
				asked[j].Line = int32(len(suspects))
			}
			suspects = append(suspects, each)
		}
	}
	if len(asked) == 0 {
		return sorted, rejected, nil
	}
	sortForAppend(asked)
	s.checked = max(s.checked, snapshot.Stamp)
	verdicts, err := s.compare(ctx, command.Terms{Checked: max(s.checked, s.highest)}, asked)
	for i, v := range verdicts {
		stores := storesLate(snapshot.Catalog, asked[i].Table)
		suspects[asked[i].Line].note(&asked[i], v, !s.backfills && v.isLate(stores))
	}
	for _, each := range suspects {
		if each.hasValue && !each.hasStatus {
			backend.Reject(each.status, backend.RejectedConflict, "the sensor has a value at the same time that came with no status")
			if each.isRepeat && each.own != nil {
				backend.Reject(each.own, backend.RejectedConflict, backend.OneHasStatus)
			}
		} else if !each.isValueStored {
			each.rejectMisfits(sorted)
		}
	}
	sorted, withheld := setAside(sorted, snapshot)
	return sorted, append(rejected, withheld...), err
}

// note takes the verdict on one of its questions.
func (each *suspect) note(asked *backend.Reading, v verdict, isLate bool) {
	isStored := v == sameValue || v == otherValue
	if asked.Sensor == each.status.Sensor {
		each.isLate, each.hasStatus = isLate, isStored
		each.differs = v == otherValue || each.differs && !isStored
	} else if each.isOwnLate = isLate; isStored {
		each.hasValue, each.isValueStored, each.isRepeat = true, true, v == sameValue
	}
}

// rejectMisfits marks the values that would be the first of their time, and would not stand beside their line's status.
func (each *suspect) rejectMisfits(sorted []backend.Reading) {
	statuses := atMoment(sorted, *each.status)
	if ofLine(statuses, each.status.Line) != each.status {
		// A line's first status speaks for it.
		return
	}
	if each.own != nil && each.differs {
		backend.Reject(each.own, backend.RejectedConflict, besideOtherStatus)
	} else if each.own != nil && each.isLate && !each.isOwnLate {
		backend.Reject(each.own, backend.RejectedLate, statusIsLate)
	}
	for _, sent := range each.places {
		for i := 0; i < len(sent) && (each.own == nil || each.differs); i++ {
			if ofLine(statuses, sent[i].Line) == nil && sent[i].Line > each.status.Line {
				backend.Reject(&sent[i], backend.RejectedConflict, besideOtherStatus)
			}
		}
	}
}

// appendQuestions notes what earlier lines have at the status's time, and appends what is to be looked for among the stored readings.
func (each *suspect) appendQuestions(asked, sorted []backend.Reading, numbers catalog.TableID) []backend.Reading {
	text := *each.status
	text.Sensor, text.Detail = strings.TrimSuffix(text.Sensor, quality.Suffix), anyText
	places := []backend.Reading{text}
	if numbers != 0 {
		places = append(places, backend.Reading{Device: text.Device, Table: numbers, Sensor: text.Sensor, Time: text.Time})
	}
	first := &atMoment(sorted, *each.status)[0]
	for _, place := range places {
		sent := atMoment(sorted, place)
		if len(sent) > 0 && sent[len(sent)-1].Line > text.Line {
			each.places = append(each.places, sent)
		}
		own := ofLine(sent, text.Line)
		// A value that follows the first status with none of its own is withheld itself.
		if len(sent) > 0 && sent[0].Line < first.Line {
			each.hasValue, each.isRepeat = true, own != nil && sameValues(own, &sent[0])
		}
		if own != nil {
			// A value of the first status's own line would be saved in this one's stead.
			each.own, each.differs = own, !sameValues(each.status, first) && ofLine(sent, first.Line) == nil
			return append(asked, *each.status, *own)
		}
	}
	return append(append(asked, *each.status), places...)
}

func sameValues(a, b *backend.Reading) bool {
	one, _ := a.Text()
	other, _ := b.Text()
	return one == other && sameNumber(a.Value, b.Value)
}

// numberTables returns, for those of some tables that keep another's texts, that other.
func numberTables(tables *catalog.Catalog, ids []catalog.TableID) map[catalog.TableID]catalog.TableID {
	numbersOf := map[catalog.TableID]catalog.TableID{}
	for _, table := range tables.Tables {
		if table.Text != 0 && slices.Contains(ids, table.Text) {
			numbersOf[table.Text] = table.ID
		}
	}
	return numbersOf
}
