package pgwire_test

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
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
