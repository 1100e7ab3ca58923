package sql_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/sqltest"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	aContractor     = "CREATE USER contractor PASSWORD 'secret' IN ROLE write"
	limitContractor = "SELECT shoal.limit_to_plants('contractor', ARRAY['p1'])"
	grantAll        = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO contractor"
)

// withContractor returns a session of the admin, who has run a script, and one of a user who is limited to p1.
func withContractor(t *testing.T, script string) (c *sqltest.Cluster, admin, contractor *sqltest.Session) {
	c = sqltest.New(t)
	admin = c.Session(t)
	admin.Must(aContractor)
	admin.Must(limitContractor)
	admin.Must(script)
	return c, admin, c.SessionOf(t, "contractor")
}

func expectFailure(t *testing.T, s *sqltest.Session, text string, code sqlstate.Code) {
	t.Helper()
	if got, err := s.Run(text); !sqlstate.Is(err, code) {
		t.Errorf("%s: got %q and %v, want code %s", text, got, err, code)
	}
}

// whenCommitting calls meanwhile before the first write that follows a commit's becoming pending.
func whenCommitting(c *sqltest.Cluster, meanwhile func()) {
	c.BeforeWrite = func() error {
		for _, p := range c.Catalog().Pending {
			if len(p.Changes.Relations)+len(p.Changes.Users) > 0 {
				c.BeforeWrite = nil
				meanwhile()
			}
		}
		return nil
	}
}

func TestACommitTakesBackNoLimitToPlants(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		script, admin := c.Session(t), c.Session(t)
		admin.Must("CREATE USER contractor PASSWORD 'secret'")
		script.Must("BEGIN; INSERT INTO equipment VALUES ('p1', 'l', 'd'); GRANT write TO contractor")
		whenCommitting(c, func() { expectFailure(t, admin, limitContractor, sqlstate.Conflict) })
		script.Must("COMMIT")
		admin.Must(limitContractor)
		expect(t, admin, "SELECT role, plants FROM shoal.users WHERE name = 'contractor'", "write|{p1}")
	})
}

func TestATokenThatIsMadeBeforeItsUsersLimitCommitsIsLimitedToo(t *testing.T) {
	c := sqltest.New(t)
	script, admin := c.Session(t), c.Session(t)
	script.Must("BEGIN; " + aContractor + "; " + limitContractor)
	admin.Must("SELECT shoal.create_token('contractor', 'read')")
	script.Must("COMMIT")
	expect(t, admin, "SELECT plants FROM shoal.tokens", "{p1}")
}

func TestACommitLeavesAViewFilledThatWasRefreshedMeanwhile(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, admin, _ := withContractor(t, "CREATE MATERIALIZED VIEW alarms WITH (refresh = '1 day') AS SELECT 1 AS n")
		admin.Must("BEGIN; INSERT INTO equipment VALUES ('p1', 'l', 'd'); GRANT SELECT ON alarms TO contractor")
		whenCommitting(c, func() {
			_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
				c.Views["alarms"].Refresh.Filled = true
				return nil
			})
		})
		admin.Must("COMMIT")
		if view := c.Catalog().Views["alarms"]; !view.Refresh.Filled || view.Readers == nil {
			t.Errorf("filled: %t, readers: %v", view.Refresh.Filled, view.Readers)
		}
	})
}

const twoPlantsOrders = `INSERT INTO work_orders (plant, line, device, id, summary) VALUES ('p1', 'l', 'd', 1, 'mine'), ('p2', 'l', 'd', 2, 'secret');
	CREATE TABLE shifts (plant text, summary text, PRIMARY KEY (plant, summary)) WITH (by_plant);
	INSERT INTO shifts VALUES ('p1', 'mine'), ('p2', 'secret');
	CREATE VIEW inner_orders AS SELECT summary FROM work_orders; CREATE VIEW orders AS TABLE inner_orders;
	CREATE VIEW rota AS SELECT summary FROM shifts; `

const newKey = "ALTER TABLE work_orders DROP CONSTRAINT work_orders_pkey, ADD PRIMARY KEY (id)"

