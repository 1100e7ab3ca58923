package plan

import (
	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// Shifted returns the time that e moves, and the constant that says how, if e is a call that builtin.Function.Shift can follow.
// Otherwise it returns nil.
func Shifted(e Expr) (time, by Expr) {
	call, ok := e.(*Call)
	if !ok || call.Type != types.Timestamp && call.Type != types.Timestamptz {
		return nil, nil
	}
	switch takes := call.Func.Args; call.Func.Name {
	case builtin.CastName:
		if len(takes) == 1 && takes[0] == types.Timestamptz && call.Type == types.Timestamp {
			return call.Args[0], Const{Type: types.Text}
		}
	case "timezone":
		if takes[0] == types.Text && takes[1] == types.Timestamptz && ExprTraits(call.Args[0]).Constant() {
			return call.Args[1], call.Args[0]
		}
	case "+", "-":
		if length, _ := call.Args[1].(Const); takes[0] == call.Type && length.Value.Kind() == types.KindInterval && builtin.IsModestShift(length.Value.Interval()) {
			return call.Args[0], length
		}
	}
	return nil, nil
}
