package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// This file chooses between a function's results before cluster version 7 and since. The plan then names the one
// or the other, so every node that runs a part of it agrees.

// revises reports whether every node knows the revised functions. With no catalog, nothing runs at another.
func (b *binder) revises() bool { return b.catalog == nil || b.catalog.ClusterVersion >= version.V7 }

// revised returns the form of f that a call with some arguments is to have.
func (b *binder) revised(f *builtin.Function, args []plan.Expr) *builtin.Function {
	if !b.revises() {
		return f
	}
	newer, revision := f.Revised(f.Args)
	if b.keepsOld(revision, f, args) {
		b.keptOld = b.keptOld || len(b.views) == 1
		return f
	}
	if revision == builtin.WholeOrigins && f.Argument("timezone") >= 0 && b.isWallClock(args[f.Argument("origin")]) {
		argTypes := slices.Clone(f.Args)
		argTypes[f.Argument("origin")] = types.Timestamp
		newer, _ = f.Revised(argTypes)
	}
	return newer
}

// revisedCall is revised for a call that is written out.
func (b *binder) revisedCall(node *pg.FuncCall, f *builtin.Function, args []plan.Expr) *builtin.Function {
	if b.onOrigin != nil && len(b.views) == 1 {
		if _, revision := f.Revised(f.Args); revision == builtin.WholeOrigins {
			b.onOrigin(node, f, args)
		}
	}
	return b.revised(f, args)
}

// keepsOld reports whether the view that is being bound was made before a revision, and depends on that.
// A roll-up's frozen parts must fit its new ones.
func (b *binder) keepsOld(revision builtin.Revision, f *builtin.Function, args []plan.Expr) bool {
	if b.view == nil || b.view.Revised {
		return false
	}
	isRollup := b.catalog.FrozenTable(b.view.Name) != nil
	if revision != builtin.WholeOrigins {
		return revision == builtin.UnicodeLetters && isRollup
	}
	hasMonths, isKnown := monthsOf(args[f.Argument("bucket_width")])
	switch {
	case !isKnown:
		return true
	case hasMonths:
		// From version 8, WithWrittenOrigins has mended the text of any other view.
		return isRollup || b.catalog.ClusterVersion < version.V8
	}
	// An origin with no zone was read in the session's, and its author's shifts start there.
	return b.catalog.ClusterVersion >= version.V8 && f.Argument("timezone") >= 0 && b.isWallClock(args[f.Argument("origin")])
}

// monthsOf reports whether a width has months, and whether that is known before the query runs.
func monthsOf(width plan.Expr) (hasMonths, isKnown bool) {
	switch width := width.(type) {
	case *pending:
		parsed, err := types.ParseText(types.Interval, width.Value.Text(), nil)
		return err == nil && parsed.Interval().Months != 0, err == nil
	case plan.Const:
		isKnown = width.Value.Kind() == types.KindInterval
		return isKnown && width.Value.Interval().Months != 0, isKnown
	}
	return false, false
}

// KeepsOldFunctions reports whether a view would mean something else if it were made again without catalog.FunctionsOption.
func KeepsOldFunctions(c *catalog.Catalog, view *catalog.View) bool {
	if view.Revised {
		return false
	}
	b := newBinder(c, &parse.Statement{})
	err := func() (err error) {
		defer catch(&err)
		b.expandView(view)
		return nil
	}()
	return b.keptOld || err != nil && b.revises()
}

// isWallClock reports whether a time names no zone. The plan is then right only for that very literal.
func (b *binder) isWallClock(time plan.Expr) bool {
	p, isPending := time.(*pending)
	if !isPending {
		return time.ResultType() == types.Timestamp || time.ResultType() == types.Date
	}
	if p.literal >= 0 {
		b.literals.read[p.literal] = true
	}
	input := b.castFunction(p.at, types.Unknown, types.Timestamptz, builtin.Explicit)
	return !strings.EqualFold(strings.TrimSpace(p.Value.Text()), "now") && dependsOnSession(input, p.Value)
}

// overGaps makes lag and lead of a summary pass over the buckets that have none.
func (b *binder) overGaps(f plan.WindowFunc, value types.Type) plan.WindowFunc {
	switch isSummary := value == types.TimeWeightSummary || value == types.CounterSummary || value == types.StateAgg; {
	case !isSummary || !b.revises():
	case f == plan.Lag:
		return plan.LagKnown
	case f == plan.Lead:
		return plan.LeadKnown
	}
	return f
}

// collatesAsC reports whether COLLATE, in some operands or in theirs, asks for the letters of ASCII.
func collatesAsC(operands ...*pg.Node) bool {
	return slices.ContainsFunc(operands, func(node *pg.Node) bool {
		switch n := node.GetNode().(type) {
		case *pg.Node_CollateClause:
			return lastName(n.CollateClause.Collname) != "default"
		case *pg.Node_FuncCall:
			return collatesAsC(n.FuncCall.Args...)
		case *pg.Node_CoalesceExpr:
			return collatesAsC(n.CoalesceExpr.Args...)
		case *pg.Node_AExpr:
			return collatesAsC(n.AExpr.Lexpr, n.AExpr.Rexpr)
		case *pg.Node_TypeCast:
			return collatesAsC(n.TypeCast.Arg)
		}
		return false
	})
}
