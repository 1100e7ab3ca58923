package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestAViewIsRefreshedAndFollowedThroughTheLossOfItsNode(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3)
	c.AwaitReplication()
	c.Await(0, "", "SELECT shoal.split('p2')")
	c.Await(0, "", "CREATE MATERIALIZED VIEW spikes WITH (refresh = '100ms') AS SELECT plant, line, device, value FROM readings WHERE value > 9")
	var position *string
	// next returns the changes that follow position, once there are any.
	next := func(slot int) (changes string) {
		c.Eventually(func(ctx context.Context) error {
			var last string
			err := c.Connect(slot).QueryRow(ctx, `SELECT max(position), coalesce(string_agg(diff || plant, ' ' ORDER BY plant), '')
				FROM shoal.changes('spikes', after => $1, wait => '1s')`, position).Scan(&last, &changes)
			if err == nil {
				position = &last
			}
			if err == nil && changes == "" {
				return fmt.Errorf("nothing has changed up to %s", last)
			}
			return err
		})
		return changes
	}
	c.Await(0, "", "INSERT INTO readings VALUES ('p1', 'l', 'd', 's', 'epoch', 10)")
	if got := next(1); got != "1p1" {
		t.Fatalf("the first changes are %q", got)
	}
	var refresher int
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT node_id FROM shoal.refreshed_views").Scan(&refresher); err != nil {
		t.Fatal(err)
	}
	c.Kill(refresher - 1)
	survivor := refresher % 3
	c.Await(survivor, "", "INSERT INTO readings VALUES ('p2', 'l', 'd', 's', 'epoch', 11)")
	if got := next(survivor); got != "1p2" {
		t.Fatalf("the changes after the loss are %q", got)
	}
	c.Await(survivor, "t", fmt.Sprintf("SELECT node_id <> %d AND rows = 2 AND error IS NULL FROM shoal.refreshed_views", refresher))
}

func TestExpiredChangesEndTheirPositions(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 1)
	c.Await(0, "", "ALTER TABLE equipment SET (changes = '1s')")
	var position string
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT position FROM shoal.changes('equipment')").Scan(&position); err != nil {
		t.Fatal(err)
	}
	c.Await(0, "", "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		if _, err := connection.Exec(ctx, "SELECT * FROM shoal.changes('equipment', $1)", position); !strings.Contains(fmt.Sprint(err), "has expired") {
			return fmt.Errorf("the position gives %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}
