package exec

import (
	"math"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

type filter struct {
	operator
	where predicate
	next  sink
}

func (b builder) filter(n *plan.Filter) operator {
	input := b.operator(n.Input)
	return &filter{operator: input, where: b.predicate(n.Where, input)}
}

func (f *filter) run(next sink) error {
	f.next = next
	return f.operator.run(f)
}

func (f *filter) push(r rows) error {
	r, err := f.where.filter(r)
	if err != nil {
		return err
	}
	return pushAny(f.next, r)
}

// project's vectors share the memory of its expressions' results.
type project struct {
	outputs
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
			return &project{outputs: newOutputs(n.Output()), input: input, exprs: b.operands(exprsOf(n.Columns), input).list}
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
			return err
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

// setOp is UNION ALL, INTERSECT or EXCEPT. The optimizer turns UNION into an aggregate.
type setOp struct {
	x    *execution
	node *plan.SetOp
	outputs
	left, right         operator
	leftCols, rightCols operands
	// seen and counts hold how often the right side has each row, less the times that
	// the left side has used it.
	seen   *column.Table
	counts []int
	held   account
	// current is the side that is running.
	current *operands
	picked  []int32
	next    sink
}

func (b builder) setOp(n *plan.SetOp) operator {
	s := &setOp{x: b.x, node: n, outputs: newOutputs(n.Columns), left: b.operator(n.Left), right: b.operator(n.Right)}
	s.leftCols, s.rightCols = b.operands(asExprs(n.Left.Output()), s.left), b.operands(asExprs(n.Right.Output()), s.right)
	s.seen = tableFor(asExprs(n.Columns))
	return s
}

func asExprs(columns []plan.Column) []plan.Expr {
	return plan.Map(columns, func(c plan.Column) plan.Expr { return c })
}

func tableFor(keys []plan.Expr) *column.Table {
	return column.NewTable(plan.Map(keys, func(e plan.Expr) types.Kind { return e.ResultType().Kind() })...)
}

func (s *setOp) run(next sink) error {
	s.next, s.counts = next, s.counts[:0]
	s.seen.Reset()
	first, second, firstCols, secondCols := s.right, s.left, &s.rightCols, &s.leftCols
	if s.node.Kind == plan.Union {
		first, second, firstCols, secondCols = second, first, secondCols, firstCols
	}
	s.current = firstCols
	if err := first.run(s); err != nil {
		return err
	}
	s.current = secondCols
	return second.run(s)
}

func (s *setOp) push(r rows) error {
	columns, err := s.current.eval(r)
	if err != nil {
		return err
	}
	for i, v := range columns {
		column.Share(s.vectors[i], v)
	}
	if s.node.Kind == plan.Union {
		return s.next.push(rows{n: r.n})
	}
	numbers := s.seen.Add(columns, r.n)
	s.counts, s.picked = column.Extended(s.counts, s.seen.Len(), 0), s.picked[:0]
	for row, number := range numbers {
		if s.current == &s.rightCols {
			s.counts[number]++
		} else if s.keeps(&s.counts[number]) {
			s.picked = append(s.picked, int32(row))
		}
	}
	if err := s.x.charge(&s.held, s.seen.Footprint()); err != nil {
		return err
	}
	return pushAny(s.next, pick(s.picked))
}

// keeps decides on a row of the left side.
func (s *setOp) keeps(count *int) bool {
	matched := *count > 0
	switch {
	case s.node.All:
		*count--
	case s.node.Kind == plan.Intersect:
		*count = 0
	default:
		*count = 1
	}
	return matched == (s.node.Kind == plan.Intersect)
}