func TestNoDefinitionWidensAGrant(t *testing.T) {
	for change, closed := range map[string][]string{
		newKey: {"work_orders", "orders"},
		"ALTER TABLE work_orders DROP CONSTRAINT work_orders_pkey":                                     {"work_orders", "orders"},
		"ALTER TABLE work_orders RENAME TO w; ALTER TABLE w DROP CONSTRAINT work_orders_pkey":          {"orders"},
		"ALTER TABLE shifts RESET (by_plant)":                                                          {"shifts", "rota"},
		"ALTER TABLE shifts SET (by_plant = false)":                                                    {"shifts", "rota"},
		"CREATE TABLE c AS TABLE orders; CREATE OR REPLACE VIEW inner_orders AS SELECT summary FROM c": {"orders", "inner_orders"},
	} {
		_, admin, contractor := withContractor(t, twoPlantsOrders+"ALTER INDEX work_orders_pkey RENAME TO k; ALTER INDEX k RENAME TO work_orders_pkey; "+grantAll)
		for _, name := range closed {
			expect(t, contractor, "SELECT summary FROM "+name, "mine")
		}
		if notices := admin.Must(change).Notices; !strings.Contains(strings.Join(notices, ""), "revoked from contractor") {
			t.Errorf("%s gave the notices %q", change, notices)
		}
		for _, name := range closed {
			expectFailure(t, contractor, "TABLE "+name, pgerrcode.InsufficientPrivilege)
		}
		admin.Must(grantAll)
		expect(t, contractor, "SELECT count(*) FROM "+closed[0], "2")
	}
}

func TestAGrantOutlastsDefinitionsThatOpenNoMore(t *testing.T) {
	_, admin, contractor := withContractor(t, "CREATE TABLE r (id int PRIMARY KEY, n int); CREATE VIEW v AS SELECT id FROM r; GRANT SELECT ON v TO contractor")
	for _, change := range []string{
		"ALTER TABLE r ALTER n TYPE text", "ALTER TABLE r RENAME TO s", "TRUNCATE s", "CREATE OR REPLACE VIEW v AS SELECT id FROM s, equipment",
		"BEGIN; ALTER TABLE s RENAME TO u; ALTER TABLE u ALTER n TYPE int USING 1; ALTER TABLE u RENAME TO s2; COMMIT",
	} {
		admin.Must(change)
		expect(t, contractor, "SELECT count(*) FROM v", "0")
	}
}

func TestAGrantAndAChangeThatWidensItDoNotBothCommit(t *testing.T) {
	const grant = "GRANT SELECT ON orders TO contractor"
	for _, order := range [][2]string{{grant, newKey}, {newKey, grant}, {"GRANT SELECT ON rota TO contractor", "ALTER TABLE shifts RESET (by_plant)"}} {
		onFakeClock(t, func(t *testing.T) {
			c, admin, contractor := withContractor(t, twoPlantsOrders)
			admin.Must("BEGIN; " + order[0])
			_, other := c.Session(t).Run(order[1])
			if _, err := admin.Run("COMMIT"); !sqlstate.Is(err, sqlstate.Conflict) && !sqlstate.Is(other, sqlstate.Conflict) {
				t.Errorf("%q gave %v and %v", order, err, other)
			}
			if got, _ := contractor.Run("TABLE orders UNION TABLE rota"); strings.Contains(got.String(), "secret") {
				t.Errorf("%q shows %q", order, got)
			}
		})
	}
}

func TestAGrantOnATableByPlantOpensNoSnapshotFromBeforeItWasOne(t *testing.T) {
	_, admin, contractor := withContractor(t, twoPlantsOrders+"ALTER TABLE shifts RESET (by_plant)")
	contractor.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE equipment")
	admin.Must("ALTER TABLE shifts SET (by_plant); " + grantAll)
	expectFailure(t, contractor, "TABLE shifts", pgerrcode.InsufficientPrivilege)
}

