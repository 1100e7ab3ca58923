package mix

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAReadOfASilentBucketMustBeRefusedInTime(t *testing.T) {
	for _, c := range []struct {
		name, want string
		took       time.Duration
		err        error
	}{
		{"refused", "", 5 * time.Second, &pgconn.PgError{Code: "58000"}},
		{"from a copy on disk", "", time.Second, nil},
		{"refused late", "slow-bucket", 8 * time.Second, &pgconn.PgError{Code: "58000"}},
		{"taken for overload", "no-bucket", time.Second, &pgconn.PgError{Code: "53000"}},
		{"never answered", "no-bucket", hangTime, context.DeadlineExceeded},
	} {
		var h history
		h.checkColdRead("", c.took, c.err)
		h.expect(t, c.name, c.want)
	}
}
