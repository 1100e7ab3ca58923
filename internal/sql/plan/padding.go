package plan

import (
	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// IsPadded reports whether values of type t can differ in trailing spaces, or a jsonb in trailing zeros, and still be equal.
func IsPadded(t types.Type) bool {
	return t == types.Bpchar || t == types.BpcharArray || t.HoldsJSONB()
}

// Unpadded returns what stands for e wherever values are compared, hashed or sorted.
func Unpadded(e Expr) Expr {
	from, to := e.ResultType(), types.Text
	if !IsPadded(from) {
		return e
	}
	if from.HoldsJSONB() {
		f, _ := builtin.Resolve(builtin.JSONKeyName, []types.Type{from}) // It is built in.
		return &Call{Func: f, Args: []Expr{e}, Type: f.Result}
	}
	if from.Elem() != 0 {
		to = types.TextArray
	}
	f, _ := builtin.Cast(from, to, builtin.Implicit) // Every string type has this cast.
	return &Call{Func: f, Args: []Expr{e}, Type: to}
}

// UnpaddedOrder is Unpadded for the keys of a sort.
func UnpaddedOrder(keys []SortKey) []SortKey { return Rewriter{Expr: Unpadded}.order(keys) }
