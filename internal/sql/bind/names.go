package bind

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func lastName(parts []*pg.Node) string { return parts[len(parts)-1].GetString_().GetSval() }

// columnName returns the name that PostgreSQL gives an expression with no alias.
// A weak name yields to that of an enclosing cast or CASE.
func columnName(node *pg.Node) (name string, strong bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return lastName(n.ColumnRef.Fields), true
	case *pg.Node_FuncCall:
		return lastName(n.FuncCall.Funcname), true
	case *pg.Node_AIndirection:
		return columnName(n.AIndirection.Arg)
	case *pg.Node_CollateClause:
		return columnName(n.CollateClause.Arg)
	case *pg.Node_TypeCast:
		return strongNameOr(n.TypeCast.Arg, lastName(n.TypeCast.TypeName.Names))
	case *pg.Node_CaseExpr:
		return strongNameOr(n.CaseExpr.Defresult, "case")
	case *pg.Node_AArrayExpr:
		return "array", true
	case *pg.Node_GroupingFunc:
		return "grouping", true
	case *pg.Node_CoalesceExpr:
		return "coalesce", true
	case *pg.Node_MinMaxExpr:
		return extremeName(n.MinMaxExpr), true
	case *pg.Node_SqlvalueFunction:
		return valueFunctionName(n.SqlvalueFunction), true
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *pg.Node_SubLink:
		switch n.SubLink.SubLinkType {
		case pg.SubLinkType_EXISTS_SUBLINK:
			return "exists", true
		case pg.SubLinkType_ARRAY_SUBLINK:
			return "array", true
		case pg.SubLinkType_EXPR_SUBLINK:
			return firstColumnName(n.SubLink.Subselect.GetSelectStmt()), true
		default:
		}
	}
	return unnamedColumn, false
}

const unnamedColumn = "?column?"

func strongNameOr(node *pg.Node, fallback string) (name string, strong bool) {
	name, strong = columnName(node)
	if strong {
		return name, true
	}
	return fallback, false
}

func firstColumnName(query *pg.SelectStmt) string {
	for query.Larg != nil {
		query = query.Larg
	}
	if len(query.TargetList) == 0 {
		return "column1"
	}
	if name := targetName(query.TargetList[0].GetResTarget()); name != "" {
		return name
	}
	return unnamedColumn
}

func targetName(target *pg.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	name, _ := columnName(target.Val)
	return name
}

func extremeName(node *pg.MinMaxExpr) string {
	return strings.ToLower(strings.TrimPrefix(node.Op.String(), "IS_"))
}

func valueFunctionName(node *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(node.Op.String(), "SVFOP_"), "_N"))
}
