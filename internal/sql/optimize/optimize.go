// Package optimize turns a logical plan into one that package exec can run: fragments
// that run at the replicas, and a merge at the receiving node.
//
// It has no statistics and no search. Each pass applies rules that hold for any data,
// and that follow from two facts: a range never cuts a device, and readings outnumber
// everything else. No rule looks at the value of a parameter, so a plan serves every
// run of its statement. Each pass returns a new tree and leaves its input as it was.
package optimize

import (
	"cmp"
	"reflect"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Plan optimizes a logical plan. The result has the same columns by position. Scans of
// the changed tables also show the transaction's own writes. Every node of a cluster at the given version can run its fragments.
func Plan(effort *plan.Effort, cluster version.Cluster, root plan.Node, changed []catalog.TableID) (_ plan.Node, err error) {
	defer plan.Catch(&err)
	o := &optimizer{effort: effort, cluster: cluster, large: map[int]bool{}}
	root = o.optimize(root, changed)
	return root, plan.CheckVersion(root, o.cluster)
}

func (o *optimizer) optimize(root plan.Node, changed []catalog.TableID) plan.Node {
	plan.Visitor{Node: func(n plan.Node) {
		for _, c := range plan.Defined(n) {
			o.lastID = max(o.lastID, c.ID)
		}
		switch n := n.(type) {
		case *plan.Scan:
			o.readsSmallTable = o.readsSmallTable || n.Table.Kind == catalog.GlobalTable
		case *plan.With:
			o.lastWith = max(o.lastWith, n.ID)
		case *plan.Recursion:
			o.lastWith = max(o.lastWith, n.ID)
		}
	}}.WalkNode(root)
	root = o.everywhere(o.settleOrigins(settleWiths(root)), func(n plan.Node) plan.Node { return o.overlay(n, changed) })
	// Like PostgreSQL, run a volatile subquery once for each outer row that it depends on, and not for each row that is tested against it.
	root = cmp.Or(o.shareSubqueries(root, func(e *plan.Subquery) bool {
		traits := plan.NodeTraits(e.Input)
		return traits.Volatile && (!traits.Closed() || e.Kind == plan.AnySubquery)
	}), root)
	planned := o.plan(root)
	// Rules copy conditions freely. Where that has copied a subquery that can drift, start again.
	copied := copiedScans(planned)
	if gather, ok := planned.(*plan.Gather); len(copied) == 0 || ok && gather.Fragment.Single {
		return planned
	}
	if root = o.shareSubqueries(root, func(e *plan.Subquery) bool {
		return plan.ExprDrift(e) != plan.Steady && contains(e.Input, func(n plan.Node) bool { return copied[scanID(n)] })
	}); root != nil {
		return o.plan(root)
	}
	return planned
}

func (o *optimizer) plan(root plan.Node) plan.Node {
	return o.everywhere(prune(o.distribute(o.chooseReads(root))), func(n plan.Node) plan.Node { return o.addLiveParts(o.mergeDevices(n)) })
}

// chooseReads does all that does not depend on where the nodes run.
func (o *optimizer) chooseReads(root plan.Node) plan.Node {
	root = o.everywhere(root, o.simplifyNode)
	root = flatten(o.everywhere(root, o.ignorePadding))
	root = o.everywhere(root, func(n plan.Node) plan.Node { return o.joinAggregates(findUnmatched(dropNullTests(dropSorts(n)))) })
	root = o.everywhere(root, o.simplifyAggregate)
	root = o.everywhere(flatten(root), decorrelate)
	root = o.everywhere(prune(o.push(root, nil)), func(n plan.Node) plan.Node { return o.narrowByOuterRows(o.narrowWith(n)) })
	if o.metBarrier {
		root = o.liftBarriers(root)
	}
	root = o.everywhere(root, o.chooseScan)
	return o.everywhere(root, func(n plan.Node) plan.Node { return o.readLess(o.useKeys(n)) })
}

type optimizer struct {
	effort *plan.Effort
	// cluster bounds what a rule may put into a fragment.
	cluster version.Cluster
	// copied is how much pushing conditions has added to the plan.
	copied   int
	lastID   plan.ColumnID
	lastWith int
	// large holds the Withs whose rows are too many to send to the replicas.
	large map[int]bool
	// readsRollups says that a scan of one has been chosen.
	readsRollups    bool
	readsSmallTable bool
	// metBarrier says that the plan has one, and testsHiddenRows that a condition has passed it which may reach a small table.
	metBarrier, testsHiddenRows bool
}

func (o *optimizer) newColumn(t types.Type) plan.Column {
	o.lastID++
	return plan.Column{ID: o.lastID, Type: t}
}

// everywhere applies a rule to every node, children and subqueries first.
func (o *optimizer) everywhere(root plan.Node, rule func(plan.Node) plan.Node) plan.Node {
	var r plan.Rewriter
	parts := 0
	r.Node = func(n plan.Node) plan.Node {
		before := parts
		n = r.InNode(n)
		parts++
		o.effort.Reach(parts)
		// A rule may look at all that is below its node.
		o.effort.Step(parts - before)
		return rule(n)
	}
	r.Expr = func(e plan.Expr) plan.Expr {
		parts++
		o.effort.Reach(parts)
		return r.InExpr(e)
	}
	return r.Node(root)
}

// inSubqueries returns a function that rewrites the outermost subqueries of an expression.
func inSubqueries(rewrite func(plan.Node) plan.Node) func(plan.Expr) plan.Expr {
	r := plan.Rewriter{Node: rewrite}
	r.Expr = func(e plan.Expr) plan.Expr { return r.InExpr(e) }
	return r.Expr
}

// same reports whether two values are written alike. The cases before the last are only
// quicker, which matters in long lists.
func same[T any](a, b T) bool {
	switch a := any(a).(type) {
	case nil, plan.Column, plan.Const, plan.Param:
		return a == any(b)
	case *plan.Compare:
		b, ok := any(b).(*plan.Compare)
		return ok && a.Op == b.Op && same(a.Left, b.Left) && same(a.Right, b.Right)
	case *plan.Call:
		b, ok := any(b).(*plan.Call)
		return ok && a.Func.ID == b.Func.ID && slices.EqualFunc(a.Args, b.Args, same)
	default:
		return reflect.DeepEqual(a, b)
	}
}

func indexOf[T any](list []T, item T) int {
	return slices.IndexFunc(list, func(other T) bool { return same(item, other) })
}

// maxCompared bounds the lists in which a rule compares each item with all the others. It is above the number of columns.
const maxCompared = 2048

// appendNew appends the items that list lacks. A list that is too long to search gets them all.
func appendNew[T any](list []T, items ...T) []T {
	for _, item := range items {
		if len(list) > maxCompared || indexOf(list, item) < 0 {
			list = append(list, item)
		}
	}
	return list
}

// partition returns the items that pass a test, and those that do not.
func partition[T any](items []T, test func(T) bool) (passed, failed []T) {
	for _, item := range items {
		if test(item) {
			passed = append(passed, item)
		} else {
			failed = append(failed, item)
		}
	}
	return passed, failed
}

func all[T any](items []T, test func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !test(item) })
}

