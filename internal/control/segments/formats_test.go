package segments

import (
	"testing"

	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	var s Service
	wiretest.Pin(t,
		wiretest.Constants(t, "kindFetch"),
		wiretest.Shapes(s.fetch, s.serveDigest, s.report, s.obey, s.countNeeded, s.serveCensus, s.serveCopies, s.serveTrouble, s.serveSite, s.serveNames, s.serveHolds, s.serveSpoiled, s.serveAbandoned, s.serveVerify),
		wiretest.Bytes("report", wiretest.Sample[Report]().encode()),
	)
}
