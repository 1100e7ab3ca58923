package backup_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARestoredViewHasTheFunctionsThatItWasMadeWith(t *testing.T) {
	const (
		query = ` AS SELECT time_bucket('1 month', ts, origin => '2026-01-15Z') AS "a WITH (", count(*) FILTER (WHERE value ILIKE 'öl') FROM text_readings GROUP BY 1`
		all   = `SELECT concat_ws(' ', p."a WITH ("::date, r."a WITH ("::date, r.count) FROM "x AS y" p, rolled r`
	)
	source := nodetest.Start(t, 1, nodetest.AtVersion6)
	original := source.Connect(0)
	copyOfSource := func() *pgx.Conn {
		to := nodetest.Start(t, 1)
		if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, backUp(t, source), backup.Options{}); err != nil {
			t.Fatal(err)
		}
		return to.Connect(0)
	}
	mustRun(t, original, "INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', '2026-02-20Z', 'ÖL')",
		`CREATE VIEW "x AS y"`+query, "CREATE MATERIALIZED VIEW rolled WITH (timescaledb.continuous)"+query)
	// A plain view gets the months of its text. The roll-up might have had frozen parts.
	if got := valueOf(t, copyOfSource(), all); got != "2026-02-15 2026-02-01 0" {
		t.Errorf("from before finalizing, the views have %s", got)
	}
	// This freezes it, up to long before its reading.
	mustRun(t, original, "ALTER TABLE text_readings SET (retention = '50 years')", "SELECT shoal.free_expired('text_readings')")
	source.Await(0, "t", "SELECT frozen_before IS NOT NULL FROM shoal.rollups")
	source.Finalize(0)
	mustRun(t, original, "CREATE MATERIALIZED VIEW later WITH (timescaledb.continuous)"+query)
	restored := copyOfSource()
	if got := valueOf(t, restored, all); got != "2026-02-15 2026-02-01 0" || got != valueOf(t, original, all) {
		t.Errorf("from after finalizing, the views have %s", got)
	}
	if got := valueOf(t, restored, `SELECT concat_ws(' ', "a WITH ("::date, count) FROM later`); got != "2026-02-15 1" {
		t.Errorf("a later roll-up has %s", got)
	}
}
