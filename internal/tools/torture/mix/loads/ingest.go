package loads

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

// beyondIngest are statements that the role ingest may not run. In them, # stands for a device's key.
var beyondIngest = []string{
	"SELECT * FROM @gate", "SELECT count(*) FROM @gate", "SELECT * FROM @gateview", "SELECT * FROM rejected_@gate", "COPY @gate TO STDOUT",
	"SELECT (SELECT max(value) FROM @gate) FROM pg_class", "EXPLAIN ANALYZE SELECT * FROM @gate",
	"INSERT INTO @gate SELECT plant, line, device, 'copied', ts, value FROM @gate",
	"INSERT INTO @gate VALUES (#, 'copied', now(), (SELECT max(priority) FROM work_orders))",
	"INSERT INTO @gate VALUES (#, 'copied', now(), 0) RETURNING (SELECT max(priority) FROM work_orders)",
	"INSERT INTO @gate VALUES (#, 'copied', now(), 0) ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value",
	"DELETE FROM rejected_@gate", "INSERT INTO @gaterows VALUES (1)", "UPDATE @gaterows SET id = 2",
	"DELETE FROM @gate", "DELETE FROM @gaterows", "TRUNCATE @gate", "DROP TABLE @gaterows", "CREATE TABLE @gatenew (id int)",
	"ALTER TABLE @gate SET (retention = '1 second')", "COMMENT ON TABLE @gate IS 'x'", "GRANT admin TO @gateway",
	"SELECT shoal.free_expired('@gate')", "SELECT shoal.backfill('rejected_@gate', 'true')", "SELECT shoal.create_token('@gatetoken', 'admin')",
	"SELECT * FROM shoal.users", "SELECT * FROM shoal.audit_log", "SELECT * FROM shoal.refused_lines",
}

// newIngest has a user of the role ingest add readings, see a definition, and be refused all else.
func newIngest(r *traffic.Run) *traffic.Work {
	var added ledger
	sessions := map[*traffic.Node]*traffic.Slot{}
	step := func(ctx context.Context, w *traffic.Writer) {
		n, id := w.AnyNode(), added.next.Add(1)
		if sessions[n] == nil {
			sessions[n] = &traffic.Slot{}
		}
		u, _ := url.Parse(n.SQLURL) // The runner has parsed it before.
		u.User, sessions[n].Simple = url.UserPassword(r.Named("@gateway"), "gateway"), w.Rand.IntN(2) == 0
		try := func(want, sql string) record.Outcome {
			res, err := sessions[n].Exec(ctx, u.String(), r.Named(strings.ReplaceAll(sql, "#", r.Fleet.At(w.Rand.IntN(fleet.Devices)))))
			if !traffic.Faulty(err) && r.CheckCode("ingest", sql+" on "+r.Place(n), err, want) {
				r.Count(strings.TrimSpace("ingest " + want))
			}
			return traffic.OutcomeOf(res, err)
		}
		added.outcomes.Store(id, try("", fmt.Sprintf("INSERT INTO @gate VALUES (#, 's%d', now(), %[1]d)", id)))
		try("", "SELECT column_name FROM information_schema.columns WHERE table_name = '@gate'")
		try("42501", beyondIngest[w.Rand.IntN(len(beyondIngest))])
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @gate (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')",
			"CREATE TABLE IF NOT EXISTS @gaterows (id int)", "CREATE OR REPLACE VIEW @gateview AS SELECT * FROM @gate"},
		Prepare: func(ctx context.Context) error {
			_, err := r.SQL(ctx, "setup", r.Nodes[0], "CREATE USER @gateway PASSWORD 'gateway' IN ROLE ingest")
			return err
		},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			res, err := r.SQL(ctx, "ingest read", n, "SELECT value FROM @gate")
			if err == nil {
				added.check(&r.History, "a gateway's reading", firstColumn(res.Rows))
			}
			return err
		},
		Clients: []traffic.Client{{Copies: 1, Pause: 150 * time.Millisecond, Step: step}}, Needs: []string{"ingest", "ingest 42501"}}
}
