package storage

import (
	"bytes"
	"cmp"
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

// holdBesideStatuses holds the devices with a value that would be added, and that is not newer than its sensor's statuses, or the other way round.
func (a *appender) holdBesideStatuses() error {
	e := &a.envelope
	var checked partnerTimes
	if e.Checked > command.Unchecked && len(e.Statuses) > 0 {
		checked = make(partnerTimes, len(e.Partners))
		for _, p := range e.Partners {
			checked[partnerID{p.Device, p.Table, p.Sensor}] = p.Through
		}
	}
	return cmp.Or(a.holdRunsBesideStatuses(e.Late, checked), a.holdRunsBesideStatuses(e.Append, checked))
}

type partnerID struct {
	device keys.Key
	table  catalog.TableID
	sensor string
}

// partnerTimes has the Through of a backfill's Partners. It is nil for any other Write.
type partnerTimes map[partnerID]int64

func (a *appender) holdRunsBesideStatuses(body []byte, checked partnerTimes) error {
	e := &a.envelope
	if len(body) == 0 || !slices.ContainsFunc(e.Statuses, func(table command.StatusTable) bool { return a.mayHaveStatuses(body, table) }) {
		return nil
	}
	defer a.leaveGroup()
	var name []byte
	for a.runs.Reset(body); a.runs.Next(); {
		if _, found := a.enter(a.runs.Device); !found {
			continue
		}
		named := a.runs.Sensors[a.runs.Sensor]
		owner, isStatus := bytes.CutSuffix(named.Name, []byte(quality.Suffix))
		for _, pair := range e.Statuses {
			var err error
			if pair.Values == named.Table {
				name = append(append(name[:0], named.Name...), quality.Suffix...)
				err = a.holdIfBehind(pair.Statuses, name, checked)
			}
			if pair.Statuses == named.Table && isStatus && err == nil {
				err = a.holdIfBehind(pair.Values, owner, checked)
			}
			if err != nil {
				return err
			}
		}
	}
	return a.runs.Err()
}

// mayHaveStatuses spares a Write its look-ups where neither it nor any of its groups has a sensor of statuses, as most have not.
func (a *appender) mayHaveStatuses(body []byte, table command.StatusTable) bool {
	if a.envelope.HoldsText(table.Statuses) && a.bringsStatuses(body) {
		return true
	} else if !slices.Contains(a.r.tables, table.Statuses) {
		return false
	}
	a.runs.Reset(body)
	span := keys.Span{Start: keys.Key(a.runs.FirstDevice), End: keys.Key(a.runs.LastDevice).Next()}
	return slices.ContainsFunc(a.r.groups.Overlapping(span), func(e group.Entry) bool {
		texts := e.Current().Table(table.Statuses)
		return e.Current().IdleThrough != nil ||
			texts != nil && slices.ContainsFunc(texts.Sensors, func(name string) bool { return strings.HasSuffix(name, quality.Suffix) })
	})
}

func (a *appender) bringsStatuses(body []byte) bool {
	for a.runs.Reset(body); a.runs.Next(); {
		if bytes.HasSuffix(a.runs.Sensors[a.runs.Sensor].Name, []byte(quality.Suffix)) {
			return true
		}
	}
	return false
}

// holdIfBehind takes the sensor that keeps the statuses of the current run, or its values.
func (a *appender) holdIfBehind(table catalog.TableID, partner []byte, checked partnerTimes) error {
	times, named := a.runs.Times, a.runs.Sensors[a.runs.Sensor]
	column, _ := a.group.FindColumn(table, partner)
	if idle := a.group.Current().IdleThrough; column == nil && idle != nil && times[0] <= *idle {
		column, _ = a.findColumn(table, partner)
	}
	if column == nil || column.Newest(a.group.Current().Slots[a.device]) < times[0] {
		return nil
	}
	if checked != nil {
		return a.holdIfGained(table, string(partner), checked)
	}
	partners, err := a.newestLeftOf(table, partner)
	if err != nil {
		return err
	}
	own, err := a.newestLeftOf(named.Table, named.Name)
	if err == nil && slices.ContainsFunc(times, func(time int64) bool { return time > own && time <= partners }) {
		a.hold(keys.Key(a.runs.Device))
	}
	return err
}

// holdIfGained is holdIfBehind for a backfill. It asks whether the partner may have gained one of the times since the check.
func (a *appender) holdIfGained(table catalog.TableID, partner string, checked partnerTimes) error {
	times, device := a.runs.Times, keys.Key(a.runs.Device)
	s, err := a.loadCorrections(table, partner)
	if err != nil {
		return err
	}
	through, isListed := checked[partnerID{device, table, partner}]
	newest := a.newestLeft(s)
	isAppended := slices.ContainsFunc(times, func(time int64) bool { return time <= newest && (!isListed || time > through) })
	isCorrected := times[0] <= newest && s.Changed > a.envelope.Checked
	if isCorrected && a.r.sealed.Holds(device) && s.Deleted <= a.envelope.Checked {
		isCorrected = a.layersMayHave(s, times)
	}
	if isAppended || isCorrected {
		a.hold(device)
	}
	return nil
}

// newestLeftOf is newestLeft for any sensor of the current device.
func (a *appender) newestLeftOf(table catalog.TableID, sensor []byte) (int64, error) {
	s, err := a.loadCorrections(table, string(sensor))
	if err != nil {
		return math.MinInt64, err
	}
	return a.newestLeft(s), nil
}
