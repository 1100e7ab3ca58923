package sql_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func TestAForeignKeyFindsChildrenHoweverItsKeysArePadded(t *testing.T) {
	for _, sides := range [][2]string{{"char(6)", "char(4)"}, {"char(4)", "char(6)"}, {"char(4)", "bpchar"}, {"bpchar", "char(4)"}} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE TABLE models (code " + sides[0] + " PRIMARY KEY); INSERT INTO models VALUES ('Ä'), ('B'), ('C')")
		s.Must("CREATE TABLE machines (model " + sides[1] + " REFERENCES models); INSERT INTO machines VALUES ('Ä ')")
		s.Must("CREATE TABLE manuals (model " + sides[1] + " REFERENCES models ON DELETE CASCADE ON UPDATE CASCADE)")
		s.Must("CREATE INDEX ON manuals (model); INSERT INTO manuals VALUES ('B'), ('C ')")
		expectFailure(t, s, "DELETE FROM models WHERE code = 'Ä'", pgerrcode.ForeignKeyViolation)
		s.Must("DELETE FROM models WHERE code = 'B'; UPDATE models SET code = 'D' WHERE code = 'C'; UPDATE models SET code = 'E' WHERE code = 'D'")
		expect(t, s, "SELECT model::text FROM manuals", "E")
	}
}

func TestTwoCascadesThatShareAColumnMoveARowOnce(t *testing.T) {
	for _, key := range []string{"name", "line, name"} {
		s := sqltest.New(t).Session(t)
		s.Must(`CREATE TABLE lines (id int PRIMARY KEY, name text);
			CREATE TABLE machines (line int REFERENCES lines ON UPDATE CASCADE, machine int, PRIMARY KEY (line, machine));
			CREATE TABLE crews (line int REFERENCES lines ON UPDATE CASCADE, crew int, PRIMARY KEY (line, crew));
			CREATE TABLE jobs (name text, line int REFERENCES lines ON UPDATE CASCADE, machine int, crew int, PRIMARY KEY (` + key + `), UNIQUE (line, crew),
				FOREIGN KEY (line, machine) REFERENCES machines ON UPDATE CASCADE, FOREIGN KEY (line, crew) REFERENCES crews ON UPDATE CASCADE);
			CREATE TABLE notes (name text, line int, crew int, FOREIGN KEY (line, crew) REFERENCES jobs (line, crew) ON UPDATE CASCADE);
			INSERT INTO lines VALUES (2, 'press'), (3, 'weld'), (4, 'paint');
			INSERT INTO machines SELECT id, 1 FROM lines; INSERT INTO crews SELECT id, 1 FROM lines;
			INSERT INTO jobs SELECT name, id, 1, 1 FROM lines; INSERT INTO notes SELECT name, id, 1 FROM lines`)
		for _, next := range []string{"id - 1", "4 - id", "id + 10"} {
			s.Must("UPDATE lines SET id = " + next)
			expect(t, s, "SELECT count(*) FROM jobs JOIN notes USING (name, line) JOIN lines USING (name) WHERE id = line", "3")
		}
	}
}

