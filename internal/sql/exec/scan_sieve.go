package exec

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// sieve tells from summaries which sensors of a readingScan have no reading that is wanted. Alarm rules hold
// for few sensors, and a line's summaries come from the index by time.
type sieve struct {
	// mayPass is true wherever the scan's Where is true of some reading. It has a row for each device, with the
	// columns of own and key. It is empty if it would tell nothing.
	mayPass predicate
	// own holds the sensor, and the least and the greatest value.
	own       outputs
	key       keyColumns
	summaries []scan.Summary
	// open has a flag for each sensor of each device.
	open []bool
}

// mostSifted bounds the sensors that are sifted at once.
const mostSifted = 4096

func (b builder) sieve(n *plan.ReadingScan) *sieve {
	// No column of a fragment has such an id.
	least, greatest := plan.Column{ID: -10, Type: types.Float8}, plan.Column{ID: -11, Type: types.Float8}
	s := &sieve{own: newOutputs([]plan.Column{n.Sensor, least, greatest}), key: keyColumns{replica: b.x.replica, set: n.Devices}}
	if n.Value.Type == types.Float8 {
		w := weakener{scan: n, least: least, greatest: greatest}
		if condition := w.weaken(n.Where); w.usesExtremes {
			s.mayPass = b.predicate(condition, sources{&s.own, &s.key})
		}
	}
	return s
}

// weakener turns a condition on one reading into one on a sensor's finite extremes.
type weakener struct {
	scan            *plan.ReadingScan
	least, greatest plan.Column
	usesExtremes    bool
}

func (w *weakener) isFixed(e plan.Expr) bool {
	traits := plan.ExprTraits(e)
	return !traits.Volatile && !traits.HasSubquery && !traits.Uses(w.scan.Time, w.scan.Value)
}

// weaken returns a condition that follows from e, or nil for one that is always true.
func (w *weakener) weaken(e plan.Expr) plan.Expr {
	if e == nil || w.isFixed(e) {
		return e
	}
	switch e := e.(type) {
	case *plan.And:
		return plan.Conjoin(plan.Map(e.Args, w.weaken)...)
	case *plan.Or:
		if branches := plan.Map(e.Args, w.weaken); !slices.Contains(branches, nil) {
			return &plan.Or{Args: branches}
		}
	case *plan.Compare:
		if w.isFixed(e.Left) {
			e = &plan.Compare{Op: e.Op.Swapped(), Left: e.Right, Right: e.Left}
		}
		if w.isFixed(e.Right) && e.Op >= plan.Less && e.Op <= plan.GreaterOrEqual {
			return w.weakenBound(e)
		}
	}
	return nil
}

func (w *weakener) weakenBound(e *plan.Compare) plan.Expr {
	moving := e.Left
	if distance, ok := isCall(moving, "abs"); ok && e.Op >= plan.Greater {
		moving = distance.Args[0]
	}
	if !w.isStraight(moving) {
		return nil
	}
	w.usesExtremes = true
	at := func(extreme plan.Column, e plan.Expr) plan.Expr {
		return plan.Substitute(e, map[plan.ColumnID]plan.Expr{w.scan.Value.ID: extreme})
	}
	tests := []plan.Expr{at(w.least, e), at(w.greatest, e)}
	if moving != plan.Expr(w.scan.Value) {
		// An infinite factor bends the line.
		tests = append(tests, &plan.Compare{Op: plan.Greater, Left: resolved("abs", at(w.least, moving)), Right: plan.Const{Value: types.NewFloat(math.MaxFloat64), Type: types.Float8}})
	}
	return &plan.Or{Args: tests}
}

// isStraight reports whether e is the value, scaled and shifted.
func (w *weakener) isStraight(e plan.Expr) bool {
	call, ok := e.(*plan.Call)
	if !ok {
		return e == plan.Expr(w.scan.Value)
	}
	if len(call.Args) != 2 || call.Type != types.Float8 || !slices.Contains([]string{"+", "-", "*", "/"}, call.Func.Name) {
		return false
	}
	return w.isFixed(call.Args[1]) && w.isStraight(call.Args[0]) || call.Func.Name != "/" && w.isFixed(call.Args[0]) && w.isStraight(call.Args[1])
}

// readSifted is eachSeries, without the sensors that their summaries rule out.
func (s *readingScan) readSifted() error {
	for devices := range slices.Chunk(s.devices, max(mostSifted/s.sensors.n, 1)) {
		open := column.Extended(s.sieve.open[:0], len(devices)*s.sensors.n, true)
		s.sieve.open = open
		for i := range s.sensors.n {
			if err := s.sift(s.sensors.at(i), devices, open[i*len(devices):][:len(devices)]); err != nil {
				return err
			}
		}
		for position, device := range devices {
			for i := range s.sensors.n {
				if !open[i*len(devices)+position] {
					continue
				}
				if err := cmp.Or(s.read(device, s.sensors.at(i)), s.x.pace(1)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// sift clears the flags of the devices whose readings of a sensor need not be read.
func (s *readingScan) sift(sensor int32, devices []int32, open []bool) error {
	v, window, need := s.sieve, s.bounds.window, scan.NeedExtremes
	_, byValue := s.byValue.cutoff()
	last, byTime := s.byTime.cutoff()
	if byTime {
		narrowTo(&window, s.byTime.accepts(), last.Int())
	}
	if !byValue && len(s.bounds.values)+len(v.mayPass.conditions) == 0 {
		if need = scan.NeedLast; !byTime || !s.backward {
			return nil
		}
	}
	if window.From > window.To {
		clear(open)
		return nil
	}
	v.summaries = column.Resized(v.summaries, len(devices))
	if err := cmp.Or(s.x.replica.batch.Summarize(s.table, int(sensor), devices, window, need, v.summaries), s.x.pace(len(devices))); err != nil {
		return err
	}
	v.test(s.names.vectors[0].Strings[sensor], devices, open)
	for i := range v.summaries {
		open[i] = open[i] && !s.rulesOut(&v.summaries[i])
	}
	return nil
}

// rulesOut reports whether the extremes of some readings show that none is wanted.
func (s *readingScan) rulesOut(summary *scan.Summary) bool {
	if cutoff, known := s.byValue.cutoff(); known {
		ranks := scan.Window{From: rank(summary.Min), To: rank(summary.Max)}
		if narrowTo(&ranks, s.byValue.accepts(), rank(cutoff.Float())); ranks.From > ranks.To {
			return true
		}
	}
	return s.bounds.judge(summary) == nonePass
}

// test clears the flags of the summaries that mayPass rules out.
func (v *sieve) test(sensor string, devices []int32, open []bool) {
	if len(v.mayPass.conditions) == 0 {
		return
	}
	least, greatest := v.own.vectors[1], v.own.vectors[2]
	column.Truncate(least)
	column.Truncate(greatest)
	appendStat(least, plan.MinStat, v.summaries)
	appendStat(greatest, plan.MaxStat, v.summaries)
	repeat(v.own.vectors[0], sensor, len(devices))
	v.key.fill(devices)
	passed, err := v.mayPass.filter(rows{n: len(devices)})
	if err != nil {
		// Only the readings can tell whether that counts.
		return
	}
	for i := range open {
		open[i] = !isFinite(least.Floats[i] - greatest.Floats[i])
	}
	for i := range passed.n {
		open[passed.at(i)] = true
	}
}
