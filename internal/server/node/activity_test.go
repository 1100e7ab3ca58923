package node_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

const endless = "SELECT count(*) FROM generate_series(1, 1000000000000)"

// sessions is a cluster with the users ann and bob, who may read.
type sessions struct {
	*nodetest.Cluster
	t     *testing.T
	admin *pgx.Conn
}

func startSessions(t *testing.T, nodes int, adjust ...func(*node.Config)) *sessions {
	t.Parallel()
	c := nodetest.Start(t, nodes, adjust...)
	s := &sessions{c, t, c.Connect(0)}
	s.must(s.admin, "CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob'")
	return s
}

func (s *sessions) login(user string, slot int) *pgx.Conn {
	s.t.Helper()
	address, _ := url.Parse(s.SQLURL(slot))
	address.User = url.UserPassword(user, user)
	connection, err := pgx.Connect(s.t.Context(), address.String())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	return connection
}

func (s *sessions) must(connection *pgx.Conn, text string) {
	s.t.Helper()
	s.expect(connection, text, "")
}

func (s *sessions) expect(connection *pgx.Conn, text string, code sqlstate.Code) {
	s.t.Helper()
	if _, err := connection.Exec(s.t.Context(), text); client.Code(err) != code || code == "" && err != nil {
		s.t.Fatalf("%s: got %v, want code %q", text, err, code)
	}
}

// await waits until a query's one value reads as wanted.
func (s *sessions) await(connection *pgx.Conn, want, query string, args ...any) {
	s.t.Helper()
	s.Eventually(func(ctx context.Context) error {
		var got string
		if err := connection.QueryRow(ctx, "SELECT coalesce(("+query+")::text, '')", args...).Scan(&got); err != nil || got == want {
			return err
		}
		return fmt.Errorf("%s: got %q, want %q", query, got, want)
	})
}

func (s *sessions) awaitState(connection *pgx.Conn, want string) {
	s.t.Helper()
	s.await(s.admin, want, "SELECT state FROM pg_stat_activity WHERE pid = $1", connection.PgConn().PID())
}

// run starts a statement that does not end by itself, and returns what waits for its code.
func (s *sessions) run(connection *pgx.Conn, text string) (expect func(sqlstate.Code)) {
	s.t.Helper()
	ended := make(chan error, 1)
	go func() { ended <- connection.PgConn().Exec(s.t.Context(), text).Close() }()
	s.awaitState(connection, "active")
	return func(code sqlstate.Code) {
		s.t.Helper()
		if err := <-ended; client.Code(err) != code {
			s.t.Fatalf("%s: got %v, want code %s", text, err, code)
		}
	}
}

func TestSessionsAreSeenAndStoppedFromAnyNode(t *testing.T) {
	s := startSessions(t, 3)
	ann, annAgain, bob := s.login("ann", 1), s.login("ann", 2), s.login("bob", 2)
	pid := ann.PgConn().PID()
	query := "SELECT query FROM pg_catalog.pg_stat_activity WHERE pid = $1"

	ended := s.run(ann, endless)
	s.await(annAgain, endless, query, pid)
	s.await(bob, "<insufficient privilege>", query, pid)
	s.expect(bob, fmt.Sprintf("SELECT pg_cancel_backend(%d)", pid), pgerrcode.InsufficientPrivilege)
	s.await(annAgain, "true", "SELECT pg_cancel_backend($1)", pid)
	ended(sqlstate.Canceled)

	s.must(ann, "ALTER USER ann PASSWORD 'secret'")
	s.await(s.admin, "ALTER USER ann PASSWORD", query, pid)

	ended = s.run(ann, endless)
	s.must(bob, "BEGIN")
	s.awaitState(bob, "idle in transaction")
	s.must(s.admin, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename <> 'admin'")
	ended(pgerrcode.AdminShutdown)
	s.await(s.admin, "0", "SELECT count(*) FROM pg_stat_activity WHERE usename <> 'admin'")
	s.expect(bob, "SELECT 1", pgerrcode.AdminShutdown)
	s.await(s.admin, "false", "SELECT pg_cancel_backend($1)", pid)
}

func TestAStatementEndsWithItsClientOrItsUser(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 2)
	ann, bob := s.login("ann", 1), s.login("bob", 1)
	ann.PgConn().Frontend().Send(&pgproto3.Query{String: endless})
	if err := ann.PgConn().Frontend().Flush(); err != nil {
		t.Fatal(err)
	}
	s.awaitState(ann, "active")
	_ = ann.PgConn().Conn().Close()
	s.awaitState(ann, "")

	ended := s.run(bob, endless)
	s.must(s.admin, "DROP USER bob")
	ended(pgerrcode.InvalidAuthorizationSpecification)
}