func TestSetDefaultWorksADefaultOutForEachRow(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE crews (id int PRIMARY KEY); INSERT INTO crews SELECT generate_series(0, 10);
		CREATE TABLE jobs (crew serial REFERENCES crews ON DELETE SET DEFAULT); INSERT INTO jobs VALUES (0), (0), (0)`)
	s.Must("DELETE FROM crews WHERE id = 0")
	expect(t, s, "SELECT count(DISTINCT crew) FROM jobs", "3")
}

func TestADeletionThatBeganBeforeAForeignKeyWasAddedAgainLeavesNoOrphan(t *testing.T) {
	const key = "ALTER TABLE jobs ADD CONSTRAINT k FOREIGN KEY (crew) REFERENCES crews"
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE crews (id int PRIMARY KEY); CREATE TABLE rota (crew int REFERENCES crews); CREATE TABLE jobs (crew int); INSERT INTO crews VALUES (1); " + key)
	s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM crews")
	for _, step := range []string{"ALTER TABLE jobs DROP CONSTRAINT k", "INSERT INTO jobs VALUES (1)", key} {
		other.Must(step)
	}
	expectFailure(t, s, "COMMIT", sqlstate.Conflict)
}

func TestADefinitionThatWouldLeaveSomethingBrokenIsRefused(t *testing.T) {
	for _, test := range []struct {
		before, change string
		code           sqlstate.Code
	}{
		{"CREATE TABLE t (id int, n int CHECK (n > 0)); INSERT INTO t VALUES (1, 1)", "ALTER TABLE t DROP n, ADD n int DEFAULT 0 CHECK (n > 0)", pgerrcode.CheckViolation},
		{"CREATE TABLE t (done date, days int, CHECK (done + days > done))", "ALTER TABLE t ALTER days TYPE bigint", pgerrcode.UndefinedFunction},
		{"CREATE TABLE t (crew int CHECK (crew < '10'))", "ALTER TABLE t ALTER crew TYPE text", pgerrcode.UndefinedFunction},
		{"CREATE TABLE t (n text DEFAULT '1')", "ALTER TABLE t ALTER n TYPE int USING n::int", pgerrcode.DatatypeMismatch},
		{"CREATE TABLE t (n int CONSTRAINT c CHECK (n > 0) CONSTRAINT u UNIQUE)", "ALTER INDEX u RENAME TO c", pgerrcode.DuplicateObject},
		{"CREATE TABLE t (code char(4) PRIMARY KEY); INSERT INTO t VALUES ('AB')", "ALTER TABLE t ALTER code TYPE bpchar", pgerrcode.FeatureNotSupported},
		{"CREATE TABLE t (code bpchar); INSERT INTO t VALUES ('a'), ('a ')", "ALTER TABLE t ADD PRIMARY KEY (code)", pgerrcode.FeatureNotSupported},
		{"CREATE TABLE t (n int); INSERT INTO t VALUES (1)", "ALTER TABLE t ALTER n TYPE text USING repeat('x', 3000000)", sqlstate.PastLimit},
		{
			"CREATE VIEW v AS SELECT now() AS at; CREATE VIEW w AS TABLE v; CREATE MATERIALIZED VIEW alarms WITH (refresh = '1 day') AS TABLE w",
			"CREATE OR REPLACE VIEW v AS SELECT clock_timestamp() AS at", pgerrcode.DependentObjectsStillExist,
		},
	} {
		s := sqltest.New(t).Session(t)
		s.Must(test.before)
		expectFailure(t, s, test.change, test.code)
	}
}

func TestWhatAnEarlierReleaseLeftBrokenHoldsUpNoDefinition(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (plant text, line text, device text, done date, days int, CONSTRAINT c CHECK (done + days > done), PRIMARY KEY (plant, line, device))")
	s.Must("CREATE VIEW v AS SELECT plant FROM t")
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Tables["t"].Rules.Checks = []catalog.Check{{Name: "c", Condition: "done + days::bigint > done", Columns: []int{3, 4}}}
		c.Tables["equipment"].Rules.KeyName = "t_pkey"
		c.Views["v"].Query = "SELECT plant FROM t GROUP BY line"
		return nil
	})
	if warnings := s.Must("REINDEX DATABASE").Notices; len(warnings) != 1 || !strings.Contains(warnings[0], `"c" of relation "t" does not work`) {
		t.Errorf("REINDEX said %q", warnings)
	}
	s.Must("ALTER TABLE t ADD note text; COMMENT ON VIEW v IS 'broken'; ALTER VIEW v RENAME TO w; DROP VIEW w; ALTER TABLE t RENAME TO u")
	expectFailure(t, s, "ALTER TABLE u RENAME plant TO site", pgerrcode.FeatureNotSupported)
	s.Must("ALTER TABLE u DROP CONSTRAINT c; INSERT INTO u VALUES ('p', 'l', 'd')")
}

func TestAViewAndAKeyThatBreaksItDoNotBothCommit(t *testing.T) {
	const view, key = "CREATE VIEW named AS SELECT id, name FROM recipes GROUP BY id", "ALTER TABLE recipes DROP CONSTRAINT recipes_pkey, ADD PRIMARY KEY (id, revision)"
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE recipes (id int PRIMARY KEY, revision int, name text)")
	s.Must("BEGIN; " + view)
	c.Session(t).Must(key)
	expectFailure(t, s, "COMMIT", sqlstate.Conflict)
}

func TestANewTypeKeepsTheMeaningOfADefaultAndACheck(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE shifts (starts timestamptz DEFAULT '2026-01-01 06:00+02', gain real DEFAULT E'0.1' CHECK (gain <= '0.1' /* most */),
		name varchar(5) DEFAULT 'early'); INSERT INTO shifts DEFAULT VALUES`)
	s.Must("ALTER TABLE shifts ALTER starts TYPE timestamp, ALTER gain TYPE float8, ALTER name TYPE text; INSERT INTO shifts DEFAULT VALUES")
	expect(t, s, "SELECT DISTINCT * FROM shifts", "2026-01-01 04:00:00|0.10000000149011612|early")
	expect(t, s, "SELECT column_default FROM information_schema.columns WHERE table_name = 'shifts' AND column_name = 'name'", "'early'")
}

