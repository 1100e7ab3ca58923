package mqtt

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

// proxy returns an address of the rig's cluster. intercept reports whether it has dealt with a post that has lines.
func (r *rig) proxy(intercept func(http.ResponseWriter, *http.Request) bool, adjust func(*http.Response) error) (address string, pass http.Handler) {
	node, err := url.Parse(r.cluster.HTTPURL(0))
	if err != nil {
		r.t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ModifyResponse = adjust
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.ContentLength == 0 || !intercept(w, request) {
			proxy.ServeHTTP(w, request)
		}
	}))
	r.t.Cleanup(server.Close)
	return server.URL, proxy
}

func TestAPostThatWaitedInAPausedNodeUndoesNoDeletion(t *testing.T) {
	tier.Long(t)
	const spike, next = "readings,plant=p,line=l,device=d a=9999 1710324000000000000\n", "readings,plant=p,line=l,device=d a=1 1710324001000000000\n"
	silence := func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
	for name, c := range map[string]struct {
		answer               http.HandlerFunc
		lines, removal, rest string
	}{
		"DELETE":              {silence, spike, "DELETE FROM readings", ""},
		"TRUNCATE":            {silence, spike, "TRUNCATE readings", ""},
		"behind a newer one":  {silence, spike + next, "DELETE FROM readings WHERE value > 1000", "p/l/d a 1 1"},
		"a bad reading":       {silence, "readings,plant=p,line=l,device=d a=9999,quality=\"Bad\" 1710324000000000000\n", "DELETE FROM rejected_readings", "p/l/d quality 0 'Bad'"},
		"a proxy that resets": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, spike, "DELETE FROM readings", ""},
		"a proxy's timeout":   {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) }, spike, "DELETE FROM readings", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r, waiting := newRig(t, "line", "#"), make(chan *http.Request, 100)
			paused, wake := r.proxy(func(w http.ResponseWriter, request *http.Request) bool {
				body, _ := io.ReadAll(request.Body)
				kept := request.Clone(context.WithoutCancel(t.Context()))
				kept.Body = io.NopCloser(bytes.NewReader(body))
				waiting <- kept
				c.answer(w, request)
				return true
			}, nil)
			r.config.Cluster.URLs = []string{paused, r.cluster.HTTPURL(1)}
			if _, err := bridge.NewPoster(&r.config.Settings).Save(t.Context(), &bridge.Batch{Lines: []byte(c.lines)}); err != nil {
				t.Fatal(err)
			}
			r.cluster.Await(0, "", c.removal)
			for len(waiting) > 0 {
				wake.ServeHTTP(httptest.NewRecorder(), <-waiting)
			}
			if got := r.rows(everything); got != c.rest {
				t.Errorf("the cluster has %q, want %q", got, c.rest)
			}
		})
	}
}

func TestANodeThatTellsNoStampGetsNoDeadline(t *testing.T) {
	r := newRig(t, "line", "#")
	old, _ := r.proxy(func(_ http.ResponseWriter, request *http.Request) bool {
		if deadline := request.Header.Get("X-Shoal-Deadline"); deadline != "?" {
			t.Errorf("the deadline is %q", deadline)
		}
		return false
	}, func(response *http.Response) error {
		response.Header.Del("X-Shoal-Stamp")
		return nil
	})
	r.config.Cluster.URLs = []string{old}
	if _, err := bridge.NewPoster(&r.config.Settings).Save(t.Context(), &bridge.Batch{Lines: []byte("readings,plant=p,line=l,device=d a=1 1710324000000000000\n")}); err != nil {
		t.Fatal(err)
	}
	r.await(everything, "p/l/d a 0 1")
}
