package node_test

import (
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
)

func TestACursorOutlastsTheUsualLifeOfASnapshot(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes longer than a snapshot usually lasts")
	}
	t.Parallel()
	c := nodetest.Start(t, 3)
	c.AwaitReplication()
	reader, writer := c.Connect(0), c.Connect(1)
	_, err := writer.Exec(t.Context(), `CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	if err == nil {
		_, err = reader.Exec(t.Context(), `BEGIN; DECLARE c CURSOR FOR SELECT n + (SELECT count(*) FROM readings) FROM t`)
	}
	for started := time.Now(); err == nil && time.Since(started) < 36*time.Second; time.Sleep(100 * time.Millisecond) {
		_, err = writer.Exec(t.Context(), `UPDATE t SET n = n + 1; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)`)
	}
	seen := -1
	if err == nil {
		err = reader.QueryRow(t.Context(), "FETCH c").Scan(&seen)
	}
	if err != nil || seen != 0 {
		t.Fatalf("the cursor saw %d later writes, with the error %v", seen, err)
	}
}
