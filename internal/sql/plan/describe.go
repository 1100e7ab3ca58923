package plan

import (
	"fmt"
	"strings"
	"unicode"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// Describe returns the lines of EXPLAIN for an optimized plan. What note returns for a
// node is added to its line.
func Describe(effort *Effort, root Node, note func(Node) string) (_ []string, err error) {
	defer Catch(&err)
	d := &describer{effort: effort, note: note, names: map[ColumnID]string{}}
	d.nameKey([KeyParts]Column{KeyColumn(PlantPart), KeyColumn(LinePart), KeyColumn(DevicePart)})
	return d.node(root), nil
}

type describer struct {
	effort *Effort
	// bytes adds up the text of the leaves of expressions.
	bytes int
	note  func(Node) string
	// names holds what is shown for each column. Inputs are described first, to fill it in.
	names map[ColumnID]string
	// gather is the one whose fragment is being described, and args its parameters.
	gather *Gather
	args   []string
	// subqueries holds the lines of those that the current node's expressions have.
	subqueries []string
	count      int
}

func (d *describer) indented(first string, lines []string) []string {
	for _, line := range lines {
		d.effort.Step(1 + len(line)/PartBytes)
	}
	result := Map(lines, func(line string) string { return strings.Repeat(" ", len(first)) + line })
	result[0] = first + lines[0]
	return result
}

func (d *describer) node(n Node) []string {
	// A projection that only picks columns is no work.
	if project, ok := n.(*Project); ok && !d.computes(project) {
		lines := d.node(project.Input)
		d.define(project.Columns)
		return lines
	}
	if scan, ok := n.(*RollupScan); ok {
		d.names[scan.From.ID], d.names[scan.To.ID] = "first unfrozen time", "last time"
	}
	var below []string
	for _, input := range Inputs(n) {
		below = append(below, d.indented("  -> ", d.node(input))...)
	}
	enclosing := d.subqueries
	d.subqueries = nil
	lines := []string{d.heading(n) + d.note(n)}
	if gather, ok := n.(*Gather); ok {
		outer, outerArgs := d.gather, d.args
		d.gather, d.args = gather, Map(gather.Args, d.expr)
		below = append(below, d.indented("  => ", d.node(gather.Fragment.Root))...)
		d.gather, d.args = outer, outerArgs
	}
	lines = append(append(lines, below...), d.subqueries...)
	d.subqueries = enclosing
	return lines
}

func (*describer) computes(n *Project) bool {
	for _, p := range n.Columns {
		switch p.Expr.(type) {
		case Column, KeyName:
		default:
			return true
		}
	}
	return false
}

// define names columns after their expressions, and returns the names.
func (d *describer) define(projections []Projection) string {
	return strings.Join(Map(projections, func(p Projection) string { return d.name(p.ID, d.expr(p.Expr)) }), ", ")
}

func (d *describer) name(id ColumnID, name string) string {
	const longest = 48
	d.names[id] = name
	if len(name) > longest {
		delete(d.names, id)
		return fmt.Sprintf("%s AS #%d", name, id)
	}
	return name
}

func (d *describer) nameKey(key [KeyParts]Column) {
	for part, c := range key {
		d.names[c.ID] = [...]string{"plant", "line", "device"}[part]
	}
}

// clause returns a word and what follows it, or nothing if nothing does.
func clause(word, text string) string {
	if text == "" {
		return ""
	}
	return " " + word + " " + text
}

func (d *describer) heading(n Node) string {
	switch n := n.(type) {
	case *Virtual:
		return "Scan " + n.Name
	case *Values:
		Map(Exprs(n), d.expr)
		return fmt.Sprintf("Values: %d", len(n.Rows))
	case *FunctionScan:
		return "Scan " + d.name(n.Columns[0].ID, n.Func.Name+"("+d.list(n.Args)+")")
	case *Filter:
		return "Filter " + d.expr(n.Where)
	case *Project:
		return "Compute " + d.define(n.Columns)
	case *Join:
		return d.join(n)
	case *Aggregate:
		groups := d.define(n.Groups)
		return strings.TrimSpace("Aggregate "+strings.Join(Map(n.Calls, d.aggregate), ", ")) + clause("by", groups)
	case *DistinctOn:
		return "Distinct on " + d.list(n.Keys) + clause("first by", d.order(n.Order))
	case *Window:
		return "Window " + strings.Join(Map(n.Calls, d.window), ", ") + clause("partition by", d.list(n.Partition)) + clause("order by", d.order(n.Order))
	case *Sort:
		return "Sort by " + d.order(n.Keys)
	case *Limit:
		return strings.TrimSpace("Limit "+d.expr(n.Count)) + clause("offset", d.expr(n.Offset))
	case *SetOp:
		for i, c := range n.Left.Output() {
			d.names[n.Columns[i].ID] = d.expr(c)
		}
		return [...]string{"Append", "Intersect", "Except"}[n.Kind]
	case *With:
		return fmt.Sprintf("With CTE %d", n.ID)
	case *Recursion:
		return fmt.Sprintf("Recursive CTE %d", n.ID)
	case *WithScan:
		return fmt.Sprintf("Scan CTE %d", n.ID)
	case *GapFill:
		return "Fill gaps in " + d.expr(n.Bucket)
	case *Changed:
		return "Scan the transaction's own writes"
	case *Cutoff:
		return "Take the retention's cutoff"
	case *Gather:
		return d.gatherHeading(n)
	case *Shipped:
		return fmt.Sprintf("Scan input %d of the gather", n.Index+1)
	case *EachBatch:
		return "For each batch of devices"
	default:
		return d.scan(n)
	}
}

func (d *describer) gatherHeading(n *Gather) string {
	switch {
	case n.Global:
		return "Gather from a replica of the small tables"
	case n.Fragment.Single:
		return "Gather from one replica" + clause("of", d.expr(n.Spans))
	case n.Ordered:
		return "Gather in key order from replicas" + clause("of", d.expr(n.Spans))
	default:
		return "Gather from replicas" + clause("of", d.expr(n.Spans))
	}
}

func (d *describer) join(n *Join) string {
	text := [...]string{"Join", "Left join", "Full join", "Semi join", "Anti join"}[n.Kind]
	if n.Lateral {
		text += " for each left row"
	}
	if n.Devices != nil {
		text += " by device"
	}
	return text + clause("on", d.expr(n.On))
}

func (d *describer) scan(n Node) string {
	switch n := n.(type) {
	case *RowScan:
		for _, field := range n.Fields {
			d.names[field.Column.ID] = field.Name
		}
		return "Scan " + d.devices(n.Devices) + clause("by key", d.expr(n.Keys)) + map[bool]string{true: " backward"}[n.Backward]
	case *ReadingScan:
		return "Scan " + d.series(n.Series, n.Where) + clause(map[bool]string{false: "oldest", true: "newest"}[n.Backward], d.expr(n.Limit))
	case *RollupScan:
		return d.rollupScan(n)
	case *SummaryScan:
		series := d.series(n.Series)
		stats := Map(n.Stats, func(s Stat) string {
			return d.name(s.Column.ID, s.Kind.String()+clause("FILTER", d.expr(Conjoin(s.Filter.Times, s.Filter.Values))))
		})
		return map[bool]string{false: "Summarize ", true: "List the sensors of "}[n.AnyDevice] + series + clause("as", strings.Join(stats, ", ")) +
			clause("by", d.list(n.Roundings)) + map[bool]string{true: ", merging devices"}[n.MergesDevices]
	default:
		return fmt.Sprintf("%T", n)
	}
}

func (d *describer) series(s Series, more ...Expr) string {
	d.names[s.Sensor.ID], d.names[s.Time.ID], d.names[s.Value.ID] = "sensor", "ts", "value"
	return d.devices(s.Devices, append([]Expr{s.Sensors, s.Times, s.Values}, more...)...)
}

func (d *describer) devices(s DeviceSet, more ...Expr) string {
	d.nameKey(s.Key)
	d.names[s.Number.ID] = "device number"
	text := s.Table
	if s.Only != nil {
		text += " of the row's device"
	}
	return text + clause("where", d.expr(Conjoin(append([]Expr{s.Where}, more...)...)))
}

func (d *describer) aggregate(c AggregateCall) string {
	args := d.list(c.Args)
	if c.Distinct {
		args = "DISTINCT " + args
	} else if args == "" && c.Func == Count {
		args = "*"
	}
	return d.name(c.Result.ID, c.Func.String()+"("+strings.TrimSpace(args+clause("ORDER BY", d.order(c.Order)))+")"+clause("FILTER", d.expr(c.Filter)))
}

func (d *describer) window(c WindowCall) string {
	if c.Aggregate != 0 {
		return d.aggregate(AggregateCall{Result: c.Result, Func: c.Aggregate, Args: c.Args, Filter: c.Filter})
	}
	return d.name(c.Result.ID, c.Func.String()+"("+d.list(c.Args)+")")
}

func (d *describer) order(keys []SortKey) string {
	return strings.Join(Map(keys, func(k SortKey) string {
		if k.Descending {
			return d.expr(k.Expr) + " DESC"
		}
		return d.expr(k.Expr)
	}), ", ")
}

func (d *describer) list(exprs []Expr) string { return strings.Join(Map(exprs, d.expr), ", ") }

// operand describes an expression that is next to an operator.
func (d *describer) operand(e Expr) string {
	call, _ := e.(*Call)
	switch e.(type) {
	case *And, *Or, *Compare:
	default:
		if call == nil || !isOperator(call) {
			return d.expr(e)
		}
	}
	return "(" + d.expr(e) + ")"
}

func isOperator(call *Call) bool {
	return len(call.Args) == 2 && !unicode.IsLetter(rune(call.Func.Name[0])) && call.Func.Name != builtin.CastName
}

func (d *describer) expr(e Expr) string {
	text := d.bareExpr(e)
	d.effort.Step(1 + len(text)/PartBytes)
	switch e.(type) {
	case Column, Const, Param:
		// The text is copied as lines are put together.
		const copies = 4
		d.bytes += len(text)
		d.effort.Reach(copies * d.bytes / PartBytes)
	}
	return text
}

func (d *describer) bareExpr(e Expr) string {
	switch e := e.(type) {
	case nil:
		return ""
	case Column:
		if name, ok := d.names[e.ID]; ok {
			return name
		}
		return fmt.Sprint("#", e.ID)
	case SessionPlants:
		return "the session's plants"
	case KeyName:
		return d.expr(KeyColumn(e.Part))
	case Const:
		return constant(e)
	case Param:
		if d.gather != nil {
			return d.args[e.Index]
		}
		return fmt.Sprint("$", e.Index+1)
	case *Relabel:
		return d.expr(e.Arg)
	case *Call:
		return d.call(e)
	case *Compare:
		return d.expr(e.Left) + " " + e.Op.String() + " " + d.expr(e.Right)
	case *And:
		return strings.Join(Map(e.Args, d.expr), " AND ")
	case *Or:
		return "(" + strings.Join(Map(e.Args, d.expr), " OR ") + ")"
	case *Not:
		return "NOT " + d.operand(e.Arg)
	case *Fails:
		return "fails(" + d.expr(e.Arg) + ")"
	case *IsNull:
		return d.operand(e.Arg) + " IS NULL"
	case *In:
		return d.operand(e.Arg) + " IN (" + d.list(e.List) + ")"
	case *Quantified:
		return d.quantified(e)
	case *Case:
		whens := Map(e.Whens, func(w When) string { return "WHEN " + d.expr(w.Condition) + " THEN " + d.expr(w.Result) })
		return "CASE " + strings.Join(whens, " ") + " ELSE " + d.expr(e.Else) + " END"
	case *Coalesce:
		return "coalesce(" + d.list(e.Args) + ")"
	case *Array:
		return "ARRAY[" + d.list(e.Elems) + "]"
	case *Subquery:
		d.count++
		name := fmt.Sprint("subquery ", d.count)
		lines := d.node(e.Input)
		d.subqueries = append(d.subqueries, d.indented("  "+name+": ", lines)...)
		return name + clause("has", d.expr(e.Test))
	default:
		return fmt.Sprintf("%T", e)
	}
}

// maxShownBytes bounds a constant that is shown.
const maxShownBytes = 1 << 10

func constant(e Const) string {
	if e.Value.IsNull() {
		return "NULL"
	}
	if bytes := e.Value.WrittenBytes(); bytes > maxShownBytes {
		return fmt.Sprintf("<%s of about %d bytes>", e.Type.CatalogName(), bytes)
	}
	text := string(types.AppendText(nil, e.Type, e.Value, nil))
	if e.Type.Category() == types.NumberCategory {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'"
}

func (d *describer) call(e *Call) string {
	switch {
	case e.Func.Name == builtin.CastName:
		return d.operand(e.Args[0]) + "::" + e.Type.CatalogName()
	case isOperator(e):
		return d.operand(e.Args[0]) + " " + e.Func.Name + " " + d.operand(e.Args[1])
	default:
		return e.Func.Name + "(" + d.list(e.Args) + ")"
	}
}

func (d *describer) quantified(e *Quantified) string {
	operator, word := e.Op.String(), "ANY"
	if e.Func != nil {
		operator = e.Func.Name
	}
	if e.All {
		word = "ALL"
	}
	return fmt.Sprintf("%s %s %s (%s)", d.operand(e.Arg), operator, word, d.expr(e.Array))
}
