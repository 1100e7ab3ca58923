package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"

	"github.com/jackc/pgx/v5/pgconn"

	operator "shoal/internal/tools/client"
)

// Discover asks the target's first node for all live nodes. They get its
// credentials, and HTTPS if it speaks TLS.
func Discover(ctx context.Context, target Target) ([]Node, error) {
	cluster, err := Open(target)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	sqlURL, err := url.Parse(target.Nodes[0].SQLURL)
	if err != nil {
		return nil, fmt.Errorf("the SQL address must be a postgres:// URL: %w", err)
	}
	var nodes []Node
	err = cluster.With(ctx, 0, func(conn *pgconn.PgConn) error {
		scheme := "http://"
		if _, secure := conn.Conn().(*tls.Conn); secure {
			scheme = "https://"
		}
		result, err := Run(ctx, conn, "SELECT sql_address, http_address FROM shoal.nodes WHERE state = 'live' ORDER BY node_id")
		for _, row := range result.Rows {
			sqlURL.Host = row[0]
			nodes = append(nodes, Node{SQLURL: sqlURL.String(), HTTPURL: scheme + row[1]})
		}
		return err
	})
	return nodes, operator.ExplainTLS(err)
}
