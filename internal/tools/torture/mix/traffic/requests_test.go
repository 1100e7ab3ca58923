package traffic_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

func TestRetryAfter(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	r := &traffic.Run{Cluster: &traffic.Cluster{Cluster: &runner.Cluster{}}, HTTP: &http.Transport{}}
	if _, _, _ = r.Send(t.Context(), "post", mixtest.NodeAt(server.URL), ""); len(r.Violations()) != 1 || r.Violations()[0].Kind != "undocumented" {
		t.Errorf("a 503 without Retry-After gave %v", r.Violations())
	}
}
