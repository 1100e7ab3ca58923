package node_test

import (
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

func TestALargeChangeOfTheCatalogMayOutlastTheUsualDeadline(t *testing.T) {
	tier.NoRace(t)
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	if _, err := connection.Exec(t.Context(), "CREATE TABLE drawings (body text)"); err != nil {
		t.Fatal(err)
	}
	c.SetFaults(0, fault.Plan{SyncDelayMillis: 2000})
	defer time.AfterFunc(2*time.Second, func() { c.SetFaults(0, fault.Plan{}) }).Stop()
	if _, err := connection.Exec(t.Context(), "ALTER TABLE drawings ADD COLUMN a text DEFAULT repeat('a', 300000)"); err != nil {
		t.Error(err)
	}
}