func TestAForeignKeyBesideANewTypeFindsItsParents(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE crews (id int PRIMARY KEY); CREATE TABLE jobs (crew text); INSERT INTO crews VALUES (1); INSERT INTO jobs VALUES ('1')")
	s.Must("BEGIN; ALTER TABLE jobs ALTER crew TYPE int USING crew::int, ADD FOREIGN KEY (crew) REFERENCES crews; COMMIT")
	expectFailure(t, s, "DELETE FROM crews", pgerrcode.ForeignKeyViolation)
}

func TestCreateTableAsReadsWhatItNamedBeforeTheTableWasMade(t *testing.T) {
	s := sqltest.New(t).Session(t)
	expect(t, s, "SET search_path = public, shoal; CREATE TABLE users AS TABLE users; SELECT name FROM users", sqltest.Admin)
}

func TestLikeTakesTheColumnsOfAView(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE VIEW orders AS SELECT id, summary FROM work_orders; CREATE TABLE copy (LIKE orders INCLUDING ALL)")
	expect(t, s, "INSERT INTO copy VALUES (1, 'a'), (1, NULL); SELECT count(*) FROM copy", "2")
}

func TestAPrimaryKeyKeepsItsNameWhenItsTableIsRenamed(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE job (id int PRIMARY KEY); ALTER TABLE job RENAME TO task; CREATE TABLE job (LIKE task INCLUDING ALL)")
	expect(t, s, "SELECT tablename, indexname FROM pg_indexes WHERE tablename IN ('job', 'task') ORDER BY 1", "job|job_pkey1\ntask|job_pkey")
	s.Must("INSERT INTO task VALUES (1) ON CONFLICT ON CONSTRAINT job_pkey DO NOTHING; ALTER TABLE task DROP CONSTRAINT job_pkey")
}

func TestARestoreNamesAKeyWhoseUsualNameIsTaken(t *testing.T) {
	for _, name := range []string{"job_pkey1", "other"} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE TABLE job (id int PRIMARY KEY); ALTER TABLE job RENAME TO task; SELECT shoal.join_restore()")
		s.Must("CREATE TABLE job (id int PRIMARY KEY); ALTER TABLE job RENAME CONSTRAINT job_pkey TO " + name)
		expect(t, s, "SELECT indexname FROM pg_indexes WHERE tablename = 'job'", name)
	}
}

