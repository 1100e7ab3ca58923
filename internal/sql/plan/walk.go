package plan

import (
	"slices"

	"shoal/internal/sql/builtin"
)

// Visitor sees every node and expression of a tree, parents first, subqueries
// included. Either function may be nil.
type Visitor struct {
	Node func(Node)
	Expr func(Expr)
}

// WalkNode visits n and all that is below it.
func (v Visitor) WalkNode(n Node) { v.rewriter().Node(n) }

// WalkExpr visits e, which may be nil, and all that is below it.
func (v Visitor) WalkExpr(e Expr) { v.rewriter().expr(e) }

func (v Visitor) rewriter() Rewriter {
	var r Rewriter
	r.Node = func(n Node) Node {
		if v.Node != nil {
			v.Node(n)
		}
		r.InNode(n)
		return n
	}
	r.Expr = func(e Expr) Expr {
		if v.Expr != nil {
			v.Expr(e)
		}
		r.InExpr(e)
		return e
	}
	return r
}

// Inputs returns the nodes directly below n, without those in its expressions.
func Inputs(n Node) (inputs []Node) {
	Rewriter{Node: func(input Node) Node {
		inputs = append(inputs, input)
		return input
	}}.InNode(n)
	return inputs
}

// Exprs returns n's own expressions.
func Exprs(n Node) (exprs []Expr) {
	Rewriter{Expr: func(e Expr) Expr {
		exprs = append(exprs, e)
		return e
	}}.InNode(n)
	return exprs
}

// Defined returns the columns that come into being at n, with those that only its
// own expressions can see.
func Defined(n Node) []Column {
	switch n := n.(type) {
	case *Filter, *Join, *DistinctOn, *Sort, *Limit, *With, *GapFill, *EachBatch:
		return nil
	case *Project:
		return computed(n.Columns)
	case *Aggregate:
		return append(computed(n.Groups), n.Output()[len(n.Groups):]...)
	case *Window:
		return Map(n.Calls, func(c WindowCall) Column { return c.Result })
	case *SummaryScan:
		return append(n.Output(), n.Time, n.Value)
	case *RollupScan:
		return append(n.Output(), n.From, n.To)
	default:
		return n.Output()
	}
}

func computed(projections []Projection) (columns []Column) {
	for _, p := range projections {
		if !p.PassesThrough() {
			columns = append(columns, p.Column())
		}
	}
	return columns
}

// PassesThrough reports whether p is just the column with its own id.
func (p Projection) PassesThrough() bool {
	column, ok := p.Expr.(Column)
	return ok && column.ID == p.ID
}

// Traits is what a node or expression depends on.
type Traits struct {
	// Free lists the columns that it uses and does not define.
	Free []Column
	// Volatile says that it may differ from one evaluation to the next.
	Volatile bool
	// NeedsSession says that it can run only at the receiving node.
	NeedsSession bool
	// ReadsBatch says that it scans the current batch of devices.
	ReadsBatch  bool
	HasSubquery bool
	// Withs lists the Withs around it that it reads. Reruns says that one of them is not Fixed.
	Withs  []int
	Reruns bool
}

// Closed reports whether nothing that the result depends on changes within a statement.
func (t Traits) Closed() bool { return len(t.Free) == 0 && !t.Reruns && !t.ReadsBatch }

// Uses reports whether any of the columns is free.
func (t Traits) Uses(columns ...Column) bool {
	return slices.ContainsFunc(t.Free, func(c Column) bool { return Has(columns, c.ID) })
}

// Constant reports whether the result is the same throughout a statement.
func (t Traits) Constant() bool { return t.Closed() && !t.Volatile }

// Has reports whether one of the columns has the given id.
func Has(columns []Column, id ColumnID) bool {
	return slices.ContainsFunc(columns, func(c Column) bool { return c.ID == id })
}

// NodeTraits returns what n depends on.
func NodeTraits(n Node) Traits { return findTraits(func(v Visitor) { v.WalkNode(n) }) }

// ExprTraits returns what the expressions depend on. Any may be nil.
func ExprTraits(exprs ...Expr) Traits {
	return findTraits(func(v Visitor) {
		for _, e := range exprs {
			v.WalkExpr(e)
		}
	})
}

func findTraits(walk func(Visitor)) Traits {
	var traits Traits
	// Parents come first, so a column can be used before its definition is seen.
	var defined []Column
	var withs []int
	call := func(f *builtin.Function) {
		traits.Volatile = traits.Volatile || f != nil && f.Volatility == builtin.Volatile
		traits.NeedsSession = traits.NeedsSession || f != nil && f.NeedsSession
	}
	walk(Visitor{
		Node: func(n Node) {
			defined = append(defined, Defined(n)...)
			switch n := n.(type) {
			case *FunctionScan:
				call(n.Func)
			case *Gather:
				traits.Volatile = traits.Volatile || NodeTraits(n.Fragment.Root).Volatile
			case *With:
				withs = append(withs, n.ID)
			case *Recursion:
				withs = append(withs, n.ID)
			case *WithScan:
				traits.NeedsSession = true
				if !slices.Contains(withs, n.ID) {
					traits.Withs, traits.Reruns = append(traits.Withs, n.ID), traits.Reruns || !n.Fixed
				}
			case *RowScan, *ReadingScan, *SummaryScan, *RollupScan:
				traits.ReadsBatch = true
			}
		},
		Expr: func(e Expr) {
			switch e := e.(type) {
			case Column:
				if e.ID > 0 && !Has(traits.Free, e.ID) {
					traits.Free = append(traits.Free, e)
				}
			case *Call:
				call(e.Func)
			case *Quantified:
				call(e.Func)
			case *Subquery:
				traits.HasSubquery = true
			}
		},
	})
	traits.Free = slices.DeleteFunc(traits.Free, func(c Column) bool { return Has(defined, c.ID) })
	return traits
}

// Equality splits a condition into two sides that are compared for equality: one
// that uses left and not right, and one that uses right and not left.
func Equality(condition Expr, left, right []Column) (leftKey, rightKey Expr, ok bool) {
	compare, ok := condition.(*Compare)
	if !ok || compare.Op != Equal {
		return nil, nil, false
	}
	a, b := ExprTraits(compare.Left), ExprTraits(compare.Right)
	switch {
	case a.Volatile || b.Volatile:
		return nil, nil, false
	case a.Uses(left...) && !a.Uses(right...) && b.Uses(right...) && !b.Uses(left...):
		return compare.Left, compare.Right, true
	case b.Uses(left...) && !b.Uses(right...) && a.Uses(right...) && !a.Uses(left...):
		return compare.Right, compare.Left, true
	}
	return nil, nil, false
}

// Substitute returns e, which may be nil, with some columns replaced, in its
// subqueries too.
func Substitute(e Expr, replacements map[ColumnID]Expr) Expr {
	var r Rewriter
	r.Node = func(n Node) Node { return r.InNode(n) }
	r.Expr = func(e Expr) Expr {
		if column, ok := e.(Column); ok && replacements[column.ID] != nil {
			return replacements[column.ID]
		}
		return r.InExpr(e)
	}
	return r.expr(e)
}
