package exec

import (
	"math"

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
	input := b.operator(n.Input)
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
	exprs []operand
	next  sink
}

// rename is a projection that computes nothing, and so need not see the rows.
type rename struct {
	operator
	columns []plan.Projection
}

func (b builder) project(n *plan.Project) operator {
	input, own := b.operator(n.Input), n.Input.Output()
	for _, p := range n.Columns {
		if c, ok := p.Expr.(plan.Column); !ok || !plan.Has(own, c.ID) {
			return &project{outputs: newOutputs(n.Output()), retrier: b.retrier(), input: input, exprs: b.operands(exprsOf(n.Columns), input).list}
		}
	}
	return &rename{input, n.Columns}
}

func exprsOf(projections []plan.Projection) []plan.Expr {
	return plan.Map(projections, func(p plan.Projection) plan.Expr { return p.Expr })
}

func (r *rename) column(c plan.Column) *types.Vector {
	for _, p := range r.columns {
		if original, ok := p.Expr.(plan.Column); ok && p.ID == c.ID {
			return r.operator.column(original)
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
