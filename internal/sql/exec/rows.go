package exec

import (
	"maps"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// rowWriter turns rows that come one at a time into batches.
type rowWriter struct {
	x *execution
	outputs
	n    int
	next sink
}

func (b builder) rowWriter(columns []plan.Column) rowWriter {
	return rowWriter{x: b.x, outputs: newOutputs(columns)}
}

func (w *rowWriter) start(next sink) {
	w.truncate()
	w.n, w.next = 0, next
}

// write adds a row, of which it keeps as many values as there are columns.
func (w *rowWriter) write(row []types.Value) error {
	for i, v := range w.vectors {
		v.Append(row[i])
	}
	w.n++
	if w.n < batchRows {
		return nil
	}
	if err := w.x.yield(); err != nil {
		return err
	}
	return w.flush()
}

func (w *rowWriter) flush() error {
	err := pushAny(w.next, rows{n: w.n})
	w.start(w.next)
	return err
}

// rowList is rows that the session supplies.
type rowList struct {
	rowWriter
	fetch func() ([][]types.Value, error)
}

func (b builder) virtual(n *plan.Virtual) operator {
	// A table that is read twice, or for each outer row, must be the same each time.
	var epoch uint64
	var fetched [][]types.Value
	return &rowList{b.rowWriter(n.Columns), func() (_ [][]types.Value, err error) {
		if epoch != b.x.epoch {
			epoch = b.x.epoch
			fetched, err = b.x.env.Virtual(n.Name)
		}
		return fetched, err
	}}
}

func (b builder) changed(n *plan.Changed) operator {
	return &rowList{b.rowWriter(n.Columns), func() ([][]types.Value, error) {
		if n.Removed {
			return b.x.env.Changes[n.Table].Removed, nil
		}
		return b.x.env.Changes[n.Table].Added, nil
	}}
}

func (l *rowList) run(next sink) error {
	all, err := l.fetch()
	if err != nil {
		return err
	}
	l.start(next)
	for _, row := range all {
		if err := l.write(row); err != nil {
			return err
		}
	}
	return l.flush()
}

type values struct {
	rowWriter
	// cells holds the rows end to end. Constants and parameters, of which a long list
	// is usually made, need no evaluator.
	cells []plan.Expr
	count int
	other map[int]operand
	row   []types.Value
	// singly hands on each row before the next is worked out.
	singly bool
}

func (b builder) values(n *plan.Values) operator {
	v := &values{rowWriter: b.rowWriter(n.Columns), count: len(n.Rows), other: map[int]operand{}, row: make([]types.Value, len(n.Columns))}
	v.singly = b.splits
	for _, row := range n.Rows {
		for _, cell := range row {
			switch cell.(type) {
			case plan.Const, plan.Param:
			default:
				v.other[len(v.cells)] = b.scalar(cell)
			}
			v.cells = append(v.cells, cell)
		}
	}
	return v
}

func (v *values) run(next sink) (err error) {
	v.start(next)
	for row := range v.count {
		for i := range v.row {
			switch cell := v.cells[row*len(v.row)+i].(type) {
			case plan.Const:
				v.row[i] = cell.Value
			case plan.Param:
				v.row[i], err = v.x.params[cell.Index], v.x.failures[cell.Index]
			default:
				v.row[i], err = v.other[row*len(v.row)+i].value()
			}
			if err != nil {
				return err
			}
		}
		if err = v.write(v.row); err == nil && v.singly {
			err = v.flush()
		}
		if err != nil {
			return err
		}
	}
	return v.flush()
}

type functionScan struct {
	rowWriter
	function *builtin.Function
	args     operands
	values   []types.Value
	held     account
}

func (b builder) functionScan(n *plan.FunctionScan) operator {
	return &functionScan{rowWriter: b.rowWriter(n.Columns), function: n.Func, args: b.operands(n.Args, sources{})}
}

func (f *functionScan) run(next sink) (err error) {
	if f.values, err = f.args.values(f.values[:0]); err != nil {
		return err
	}
	f.start(next)
	var ordinal int64
	bytes := 0
	emit := func(value types.Value) error {
		ordinal++
		if f.n == 0 {
			bytes = 0
		}
		bytes += len(value.Text())
		if err := f.x.charge(&f.held, bytes); err != nil {
			return err
		}
		return f.write([]types.Value{value, types.NewInt(ordinal)})
	}
	if err := f.function.Expand(f.x.functions, f.values, emit); err != nil {
		return err
	}
	return f.flush()
}

// withRows is the rows of a With's definition, which its first scan computes.
type withRows struct {
	input   operator
	stored  store
	vectors []*types.Vector
	ready   bool
	// streamed is the definition if its one scan runs it, and nothing is stored.
	streamed plan.Node
}

type with struct {
	operator
	shared *withRows
}

// isReadOnceBelowLimit reports whether a With has one scan, which runs once for each run of the body, and which a limit may end.
func isReadOnceBelowLimit(n *plan.With) bool {
	scans, limited := 0, false
	plan.Visitor{Node: func(below plan.Node) {
		if scan, ok := below.(*plan.WithScan); ok && scan.ID == n.ID {
			scans++
		}
	}}.WalkNode(n.Body)
	for below := n.Body; ; {
		switch node := below.(type) {
		case *plan.Limit:
			below, limited = node.Input, limited || node.Count != nil
		case *plan.Project:
			below = node.Input
		case *plan.Filter:
			below = node.Input
		case *plan.WithScan:
			return node.ID == n.ID && scans == 1 && limited
		default:
			return false
		}
	}
}

func (b builder) with(n *plan.With) operator {
	shared := &withRows{}
	if plan.NodeTraits(n.Definition).Volatile && isReadOnceBelowLimit(n) {
		shared.streamed = n.Definition
	} else {
		shared.input = b.operator(n.Definition)
		shared.stored = b.store(shared.input)
		shared.vectors = columnsOf(&shared.stored, n.Definition.Output())
	}
	withs := map[int]*withRows{}
	maps.Copy(withs, b.withs)
	withs[n.ID], b.withs = shared, withs
	return &with{b.operator(n.Body), shared}
}

func (w *with) run(next sink) error {
	w.shared.ready = false
	return w.operator.run(next)
}

type withScan struct {
	outputs
	pager
	shared *withRows
}

func (b builder) withScan(n *plan.WithScan) operator {
	if definition := b.withs[n.ID].streamed; definition != nil {
		renamed := &plan.Project{Input: definition}
		for i, c := range definition.Output() {
			renamed.Columns = append(renamed.Columns, plan.Projection{ID: n.Columns[i].ID, Expr: c})
		}
		return b.operator(renamed)
	}
	return &withScan{outputs: outputs{n.Columns, b.withs[n.ID].vectors}, shared: b.withs[n.ID]}
}

func (s *withScan) run(next sink) error {
	shared := s.shared
	if !shared.ready {
		shared.stored.reset()
		if err := shared.input.run(&shared.stored); err != nil {
			return err
		}
		shared.ready = true
	}
	return s.pushAll(shared.stored.x, shared.stored.n, next)
}
