package nemesis

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

func TestAnUpgradeIsFinalOnlyWithoutTheOlderRelease(t *testing.T) {
	before := folderDigest{"log": {1}}
	tooOld := func(ended bool, after folderDigest) mixtest.Step {
		return func(h *history.History) { checkTooOld(h, "", ended, before, after) }
	}
	early := func(err error) mixtest.Step {
		return func(h *history.History) { checkNotFinalized(h, "", []int{2}, err) }
	}
	for _, c := range []struct {
		name, want string
		judge      mixtest.Step
	}{
		{"finalizing is refused", "", early(&pgconn.PgError{Code: "55000"})},
		{"finalized too soon", "upgrade", early(nil)},
		{"the older release exits", "", tooOld(true, before)},
		{"it runs", "upgrade", tooOld(false, before)},
		{"it changes a file", "upgrade", tooOld(true, folderDigest{"log": {2}})},
		{"it deletes one", "upgrade", tooOld(true, folderDigest{})},
	} {
		var h history.History
		c.judge(&h)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}
