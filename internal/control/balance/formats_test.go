package balance

import (
	"testing"

	"shoal/internal/router/rangeload"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	var b Balancer
	wiretest.Pin(t,
		wiretest.Constants(t, "kindReport", "done"),
		wiretest.Shapes(b.serveClaim, b.serveOrder, b.serveOffer, b.serveHold, b.serveWork, b.serveProgress, b.serveSurvey, b.serveActivity),
		wiretest.Shapes(pollCall[bool]{}, pollReply[bool]{}, rangeload.Surge{}),
		wiretest.Bytes("report", appendReport(nil, wiretest.Sample[topology.Range](), wiretest.Sample[replicaUsage](), *wiretest.Sample[rangeload.Usage](), true)),
	)
}
