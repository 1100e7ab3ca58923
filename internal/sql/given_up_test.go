package sql_test

import (
	"encoding/json"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"shoal/internal/sql"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

// leaver is a client that may have closed its connection.
type leaver struct {
	activity.Client
	gone bool
}

func (l *leaver) Gone() bool                     { return l.gone }
func (*leaver) Waiting() (activity.Wait, uint64) { return activity.NotWaiting, 0 }

const givenUpSchema = `CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (1); CREATE INDEX t_n ON t (n);
	CREATE TABLE power (LIKE readings INCLUDING ALL); ALTER TABLE power SET (backfill = on);
	INSERT INTO power VALUES ('p', 'l', 'd', 's', now(), 1); CREATE USER ann PASSWORD 'a long enough one';
	CREATE MATERIALIZED VIEW m WITH (refresh = '1h') AS SELECT id, n FROM t; PREPARE wipe AS DELETE FROM t`

// changingStatements has each kind of statement that can change the cluster, and sessionStatements each of the others.
var (
	changingStatements = []string{
		"INSERT INTO t VALUES (7, 7)", "INSERT INTO power VALUES ('p', 'l', 'e', 's', now(), 1)", "UPDATE t SET n = 2", "DELETE FROM t", "DELETE FROM power",
		"COPY t FROM STDIN", "COPY (DELETE FROM t RETURNING id) TO STDOUT", "EXPLAIN ANALYZE DELETE FROM t", "EXECUTE wipe",
		"TRUNCATE t", "TRUNCATE power", "BEGIN; LOCK TABLE t", "REFRESH MATERIALIZED VIEW m",
		"CREATE TABLE u (n int)", "CREATE TABLE u AS TABLE t", "CREATE VIEW v AS TABLE t", "CREATE INDEX ON t (n, id)", "REINDEX TABLE t",
		"CREATE SCHEMA IF NOT EXISTS public", "ALTER SEQUENCE t_id_seq RESTART", "ALTER TABLE power SET (retention = '1 day')",
		"ALTER TABLE t RENAME TO u", "COMMENT ON TABLE t IS 'late'", "DROP TABLE power",
		"CREATE USER bob", "ALTER USER ann PASSWORD 'another long one'", "ALTER USER admin PASSWORD 'another long one'",
		"ALTER USER ann SET statement_timeout = 5", "DROP USER ann", "GRANT write TO ann", "GRANT SELECT ON t TO ann",
		"ALTER SYSTEM SET shoal.balancing = off",
		"SELECT setval('t_id_seq', 5)", "SELECT nextval('t_id_seq')", "SELECT pg_advisory_lock(1)", "SELECT pg_terminate_backend(1)",
		"SELECT pg_stat_statements_reset()", "SELECT add_retention_policy('power', interval '1 day')",
		"SELECT shoal.backfill('power', 'true')", "SELECT shoal.split('p')", "SELECT shoal.create_token('late', 'read')",
		"SELECT shoal.limit_to_plants('ann', '{p}')",
	}
	sessionStatements = []string{
		"SELECT * FROM t", "SELECT * FROM shoal.users", "SELECT shoal.stamp()", "COPY t TO STDOUT", "EXPLAIN SELECT 1", "SET statement_timeout = 0", "SHOW TimeZone",
		"BEGIN", "SET CONSTRAINTS ALL DEFERRED", "DECLARE c CURSOR FOR TABLE t", "FETCH c", "CLOSE c", "COMMIT",
		"PREPARE one AS SELECT 1", "EXECUTE one", "DEALLOCATE one", "UNLISTEN *", "DISCARD SEQUENCES",
	}
)

func givenUpSession(t *testing.T) (*sqltest.Cluster, *sqltest.Session, *leaver) {
	c, client := sqltest.New(t), &leaver{}
	s := c.Session(t)
	for text := range strings.SplitSeq(givenUpSchema, ";") {
		s.Must(text)
	}
	s.Attach(client, "a client")
	return c, s, client
}

func TestAStatementThatWasGivenUpChangesNothing(t *testing.T) {
	for _, cause := range []string{"closed its connection", "has passed"} {
		c, s, client := givenUpSession(t)
		if client.gone = cause == "closed its connection"; !client.gone {
			s.Must("SELECT shoal.set_deadline(1)")
		}
		for _, text := range changingStatements {
			before, _ := json.Marshal(c.Catalog())
			stamp := s.Must("SELECT shoal.stamp()").String()
			if _, err := s.Copy(text, "9\t9\n"); !sqlstate.Is(err, sqlstate.Overloaded) || !strings.Contains(err.Error(), cause) {
				t.Errorf("%s: got %v", text, err)
			}
			s.Must("ROLLBACK")
			if after, _ := json.Marshal(c.Catalog()); string(after) != string(before) || s.Must("SELECT shoal.stamp()").String() != stamp {
				t.Errorf("%s changed the cluster", text)
			}
		}
		for _, text := range sessionStatements {
			s.Must(text)
		}
	}
}

func TestEveryKindOfStatementIsTriedAsGivenUp(t *testing.T) {
	// The one procedure changes nothing.
	tried := map[protoreflect.Name]bool{"call_stmt": true}
	kinds := (&pg.Node{}).ProtoReflect().Descriptor().Oneofs().Get(0)
	for text := range strings.SplitSeq(strings.Join(changingStatements, ";")+";"+strings.Join(sessionStatements, ";"), ";") {
		tree, err := parse.One(text)
		if err != nil {
			t.Fatal(err)
		}
		tried[tree.ProtoReflect().WhichOneof(kinds).Name()] = true
	}
	c := sqltest.New(t)
	for i := range kinds.Fields().Len() {
		kind, empty := kinds.Fields().Get(i), &pg.Node{}
		empty.ProtoReflect().Mutable(kind)
		if strings.HasSuffix(string(kind.Name()), "_stmt") && !tried[kind.Name()] && !sql.RefusesKind(c.Catalog(), empty) {
			t.Errorf("%s is in neither list", kind.Name())
		}
	}
}

func TestAClientThatLeavesAfterItsStatementHasBegunDefinesNothing(t *testing.T) {
	for _, text := range []string{"ALTER TABLE power SET (retention = '1 day')", "SELECT shoal.create_token('late', 'read')", "BEGIN; CREATE TABLE u (n int); COMMIT"} {
		c, s, client := givenUpSession(t)
		version := c.Catalog().Version
		c.BeforeWrite = func() error { client.gone = true; return nil }
		if _, err := s.Run(text); !sqlstate.Is(err, sqlstate.Overloaded) || c.Catalog().Version != version {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

func TestNoReadingIsTakenBetweenATruncatesLastCheckAndItsEffect(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c, s, _ := givenUpSession(t)
		other, acknowledged := c.Session(t), false
		var meanwhile func() error
		meanwhile = func() error {
			c.BeforeWrite = nil
			_, err := other.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO power VALUES ('p', 'l', 'e', 's', now(), 1); COMMIT")
			other.Must("ROLLBACK")
			acknowledged, c.BeforeWrite = err == nil, meanwhile
			return nil
		}
		c.BeforeWrite = meanwhile
		if s.Must("TRUNCATE power"); acknowledged {
			t.Error("a reading was acknowledged while the step that took it was under way")
		}
	})
}