func TestNoDefinitionReadsTheRowsOfAHalfRestoredTable(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE parts (id int PRIMARY KEY, weight int); CREATE TABLE uses (part int)")
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Restoring = []catalog.TableID{c.Tables["parts"].ID}
		return nil
	})
	for _, change := range []string{
		"ALTER TABLE parts ALTER weight TYPE numeric", "ALTER TABLE parts DROP CONSTRAINT parts_pkey", "ALTER TABLE parts ADD CHECK (weight > 0)",
		"ALTER TABLE parts ALTER weight SET NOT NULL", "CREATE UNIQUE INDEX ON parts (weight)", "ALTER TABLE uses ADD FOREIGN KEY (part) REFERENCES parts",
	} {
		expectFailure(t, s, change, sqlstate.Unavailable)
		expectFailure(t, s, "BEGIN; "+change, sqlstate.Unavailable)
		s.Must("ROLLBACK")
	}
	expectFailure(t, s, "TABLE parts", sqlstate.Unavailable)
}

// whenBuilding calls meanwhile before the first write that follows the storing of an unfinished index of a table.
func whenBuilding(c *sqltest.Cluster, table string, meanwhile func() error) {
	c.BeforeWrite = func() error {
		if indexes := c.Catalog().Tables[table].Rules.Indexes; len(indexes) == 0 || !indexes[0].Building {
			return nil
		}
		c.BeforeWrite = nil
		return meanwhile()
	}
}

const recipesWithRows = "CREATE TABLE recipes (id int PRIMARY KEY, revision int NOT NULL DEFAULT 1); INSERT INTO recipes VALUES (1), (2)"

func TestTwoSessionsThatMakeOneIndexBothSucceed(t *testing.T) {
	const statement = "CREATE INDEX IF NOT EXISTS i ON recipes (revision)"
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		s.Must(recipesWithRows)
		whenBuilding(c, "recipes", func() error {
			_, err := other.Run(statement)
			return err
		})
		s.Must(statement)
		expect(t, s, "SELECT count(*) FROM recipes WHERE revision = 1", "2")
		expect(t, s, "SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass", "t")
	})
}

func TestAnIndexThatIsDroppedWhileItIsBuiltFailsAtOnce(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, began := sqltest.New(t), time.Now()
		s, other := c.Session(t), c.Session(t)
		s.Must(recipesWithRows)
		whenBuilding(c, "recipes", func() error {
			_, err := other.Run("DROP INDEX i")
			return err
		})
		expectFailure(t, s, "CREATE INDEX i ON recipes (revision)", sqlstate.Conflict)
		if took := time.Since(began); took > time.Second {
			t.Errorf("that took %v", took)
		}
	})
}

func TestACanceledIndexIsGoneWheneverTheCancelComes(t *testing.T) {
	for canceled, writes := true, 1; canceled; writes++ {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(recipesWithRows)
		ctx, cancel := context.WithCancel(t.Context())
		left := writes
		c.AfterCatalogChange = func() error {
			if left--; left != 0 {
				return nil
			}
			cancel()
			return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the wait for the change was canceled")
		}
		_ = s.Session.Run(ctx, "CREATE UNIQUE INDEX i ON recipes (id, revision)", &sqltest.Sink{})
		canceled = left <= 0
		cancel()
		expect(t, s, "SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
	}
}

func TestAnIndexThatIsCanceledBetweenTwoStepsIsGone(t *testing.T) {
	for canceled, steps := true, 1; canceled; steps++ {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(recipesWithRows)
		ctx, cancel := context.WithCancel(t.Context())
		var taken atomic.Int64
		c.BeforeWrite = func() error {
			if taken.Add(1) != int64(steps) {
				return nil
			}
			cancel()
			return ctx.Err()
		}
		_ = s.Session.Run(ctx, "CREATE UNIQUE INDEX i ON recipes (id, revision)", &sqltest.Sink{})
		canceled = ctx.Err() != nil
		cancel()
		expect(t, s, "SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
	}
}

func TestTheIndexOfAForeignKeyThatDiedDoesNotOutliveItsKey(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(recipesWithRows + "; CREATE TABLE batches (recipe int)")
		whenBuilding(c, "recipes", func() error {
			c.BeforeWrite = func() error { return sqlstate.Errorf(sqlstate.Unavailable, "the node is dead") }
			return c.BeforeWrite()
		})
		expectFailure(t, s, "ALTER TABLE batches ADD FOREIGN KEY (recipe) REFERENCES recipes", sqlstate.Unavailable)
		// The node stays dead for as long as it would try to drop the index.
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		c.BeforeWrite = nil
		if indexes := c.Catalog().Tables["recipes"].Rules.Indexes; len(indexes) != 1 || !indexes[0].Building {
			t.Fatalf("the dead node has left the indexes %+v", indexes)
		}
		s.Must("ALTER TABLE recipes DROP CONSTRAINT recipes_pkey, ADD PRIMARY KEY (id, revision); INSERT INTO recipes VALUES (1, 2)")
	})
}