func filtered(n plan.Node, conditions []plan.Expr) plan.Node {
	_, conditions = partition(conditions, func(e plan.Expr) bool {
		constant, ok := e.(plan.Const)
		return ok && constant.Value.Bool()
	})
	if len(conditions) == 0 {
		return n
	}
	return &plan.Filter{Input: n, Where: plan.Conjoin(conditions...)}
}

func passThrough(c plan.Column) plan.Projection { return plan.Projection{ID: c.ID, Expr: c} }

func uses(e plan.Expr, columns ...plan.Column) bool { return plan.ExprTraits(e).Uses(columns...) }

// usesOnly reports whether e uses no column of scope other than the allowed ones.
func usesOnly(e plan.Expr, allowed, scope []plan.Column) bool {
	return all(plan.ExprTraits(e).Free, func(c plan.Column) bool { return plan.Has(allowed, c.ID) || !plan.Has(scope, c.ID) })
}

func isColumn(e plan.Expr, c plan.Column) bool {
	column, ok := e.(plan.Column)
	return ok && column.ID == c.ID
}

func isVolatile(e plan.Expr) bool { return plan.ExprTraits(e).Volatile }

// isPlain reports whether e can be copied and moved freely.
func isPlain(e plan.Expr) bool {
	traits := plan.ExprTraits(e)
	return !traits.Volatile && !traits.HasSubquery
}

func equals(a, b plan.Expr) plan.Expr { return &plan.Compare{Op: plan.Equal, Left: a, Right: b} }

func bigint(n int64) plan.Expr { return plan.Const{Value: types.NewInt(n), Type: types.Int8} }

// call applies a function that is known to take the arguments as they are, and so does operator.
func call(name string, args ...plan.Expr) plan.Expr {
	f := must(builtin.Resolve(name, plan.Map(args, plan.Expr.ResultType)))
	return &plan.Call{Func: f, Args: args, Type: f.Result}
}

func operator(symbol string, a, b plan.Expr) plan.Expr {
	f := must(builtin.ResolveOperator(symbol, a.ResultType(), b.ResultType()))
	return &plan.Call{Func: f, Args: []plan.Expr{a, b}, Type: f.Result}
}

func cast(e plan.Expr, to types.Type) plan.Expr {
	if e.ResultType() == to {
		return e
	}
	return &plan.Call{Func: must(builtin.Cast(e.ResultType(), to, builtin.Explicit)), Args: []plan.Expr{e}, Type: to}
}

func must(f *builtin.Function, err error) *builtin.Function {
	if err != nil {
		panic(err)
	}
	return f
}

func sortExprs(keys []plan.SortKey) []plan.Expr {
	return plan.Map(keys, func(k plan.SortKey) plan.Expr { return k.Expr })
}

// contains reports whether n, or a node below it, passes a test.
func contains(n plan.Node, test func(plan.Node) bool) (found bool) {
	plan.Visitor{Node: func(n plan.Node) { found = found || test(n) }}.WalkNode(n)
	return found
}

// overlay makes a scan of a changed table hide the replaced rows and show the new ones.
func (o *optimizer) overlay(n plan.Node, changed []catalog.TableID) plan.Node {
	scan, ok := n.(*plan.Scan)
	if !ok || !slices.Contains(changed, scan.Table.ID) {
		return n
	}
	if scan.Rollup != nil {
		return o.overlayRollup(scan, changed)
	}
	fresh := func() []plan.Column { return o.newColumns(scan.Columns) }
	stored, removed := &plan.Scan{Table: scan.Table, Columns: fresh()}, &plan.Changed{Table: scan.Table.ID, Removed: true, Columns: fresh()}
	sameKey := plan.Map(scan.Table.PrimaryKey, func(i int) plan.Expr { return equals(stored.Columns[i], removed.Columns[i]) })
	return &plan.SetOp{
		Kind: plan.Union, All: true, Columns: scan.Columns,
		Left:  &plan.Join{Kind: plan.AntiJoin, Left: stored, Right: removed, On: plan.Conjoin(sameKey...)},
		Right: &plan.Changed{Table: scan.Table.ID, Columns: fresh()},
	}
}
