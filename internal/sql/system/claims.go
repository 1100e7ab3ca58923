package system

import (
	"encoding/json"

	"shoal/internal/sql/claims"
	"shoal/internal/values/types"
)

func exportClaims(s Session, _ []types.Value) (types.Value, error) {
	all, err := claims.Export(s.Context(), s.Backup().Writer)
	if err != nil || len(all) == 0 {
		return types.NewText(""), err
	}
	text, err := json.Marshal(all)
	return types.NewText(string(text)), err
}

func importClaims(s Session, args []types.Value) (types.Value, error) {
	var all claims.Lists
	if err := s.Catalog().CheckV7("keeping the claims of shoal mqtt"); err != nil {
		return types.Null(), err
	} else if err := json.Unmarshal([]byte(args[0].Text()), &all); err != nil {
		return invalid("that is no result of shoal.export_claims(): %v", err)
	}
	return types.NewBool(true), all.Import(s.Context(), s.Backup().Writer)
}
