package nemesis

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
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
		{"never answered", "no-bucket", traffic.HangTime, context.DeadlineExceeded},
	} {
		var h history.History
		checkColdRead(&h, "", c.took, c.err)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
