package exec

import (
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// The receiving node works out each table's cutoff once, and sends it with the fragment. So all
// the replicas of one query hide the same readings.

// tableCutoff is the time below which a table's readings are hidden.
type tableCutoff struct {
	table  catalog.TableID
	before int64
}

type cutoffs []tableCutoff

func (c cutoffs) of(table catalog.TableID) int64 {
	for _, known := range c {
		if known.table == table {
			return known.before
		}
	}
	return catalog.NoCutoff
}

func (b builder) cutoff(n *plan.Cutoff) operator {
	return &rowList{b.rowWriter(n.Output()), func() ([][]types.Value, error) {
		return [][]types.Value{{types.NewTimestamp(b.x.env.Snapshot.Cutoff(n.Table))}}, nil
	}}
}

// scansOf lists the tables that a fragment scans, and its scans of series.
func scansOf(f plan.Fragment) (tables []catalog.TableID, series []*plan.Series) {
	plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.RowScan:
			tables = append(tables, n.Table)
		case *plan.ReadingScan:
			series = append(series, &n.Series)
		case *plan.RollupScan:
			series = append(series, &n.Series)
		case *plan.SummaryScan:
			series = append(series, &n.Series)
		}
	}}.WalkNode(f.Root)
	for _, s := range series {
		tables = append(tables, s.Table)
	}
	slices.Sort(tables)
	return slices.Compact(tables), series
}

// Reads implements scan.Scope.
func (t *fragmentTree) Reads(table catalog.TableID) (int64, bool) {
	cutoff := t.state.cutoffs.of(table)
	for _, n := range t.rollups {
		if n.Source == table {
			cutoff = min(cutoff, t.state.cutoffs.of(n.View))
		}
	}
	return cutoff, slices.Contains(t.scanned, table)
}

// Earliest implements scan.WindowedScope.
func (t *fragmentTree) Earliest(table catalog.TableID) int64 {
	from := int64(math.MaxInt64)
	for _, s := range t.state.scans {
		if len(t.rollups) > 0 || s.table == table && !s.bounds.fixed {
			return math.MinInt64
		} else if s.table != table {
			continue
		}
		if _, err := s.bounds.settle(); err != nil {
			return math.MinInt64
		}
		from = min(from, s.bounds.from)
	}
	return from
}

// SoleSensor implements scan.WindowedScope.
func (t *fragmentTree) SoleSensor(table catalog.TableID) (sole string, isSole bool) {
	for _, s := range t.state.scans {
		if s.table != table {
			continue
		}
		if len(t.rollups) > 0 || s.soleName.evaluator == nil {
			return "", false
		}
		name, err := s.soleName.value()
		if err != nil || name.IsNull() || isSole && name.Text() != sole {
			return "", false
		}
		sole, isSole = name.Text(), true
	}
	return sole, isSole
}

// cutoffsIn appends the cutoffs of those tables that have one.
func cutoffsIn(dst cutoffs, tables []catalog.TableID, snapshot *backend.Snapshot) cutoffs {
	for _, table := range tables {
		if before := snapshot.Cutoff(table); before != catalog.NoCutoff {
			dst = append(dst, tableCutoff{table, before})
		}
	}
	return dst
}

// appendCutoffs encodes those, and then the id 0.
func appendCutoffs(dst []byte, tables []catalog.TableID, snapshot *backend.Snapshot) []byte {
	for _, known := range cutoffsIn(make(cutoffs, 0, 4), tables, snapshot) {
		dst = wire.AppendInt(wire.AppendUint(dst, known.table), known.before)
	}
	return wire.AppendUint(dst, 0)
}

func readCutoffs(r *wire.Reader, dst cutoffs) cutoffs {
	for table := r.Uint(); table != 0; table = r.Uint() {
		dst = append(dst, tableCutoff{catalog.TableID(table), r.Int()})
	}
	return dst
}

// visitUnexpired visits the runs of a piece's rejected readings that arrived at or after a
// cutoff, and returns false to stop. No other table of rows can have a cutoff.
func visitUnexpired(piece scan.Rows, cutoff int64, backward bool, visit func(scan.Rows) bool) bool {
	received := &piece.Columns[catalog.ReceivedColumn]
	expired := func(row int) bool {
		at := received.Get(row)
		return !at.IsNull() && at.Int() < cutoff
	}
	var runs [][2]int
	for from, to := 0, 0; from < len(piece.Device); from = to + 1 {
		for to = from; to < len(piece.Device) && !expired(to); {
			to++
		}
		if from < to {
			runs = append(runs, [2]int{from, to})
		}
	}
	if backward {
		slices.Reverse(runs)
	}
	for _, bounds := range runs {
		if !visit(piece.Slice(bounds[0], bounds[1], nil)) {
			return false
		}
	}
	return true
}
