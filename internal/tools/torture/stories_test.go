package torture

import (
	"context"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/bench/client"
)

func TestATokenMayVanishUnderADropOnlyAfterAnotherWasInDoubt(t *testing.T) {
	var drops tokenDrops
	for i, step := range []struct {
		mayBeGone bool
		answer    string
	}{
		{false, pgerrcode.SystemError},
		{false, pgerrcode.InsufficientResources},
		{false, pgerrcode.UndefinedObject},
		{false, pgerrcode.StatementCompletionUnknown},
		{true, pgerrcode.SystemError},
		{true, pgerrcode.UndefinedObject},
	} {
		_ = drops.send(t.Context(), func(_ context.Context, _ string, expected ...string) (client.Result, error) {
			if slices.Contains(expected, pgerrcode.UndefinedObject) != step.mayBeGone {
				t.Errorf("drop %d may fail with %v", i, expected)
			}
			return client.Result{}, &pgconn.PgError{Code: step.answer}
		}, "")
	}
}
