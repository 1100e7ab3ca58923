package sql_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// laggingSchema is a node whose own copy of the catalog hears of no change.
type laggingSchema struct {
	*sqltest.Cluster
	own *catalog.Catalog
}

func (s laggingSchema) Catalog() *catalog.Catalog { return s.own }

// plannerOnLaggingNode returns a session of the first admin, and one of the admin "planner" on such a node.
func plannerOnLaggingNode(t *testing.T) (c *sqltest.Cluster, admin, planner *sqltest.Session) {
	c = sqltest.New(t)
	admin = c.Session(t)
	admin.Must("CREATE USER planner PASSWORD 'secret' IN ROLE admin")
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: laggingSchema{c, c.Catalog()}, Admin: c})
	return c, admin, c.SessionOf(t, "planner")
}

func TestRevocationHoldsForWhatWasBegunBefore(t *testing.T) {
	const (
		revoke, drop   = "REVOKE write FROM planner", "DROP USER planner"
		denied, gone   = pgerrcode.InsufficientPrivilege, pgerrcode.InvalidAuthorizationSpecification
		repeatableRead = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM equipment"
	)
	for _, test := range []struct {
		before, change, after string
		want                  sqlstate.Code
	}{
		{"DECLARE later CURSOR WITH HOLD FOR SELECT shoal.create_token('back', 'admin')", revoke, "FETCH later", denied},
		{"DECLARE later CURSOR WITH HOLD FOR SELECT shoal.split('p')", revoke, "MOVE later", denied},
		{"BEGIN; DECLARE later CURSOR FOR SELECT name FROM shoal.users; FETCH later", revoke, "FETCH later", denied},
		{"DECLARE later CURSOR WITH HOLD FOR SELECT * FROM equipment", drop, "FETCH later", gone},
		{"BEGIN; GRANT admin TO planner", revoke, "COMMIT", denied},
		{"BEGIN; INSERT INTO equipment VALUES ('p', 'l', 'd')", drop, "COMMIT", gone},
		{"BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", revoke, "COMMIT", denied},
		{repeatableRead, revoke, "SELECT shoal.create_token('back', 'admin')", denied},
		{repeatableRead, revoke, "SELECT name FROM shoal.users", denied},
		{repeatableRead, drop, "SELECT count(*) FROM equipment", gone},
	} {
		_, admin, planner := plannerOnLaggingNode(t)
		planner.Must(test.before)
		admin.Must(test.change)
		if _, err := planner.Run(test.after); !sqlstate.Is(err, test.want) {
			t.Errorf("%s; then %s; then %s: got %v, want %s", test.before, test.change, test.after, err, test.want)
		}
	}
}

func TestDefinitionChecksTheRoleInTheCatalogThatItChanges(t *testing.T) {
	for _, text := range []string{"GRANT admin TO planner", "BEGIN; GRANT admin TO planner; COMMIT", "SELECT shoal.create_token('back', 'admin')"} {
		c, admin, planner := plannerOnLaggingNode(t)
		c.BeforeWrite = func() error {
			c.BeforeWrite = nil
			admin.Must("REVOKE write FROM planner")
			return nil
		}
		_, err := planner.Run(text)
		expectCode(t, err, pgerrcode.InsufficientPrivilege)
	}
}

func TestRevokedAdminCannotSeeOtherSessions(t *testing.T) {
	c, admin, planner := plannerOnLaggingNode(t)
	c.Session(t).Must("SELECT 'private'")
	admin.Must("REVOKE admin FROM planner")
	expect(t, planner, "SELECT query FROM pg_stat_activity WHERE usename = 'admin'", "<insufficient privilege>")
}

