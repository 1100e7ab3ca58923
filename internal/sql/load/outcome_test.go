package load

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

func TestALongBadValueHidesNoOtherBadLine(t *testing.T) {
	var outcome Outcome
	for line := 1; line <= backend.MaxListedLines; line++ {
		outcome.AddMalformed(line, sqlstate.Errorf(pgerrcode.InvalidTextRepresentation, "bad value %s", strings.Repeat("é", 30_000)))
	}
	err := sqlstate.From(outcome.Err("line"))
	if last := fmt.Sprintf("line %d: bad value", backend.MaxListedLines); !strings.Contains(err.Detail[:min(len(err.Detail), 16<<10)], last) {
		t.Errorf("the detail has %d bytes, and what a client gets of them lacks %q", len(err.Detail), last)
	}
}
