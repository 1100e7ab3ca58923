package ingest

import (
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/values/catalog"
)

// A TRUNCATE gives the table of rejected readings a new id, which the catalog of a post that came before it lacks.
func TestAPostNamesATableOfRejectedReadingsThatIsNewerThanItsCatalog(t *testing.T) {
	p := Post{Rules: lineproto.Rules{Tables: new(catalog.Catalog)}}
	p.count(&lineproto.Batch{Readings: make([]backend.Reading, 1)}, []backend.Rejection{{Line: 1, Reason: backend.RejectedLate, KeptIn: "rejected_power"}}, nil)
	if got := p.Describe(); !strings.Contains(got, "1 kept in rejected_power") {
		t.Error(got)
	}
}