func TestANamesakeNeitherSeesNorEndsTheSessionsOfWhoWasDropped(t *testing.T) {
	for _, each := range []struct {
		create, drop string
		open         func(c *sqltest.Cluster) (*sql.Session, error)
	}{
		{"CREATE USER x PASSWORD 'secret'", "DROP USER x", func(c *sqltest.Cluster) (*sql.Session, error) { return c.Engine.NewSession("x", nil) }},
		{"SELECT shoal.create_token('x', 'read')", "SELECT shoal.drop_token('x')", func(c *sqltest.Cluster) (*sql.Session, error) { return c.Engine.NewTokenSession(c.Catalog(), "x") }},
	} {
		c := sqltest.New(t)
		admin := c.Session(t)
		open := func() *sql.Session {
			s, err := each.open(c)
			if err == nil {
				t.Cleanup(s.Close)
				err = s.Run(t.Context(), "SELECT 'private'", new(sqltest.Sink))
			}
			if err != nil {
				t.Fatal(err)
			}
			return s
		}
		admin.Must(each.create)
		dropped := open()
		admin.Must(each.drop)
		admin.Must(each.create)
		namesake := open()
		for seen, want := range map[*sql.Session]string{dropped: "<insufficient privilege>", open(): "SELECT 'private'"} {
			var sink sqltest.Sink
			if err := namesake.Run(t.Context(), fmt.Sprint("SELECT query FROM pg_stat_activity WHERE pid = ", seen.ProcessID()), &sink); err != nil || sink.Result.String() != want {
				t.Errorf("after %s: got %s and %v, want %s", each.drop, &sink.Result, err, want)
			}
		}
		expectCode(t, namesake.Run(t.Context(), fmt.Sprintf("SELECT pg_terminate_backend(%d)", dropped.ProcessID()), new(sqltest.Sink)), pgerrcode.InsufficientPrivilege)
	}
}

// readerAfter is input that arrives once something else has happened.
type readerAfter struct {
	happen func()
	io.Reader
}

func (r readerAfter) Read(into []byte) (int, error) {
	r.happen()
	return r.Reader.Read(into)
}

func TestCopyThatIsKeptOpenEndsWithItsRole(t *testing.T) {
	for table, line := range map[string]string{"equipment (plant, line, device)": "p\tl\td\n", "readings": "p\tl\td\ts\t2024-01-01\t1\n"} {
		_, admin, planner := plannerOnLaggingNode(t)
		input := readerAfter{func() { admin.Must("REVOKE write FROM planner; SELECT pg_sleep(0.03)") }, strings.NewReader(line)}
		expectCode(t, planner.Session.Run(t.Context(), "COPY "+table+" FROM STDIN", &sqltest.Sink{Input: input}), pgerrcode.InsufficientPrivilege)
		expect(t, admin, "SELECT count(*) FROM "+strings.Fields(table)[0], "0")
	}
}

func TestRevocationHoldsForTheNextQueryOfTheClustersViews(t *testing.T) {
	for _, view := range []string{"refused_lines", "ranges", "events", "segments"} {
		_, admin, planner := plannerOnLaggingNode(t)
		planner.Must("TABLE shoal." + view)
		admin.Must("REVOKE admin FROM planner")
		admin.Must("SELECT shoal.limit_to_plants('planner', ARRAY['p'])")
		if _, err := planner.Run("TABLE shoal." + view); !sqlstate.Is(err, pgerrcode.InsufficientPrivilege) {
			t.Errorf("%s gave %v", view, err)
		}
	}
	for view := range system.Columns() {
		_, admin, planner := plannerOnLaggingNode(t)
		admin.Must("DROP USER planner")
		if _, err := planner.Run("TABLE shoal." + view); !sqlstate.Is(err, pgerrcode.InvalidAuthorizationSpecification) {
			t.Errorf("%s gave a dropped user %v", view, err)
		}
	}
}

func TestHasTablePrivilegeSaysWhatAStatementMeets(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE sites (plant text); CREATE USER gateway PASSWORD 'secret' IN ROLE ingest; CREATE USER writer PASSWORD 'secret' IN ROLE write; " +
		"CREATE USER supplier PASSWORD 'secret' IN ROLE write; SELECT shoal.limit_to_plants('supplier', ARRAY['p'])")
	for _, user := range []string{"gateway", "writer", "supplier", sqltest.Admin} {
		session := c.SessionOf(t, user)
		for _, table := range []string{"readings", "rejected_readings", "equipment", "sites"} {
			for privilege, statement := range map[string]string{"SELECT": "TABLE %s", "INSERT": "INSERT INTO %s (plant) VALUES ('p')", "DELETE": "DELETE FROM %s", "TRUNCATE": "TRUNCATE %s"} {
				_, err := session.Run(fmt.Sprintf(statement, table))
				expect(t, session, fmt.Sprintf("SELECT has_table_privilege('%s', '%s')::text, has_table_privilege('%[1]s'::regclass::oid, '%[2]s')::text", table, privilege),
					fmt.Sprintf("%t|%[1]t", !sqlstate.Is(err, pgerrcode.InsufficientPrivilege)))
			}
		}
	}
}

