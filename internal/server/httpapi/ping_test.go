package httpapi_test

import (
	"net/http"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestPingHasTheVersionThatInfluxClientsLookFor(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, method := range []string{"GET", "HEAD"} {
		got := send(t, method, cluster.HTTPURL(0)+"/ping", "")
		if got.status != http.StatusNoContent || got.header.Get("X-Influxdb-Version") != "1.8.0" {
			t.Errorf("%s gave %v", method, got)
		}
	}
}
