package loads

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestWhatARollupCannotHoldMustBeRefusedByName(t *testing.T) {
	named := &pgconn.PgError{Code: "0A000", Message: "the aggregate mode is not supported"}
	for _, c := range []struct {
		name, want string
		err        error
		left       [][]string
	}{
		{"by name", "", named, nil},
		{"accepted", "unheld", nil, nil},
		{"another code", "unheld", &pgconn.PgError{Code: "XX000", Message: named.Message}, nil},
		{"no name", "unheld", &pgconn.PgError{Code: "0A000", Message: "not supported"}, nil},
		{"half made", "unheld", named, mixtest.Table("", "unheld")},
	} {
		var h history.History
		checkUnheld(&h, "", "mode", c.err, c.left)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