func TestALimitedUserReadsAViewWithABranchForEachPlant(t *testing.T) {
	c := sqltest.New(t)
	branch := func(plant string) string { return "SELECT plant FROM equipment WHERE plant = '" + plant + "'" }
	c.Session(t).Must("INSERT INTO equipment SELECT unnest(ARRAY['a', 'b', 'c']), 'l', 'd'; " +
		"CREATE VIEW every_plant AS " + branch("a") + " UNION ALL " + branch("b") + " UNION ALL " + branch("c") + "; " +
		"CREATE USER supplier PASSWORD 'secret' IN ROLE write; SELECT shoal.limit_to_plants('supplier', ARRAY['b'])")
	supplier := c.SessionOf(t, "supplier")
	for _, query := range []string{"TABLE every_plant", "TABLE every_plant LIMIT 1", "SELECT max(plant) FROM every_plant", branch("a") + " UNION " + branch("b")} {
		expect(t, supplier, query, "b")
	}
	for _, query := range []string{"SELECT * FROM every_plant WHERE plant = 'a'", branch("a") + " UNION ALL " + branch("c"), "DELETE FROM equipment; " + branch("a")} {
		_, err := supplier.Run(query)
		expectCode(t, err, pgerrcode.InsufficientPrivilege)
	}
}

func TestANewAccountTakesTheLimitOfItsNamesake(t *testing.T) {
	const user, token, limit = "CREATE USER u PASSWORD 'secret'", "SELECT shoal.create_token('u', 'read')", "SELECT shoal.limit_to_plants('u', ARRAY['a'])"
	for _, steps := range [][]string{{user, limit, token}, {token, limit, user}, {"BEGIN", user, limit, token, "COMMIT"}, {"BEGIN", "CREATE TABLE made ()", token, limit, user, "COMMIT"},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE equipment", token, limit, user, "COMMIT"},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE equipment", token, limit, user, "CREATE TABLE made AS SELECT 1 AS n", "COMMIT"},
		{user, limit, "BEGIN", "DROP USER u", token, "ROLLBACK"}} {
		s := sqltest.New(t).Session(t)
		for _, step := range steps {
			s.Must(step)
		}
		expect(t, s, "SELECT u.plants, k.plants FROM shoal.users u JOIN shoal.tokens k USING (name)", "{a}|{a}")
	}
	for first, admin := range map[string]string{user: "SELECT shoal.create_token('u', 'admin')", token: user + " IN ROLE admin"} {
		s := sqltest.New(t).Session(t)
		s.Must(first + "; " + limit)
		_, err := s.Run(admin)
		expectCode(t, err, "0LP01")
	}
}

func TestANewAdminDoesNotCommitOnceItsNamesakeIsLimited(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("BEGIN; CREATE USER u PASSWORD 'secret' IN ROLE admin")
	c.Session(t).Must("SELECT shoal.create_token('u', 'read'); SELECT shoal.limit_to_plants('u', ARRAY['a'])")
	_, err := s.Run("COMMIT")
	expectCode(t, err, "40001")
}

func TestANewUserKeepsTheLimitThatItsTransactionGaveLast(t *testing.T) {
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, plants := range []string{"NULL::text[]", "ARRAY['b']"} {
			s := sqltest.New(t).Session(t)
			s.Must("SELECT shoal.create_token('u', 'read'); SELECT shoal.limit_to_plants('u', ARRAY['a'])")
			s.Must("BEGIN ISOLATION LEVEL " + level + "; TABLE equipment; CREATE USER u PASSWORD 'secret'; SELECT shoal.limit_to_plants('u', " + plants + "); TABLE equipment; COMMIT")
			expect(t, s, "SELECT count(*) FROM shoal.users WHERE name = 'u' AND plants IS NOT DISTINCT FROM "+plants, "1")
		}
	}
}
