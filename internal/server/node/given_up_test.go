package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

const givenUpReadings = "SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '10 ms', n + sin(n) FROM generate_series(1, 20000) n"

// startAfterAnEarlierRecovery returns a cluster that has given up givenUpReadings as release 0.4.0 did.
func startAfterAnEarlierRecovery(t *testing.T, nodes int) *nodetest.Cluster {
	t.Helper()
	c := nodetest.Start(t, nodes, nodetest.SealSoon, nodetest.AtVersion6)
	c.AwaitReplication()
	c.Await(0, "", "INSERT INTO readings "+givenUpReadings)
	c.Await(0, "", "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '10 ms', 'state ' || n FROM generate_series(1, 20000) n")
	c.Await(0, "2", "SELECT count(DISTINCT table_name) FROM shoal.segments")
	c.Eventually(func(ctx context.Context) error {
		now, err := c.Node(0).Router().Snapshot(ctx)
		if err != nil {
			return err
		}
		// That is all that release 0.4.0 did.
		local := c.Node(0).Host().Lookup(keys.FirstDevice)
		leader := c.Node(int(max(local.Leader(), 1)) - 1)
		retiring := command.Sealing{Kind: command.Replace, Span: local.Range.Span, Retired: segments.LiveEntries(local.Data)}
		_, _, err = leader.Host().Write(ctx, replica.Proposal{Range: local.Range.ID, Floor: now.Stamp, Command: retiring.Encode(nil)})
		return err
	})
	c.Await(0, "0", "SELECT count(*) FROM shoal.segments")
	return c
}

func backfill(t *testing.T, c *nodetest.Cluster, query string) error {
	t.Helper()
	conn := c.Connect(0).PgConn()
	var file strings.Builder
	if _, err := conn.CopyTo(t.Context(), &file, "COPY ("+query+") TO STDOUT (FORMAT csv)"); err != nil {
		t.Fatal(err)
	}
	_, err := conn.CopyFrom(t.Context(), strings.NewReader(file.String()), "COPY readings FROM STDIN (FORMAT csv, BACKFILL)")
	return err
}

func TestABackfillIsRefusedWhereOnlyMemoryHasItsReadings(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]func(*nodetest.Cluster){
		"finalize": func(c *nodetest.Cluster) { c.Finalize(0) },
		"delete":   func(c *nodetest.Cluster) { c.Await(0, "", "DELETE FROM readings WHERE ts < '2024-01-02'") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startAfterAnEarlierRecovery(t, 1)
			c.Await(0, "", "ALTER TABLE readings SET (backfill = on)")
			if err := backfill(t, c, givenUpReadings); client.Code(err) != "55000" || !strings.Contains(err.Error(), "shoal recover gave up") {
				t.Fatalf("a backfill of readings that no file has gets %v", err)
			}
			remedy(c)
			for range 2 {
				if err := backfill(t, c, givenUpReadings); err != nil {
					t.Fatal(err)
				}
				c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
				c.Await(0, "20000", "SELECT count(*) FROM readings WHERE sin(value) < 2")
			}
		})
	}
}

func TestAnOrdinaryWriteKeepsAsLateTheReadingsThatOnlyMemoryHas(t *testing.T) {
	t.Parallel()
	c := startAfterAnEarlierRecovery(t, 1)
	if _, err := c.Connect(0).Exec(t.Context(), "INSERT INTO readings "+givenUpReadings); client.Code(err) != "23000" || !strings.Contains(err.Error(), "20000 rejected") {
		t.Fatalf("a write of readings that no file has gets %v", err)
	}
	c.Await(0, "20000", "SELECT count(*) FROM rejected_readings WHERE reason = 'late'")
}

func TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := startAfterAnEarlierRecovery(t, 3)
	// These follow the readings that were given up, and have a segment.
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', d, 's', timestamptz '2024-01-01 00:04Z' + n * interval '10 ms', -n FROM generate_series(1, 5000) n, unnest('{d,e,f,g}'::text[]) d")
	c.Await(0, "t", "SELECT count(*) > 0 FROM shoal.segments")
	const summary = "SELECT count(*) || ' ' || coalesce(md5(string_agg(ts || ' ' || value, ',' ORDER BY ts)), '') FROM %s WHERE ts < '2024-01-01 00:04Z'"
	shown := map[string]string{}
	for _, table := range []string{"readings", "text_readings"} {
		var got string
		if err := c.Connect(0).QueryRow(t.Context(), fmt.Sprintf(summary, table)).Scan(&got); err != nil || got == "0 " {
			t.Fatalf("%s shows %q and %v", table, got, err)
		}
		shown[table] = got
	}

	c.Stop(2)
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT shoal.finalize_upgrade()"); client.Code(err) != sqlstate.Unavailable {
		t.Fatalf("finalizing while a node is down gets %v", err)
	}
	c.Restart(2)
	c.Finalize(0)
	for slot := range 3 {
		for table, want := range shown {
			c.Await(slot, "0 ", fmt.Sprintf(summary, table))
			c.Await(slot, want, fmt.Sprintf(summary, "rejected_"+table)+" AND reason = 'given up'")
		}
		c.Await(slot, "20000", "SELECT count(*) FROM readings WHERE sin(value) < 2")
	}
	c.Await(0, "", "ALTER TABLE readings SET (backfill = on)")
	c.Await(0, "t", "SELECT shoal.backfill('readings', $$reason = 'given up'$$) > 0")
	c.Await(0, shown["readings"], fmt.Sprintf(summary, "readings"))
}

func TestARepeatOfASensorsLastReadingNeedsNoBucket(t *testing.T) {
	tier.Long(t)
	a := startArchiving(t, s3test.Always(s3test.None))
	a.awaitMoved()
	a.server.SetFaults(s3test.Always(s3test.Fail))
	last := fmt.Sprintf("SELECT 'p', 'l', 'd', 's', timestamptz '2024-01-01' + n * interval '1 s', n + sin(n) FROM (VALUES (%d)) v(n)", nodetest.HistoryReadings)
	for _, late := range []string{"reject", "store"} {
		a.Await(0, "", "ALTER TABLE readings SET (backfill = on, late_readings = '"+late+"')")
		if _, err := a.Connect(0).Exec(t.Context(), "INSERT INTO readings "+last); err != nil {
			t.Errorf("with late_readings = %s: %v", late, err)
		}
	}
	if err := backfill(t, a.Cluster, last); err != nil {
		t.Error(err)
	}
	a.Await(0, "0", "SELECT count(*) FROM rejected_readings")
}