const recipesOfTwoSites = `CREATE TABLE recipes (id int PRIMARY KEY, site text, device text, formula text);
	CREATE TABLE sites (site text PRIMARY KEY, plant text);
	INSERT INTO recipes VALUES (1, 'berlin', 'd1', '7'), (2, 'lyon', 'd2', 'secret');
	INSERT INTO sites VALUES ('berlin', 'p1'), ('lyon', 'p2');
	INSERT INTO readings VALUES ('p1', 'l', 'd1', 's', '2024-01-01Z', 1), ('p1', 'l', 'd2', 's', '2024-01-01Z', 1); `

func TestNoErrorTellsOfARowThatAGrantedViewLeavesOut(t *testing.T) {
	for _, view := range []string{
		"SELECT id, formula FROM recipes JOIN sites USING (site) WHERE plant = 'p1'",
		"SELECT id, formula FROM recipes WHERE site IN (SELECT site FROM sites WHERE plant = 'p1')",
		"SELECT id, formula FROM recipes JOIN sites USING (site) JOIN readings USING (plant, device)",
		"SELECT id, formula FROM recipes JOIN sites USING (site) GROUP BY 1, 2 HAVING max(plant) = 'p1'",
		"SELECT id, formula FROM recipes EXCEPT SELECT id, formula FROM recipes WHERE site = 'lyon'",
		"SELECT id, formula::int::text AS formula FROM recipes JOIN sites USING (site) WHERE plant = 'p1'",
	} {
		_, admin, contractor := withContractor(t, recipesOfTwoSites+"CREATE VIEW v AS "+view+"; CREATE VIEW above AS TABLE v; GRANT SELECT ON v TO contractor")
		for query, want := range map[string]string{
			"SELECT id FROM v WHERE formula::int > 0":                                                                "1",
			"SELECT id FROM above WHERE formula::int > 0":                                                            "1",
			"SELECT id FROM v WHERE formula = '7'":                                                                   "1",
			"SELECT id FROM v WHERE formula = 'secret' AND id = 1 / (length(user) - 10)":                             "",
			"SELECT id FROM v WHERE formula LIKE 'secre\\'":                                                          "",
			"SELECT id FROM v JOIN (VALUES (7)) x (n) ON formula::int = n":                                           "1",
			"SELECT n FROM (VALUES (7), (8)) x (n), LATERAL (SELECT FROM v WHERE formula = (n + 0)::text LIMIT 1) l": "7",
			"SELECT sum(formula::int) FROM v":                                                                        "7",
			"WITH w AS (TABLE v) SELECT a.id FROM w a, w b WHERE a.formula::int = b.formula::int":                    "1",
			"SELECT n FROM (VALUES (7)) x (n) WHERE EXISTS (SELECT FROM v WHERE formula::int = n)":                   "7",
		} {
			// The plan of someone who needs no barrier is in the cache.
			_, _ = admin.Run(query)
			if got, err := contractor.Run(query); err != nil || got.String() != want {
				t.Errorf("%s\n%s: got %q, %v", view, query, got, err)
			}
		}
		expectFailure(t, contractor, "EXPLAIN ANALYZE SELECT FROM v WHERE formula = 'secret'", pgerrcode.InsufficientPrivilege)
	}
}

