package readings_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

func TestAChangeThatFreezingOvertakesIsNotAcknowledged(t *testing.T) {
	c := nodetest.Start(t, 1)
	conn, router := c.Connect(0), c.Node(0).Router()
	run := func(sql string) {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	run("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '3 days', 1)")
	run("CREATE MATERIALIZED VIEW v WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
	early, err := router.Snapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	run("ALTER TABLE readings SET (retention = '1 day')")
	run("SELECT shoal.free_expired('readings')")
	c.Eventually(func(ctx context.Context) error {
		return conn.QueryRow(ctx, "SELECT FROM shoal.rollups WHERE frozen_before > now() - interval '2 days'").Scan()
	})
	table, device := early.Catalog.Tables["readings"].ID, keys.Device("p", "l", "d")
	write := func(age time.Duration) error {
		_, err := router.WriteReadings(t.Context(), []backend.Reading{{Table: table, Device: device, Sensor: "s", Time: early.Now - age.Microseconds()}}, backend.WriteOptions{Snapshot: &early})
		return err
	}
	deleted := router.DeleteReadings(t.Context(), early, table, []backend.Deletion{{Device: device, Sensor: "s", Windows: []scan.Window{{To: early.Now}}}}, backend.Author{})
	if old, recent := write(50*time.Hour), write(time.Hour); !sqlstate.Is(old, sqlstate.OutcomeUnknown) || !sqlstate.Is(deleted, sqlstate.OutcomeUnknown) || recent != nil {
		t.Errorf("an old write gave %v, a deletion %v, and a recent write %v", old, deleted, recent)
	}
	run("DELETE FROM readings WHERE ts > now() - interval '2 hours'")
}