func TestAnIndexFindsARowThatItsTransactionWroteAndAnotherHasChanged(t *testing.T) {
	for _, own := range []string{"UPDATE orders SET note = 'mine' WHERE id = 1", "SELECT FROM orders WHERE id = 1 FOR UPDATE"} {
		for _, others := range []string{"UPDATE orders SET status = 'done' WHERE id = 1", "DELETE FROM orders WHERE id = 1"} {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must("CREATE TABLE orders (id int PRIMARY KEY, status text, note text); CREATE INDEX ON orders (status); INSERT INTO orders VALUES (1, 'open'), (2, 'open')")
			s.Must("BEGIN; " + own)
			c.Session(t).Must(others)
			const query = "SELECT count(*) FROM orders WHERE status = 'open'"
			expect(t, s, query, s.Must(strings.Replace(query, "status", "status || ''", 1)).String())
		}
	}
}

func TestReindexWarnsOfRowsThatFailTheirConstraints(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE crews (id int PRIMARY KEY); CREATE TABLE jobs (crew int REFERENCES crews, hours int NOT NULL CHECK (hours > 0)); INSERT INTO crews VALUES (1), (7)")
	s.Must("INSERT INTO jobs VALUES (1, 1), (7, 2)")
	// A recovery loses a parent, and brings back a row from before the constraints.
	crews, jobs := c.Catalog().Tables["crews"], c.Catalog().Tables["jobs"]
	put := func(table *catalog.Table, old, next []types.Value) {
		m := backend.Mutation{Table: table.ID, Old: old, New: next}
		m.Device, m.RowKey = table.Key(slices.Concat(old, next))
		if _, err := c.Save(t.Context(), []backend.Mutation{m}, backend.Author{}); err != nil {
			t.Fatal(err)
		}
	}
	put(crews, []types.Value{types.NewInt(7)}, nil)
	put(jobs, nil, []types.Value{types.Null(), types.NewInt(0), types.NewText("a")})
	put(jobs, nil, []types.Value{types.Null(), types.Null(), types.NewText("b")})
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.LoseIndexes()
		return nil
	})
	for _, statement := range []string{"REINDEX DATABASE", "REINDEX DATABASE", "BEGIN; REINDEX TABLE jobs; COMMIT"} {
		warnings := strings.Join(s.Must(statement).Notices, "\n")
		for _, part := range []string{"Key (crew)=(7) is not present", "jobs_hours_check", `column "hours" of relation "jobs" contains null`} {
			if !strings.Contains(warnings, part) {
				t.Errorf("%s did not say %q, but %q", statement, part, warnings)
			}
		}
	}
	if warnings := s.Must("INSERT INTO crews VALUES (7); DELETE FROM jobs WHERE crew IS NULL; REINDEX DATABASE").Notices; warnings != nil {
		t.Errorf("mended rows gave %q", warnings)
	}
}

