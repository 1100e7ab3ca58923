package node_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/segment"
	"shoal/internal/tests/tier"
)

func TestSegmentsGainSummariesOnlyOnceTheClusterIsFinalized(t *testing.T) {
	tier.NoRace(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.AtVersion6, nodetest.SealSoon)
	c.SealBusyLine(0)
	c.Await(0, "", "SELECT shoal.split('p', 'busy', 'd155')")
	var want string
	// No rule crosses an OFFSET, so this reads every reading.
	plain := strings.Replace(nodetest.BusyLineChart, "02:58:01Z')", "02:58:01Z' OFFSET 0)", 1)
	if err := c.Connect(0).QueryRow(t.Context(), plain).Scan(&want); err != nil {
		t.Fatal(err)
	}
	for slot := range 3 {
		c.AwaitFormats(slot, segment.Plain)
	}
	c.Await(1, want, nodetest.BusyLineChart)
	c.Finalize(0)
	for slot := range 3 {
		c.AwaitFormats(slot, segment.Summarized)
		c.Await(slot, want, nodetest.BusyLineChart)
	}
}
