package exec

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// rollupScan returns a roll-up's frozen parts, and then those of its live plan. The time at which they
// meet is the snapshot's, and travels as a cutoff under the id of the view.
type rollupScan struct {
	// seriesScan is of the frozen table, and its bounds are on the bucket.
	*seriesScan
	node   *plan.RollupScan
	args   operands
	grid   builtin.Buckets
	bucket *types.Vector
	// states holds the node's States, and then bucket.
	states outputs
	// asked is the last window of buckets, and times that of their readings.
	asked, times scan.Window

	live     operator
	liveRows []*types.Vector
	window   outputs
	outer    *binding

	frozenReader
	rollupMemo
}

func (b builder) rollupScan(n *plan.RollupScan) operator {
	s := &rollupScan{seriesScan: b.seriesScan(n.Series), node: n, args: b.operands(n.Bucket.Args, sources{}), window: newOutputs([]plan.Column{n.From, n.To})}
	for _, state := range n.States {
		s.states.add(state.Column)
		s.summaries = append(s.summaries, newFrozenSummary(state))
	}
	s.bucket, s.values = s.states.add(n.Time), make([]frozenState, len(n.States))
	inner := b.enclosedBy(&s.window)
	inner.contest = nil
	s.outer, s.live = inner.outer, inner.operator(n.Live)
	s.liveRows = columnsOf(s.live, n.Live.Output())
	return s
}

func (s *rollupScan) column(c plan.Column) *types.Vector {
	return sources{&s.states, s.seriesScan}.column(c)
}

func (s *rollupScan) run(next sink) (err error) {
	s.next = next
	s.clear()
	s.states.truncate()
	if s.devices, err = s.filter.devices(s.devicesWithParts); err != nil || len(s.devices) == 0 {
		return err
	}
	if ok, err := s.settleTimes(); !ok {
		return err
	}
	if window := s.frozenWindow(); window.From <= window.To {
		if err := s.readFrozen(); err != nil {
			return err
		}
	}
	if window := s.liveWindow(); window.From <= window.To {
		return s.readLive(window)
	}
	return nil
}

func (s *rollupScan) runLive(window scan.Window) error {
	r := s.x.replica
	if window.From > window.To {
		return nil
	}
	if len(s.owners) > 0 {
		if err := s.flush(); err != nil {
			return err
		}
	}
	column.Fill(s.window.vectors[0], types.NewTimestamp(window.From), 1)
	column.Fill(s.window.vectors[1], types.NewTimestamp(window.To), 1)
	s.outer.set(0)
	all := r.devices
	defer func() { r.devices = all }()
	r.devices = s.devices
	return s.live.run(s)
}

// settleTimes works out which readings the wanted buckets have, and reports whether there are any.
func (s *rollupScan) settleTimes() (ok bool, err error) {
	if ok, err := s.settleWindow(); !ok {
		return false, err
	}
	if s.grid.Func != nil && s.asked == s.bounds.window {
		return true, nil
	}
	args, err := s.args.values(s.grid.Args[:0])
	if err != nil {
		return false, err
	}
	s.grid, s.asked = builtin.Buckets{Func: s.node.Bucket.Func, Args: args}, s.bounds.window
	s.times = s.asked
	if s.asked.From > earliest {
		s.times.From = max(s.grid.End(s.x.functions, s.asked.From-1), s.asked.From)
	}
	s.times.To = s.grid.End(s.x.functions, s.asked.To) - 1
	return true, nil
}

func (s *rollupScan) frozenWindow() scan.Window {
	return scan.Window{From: s.times.From, To: min(s.times.To, max(s.x.replica.cutoffs.of(s.node.View), earliest)-1)}
}

func (s *rollupScan) liveWindow() scan.Window {
	cutoffs := s.x.replica.cutoffs
	window := scan.Window{From: max(s.times.From, cutoffs.of(s.node.View)), To: s.times.To}
	if s.node.OnlyHidden {
		window.To = min(window.To, max(cutoffs.of(s.node.Source), earliest)-1)
	}
	return window
}

func (s *rollupScan) devicesWithParts(candidates []int32) (_ []int32, err error) {
	if ok, err := s.settleTimes(); !ok {
		return nil, err
	}
	var found []int32
	for _, of := range [...]seriesScan{
		{x: s.x, table: s.table, bounds: &bounds{window: s.frozenWindow()}}, {x: s.x, table: s.node.Source, bounds: &bounds{window: s.liveWindow()}},
	} {
		if of.bounds.window.From <= of.bounds.window.To {
			devices, _, failed := of.withReadings(candidates)
			found, err = append(found, devices...), cmp.Or(err, failed)
		}
	}
	slices.Sort(found)
	return slices.Compact(found), err
}

// push takes the live plan's rows.
func (s *rollupScan) push(r rows) error {
	s.note(r)
	for i := range r.n {
		s.owners = append(s.owners, int32(s.liveRows[0].Ints[r.at(i)]))
	}
	if s.sensor != nil {
		column.Append(s.sensor, s.liveRows[1], r.picked)
	}
	column.Append(s.bucket, s.liveRows[2], r.picked)
	for i, state := range s.liveRows[3:] {
		column.Append(s.states.vectors[i], state, r.picked)
	}
	return s.flush()
}

func (s *rollupScan) flush() error {
	s.key.fill(s.owners)
	r, err := s.take()
	if err == nil {
		err = pushAny(s.next, r)
	}
	s.clear()
	s.states.truncate()
	return err
}

// rollupsOf lists the scans of roll-ups in a fragment.
func rollupsOf(f plan.Fragment) (scans []*plan.RollupScan) {
	plan.Visitor{Node: func(n plan.Node) {
		if scan, ok := n.(*plan.RollupScan); ok {
			scans = append(scans, scan)
		}
	}}.WalkNode(f.Root)
	return scans
}

// appendFrozenTimes appends to a list of cutoffs how far some roll-ups are frozen.
func appendFrozenTimes(dst []byte, scans []*plan.RollupScan, snapshot backend.Snapshot) []byte {
	for _, n := range scans {
		dst = wire.AppendInt(wire.AppendUint(dst, n.View), snapshot.Catalog.Freeze(n.Table, n.Source).Before)
	}
	return dst
}
