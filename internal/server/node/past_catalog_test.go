package node_test

import (
	"context"
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestANodeGetsAVersionOfTheCatalogThatItSkipped(t *testing.T) {
	c := nodetest.Start(t, 1)
	conn, versions := c.Connect(0), []uint64{}
	for _, name := range []string{"wanted", "later"} {
		if _, err := conn.Exec(t.Context(), "CREATE TABLE "+name+" (k int PRIMARY KEY)"); err != nil {
			t.Fatal(err)
		}
		versions = append(versions, c.Node(0).Meta().Catalog().Version)
	}
	if kept := c.Node(0).Meta().RecentCatalog(versions[0]); kept == nil || kept.Tables["later"] != nil {
		t.Fatal("the node did not keep the catalog before its last")
	}
	joined := c.Node(c.Add()).Meta()
	c.Eventually(func(ctx context.Context) error {
		got := joined.FetchCatalog(ctx, versions[0])
		if got == nil || got.Version != versions[0] || got.Tables["wanted"] == nil || got.Tables["later"] != nil {
			return fmt.Errorf("version %d came as %v", versions[0], got)
		}
		return nil
	})
}
