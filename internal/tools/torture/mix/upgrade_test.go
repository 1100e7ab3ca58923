package mix

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAnUpgradeIsFinalOnlyWithoutTheOlderRelease(t *testing.T) {
	before := folderDigest{"log": {1}}
	tooOld := func(ended bool, after folderDigest) step {
		return func(h *history) { h.checkTooOld("", ended, before, after) }
	}
	early := func(err error) step { return func(h *history) { h.checkNotFinalized("", []int{2}, err) } }
	for _, c := range []struct {
		name, want string
		judge      step
	}{
		{"finalizing is refused", "", early(&pgconn.PgError{Code: "55000"})},
		{"finalized too soon", "upgrade", early(nil)},
		{"the older release exits", "", tooOld(true, before)},
		{"it runs", "upgrade", tooOld(false, before)},
		{"it changes a file", "upgrade", tooOld(true, folderDigest{"log": {2}})},
		{"it deletes one", "upgrade", tooOld(true, folderDigest{})},
	} {
		var h history
		c.judge(&h)
		h.expect(t, c.name, c.want)
	}
}
