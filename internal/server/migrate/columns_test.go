package migrate_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"shoal/internal/server/migrate"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// unreadable stands for tables of rows of which a range is down.
type unreadable struct{}

func (unreadable) StoredKinds(context.Context, *catalog.Table, []keys.Span) ([]types.Kind, error) {
	return nil, sqlstate.Errorf(sqlstate.Unavailable, "a range is down")
}

func TestNoColumnIsAddedAfterAMigrationThatCouldNotLookForLostOnes(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.OfEarlierRelease)
	loseColumn(t, c)
	c.Eventually(migrate.RaiseVersion(migrate.Config{Meta: c.Node(0).Meta(), Rows: unreadable{}, Log: slog.New(slog.DiscardHandler)}, time.Now().Add(-time.Hour)))
	c.Await(0, "6", versionQuery)
	if _, err := c.Connect(0).Exec(t.Context(), "ALTER TABLE pumps ADD COLUMN hottest float8"); client.Code(err) != sqlstate.Unavailable {
		t.Errorf("got %v", err)
	}
}
