package pgwire_test

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// lateProof lets something happen just before a client sends the last message of SCRAM.
type lateProof struct {
	net.Conn
	happen func()
}

func (c lateProof) Write(message []byte) (int, error) {
	if bytes.Contains(message, []byte(",p=")) {
		c.happen()
	}
	return c.Conn.Write(message)
}

func TestLoginIsCheckedAgainAtItsEnd(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	for _, change := range []string{
		"DROP USER planner; CREATE USER planner PASSWORD 'new' IN ROLE admin",
		"ALTER USER planner PASSWORD 'new'",
	} {
		must(t, admin, "DROP USER IF EXISTS planner; CREATE USER planner PASSWORD 'leaked'")
		config, _ := pgconn.ParseConfig(cluster.SQLURL(0) + "?sslmode=disable")
		config.User, config.Password = "planner", "leaked"
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return lateProof{socket, func() { must(t, admin, change) }}, err
		}
		if _, err := pgconn.ConnectConfig(t.Context(), config); client.Code(err) != pgerrcode.InvalidPassword {
			t.Errorf("after %s, the old password got %v", change, err)
		}
	}
}

func TestLoginByAStaleCopyEndsIfThePasswordHadChanged(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	admin := cluster.Connect(0)
	must(t, admin, "CREATE USER thief PASSWORD 'old'; CREATE USER honest PASSWORD 'old'")
	logIn := func(user string) (connection *pgconn.PgConn) {
		config, _ := pgconn.ParseConfig(cluster.SQLURL(2) + "?sslmode=disable")
		config.User, config.Password = user, "old"
		cluster.Eventually(func(ctx context.Context) (err error) {
			connection, err = pgconn.ConnectConfig(ctx, config)
			return err
		})
		return connection
	}
	query := func(connection *pgconn.PgConn) (err error) {
		cluster.Eventually(func(ctx context.Context) error {
			if err = connection.Exec(ctx, "SELECT count(*) FROM equipment").Close(); client.Code(err) == sqlstate.Unavailable || client.Code(err) == sqlstate.Overloaded {
				return err
			}
			return nil
		})
		return err
	}
	change := func(user string) {
		cluster.Eventually(func(ctx context.Context) error {
			_, err := admin.Exec(ctx, "ALTER USER "+user+" PASSWORD 'new'")
			return err
		})
	}
	logIn("honest") // The node has heard of the users.
	cluster.SetFaults(2, fault.Plan{Isolate: true})
	change("thief")
	thief, honest := logIn("thief"), logIn("honest")
	cluster.SetFaults(2, fault.Plan{})
	if query(thief) == nil {
		t.Error("a password that had been changed gave a lasting session")
	}
	if err := query(honest); err != nil {
		t.Errorf("a good login during an outage: %v", err)
	}
	change("honest")
	if err := query(honest); err != nil {
		t.Errorf("a later change of password ended a confirmed session: %v", err)
	}
}
