package plan

import "shoal/internal/system/cpu"

// Map returns f of each item. Every pass over a large plan goes through it, so it is what paces planning.
func Map[From, To any](items []From, f func(From) To) []To {
	if items == nil {
		return nil
	}
	mapped := make([]To, len(items))
	var pacer cpu.Pacer
	for i, item := range items {
		mapped[i] = f(item)
		pacer.Step()
	}
	return mapped
}

// AsExprs returns some columns as expressions.
func AsExprs(columns []Column) []Expr { return Map(columns, func(c Column) Expr { return c }) }

// Projected returns the expressions of some projections.
func Projected(projections []Projection) []Expr {
	return Map(projections, func(p Projection) Expr { return p.Expr })
}

// Rewriter replaces the direct children of a node or expression. A nil function
// leaves its children alone, and neither is called with nil. The columns that a node
// defines are not its children, and a Gather's fragment is a plan of its own.
type Rewriter struct {
	Node func(Node) Node
	Expr func(Expr) Expr
}

// InNode returns a copy of n with its inputs and then its expressions replaced.
func (r Rewriter) InNode(n Node) Node { return n.rewrite(r) }

// InExpr returns a copy of e with its operands replaced.
func (r Rewriter) InExpr(e Expr) Expr { return e.rewrite(r) }

func (r Rewriter) node(n Node) Node {
	if r.Node == nil {
		return n
	}
	return r.Node(n)
}

func (r Rewriter) expr(e Expr) Expr {
	if e == nil || r.Expr == nil {
		return e
	}
	return r.Expr(e)
}

func (r Rewriter) exprs(list []Expr) []Expr { return Map(list, r.expr) }

// column shows the rewriter a use of a column that cannot be replaced.
func (r Rewriter) column(c Column) Column {
	r.expr(c)
	return c
}

func (r Rewriter) projection(p Projection) Projection { return Projection{p.ID, r.expr(p.Expr)} }

func (r Rewriter) order(keys []SortKey) []SortKey {
	return Map(keys, func(k SortKey) SortKey { return SortKey{r.expr(k.Expr), k.Descending, k.NullsFirst} })
}

func (r Rewriter) devices(s DeviceSet) DeviceSet {
	s.Where, s.Only = r.expr(s.Where), r.expr(s.Only)
	return s
}

func (r Rewriter) series(s Series) Series {
	s.Devices, s.Sensors, s.Bounds = r.devices(s.Devices), r.expr(s.Sensors), r.bounds(s.Bounds)
	return s
}

func (r Rewriter) bounds(b Bounds) Bounds { return Bounds{r.expr(b.Times), r.expr(b.Values)} }

func (e Column) rewrite(Rewriter) Expr        { return e }
func (e Const) rewrite(Rewriter) Expr         { return e }
func (e Param) rewrite(Rewriter) Expr         { return e }
func (e SessionPlants) rewrite(Rewriter) Expr { return e }
func (e KeyName) rewrite(r Rewriter) Expr     { return KeyName{e.Part, r.column(e.Device)} }
func (e *Call) rewrite(r Rewriter) Expr       { return &Call{e.Func, r.exprs(e.Args), e.Type} }
func (e *Relabel) rewrite(r Rewriter) Expr    { return &Relabel{r.expr(e.Arg), e.Type} }
func (e *Compare) rewrite(r Rewriter) Expr    { return &Compare{e.Op, r.expr(e.Left), r.expr(e.Right)} }
func (e *And) rewrite(r Rewriter) Expr        { return &And{r.exprs(e.Args)} }
func (e *Or) rewrite(r Rewriter) Expr         { return &Or{r.exprs(e.Args)} }
func (e *Not) rewrite(r Rewriter) Expr        { return &Not{r.expr(e.Arg)} }
func (e *Fails) rewrite(r Rewriter) Expr      { return &Fails{r.expr(e.Arg)} }
func (e *IsNull) rewrite(r Rewriter) Expr     { return &IsNull{r.expr(e.Arg)} }
func (e *In) rewrite(r Rewriter) Expr         { return &In{r.expr(e.Arg), r.exprs(e.List)} }
func (e *Coalesce) rewrite(r Rewriter) Expr   { return &Coalesce{r.exprs(e.Args)} }
func (e *Array) rewrite(r Rewriter) Expr      { return &Array{r.exprs(e.Elems), e.Type} }

func (e *Quantified) rewrite(r Rewriter) Expr {
	return &Quantified{e.Op, e.Func, e.All, r.expr(e.Arg), r.expr(e.Array)}
}

func (e *Case) rewrite(r Rewriter) Expr {
	whens := Map(e.Whens, func(w When) When { return When{r.expr(w.Condition), r.expr(w.Result)} })
	return &Case{whens, r.expr(e.Else)}
}

