package exec

import (
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

type filter struct {
	operator
	retrier
	where predicate
	next  sink
}

func (b builder) filter(n *plan.Filter) operator {
	var input operator
	if tests := b.lookupTests(n); tests != nil {
		input = b.lookup(n.Input, tests)
	} else {
		input = b.operator(n.Input)
	}
	return &filter{operator: input, retrier: b.retrier(), where: b.predicate(n.Where, input)}
}

func (f *filter) run(next sink) error {
	f.next = next
	return f.operator.run(f)
}

func (f *filter) push(r rows) error {
	passed, err := f.where.filter(r)
	if err != nil {
		return f.retry(err, r, f.push)
	}
	return pushAny(f.next, passed)
}

// project's vectors share the memory of its expressions' results.
type project struct {
	outputs
	retrier
	input operator
	// exprs follows outputs.
	exprs []operand
	next  sink
	// passed has the columns that are the input's very vectors. Only those in passable can be.
	passed   rename
	passable []plan.Column
}

// rename is a projection that computes nothing, and so need not see the rows.
type rename struct {
	operator
	from    source
	columns []plan.Projection
}

func (b builder) project(n *plan.Project) operator {
	input, own := b.operator(n.Input), n.Input.Output()
	if !slices.ContainsFunc(n.Columns, func(p plan.Projection) bool { return !isAmong(p.Expr, own) }) {
		return &rename{unrenamed(input), input, n.Columns}
	}
	p := b.projection(input, own)
	for _, c := range n.Columns {
		p.compute(b, c.Column(), c.Expr)
	}
	return p.finish()
}

func isAmong(e plan.Expr, columns []plan.Column) bool {
	c, ok := e.(plan.Column)
	return ok && plan.Has(columns, c.ID)
}

func unrenamed(op operator) operator {
	if r, ok := op.(*rename); ok {
		return r.operator
	}
	return op
}

// projection begins one, of an input with the given columns.
func (b builder) projection(input operator, columns []plan.Column) *project {
	p := &project{retrier: b.retrier(), input: input, passed: rename{operator: unrenamed(input), from: input}}
	if !bool(p.retrier) && !b.plain && picksNone(input) {
		p.passable = columns
	}
	return p
}

// picksNone reports whether an operator always pushes all the rows of its vectors.
func picksNone(op operator) bool {
	switch op := unrenamed(op).(type) {
	case *summaryScan, *project:
		return true
	case *join:
		return !op.filtersLeft() && len(op.residual.conditions) == 0
	}
	return false
}

func (p *project) compute(b builder, c plan.Column, e plan.Expr) {
	if isAmong(e, p.passable) {
		p.passed.columns = append(p.passed.columns, plan.Projection{ID: c.ID, Expr: e})
		return
	}
	p.add(c)
	p.exprs = append(p.exprs, b.expr(e, p.input))
}

// finish returns the operator.
func (p *project) finish() operator {
	if p.input, p.passable = unrenamed(p.input), nil; len(p.exprs) == 0 {
		return &p.passed
	}
	return p
}

func (p *project) column(c plan.Column) *types.Vector {
	return sources{&p.outputs, &p.passed}.column(c)
}

func (r *rename) column(c plan.Column) *types.Vector {
	for _, p := range r.columns {
		if original, ok := p.Expr.(plan.Column); ok && p.ID == c.ID {
			return r.from.column(original)
		}
	}
	return nil
}

func (p *project) run(next sink) error {
	p.next = next
	return p.input.run(p)
}

func (p *project) push(r rows) error {
	for i, e := range p.exprs {
		result, err := e.eval(r)
		if err != nil {
			return p.retry(err, r, p.push)
		}
		column.Share(p.vectors[i], result)
	}
	return p.next.push(rows{n: r.n})
}

type limit struct {
	operator
	count, offset operand
	// sorter is the input, if that is a sort. It need keep only the rows that are wanted.
	sorter       *sorter
	skip, wanted int64
	picked       []int32
	next         sink
	done         stop
}

func (b builder) limit(n *plan.Limit) operator {
	if n.Count != nil {
		b = b.stopping()
	}
	// A row that a sort above has no use for still counts here.
	b.contest = nil
	l := &limit{operator: b.operator(n.Input), count: b.scalar(n.Count), offset: b.scalar(n.Offset)}
	l.sorter, _ = unmeasured(l.operator).(*sorter)
	return l
}

func (l *limit) run(next sink) error {
	offset, err := l.offset.value()
	if err != nil {
		return err
	}
	if l.wanted, err = countOf(l.count); err != nil {
		return err
	}
	l.next, l.skip = next, offset.Int()
	switch {
	case l.skip < 0:
		return sqlstate.Errorf(pgerrcode.InvalidRowCountInResultOffsetClause, "OFFSET must not be negative")
	case l.wanted < 0:
		return sqlstate.Errorf(pgerrcode.InvalidRowCountInLimitClause, "LIMIT must not be negative")
	case l.wanted == 0:
		return nil
	case l.sorter != nil:
		l.sorter.wanted = int(min(l.skip, math.MaxInt32) + min(l.wanted, math.MaxInt32))
	}
	return l.done.catch(l.operator.run(l))
}

// countOf evaluates a limit, for which NULL means no limit.
func countOf(o operand) (int64, error) {
	count, err := o.value()
	if count.IsNull() {
		return math.MaxInt64, err
	}
	return count.Int(), nil
}

func (l *limit) push(r rows) error {
	start := min(l.skip, int64(r.n))
	n := min(l.wanted, int64(r.n)-start)
	l.skip, l.wanted = l.skip-start, l.wanted-n
	if err := pushAny(l.next, r.slice(int(start), int(start+n), &l.picked)); err != nil || l.wanted > 0 {
		return err
	}
	return &l.done
}
