package httpapi_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/httpapi"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/monitor"
)

const catalogDelay = 50 * time.Millisecond

// slowCatalog reports how old each write is when it starts.
type slowCatalog struct {
	*sqltest.Cluster
	ages chan time.Duration
}

func (c slowCatalog) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	time.Sleep(catalogDelay)
	return c.Cluster.Snapshot(ctx)
}

func (c slowCatalog) WriteReadings(ctx context.Context, _ []backend.Reading, _ backend.WriteOptions) ([]backend.Rejection, error) {
	if request := backend.TimesheetOf(ctx); request != nil {
		c.ages <- request.Age()
	}
	close(c.ages)
	return nil, nil
}

func TestAWritesWaitForTheCatalogCountsTowardItsDeadline(t *testing.T) {
	node, log := slowCatalog{sqltest.New(t), make(chan time.Duration, 1)}, slog.New(slog.DiscardHandler)
	token := node.Session(t).Must("SELECT shoal.create_token('gateway', 'write')").String()
	server := httptest.NewServer(httpapi.NewServer(httpapi.Config{Reader: node, Saver: &ingest.Saver{Writer: node}, Schema: node, Monitor: monitor.New(log), Log: log}).Handler)
	defer server.Close()
	if got := send(t, "POST", server.URL+"/write", tags+" s=1", "Authorization", "Token "+token); got.status != http.StatusNoContent {
		t.Fatalf("got %d %s", got.status, got.body)
	}
	if age := <-node.ages; age < catalogDelay {
		t.Errorf("the write began at an age of %v", age)
	}
}

// timedCatalog reports whether each snapshot is taken under a request's deadline.
type timedCatalog struct {
	*sqltest.Cluster
	timed chan bool
}

func (c timedCatalog) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	c.timed <- backend.TimesheetOf(ctx) != nil
	return c.Cluster.Snapshot(ctx)
}

func TestTheStepsOfAWritesFirstSnapshotShareOneDeadline(t *testing.T) {
	node, log := timedCatalog{sqltest.New(t), make(chan bool, 10)}, slog.New(slog.DiscardHandler)
	token := node.Session(t).Must("SELECT shoal.create_token('gateway', 'write')").String()
	server := httptest.NewServer(httpapi.NewServer(httpapi.Config{Reader: node, Saver: &ingest.Saver{Writer: node}, Schema: node, Monitor: monitor.New(log), Log: log}).Handler)
	defer server.Close()
	if got := send(t, "POST", server.URL+"/write", tags+" s=1", "Authorization", "Token "+token); got.status != http.StatusNoContent || !<-node.timed {
		t.Errorf("got %d, or the snapshot had no deadline", got.status)
	}
}
