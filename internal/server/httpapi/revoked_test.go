package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/httpapi"
	"shoal/internal/server/ingest"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
)

// laggingSchema is a node whose own copy of the catalog hears of no change.
type laggingSchema struct {
	*sqltest.Cluster
	own *catalog.Catalog
}

func (s laggingSchema) Catalog() *catalog.Catalog { return s.own }

// bodyAfter arrives once something else has happened.
type bodyAfter struct {
	happen func()
	io.Reader
}

func (b bodyAfter) Read(into []byte) (int, error) {
	b.happen()
	return b.Reader.Read(into)
}

func TestAPostThatIsKeptBackEndsWithItsToken(t *testing.T) {
	for meanwhile, want := range map[string]int{"SELECT shoal.drop_token('gateway')": http.StatusUnauthorized, "SELECT 1": http.StatusNoContent} {
		node, log := sqltest.New(t), slog.New(slog.DiscardHandler)
		admin := node.Session(t)
		token := admin.Must("SELECT shoal.create_token('gateway', 'write')").String()
		server := httpapi.NewServer(httpapi.Config{Reader: node, Saver: &ingest.Saver{Writer: node}, Schema: laggingSchema{node, node.Catalog()}, Monitor: monitor.New(log), Log: log})
		body := bodyAfter{sync.OnceFunc(func() {
			time.Sleep(110 * time.Millisecond)
			admin.Must(meanwhile)
		}), strings.NewReader(tags + " s=1")}
		request, got := httptest.NewRequestWithContext(t.Context(), "POST", "/write", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Token "+token)
		server.Handler.ServeHTTP(got, request)
		if saved := admin.Must("SELECT count(*) FROM readings").String() == "1"; got.Code != want || saved != (want == http.StatusNoContent) {
			t.Errorf("after %s: got %d %s, and saved is %t", meanwhile, got.Code, got.Body, saved)
		}
	}
}

func TestAGatewayThatKeepsPostingIsRefusedOnceItsTokenIsDropped(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	for i := range 12 {
		body, want := fmt.Sprint(tags, " s", i, "=1"), http.StatusNoContent
		switch i {
		case 7:
			body, want = body+"\nbad", http.StatusBadRequest
		case 11:
			queryText(t, admin, "SELECT shoal.drop_token('gateway')")
			want = http.StatusUnauthorized
		}
		if got := send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write", body, "Authorization", token); got.status != want {
			t.Fatalf("post %d: got %+v", i, got)
		}
	}
	if saved := queryText(t, admin, "SELECT count(*) FROM readings"); saved != "11" {
		t.Errorf("%s readings were saved", saved)
	}
}

func TestAPostWhoseLoginIsSlowEndsWithItsToken(t *testing.T) {
	node, log := sqltest.New(t), slog.New(slog.DiscardHandler)
	admin := node.Session(t)
	token := admin.Must("SELECT shoal.create_token('gateway', 'write')").String()
	slow := &audit.Log{Record: func(context.Context, ...backend.Event) {}, Now: sync.OnceValue(func() int64 {
		time.Sleep(110 * time.Millisecond)
		admin.Must("SELECT shoal.drop_token('gateway')")
		return 0
	})}
	server := httpapi.NewServer(httpapi.Config{Reader: node, Saver: &ingest.Saver{Writer: node}, Schema: node, Audit: slow, Monitor: monitor.New(log), Log: log})
	request, got := httptest.NewRequestWithContext(t.Context(), "POST", "/write", strings.NewReader(tags+" s=1")), httptest.NewRecorder()
	request.Header.Set("Authorization", "Token "+token)
	if server.Handler.ServeHTTP(got, request); got.Code != http.StatusUnauthorized {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}
