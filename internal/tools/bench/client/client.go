// Package client reaches a store the way its users do: SQL through pgx, and
// line protocol through net/http. It knows nothing of the store's insides.
//
// A Cluster is safe for concurrent use.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"shoal/internal/tools/client/trust"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Node is where one node listens.
type Node struct {
	SQLURL  string
	HTTPURL string
}

// Target describes a store.
type Target struct {
	Nodes []Node
	// Discovered says that Nodes are from Discover.
	Discovered bool
	Token      string
	// CAFile holds the certificates that the nodes' own are checked against.
	// Without it, those of a URL's sslrootcert are used, or else the system's.
	CAFile string
	// Postgres marks a PostgreSQL server, which has no HTTP URL.
	Postgres bool
	// SettlePassword, if set, puts a login's password in the form that the store has. One in ASCII has only one form.
	SettlePassword func(context.Context, *pgconn.Config) error
}

// Cluster holds connections to a target. It opens them when they are needed.
type Cluster struct {
	Target
	pools []*pgxpool.Pool
	http  *http.Client
}

// connectionsPerNode bounds the statements that Query and Copy run on one node at once.
const connectionsPerNode = 32

// Open checks the target's addresses and certificates, and connects to nothing.
func Open(target Target) (*Cluster, error) {
	if len(target.Nodes) == 0 {
		return nil, errors.New("no node to connect to")
	}
	roots, err := readRoots(target.CAFile)
	if err != nil {
		return nil, err
	}
	https := &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}
	c := &Cluster{Target: target, http: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     https,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     30 * time.Second,
		WriteBufferSize:     32 << 10,
	}}}
	for _, node := range target.Nodes {
		pool, err := newPool(node.SQLURL, roots, target)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.pools = append(c.pools, pool)
		if sql := pool.Config().ConnConfig.TLSConfig; sql != nil && https.RootCAs == nil {
			https.RootCAs = sql.RootCAs
		}
	}
	return c, nil
}

func readRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil // To crypto/tls, no pool means the system's.
	}
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, nil
}

func newPool(url string, roots *x509.CertPool, target Target) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MaxConns = connectionsPerNode
	config.ConnConfig.ConnectTimeout = 5 * time.Second
	config.ConnConfig.RuntimeParams["timezone"] = "UTC"
	if !target.Postgres {
		trust.Secure(&config.ConnConfig.Config, url)
	}
	if settle := target.SettlePassword; settle != nil {
		config.BeforeConnect = func(ctx context.Context, config *pgx.ConnConfig) error { return settle(ctx, &config.Config) }
	}
	if roots != nil {
		config.ConnConfig.TLSConfig = &tls.Config{RootCAs: roots, ServerName: config.ConnConfig.Host, MinVersion: tls.VersionTLS12}
		config.ConnConfig.Fallbacks = nil
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// Close closes every connection but those that Connect returned.
func (c *Cluster) Close() {
	for _, pool := range c.pools {
		pool.Close()
	}
	c.http.CloseIdleConnections()
}

// Connect opens a connection that belongs to the caller.
func (c *Cluster) Connect(ctx context.Context, node int) (*pgconn.PgConn, error) {
	config := c.pools[node].Config()
	if config.BeforeConnect != nil {
		if err := config.BeforeConnect(ctx, config.ConnConfig); err != nil {
			return nil, err
		}
	}
	return pgconn.ConnectConfig(ctx, &config.ConnConfig.Config)
}

// Result is what a statement returned, as text. NULL is the empty string.
type Result struct {
	Rows     [][]string
	Affected int64
}

// Run sends statements over the simple protocol and returns the last one's result.
func Run(ctx context.Context, conn *pgconn.PgConn, sql string) (Result, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil || len(results) == 0 {
		return Result{}, err
	}
	last := results[len(results)-1]
	result := Result{Affected: last.CommandTag.RowsAffected()}
	for _, cells := range last.Rows {
		row := make([]string, len(cells))
		for i, cell := range cells {
			row[i] = string(cell)
		}
		result.Rows = append(result.Rows, row)
	}
	return result, nil
}

// With lends use a connection to a node. One that is left broken or inside a
// transaction is closed afterwards.
func (c *Cluster) With(ctx context.Context, node int, use func(*pgconn.PgConn) error) error {
	conn, err := c.pools[node].Acquire(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	defer conn.Release()
	return use(conn.Conn().PgConn())
}

// Query is Run on one of a node's connections.
func (c *Cluster) Query(ctx context.Context, node int, sql string) (Result, error) {
	var result Result
	err := c.With(ctx, node, func(conn *pgconn.PgConn) (err error) {
		result, err = Run(ctx, conn, sql)
		return err
	})
	return result, err
}

// Copy adds rows, in COPY's text format, to a table.
func (c *Cluster) Copy(ctx context.Context, node int, table string, rows []byte) error {
	return c.With(ctx, node, func(conn *pgconn.PgConn) error {
		_, err := conn.CopyFrom(ctx, bytes.NewReader(rows), "COPY "+table+" FROM STDIN")
		return err
	})
}

// Post sends line protocol. Any status but 204 is a *StatusError.
func (c *Cluster) Post(ctx context.Context, node int, body []byte, gzipped bool) error {
	header := http.Header{}
	if gzipped {
		header.Set("Content-Encoding", "gzip")
	}
	return c.PostWith(ctx, node, body, header)
}

// PostWith is Post with some headers, which it may change.
func (c *Cluster) PostWith(ctx context.Context, node int, body []byte, header http.Header) error {
	// The transport may go on reading a body after the reply has come.
	owned := bytes.NewReader(bytes.Clone(body))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Nodes[node].HTTPURL+"/api/v2/write", owned)
	if err != nil {
		return err
	}
	request.Header = header
	request.Header.Set("Authorization", "Token "+c.Token)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // The status alone is the answer.
	return &StatusError{Status: response.StatusCode, RetryAfter: response.Header.Get("Retry-After"), Body: strings.TrimSpace(string(text))}
}

// Metrics returns a node's metrics, in Prometheus's text format.
func (c *Cluster) Metrics(ctx context.Context, node int) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Nodes[node].HTTPURL+"/metrics", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Token "+c.Token)
	response, err := c.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}
