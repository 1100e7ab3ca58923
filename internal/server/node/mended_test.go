package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func TestABucketThatWasSetButNeverUsedIsTakenUp(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, useServer(s3test.Start(t)))
	c.Eventually(func(ctx context.Context) error {
		return c.Node(0).Meta().ChangeCatalog(ctx, func(edited *catalog.Catalog) error {
			edited.Settings.Archive = s3test.Address + "/unused"
			return nil
		})
	})
	c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.archives")
}

func TestATableThatHasFreedThePresentTakesNoReadings(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Eventually(func(ctx context.Context) error {
		return c.Node(0).Meta().ChangeCatalog(ctx, func(edited *catalog.Catalog) error {
			edited.SetRetention(edited.Tables[catalog.ReadingsTable].ID, catalog.Retention{Freed: time.Now().AddDate(1, 0, 0).UnixMicro()})
			return nil
		})
	})
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)"
	if _, err := c.Connect(0).Exec(t.Context(), insert); err == nil || !strings.Contains(err.Error(), sqlstate.Unavailable) {
		t.Errorf("got %v", err)
	}
	c.Await(0, "", "TRUNCATE readings")
	c.Await(0, "", insert)
}
