package backup_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARestoreDropsNoReadingsThatALongerRetentionWouldBringBack(t *testing.T) {
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	dir := backUp(t, c)
	restore := func(tables ...string) error {
		_, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: tables})
		return err
	}
	mustRun(t, connection, "INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', now() - interval '9 days', 'on')", "ALTER TABLE readings SET (retention = '1 day')")
	const state = "SELECT retention || undo_until FROM shoal.retention WHERE table_name = 'text_readings'"
	before := valueOf(t, connection, state)
	for _, err := range []error{restore(), restore("readings")} {
		if err == nil || !strings.Contains(err.Error(), "its retention hides") || valueOf(t, connection, state) != before {
			t.Fatalf("a restore gave %v, and must refuse and leave the retention", err)
		}
	}
	mustRun(t, connection, "SELECT shoal.free_expired('readings')")
	if err := restore("readings"); err != nil {
		t.Error(err)
	}
}
