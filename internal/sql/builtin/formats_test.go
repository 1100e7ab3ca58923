package builtin

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

// Fragments name functions by their IDs.
func TestFormatsAreAsPinned(t *testing.T) {
	var ids []string
	for _, f := range everyFunction(t) {
		ids = append(ids, f.ID+"\n")
	}
	wiretest.Pin(t, ids...)
}