func TestAnOwnersRetentionShortensNoneThatACompanionHasOfItsOwn(t *testing.T) {
	const periods = "SELECT string_agg(retention, ' ' ORDER BY table_name) FROM shoal.retention"
	s := sqltest.New(t).Session(t)
	s.Must("ALTER TABLE readings SET (retention = '30 days'); ALTER TABLE text_readings SET (retention = '700 days'); ALTER TABLE rejected_readings SET (retention = '7 days')")
	expect(t, s, "ALTER TABLE readings SET (retention = '90 days'); "+periods, "90d 90d 700d 700d")
	expect(t, s, "ALTER TABLE readings SET (retention = '9 days'); "+periods, "9d 9d 700d 700d")
	expect(t, s, "ALTER TABLE readings SET (retention = '800 days'); "+periods, "800d 800d 800d 800d")
}

func TestInformationSchemaHasWhatAMigrationToolCompares(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE pumps (id int2 GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2), n serial, name varchar(30))")
	expect(t, s, `SELECT identity_generation, identity_start, identity_increment, identity_maximum, character_octet_length, is_updatable
		FROM information_schema.columns WHERE table_name = 'pumps' AND column_name <> 'n' ORDER BY ordinal_position`, "ALWAYS|5|2|32767|NULL|YES\nNULL|NULL|NULL|NULL|120|YES")
	expect(t, s, "SELECT sequence_name, data_type, maximum_value FROM information_schema.sequences", "pumps_n_seq|integer|2147483647")
	expectFailure(t, s, "TABLE information_schema.sql_sizing", pgerrcode.FeatureNotSupported)
}

func TestAViolationOfNotNullNamesItsTableAndColumn(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE orders (status text NOT NULL, note text); INSERT INTO orders VALUES ('open')")
	for text, column := range map[string]string{"INSERT INTO orders VALUES (NULL)": "status", "ALTER TABLE orders ALTER note SET NOT NULL": "note"} {
		if _, err := s.Run(text); err == nil || sqlstate.From(err).Table != "orders" || sqlstate.From(err).Column != column {
			t.Errorf("%s gave %+v", text, sqlstate.From(err))
		}
	}
}

func TestThePartsOfAnAlterTableRunInPostgreSQLsOrder(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (n text DEFAULT '1', old int); INSERT INTO t VALUES ('5', 1)")
	s.Must("ALTER TABLE t ADD UNIQUE (y), ALTER n SET DEFAULT '2', ADD y int, ALTER n TYPE int USING n::int, ALTER n DROP DEFAULT, ADD old text, DROP old")
	expect(t, s, "INSERT INTO t (y, old) VALUES (3, 'a'); TABLE t ORDER BY n", "2|3|a\n5|NULL|NULL")
}

func TestAPortalForUpdateHasTheRowsOfItsBind(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	s.Must("BEGIN")
	p, sink := prepare(t, s, "SELECT id FROM t FOR UPDATE"), &sqltest.Sink{}
	opened := false
	err := s.Open(t.Context(), p, nil, sink, func(struct{}) bool {
		opened = len(sink.Result.Rows) == 0
		s.Must("INSERT INTO t VALUES (2)")
		return true
	})
	if err != nil || !p.IsQuery() || !opened || len(sink.Result.Rows) != 1 {
		t.Errorf("got %v and %v, and it waited for its fetch: %t", sink.Result.Rows, err, opened)
	}
}

func TestAReindexThatFailsKeepsTheIndexesThatWereLost(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(recipesWithRows + "; ALTER TABLE recipes ADD UNIQUE (id, revision)")
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.LoseIndexes()
		return nil
	})
	lost := c.Catalog().Tables["recipes"].Rules.Indexes[0].ID
	c.BeforeRead = func() error { return sqlstate.Errorf(sqlstate.Unavailable, "a range has no majority") }
	expectFailure(t, s, "REINDEX DATABASE", sqlstate.Unavailable)
	c.BeforeRead = nil
	if indexes := c.Catalog().Tables["recipes"].Rules.Indexes; len(indexes) != 1 || !indexes[0].Lost || indexes[0].ID == lost {
		t.Fatalf("the table has the indexes %+v", indexes)
	}
	expect(t, s, "REINDEX DATABASE; SELECT indisvalid FROM pg_index WHERE indexrelid = 'recipes_id_revision_key'::regclass", "t")
}
