package nemesis

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestHistoryWithNoCopyMustBeWholeOrRefused(t *testing.T) {
	for _, c := range []struct {
		name, want, rows string
		err              error
	}{
		{"refused", "", "", &pgconn.PgError{Code: "58000"}},
		{"merged meanwhile", "", "a 4 10, b 3 6", nil},
		{"taken for overload", "no-copy", "", &pgconn.PgError{Code: "53000"}},
		{"a gap", "no-copy", "a 3 9, b 3 6", nil},
		{"a shorter prefix", "no-copy", "a 2 3, b 3 6", nil},
		{"a device left out", "no-copy", "a 3 6", nil},
	} {
		var h history.History
		checkNoCopy(&h, "", mixtest.Table("", "a 3 6, b 3 6"), mixtest.Table("", c.rows), c.err)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
