package sim

import (
	"context"
	"maps"
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// Posts write the sensor of correctedTable as line protocol does, with their statuses in statusTable.

// statusTexts lists them by their stored codes.
func statusTexts() []string { return []string{"Good", "Bad"} }

func statusSensor() string { return quality.Sensor(sensorNames()[0]) }

// sensorOf returns the device's only sensor in correctedTable or statusTable.
func (d *device) sensorOf(table catalog.TableID) *correctedSensor {
	if table == statusTable {
		return &d.statuses
	}
	return &d.corrected
}

// sensorOfRun returns the sensor of a command's current run.
func (r *storedRange) sensorOfRun(runs *command.Runs) *correctedSensor {
	return r.contents[deviceNumber(keys.Key(runs.Device))].sensorOf(runs.Sensors[runs.Sensor].Table)
}

// storedValue returns one of the current run's values, or the code of its text.
func storedValue(e *command.Envelope, runs *command.Runs, value float64) float64 {
	if !e.HoldsText(runs.Sensors[runs.Sensor].Table) {
		return value
	}
	text, _ := e.Text(value)
	return float64(slices.Index(statusTexts(), string(text)))
}

func (*batch) Texts(_ catalog.TableID, _ int, _ int32, codes []float64, dst []string) ([]string, error) {
	for _, code := range codes {
		dst = append(dst, statusTexts()[int(code)])
	}
	return dst, nil
}

// isBehindStatuses reports whether a Heeding Write must leave the current run's device alone, for a value behind its statuses or the other way round.
func (r *storedRange) isBehindStatuses(e *command.Envelope, runs *command.Runs) bool {
	if !slices.Contains(e.Statuses, command.StatusTable{Values: correctedTable, Statuses: statusTable}) {
		return false
	}
	partner := map[catalog.TableID]catalog.TableID{correctedTable: statusTable, statusTable: correctedTable}[runs.Sensors[runs.Sensor].Table]
	_, own := r.sensorOfRun(runs).newest()
	s := r.contents[deviceNumber(keys.Key(runs.Device))].sensorOf(partner)
	_, other := s.newest()
	if e.Checked > command.Unchecked {
		// A backfill has looked at the times up to Through, unless those have changed since.
		own = math.MinInt64
		for _, p := range e.Partners {
			if p.Table == partner && p.Device == keys.Key(runs.Device) && max(s.deleted, s.filled) <= e.Checked {
				own = p.Through
			}
		}
	}
	return slices.ContainsFunc(runs.Times, func(time int64) bool { return time > own && time <= other })
}

// poster is a corrector that sends lines with a good status, a bad one or none.
type poster struct {
	corrector
	// last is the time of each device's last line, and isBad says that it has left only its status.
	last  [deviceCount]int64
	isBad [deviceCount]bool
}

func (c *simulation) startPosting() {
	values := c.catalog.Tables["corrected"]
	values.Text, values.StoresLate = statusTable, c.setup.storesLate
	c.catalog.Tables["statuses"] = &catalog.Table{ID: statusTable, Name: "statuses", Kind: catalog.SeriesTable, Rejected: rejectedTable, StoresLate: c.setup.storesLate}
	client := &poster{corrector: corrector{simulation: c, states: make([][deviceCount]sensorState, 1), settled: 1}}
	c.keepDoing(c.setup.writePause, client.post)
	c.keepDoing(c.setup.readPause, client.check)
}

// post sends a line for each of some devices. A value with no status must not be saved at the time of a bad line.
func (p *poster) post() {
	next := p.states[len(p.states)-1]
	var readings []backend.Reading
	want := map[int32]backend.RejectReason{}
	for device := 1 + p.random.IntN(deviceCount-1); device < deviceCount; device += 1 + p.random.IntN(4) {
		line, status := int32(device), pick(p.world, "Good", "Bad", "", "")
		isBesideBad := status == "" && p.isBad[device] && p.chance(0.5)
		if !isBesideBad {
			p.last[device], p.isBad[device] = p.last[device]+1, status == "Bad"
		}
		value := backend.Reading{Table: correctedTable, Device: deviceKey(device), Sensor: sensorNames()[0], Time: p.last[device], Value: float64(len(p.states)), Line: line}
		if status != "" {
			readings = append(readings, backend.Reading{Table: statusTable, Device: value.Device, Sensor: statusSensor(), Time: value.Time, Line: line,
				Detail: &backend.Detail{Text: status, IsText: true, Status: true}})
		}
		switch {
		case isBesideBad:
			want[line] = backend.RejectedConflict
		case status == "Bad":
			want[line] = backend.RejectedBad
			backend.Reject(&value, backend.RejectedBad, "")
		default:
			state := sensorState{value.Time: value.Value}
			maps.Copy(state, next[device])
			next[device] = state
		}
		readings = append(readings, value)
	}
	p.states = append(p.states, next)
	for !p.windingDown && !p.send(readings, want) {
	}
}

// send makes one attempt, and reports whether that was acknowledged.
func (p *poster) send(readings []backend.Reading, want map[int32]backend.RejectReason) bool {
	s, got := p.anyServer(), map[int32]backend.RejectReason{}
	err := p.call(s, func(ctx context.Context, r *router.Router) error {
		// Any time of arrival gives the commands the guard of a post with no deadline.
		rejections, err := r.WriteReadings(ctx, slices.Clone(readings), backend.WriteOptions{WithStatuses: true, Undated: 1})
		for _, rejection := range rejections {
			got[rejection.Line] += rejection.Reason
		}
		return err
	})
	p.logf("posts %v through node %d: %v", readings, s.node.id, err)
	if p.judge(err) != acknowledged {
		return false
	}
	if !maps.Equal(got, want) {
		p.failf("a post got the rejections %v, and not %v", got, want)
	}
	p.settled = len(p.states)
	p.report.Corrections++
	return true
}
