package rollup

import (
	"slices"

	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// query builds one plan over a roll-up's readings.
type query struct {
	scan   *plan.Scan
	time   plan.Column
	lastID plan.ColumnID
}

func (s *step) newQuery() *query {
	columns := s.rollup.Columns
	return &query{&plan.Scan{Table: s.rollup.Source, Columns: columns}, columns[catalog.TimeColumn], columns[catalog.ValueColumn].ID}
}

// newPartsQuery is newQuery over the frozen table, whose columns have the same ids.
func (s *step) newPartsQuery() *query {
	q := s.newQuery()
	q.scan = &plan.Scan{Table: s.rollup.Frozen, Columns: slices.Clone(q.scan.Columns)}
	q.scan.Columns[catalog.ValueColumn].Type = types.Float8
	return q
}

func (q *query) newColumn(t types.Type) plan.Column {
	q.lastID++
	return plan.Column{ID: q.lastID, Type: t}
}

func (q *query) compare(position int, op plan.CompareOp, value types.Value) plan.Expr {
	c := q.scan.Columns[position]
	return &plan.Compare{Op: op, Left: c, Right: plan.Const{Value: value, Type: c.Type}}
}

// named returns the condition that the leading columns have some values.
func (q *query) named(names []types.Value) (where plan.Expr) {
	for position, name := range names {
		where = plan.Conjoin(where, q.compare(position, plan.Equal, name))
	}
	return where
}

// between returns the condition that one column lies between those of two rows, which agree in the columns before it.
func (q *query) between(first, last []types.Value, position int) plan.Expr {
	return plan.Conjoin(q.named(first[:position]), q.compare(position, plan.GreaterOrEqual, first[position]), q.compare(position, plan.LessOrEqual, last[position]))
}

// readings returns those from one time up to another that meet some conditions.
func (q *query) readings(from, end int64, conditions ...plan.Expr) plan.Node {
	return &plan.Filter{Input: q.scan, Where: plan.Conjoin(plan.Conjoin(conditions...),
		q.compare(catalog.TimeColumn, plan.GreaterOrEqual, types.NewTimestamp(from)), q.compare(catalog.TimeColumn, plan.Less, types.NewTimestamp(end)))}
}

// distinct returns the values of so many leading columns.
func (q *query) distinct(readings plan.Node, columns int) *plan.Aggregate {
	return &plan.Aggregate{Input: readings, Groups: plan.Map(q.scan.Columns[:columns], func(c plan.Column) plan.Projection { return plan.Projection{ID: c.ID, Expr: c} })}
}

// query returns a plan's rows, sorted.
func (s *step) query(logical plan.Node) (all [][]types.Value, _ error) {
	err := s.stream(logical, nil, func(rows [][]types.Value) error {
		all = appendCopies(all, rows)
		return nil
	})
	sortRows(all)
	return all, err
}

// stream runs a plan under a snapshot of its own. payer may be nil.
func (s *step) stream(logical plan.Node, payer *memory.Owner, emit func([][]types.Value) error) error {
	snapshot, err := s.snapshot()
	if err != nil {
		return err
	}
	compiled, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, logical)
	if err != nil {
		return err
	}
	s.env.Now = snapshot.Now
	return compiled.Run(s.ctx, &exec.Env{Freezes: true, Functions: &s.env, Reader: s.Reader, Snapshot: snapshot, Memory: payer}, emit)
}

func appendCopies(all, rows [][]types.Value) [][]types.Value {
	return slices.AppendSeq(all, slices.Chunk(slices.Concat(rows...), len(rows[0])))
}

func sortRows(rows [][]types.Value) {
	slices.SortFunc(rows, func(a, b []types.Value) int { return slices.CompareFunc(a, b, types.Compare) })
}