func TestAGrantedViewStillReadsOnlyWhatIsAskedFor(t *testing.T) {
	_, admin, contractor := withContractor(t, recipesOfTwoSites+`CREATE INDEX ON recipes (formula);
		CREATE VIEW v AS SELECT r.*, formula FROM readings r JOIN recipes USING (device) WHERE site = 'berlin';
		CREATE VIEW own AS SELECT * FROM recipes WHERE site = 'berlin'; GRANT SELECT ON v, own TO contractor`)
	readingsOf := func(s *sqltest.Session, query string) string {
		return regexp.MustCompile(`\w+ readings`).FindString(s.Must("EXPLAIN " + query).String())
	}
	for query, step := range map[string]string{
		"SELECT formula, sum(value) FROM v WHERE line = 'l' AND ts > now() - interval '100 years' GROUP BY 1": "readings where line = $1 AND ts >",
		"SELECT time_bucket('1 h', ts), avg(value) FROM v GROUP BY 1":                                         "=> Aggregate",
		"SELECT count(*) FROM v WHERE ts::date < current_date + 1":                                            "readings where",
		"SELECT count(*) FROM v WHERE ts > (SELECT max(ts) FROM readings) - interval '1 min'":                 "readings where ts >",
		"SELECT max(ts) FROM v": "=> Aggregate",
	} {
		expect(t, contractor, query, admin.Must(query).String())
		if explained := contractor.Must("EXPLAIN " + query).String(); !strings.Contains(explained, step) || readingsOf(contractor, query) != readingsOf(admin, query) && !strings.Contains(query, "WHERE") {
			t.Errorf("%s lacks %q, or reads otherwise than an admin's:\n%s", query, step, explained)
		}
	}
	expect(t, contractor, "SELECT id FROM own WHERE formula IN ('7', 'secret')", "1")
	if explained := contractor.Must("EXPLAIN SELECT FROM own WHERE formula = 'secret'").String(); strings.Contains(explained, "rows=") {
		t.Errorf("the plan counts hidden rows:\n%s", explained)
	}
}

func TestNoFailingOperandOrAggregateTellsThatAHiddenRowMatches(t *testing.T) {
	_, _, contractor := withContractor(t, recipesOfTwoSites+
		"CREATE VIEW v AS SELECT r.*, formula FROM readings r JOIN recipes USING (device) JOIN sites USING (site, plant); GRANT SELECT ON v TO contractor")
	for _, query := range []string{
		"SELECT count(*) FROM v WHERE %s AND ts > now() - interval '300000 years'",
		"SELECT count(*) FROM v WHERE %s AND ts::date = current_date + 2147483647",
		"SELECT count(*) FROM v WHERE %s AND ts > (SELECT ts FROM readings)",
		"SELECT sum(1 / (value - value)) FROM v WHERE %s",
		"SELECT time_bucket('0 s', ts), count(*) FROM v WHERE %s GROUP BY 1",
	} {
		for matches, misses := range map[string]string{"formula = 'secret'": "formula = 'absent'", "device = 'd2'": "device = 'd3'"} {
			_, hidden := contractor.Run(fmt.Sprintf(query, matches))
			if _, absent := contractor.Run(fmt.Sprintf(query, misses)); fmt.Sprint(hidden) != fmt.Sprint(absent) {
				t.Errorf("%s gives %v with %s, and %v with %s", query, hidden, matches, absent, misses)
			}
		}
	}
}

func TestALimitedUserTakesValuesOnlyForTablesThatTheyMayWrite(t *testing.T) {
	_, _, contractor := withContractor(t, `CREATE TABLE crews (id serial PRIMARY KEY);
		CREATE TABLE jobs (plant text, id serial, PRIMARY KEY (plant, id)) WITH (by_plant)`)
	expectFailure(t, contractor, "SELECT nextval('crews_id_seq')", pgerrcode.InsufficientPrivilege)
	expect(t, contractor, "SELECT nextval('jobs_id_seq')", "1")
	expect(t, contractor, "INSERT INTO jobs VALUES ('p1') RETURNING id", "2")
}

func TestTheAuditLogCountsTheRowsThatADeletionCascadesTo(t *testing.T) {
	for _, form := range []string{"%s", "BEGIN; %s; COMMIT"} {
		c := sqltest.New(t)
		c.Session(t).Must(`CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, a int REFERENCES a ON DELETE CASCADE);
			CREATE TABLE c (b int REFERENCES b ON DELETE CASCADE);
			INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 1); INSERT INTO c SELECT 1 FROM generate_series(1, 200)`)
		var texts string
		log := &audit.Log{Now: c.Now, Record: func(context.Context, ...backend.Event) {}, Store: func(_ context.Context, event backend.Event) error {
			texts += event.Text
			return nil
		}}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Audit: log})
		c.Session(t).Must(fmt.Sprintf(form, "DELETE FROM a"))
		if texts != "/* 202 rows */ DELETE FROM a" {
			t.Errorf("the log has %q", texts)
		}
	}
}

