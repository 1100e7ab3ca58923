package exec

import (
	"cmp"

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
	var err error
	return &virtual{name: n.Name, stops: b.stops, rowList: rowList{b.rowWriter(n.Columns), func() ([][]types.Value, error) {
		if epoch != b.x.epoch {
			epoch = b.x.epoch
			fetched, err = b.x.env.Virtual(n.Name)
		}
		return fetched, err
	}}}
}

// virtual asks for rows that are computed on demand only once it has handed on the earlier ones.
type virtual struct {
	rowList
	name  string
	stops bool
}

func (v *virtual) run(next sink) error {
	if streamed := v.x.env.Streamed; streamed != nil {
		if claimed, err := streamed(v.name, func(rows [][]types.Value) error { return v.pushRows(rows, next) }); claimed {
			return err
		}
	}
	growing := v.x.env.Growing
	if growing == nil {
		return v.rowList.run(next)
	}
	for sent := 0; ; {
		rows, claimed, err := growing(v.name, sent, !v.stops)
		if !claimed {
			return v.rowList.run(next)
		}
		if err != nil || len(rows) == sent {
			return err
		}
		if err := v.pushRows(rows[sent:], next); err != nil {
			return err
		}
		sent = len(rows)
	}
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
	return l.pushRows(all, next)
}

func (w *rowWriter) pushRows(rows [][]types.Value, next sink) error {
	w.start(next)
	for _, row := range rows {
		if err := w.write(row); err != nil {
			return err
		}
	}
	return w.flush()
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
	stops  bool
}

func (b builder) values(n *plan.Values) operator {
	v := &values{rowWriter: b.rowWriter(n.Columns), count: len(n.Rows), other: map[int]operand{}, row: make([]types.Value, len(n.Columns))}
	v.singly, v.stops = b.splits, b.stops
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
				return v.fail(err)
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

// fail first hands on the earlier rows, if they may be all that is wanted.
func (v *values) fail(err error) error {
	if v.stops && isOfOneRow(err) {
		return cmp.Or(v.flush(), err)
	}
	return err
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
