package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node"
)

func TestClientsThatWerePassedToAHubCannotTell(t *testing.T) {
	c, _, quiet := startWithHubs(t, func(config *node.Config) { config.PassClients = true })
	var slot int

	web := http.Client{Transport: new(http.Transport)}
	defer web.CloseIdleConnections()
	ask := func(method, path, body string, status int) string {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), method, c.HTTPURL(slot)+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Token "+c.Keys.Admin.Token)
		response, err := web.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != status {
			t.Fatalf("%s gave %d, %s and %v", path, response.StatusCode, text, err)
		}
		return string(text)
	}
	// A node keeps a connection that it cannot pass on in a moment, so each try takes a node that has yet to serve any.
	var client *pgx.Conn
	for posts := 1; client == nil || c.Node(slot).Router().Stats().Own > 0; posts++ {
		if posts > len(quiet)/2 {
			t.Fatal("the nodes make their clients' requests themselves")
		}
		slot = quiet[len(quiet)-posts]
		client = c.Connect(slot)
		ask(http.MethodPost, "/write", fmt.Sprintf("readings,plant=p,line=l,device=d%d s=1", posts), http.StatusNoContent)
		var count int
		if err := client.QueryRow(t.Context(), `SELECT count(*) FROM readings`).Scan(&count); err != nil || count != posts {
			t.Fatalf("there are %d of %d readings, and the error is %v", count, posts, err)
		}
	}
	if metrics := ask(http.MethodGet, "/metrics", "", http.StatusOK); !strings.Contains(metrics, "shoal_router_routed_total 0\n") {
		t.Error("a connection that had been passed on gave the hub's metrics")
	}

	ended := make(chan error, 1)
	go func() { ended <- client.PgConn().Exec(t.Context(), `SELECT pg_sleep(600)`).Close() }()
	c.Eventually(func(ctx context.Context) error {
		if err := client.PgConn().CancelRequest(ctx); err != nil || len(ended) == 0 {
			return fmt.Errorf("the statement goes on after a cancel that ended with %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	if coded, ok := errors.AsType[*pgconn.PgError](<-ended); !ok || coded.Code != pgerrcode.QueryCanceled {
		t.Errorf("the statement ended with %v", coded)
	}
}
