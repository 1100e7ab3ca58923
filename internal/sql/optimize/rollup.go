package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// SplitCalls returns the states that some calls need of each part of a group, of which the first is count(*), and the
// calls that merge those. The states' columns have the ids that follow lastID. All the calls must be mergeable.
func SplitCalls(calls []plan.AggregateCall, notNull []plan.Column, lastID plan.ColumnID) (states, merges []plan.AggregateCall) {
	p := &partials{o: &optimizer{lastID: lastID}, notNull: notNull}
	p.add(plan.Count, types.Int8, nil)
	merges = plan.Map(calls, p.split)
	return p.calls, merges
}

func (o *optimizer) newColumns(like []plan.Column) []plan.Column {
	return plan.Map(like, func(c plan.Column) plan.Column { return o.newColumn(c.Type) })
}

// overlayRollup takes the parts of the readings that a table shows from an ordinary scan, which has the transaction's own writes.
func (o *optimizer) overlayRollup(n *plan.Scan, changed []catalog.TableID) plan.Node {
	r := *n.Rollup
	r.OnlyHidden = true
	shown := o.overlay(&plan.Scan{Table: r.Source, Columns: o.newColumns(r.Columns)}, changed)
	parts := r.Parts(shown, r.Names, o.newColumn)
	cutoff := &plan.Subquery{Kind: plan.ScalarSubquery, Input: &plan.Cutoff{Table: r.Frozen.ID, Time: o.newColumn(types.Timestamptz)}, Type: types.Timestamptz}
	unexpired := &plan.Filter{Input: parts, Where: &plan.Compare{Op: plan.GreaterOrEqual, Left: parts.Output()[catalog.TimeColumn], Right: cutoff}}
	return &plan.SetOp{
		Kind: plan.Union, All: true, Columns: n.Columns,
		Left: &plan.Scan{Table: n.Table, Columns: o.newColumns(n.Columns), Rollup: &r}, Right: unexpired,
	}
}

func (o *optimizer) rollupScan(n *plan.Scan, devices plan.DeviceSet) plan.Node {
	r := n.Rollup
	devices.Table, o.readsRollups = r.Frozen.RollupName(), true
	scan := &plan.RollupScan{
		Series: plan.Series{Devices: devices, Table: r.Frozen.ID, Sensor: n.Columns[catalog.SensorColumn], Time: n.Columns[catalog.TimeColumn]},
		View:   r.View, Source: r.Source.ID, OnlyHidden: r.OnlyHidden, Definition: r,
		Bucket: &plan.Call{Func: r.Bucket.Func, Args: slices.Clone(r.Bucket.Args), Type: r.Bucket.Type},
		From:   o.newColumn(types.Timestamptz), To: o.newColumn(types.Timestamptz),
	}
	scan.Bucket.Args[1] = plan.Const{Type: r.Bucket.Type}
	for i, name := range r.Names {
		scan.States = append(scan.States, plan.State{Column: n.Columns[catalog.ValueColumn+i], Name: name})
	}
	return scan
}

// narrowRollup is narrowReadings for a roll-up's parts.
func narrowRollup(scan *plan.RollupScan, conditions []plan.Expr) (rest []plan.Expr) {
	scope := scan.Output()
	conditions = narrowDevices(&scan.Devices, conditions, scope)
	buckets := &plan.ReadingScan{Series: scan.Series}
	for i, condition := range narrowTo(&scan.Sensors, []plan.Column{scan.Sensor}, conditions, scope) {
		if i < maxCompared && uses(condition, scan.Time) && fitsScan(condition, scope) {
			bounds := timeBounds(condition, buckets)
			if bounds == nil {
				bounds = hull(condition, buckets)
			}
			if scan.Times = plan.Conjoin(scan.Times, bounds); comparisonOn(condition, scan.Time, scope) != nil {
				continue
			}
		}
		rest = append(rest, condition)
	}
	return rest
}

// addLiveParts gives each scan of a roll-up in a fragment the plan for its readings, now that its states and sensors are known.
func (o *optimizer) addLiveParts(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Gather:
		if o.readsRollups {
			n.Fragment.Root = o.everywhere(n.Fragment.Root, o.addLiveParts)
		}
	case *plan.RollupScan:
		if n.Definition != nil {
			n.Live, n.Definition = o.liveParts(n), nil
		}
	}
	return n
}

func (o *optimizer) liveParts(n *plan.RollupScan) plan.Node {
	r := n.Definition
	readings := &plan.Scan{Table: r.Source, Columns: o.newColumns(r.Columns)}
	time := readings.Columns[catalog.TimeColumn]
	window := []plan.Expr{&plan.Compare{Op: plan.GreaterOrEqual, Left: time, Right: n.From}, &plan.Compare{Op: plan.LessOrEqual, Left: time, Right: n.To}}
	var parts plan.Node = r.Parts(filtered(readings, window), plan.Map(n.States, func(s plan.State) string { return s.Name }), o.newColumn)
	columns := parts.Output()[catalog.SensorColumn:]
	region := placer{o: o}.place(o.chooseReads(parts)).region
	live := &plan.Project{Input: region.node, Columns: plan.Map(slices.Concat([]plan.Column{region.device}, columns), passThrough)}
	return o.everywhere(prune(live), func(below plan.Node) plan.Node {
		if series := seriesOf(below); series != nil {
			series.Unhidden = true
			series.Sensors = plan.Conjoin(series.Sensors, plan.Substitute(n.Sensors, map[plan.ColumnID]plan.Expr{n.Sensor.ID: series.Sensor}))
		}
		return below
	})
}
