package backup

import (
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func TestABackupTakesNoSnapshotBetweenACommitsRowsAndItsDefinitions(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	for want, changes := range map[sqlstate.Code]catalog.Changes{"": {}, sqlstate.Unavailable: {Relations: map[string]catalog.Definition{"equipment": {}}}} {
		if err := c.Node(0).Meta().ChangeCatalog(t.Context(), func(edited *catalog.Catalog) error {
			edited.SetPending(1, &catalog.Pending{Changes: changes, Until: time.Now().Add(time.Hour).UnixMicro()})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		connection := c.Connect(0)
		if _, err := connection.Exec(t.Context(), "SET idle_in_transaction_session_timeout = 0"); err != nil {
			t.Fatal(err)
		}
		if err := begin(t.Context(), connection, new(Manifest)); client.Code(err) != want {
			t.Errorf("beside %+v, the snapshot gave %v", changes, err)
		}
	}
}
