package system

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// FunctionRole returns the weakest role that may run a function of the schema.
func FunctionRole(name string) catalog.Role {
	if name == "stamp" || name == "set_deadline" {
		return catalog.AnyRole
	}
	return catalog.AdminRole
}

func stamp(s Session, _ []types.Value) (types.Value, error) {
	now, err := s.Stamp()
	return types.NewInt(int64(now)), err
}

func setDeadline(s Session, args []types.Value) (types.Value, error) {
	if args[0].IsNull() || args[0].Int() < 0 {
		return types.Null(), sqlstate.Errorf(pgerrcode.InvalidParameterValue, "a deadline is a stamp, such as shoal.stamp() + 5000, or 0 for none")
	}
	s.SetDeadline(backend.Deadline(args[0].Int()), len(args) > 1 && !args[1].IsNull() && args[1].Bool())
	return args[0], nil
}