func (e *Subquery) rewrite(r Rewriter) Expr {
	return &Subquery{e.Kind, r.node(e.Input), r.expr(e.Test), e.Type}
}

func (n *Scan) rewrite(Rewriter) Node        { return n }
func (n *Virtual) rewrite(Rewriter) Node     { return n }
func (n *WithScan) rewrite(Rewriter) Node    { return n }
func (n *Changed) rewrite(Rewriter) Node     { return n }
func (n *Shipped) rewrite(Rewriter) Node     { return n }
func (n *Values) rewrite(r Rewriter) Node    { return &Values{n.Columns, Map(n.Rows, r.exprs)} }
func (n *Filter) rewrite(r Rewriter) Node    { return &Filter{r.node(n.Input), r.expr(n.Where)} }
func (n *Sort) rewrite(r Rewriter) Node      { return &Sort{r.node(n.Input), r.order(n.Keys)} }
func (n *EachBatch) rewrite(r Rewriter) Node { return &EachBatch{r.node(n.Input)} }

func (n *With) rewrite(r Rewriter) Node {
	return &With{n.ID, n.Fixed, r.node(n.Definition), r.node(n.Body)}
}

func (n *FunctionScan) rewrite(r Rewriter) Node {
	return &FunctionScan{n.Func, r.exprs(n.Args), n.Columns}
}

func (n *Project) rewrite(r Rewriter) Node {
	return &Project{r.node(n.Input), Map(n.Columns, r.projection)}
}

func (n *Join) rewrite(r Rewriter) Node {
	join := &Join{n.Kind, r.node(n.Left), r.node(n.Right), r.expr(n.On), n.Lateral, n.Devices}
	if n.Devices != nil {
		r.column(n.Devices.Left)
		r.column(n.Devices.Right)
	}
	return join
}

func (n *Aggregate) rewrite(r Rewriter) Node {
	return &Aggregate{r.node(n.Input), Map(n.Groups, r.projection), Map(n.Calls, func(c AggregateCall) AggregateCall {
		c.Args, c.Filter, c.Order = r.exprs(c.Args), r.expr(c.Filter), r.order(c.Order)
		return c
	})}
}

func (n *DistinctOn) rewrite(r Rewriter) Node {
	return &DistinctOn{r.node(n.Input), r.exprs(n.Keys), r.order(n.Order)}
}

func (n *Window) rewrite(r Rewriter) Node {
	return &Window{r.node(n.Input), r.exprs(n.Partition), r.order(n.Order), Map(n.Calls, func(c WindowCall) WindowCall {
		c.Args, c.Filter = r.exprs(c.Args), r.expr(c.Filter)
		c.Frame.Start.Offset, c.Frame.End.Offset = r.expr(c.Frame.Start.Offset), r.expr(c.Frame.End.Offset)
		return c
	})}
}

func (n *Limit) rewrite(r Rewriter) Node {
	return &Limit{r.node(n.Input), r.expr(n.Count), r.expr(n.Offset)}
}

func (n *SetOp) rewrite(r Rewriter) Node {
	return &SetOp{n.Kind, n.All, r.node(n.Left), r.node(n.Right), n.Columns}
}

func (n *GapFill) rewrite(r Rewriter) Node {
	return &GapFill{
		r.node(n.Input), r.column(n.Bucket), Map(n.Groups, r.column), r.expr(n.First), r.expr(n.Next), r.expr(n.Finish),
		Map(n.Fills, r.InFill),
	}
}

// InFill returns f with its parts rewritten.
func (r Rewriter) InFill(f Fill) Fill {
	sample := func(s Sample) Sample { return Sample{r.expr(s.Time), r.expr(s.Value)} }
	return Fill{r.column(f.Column), f.Interpolate, sample(f.Before), sample(f.After), f.NullIsMissing}
}

func (n *Gather) rewrite(r Rewriter) Node {
	tables := Map(n.Tables, r.node)
	return &Gather{n.Fragment, r.exprs(n.Args), tables, r.expr(n.Spans), n.Global, r.exprs(n.Since), n.Ordered}
}

func (n *RowScan) rewrite(r Rewriter) Node {
	scan := *n
	scan.Devices, scan.Keys, scan.Plants = r.devices(n.Devices), r.expr(n.Keys), r.expr(n.Plants)
	return &scan
}

func (n *ReadingScan) rewrite(r Rewriter) Node {
	return &ReadingScan{r.series(n.Series), r.expr(n.Where), r.expr(n.Limit), n.Backward, n.Contends}
}

func (n *SummaryScan) rewrite(r Rewriter) Node {
	stats := Map(n.Stats, func(s Stat) Stat { return Stat{s.Column, s.Kind, r.bounds(s.Filter)} })
	return &SummaryScan{r.series(n.Series), r.exprs(n.Roundings), stats, n.AnyDevice, n.MergesDevices, n.Final}
}