func TestTimeoutsComeFromTheSessionThenTheUserThenTheCluster(t *testing.T) {
	s := startSessions(t, 1)
	ann, bob := s.login("ann", 0), s.login("bob", 0)
	timeout := "SELECT current_setting('statement_timeout')"
	s.must(s.admin, "ALTER SYSTEM SET statement_timeout = '1h'; ALTER USER ann SET statement_timeout = '50ms'")
	s.await(bob, "1h", timeout)
	s.expect(ann, endless, sqlstate.Canceled)
	// This statement, too, has only 50 ms.
	s.Eventually(func(ctx context.Context) error {
		_, err := ann.Exec(ctx, "SET statement_timeout = 0")
		if client.Code(err) != sqlstate.Canceled && err != nil {
			t.Fatal(err)
		}
		return err
	})
	s.must(ann, "SELECT pg_sleep(0.1)")
	s.must(ann, "RESET statement_timeout")
	s.await(ann, "50ms", timeout)
	s.expect(bob, "ALTER USER bob SET statement_timeout = 0", pgerrcode.InsufficientPrivilege)
	s.must(s.admin, "ALTER USER ann RESET ALL; ALTER USER bob SET idle_in_transaction_session_timeout = 100")
	s.await(ann, "1h", timeout)

	s.must(ann, "BEGIN")
	s.must(bob, "BEGIN")
	s.awaitState(bob, "")
	s.expect(bob, "COMMIT", pgerrcode.IdleInTransactionSessionTimeout)
	s.must(ann, "COMMIT")
}

func TestIdleCursorsLoseTheirMemoryOnlyWhenOthersNeedIt(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 1, func(config *node.Config) { config.MemoryBytes = 256 << 20 })
	// The rows share one string, so this holds far less than it is charged for.
	sort := "SELECT n FROM unnest(ARRAY[repeat('x', 4000)]) s, generate_series(1, 15000) n ORDER BY s, n DESC"
	idle, other := s.login("ann", 0), s.login("ann", 0)
	s.must(idle, "BEGIN; DECLARE c CURSOR FOR "+sort+"; FETCH 1 FROM c")
	s.await(s.admin, "true", "SELECT memory_bytes > 50e6 FROM pg_stat_activity WHERE pid = $1", idle.PgConn().PID())
	s.expect(other, sort, sqlstate.Overloaded)
	s.must(other, "SELECT count(*) FROM readings")
	s.Eventually(func(ctx context.Context) error {
		time.Sleep(200 * time.Millisecond)
		_, err := other.Exec(ctx, sort)
		return err
	})
	s.expect(idle, "COMMIT", pgerrcode.OutOfMemory)
}

func TestAClientOnASlowLinkLearnsThatItsMessageCannotFit(t *testing.T) {
	s := startSessions(t, 1, func(config *node.Config) { config.MemoryBytes = 256 << 20 })
	conn := s.login("ann", 0).PgConn()
	message, _ := (&pgproto3.Query{String: strings.Repeat(" ", 40<<20)}).Encode(nil)
	for i, half := range [][]byte{message[:20<<20], message[20<<20:]} {
		// This is longer than a last error may take to send.
		time.Sleep(time.Duration(i) * 2 * time.Second)
		if _, err := conn.Conn().Write(half); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := conn.ReceiveMessage(t.Context()); client.Code(err) != sqlstate.PastLimit {
		t.Errorf("got %v", err)
	}
}

func TestAMessageThatCannotFitIsRefusedByName(t *testing.T) {
	s := startSessions(t, 1, func(config *node.Config) { config.MemoryBytes = 256 << 20 })
	_, err := s.login("ann", 0).Exec(t.Context(), "SELECT length($1::text)", strings.Repeat("x", 40<<20))
	if client.Code(err) != sqlstate.PastLimit || !strings.Contains(err.Error(), "out of memory") {
		t.Errorf("got %.200v", err)
	}
	s.await(s.admin, "0", "SELECT sum(memory_bytes) FROM pg_stat_activity")
}
