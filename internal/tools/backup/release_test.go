package backup

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

// firstReleaseConn makes a node seem to lack shoal.corrections, as those of 0.1.0 do.
type firstReleaseConn struct{ net.Conn }

func (c firstReleaseConn) Write(data []byte) (int, error) {
	return c.Conn.Write(bytes.ReplaceAll(data, []byte("shoal.corrections"), []byte("shoal.no_such_one")))
}

func TestABackupOfTheFirstReleasesClusterSaysWhyItFails(t *testing.T) {
	config, err := pgx.ParseConfig(nodetest.Start(t, 1).SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	config.TLSConfig, config.Fallbacks = nil, nil
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return firstReleaseConn{conn}, err
	}
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close(t.Context())
	if _, err := correctionVersions(t.Context(), connection); err == nil || !strings.Contains(err.Error(), "the cluster runs release 0.1.0") {
		t.Errorf("got %v", err)
	}
}
