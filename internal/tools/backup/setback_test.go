package backup_test

import (
	"bytes"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
)

func TestACounterThatRisesAndIsSetBackAroundTheSnapshotIsRestoredPastItsRows(t *testing.T) {
	source := nodetest.Start(t, 1)
	connection := source.Connect(0)
	mustRun(t, connection, "CREATE TABLE tickets (id serial PRIMARY KEY)")
	steps := [][2]string{
		{"BEGIN", "INSERT INTO tickets SELECT FROM generate_series(1, 5)"},
		{"shoal.definitions", "DELETE FROM tickets WHERE id > 1; SELECT setval('tickets_id_seq', 1)"},
	}
	var mu sync.Mutex
	target := watched(t, source.SQLURL(0), func(sent []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		if len(steps) > 0 && bytes.Contains(sent, []byte(steps[0][0])) {
			if _, err := connection.Exec(t.Context(), steps[0][1]); err != nil {
				t.Error(err)
			}
			steps = steps[1:]
		}
		return false
	})
	dir := t.TempDir()
	_, err := backup.Write(t.Context(), target, dir, backup.Options{})
	mu.Lock()
	defer mu.Unlock()
	if err != nil || len(steps) > 0 {
		t.Fatal(err, steps)
	}
	_, restored, err := restoreNew(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := valueOf(t, restored, "SELECT (nextval('tickets_id_seq') > (SELECT max(id) FROM tickets))::text"); got != "true" {
		t.Errorf("the counter is behind its rows: %s", got)
	}
}
