package exec

import (
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// setOp is UNION ALL, INTERSECT or EXCEPT. The optimizer turns UNION into an aggregate.
type setOp struct {
	x    *execution
	node *plan.SetOp
	outputs
	left, right         operator
	leftCols, rightCols operands
	// keys are the current batch's columns as they are compared.
	keys operands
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
	s.leftCols, s.rightCols = b.operands(plan.AsExprs(n.Left.Output()), s.left), b.operands(plan.AsExprs(n.Right.Output()), s.right)
	if n.Kind != plan.Union {
		s.seen, s.keys = tableFor(plan.AsExprs(n.Columns)), b.keys(plan.AsExprs(n.Columns), &s.outputs)
	}
	return s
}

// keys builds expressions whose values are to be told apart.
func (b builder) keys(exprs []plan.Expr, from source) operands {
	return b.operands(plan.Map(exprs, plan.Unpadded), from)
}

func tableFor(keys []plan.Expr) *column.Table {
	return column.NewTable(plan.Map(keys, func(e plan.Expr) types.Kind { return e.ResultType().Kind() })...)
}

func (s *setOp) run(next sink) error {
	s.next, s.counts = next, s.counts[:0]
	first, second, firstCols, secondCols := s.right, s.left, &s.rightCols, &s.leftCols
	if s.node.Kind == plan.Union {
		first, second, firstCols, secondCols = second, first, secondCols, firstCols
	} else {
		s.seen.Reset()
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
	keys, err := s.keys.eval(rows{n: r.n})
	if err != nil {
		return err
	}
	if err := s.x.paceKeys(keys...); err != nil {
		return err
	}
	numbers := s.seen.Add(keys, r.n)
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