// rowlessSink is a client that wants no rows.
type rowlessSink struct{ sqltest.Sink }

func (*rowlessSink) Rows([][]types.Value) error { return sql.ErrAbandoned }

func TestALimitedUserWhoLeavesAResultKeepsTheirTransaction(t *testing.T) {
	_, admin, contractor := withContractor(t, "")
	contractor.Must("BEGIN; INSERT INTO equipment VALUES ('p1', 'l', 'd')")
	if err := contractor.Session.Run(t.Context(), "TABLE equipment", &rowlessSink{}); !errors.Is(err, sql.ErrAbandoned) {
		t.Errorf("leaving the result gave %v", err)
	}
	contractor.Must("COMMIT")
	expect(t, admin, "SELECT count(*) FROM equipment", "1")
}

// cutOffReader is a node that cannot reach the clock.
type cutOffReader struct{ *sqltest.Cluster }

func (cutOffReader) Snapshot(context.Context) (backend.Snapshot, error) {
	return backend.Snapshot{}, sqlstate.Errorf(sqlstate.Unavailable, "the clock has no majority")
}

// The node cannot know whether the user has been dropped.
func TestANodeThatIsCutOffShowsOnlyWhatARepairNeeds(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE recipes (id serial PRIMARY KEY); CREATE VIEW formula AS SELECT 'secret' AS part")
	c.Engine = sql.NewEngine(sql.Config{Reader: cutOffReader{c}, Writer: c, Schema: c, Admin: c})
	s := c.Session(t)
	s.Must("TABLE shoal.nodes; TABLE shoal.ranges; TABLE shoal.weak_segments")
	s.Must("SELECT typname, nspname, version(), current_user, current_schema() FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace; SHOW timezone")
	for view := range system.Columns() {
		if !slices.Contains([]string{"nodes", "ranges", "weak_segments"}, view) {
			expectFailure(t, s, "TABLE shoal."+view, sqlstate.Unavailable)
		}
	}
	for _, text := range []string{
		"TABLE pg_class", "TABLE pg_attribute", "TABLE pg_roles", "TABLE pg_settings", "TABLE pg_views", "TABLE information_schema.columns", "TABLE pg_stat_activity",
		"TABLE formula", "EXPLAIN TABLE formula", "EXPLAIN TABLE recipes", "DECLARE c CURSOR WITH HOLD FOR TABLE formula", "PREPARE p AS TABLE recipes", "COPY (TABLE formula) TO STDOUT",
		"SELECT 'recipes'::regclass", "SELECT '{16384}'::oid[]::regclass[]", "SELECT pg_get_viewdef('formula')", "SELECT to_regclass('recipes')", "SELECT has_table_privilege('admin', 'recipes', 'SELECT')",
		"SHOW ALL", "SHOW shoal.archive", "SELECT current_setting('shoal.archive')", "SELECT pg_terminate_backend(1)",
	} {
		expectFailure(t, s, text, sqlstate.Unavailable)
	}
}

func TestAnUpgradeSaysWhatItGrantsAndNeverGrantsToEveryone(t *testing.T) {
	for users, want := range map[int]string{1: "shifts was granted to u0,", 20_001: "shifts are now closed to u0, u1, u10,"} {
		c := catalog.New()
		c.Tables["shifts"] = &catalog.Table{Name: "shifts", Kind: catalog.GlobalTable}
		for i := range users {
			name := fmt.Sprint("u", i)
			c.Users[name] = &catalog.User{ID: c.NewID(), Name: name, Role: catalog.ReadRole, Plants: catalog.Plants{"p1"}}
		}
		c.KeepAccess(0)
		if said := fmt.Sprint(c.Events); !strings.Contains(said, want) || c.Tables["shifts"].Readers.Has(catalog.Grantee{}) {
			t.Errorf("with %d users, the upgrade said %.200s", users, said)
		}
	}
}
