package storage

import (
	"math"
	"slices"
	"strings"

	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// A value must not be saved beside a status that came with another. A replica need not hold the history to tell, so it leaves alone
// each device where that could happen, and the writer checks. Which columns are in memory decides only how fast this is found.

// holdBesideStatuses holds the devices with a reading that would be added, and that is not newer than its sensor's statuses.
func (a *appender) holdBesideStatuses() error {
	e := &a.envelope
	if len(e.Append) == 0 || !slices.ContainsFunc(e.Statuses, a.mayHaveStatuses) {
		return nil
	}
	defer a.leaveGroup()
	var name []byte
	for a.runs.Reset(e.Append); a.runs.Next(); {
		named := a.runs.Sensors[a.runs.Sensor]
		at := slices.IndexFunc(e.Statuses, func(t command.StatusTable) bool { return t.Values == named.Table })
		if at < 0 {
			continue
		}
		if _, found := a.enter(a.runs.Device); !found {
			continue
		}
		name = append(append(name[:0], named.Name...), quality.Suffix...)
		if isBehind, err := a.isBehindStatuses(e.Statuses[at].Statuses, name); err != nil {
			return err
		} else if isBehind {
			a.hold(keys.Key(a.runs.Device))
		}
	}
	return a.runs.Err()
}

// mayHaveStatuses spares a Write its look-ups where none of its groups has a sensor of statuses, as most have not.
func (a *appender) mayHaveStatuses(table command.StatusTable) bool {
	if !slices.Contains(a.r.tables, table.Statuses) {
		return false
	}
	a.runs.Reset(a.envelope.Append)
	span := keys.Span{Start: keys.Key(a.runs.FirstDevice), End: keys.Key(a.runs.LastDevice).Next()}
	return slices.ContainsFunc(a.r.groups.Overlapping(span), func(e group.Entry) bool {
		texts := e.Current().Table(table.Statuses)
		return e.Current().IdleThrough != nil ||
			texts != nil && slices.ContainsFunc(texts.Sensors, func(name string) bool { return strings.HasSuffix(name, quality.Suffix) })
	})
}

// isBehindStatuses takes the sensor that keeps the statuses of the current run.
func (a *appender) isBehindStatuses(table catalog.TableID, statuses []byte) (bool, error) {
	times, named := a.runs.Times, a.runs.Sensors[a.runs.Sensor]
	column, _ := a.group.FindColumn(table, statuses)
	if idle := a.group.Current().IdleThrough; column == nil && idle != nil && times[0] <= *idle {
		column, _ = a.findColumn(table, statuses)
	}
	if column == nil || column.Newest(a.group.Current().Slots[a.device]) < times[0] {
		return false, nil
	}
	lastStatus, err := a.newestLeftOf(table, statuses)
	if err != nil {
		return false, err
	}
	lastValue, err := a.newestLeftOf(named.Table, named.Name)
	return slices.ContainsFunc(times, func(time int64) bool { return time > lastValue && time <= lastStatus }), err
}

// newestLeftOf is newestLeft for any sensor of the current device.
func (a *appender) newestLeftOf(table catalog.TableID, sensor []byte) (int64, error) {
	s, err := a.loadCorrections(table, string(sensor))
	if err != nil {
		return math.MinInt64, err
	}
	return a.newestLeft(s), nil
}
