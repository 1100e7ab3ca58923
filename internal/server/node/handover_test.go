package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node"
)

func TestClientsThatWerePassedToAHubCannotTell(t *testing.T) {
	c, _, quiet := startWithHubs(t, func(config *node.Config) { config.PassClients, config.PassPatience = true, time.Minute })
	slot := quiet[len(quiet)-1]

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
	client := c.Connect(slot)
	ask(http.MethodPost, "/write", "readings,plant=p,line=l,device=d s=1", http.StatusNoContent)
	var count int
	if err := client.QueryRow(t.Context(), `SELECT count(*) FROM readings`).Scan(&count); err != nil || count != 1 {
		t.Fatalf("there are %d readings, and the error is %v", count, err)
	}
	if own := c.Node(slot).Router().Stats().Own; own > 0 {
		t.Fatalf("the node has made %d of its clients' requests itself", own)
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
