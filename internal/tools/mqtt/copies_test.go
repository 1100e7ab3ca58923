package mqtt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"shoal/internal/tests/tier"
)

// Each try of a post has a fresh deadline, whoever has the session by then.
func TestASessionsFormerHolderBringsNoReadingBack(t *testing.T) {
	tier.Long(t)
	for _, removal := range []string{"DELETE FROM readings", "TRUNCATE readings"} {
		t.Run(removal, func(t *testing.T) { testFormerHolder(t, removal) })
	}
}

func testFormerHolder(t *testing.T, removal string) {
	r := newRig(t, "line", "#")
	r.config.ClientID = "shared"
	direct := r.config
	var isOpen, hasRefused atomic.Bool
	gate, _ := r.proxy(func(w http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if isOpen.Load() || !bytes.Contains(body, []byte("a=9999")) {
			return false
		}
		hasRefused.Store(true)
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}, nil)
	r.config.Cluster.URLs = []string{gate}
	gateway := r.mustStart()
	stopFormer := r.stop
	t.Cleanup(func() { _, _ = stopFormer() })
	gateway.Send("p/l/d", "readings,plant=p,line=l,device=d a=9999 1710324000000000000")
	r.cluster.Eventually(func(context.Context) error {
		if !hasRefused.Load() {
			return errors.New("nothing was posted")
		}
		return nil
	})

	direct.StateDir = t.TempDir()
	r.config = direct
	r.mustStart()
	r.await("SELECT count(*)::text FROM readings", "1")
	_, _ = r.stop()
	r.cluster.Await(0, "", removal)

	// The former holder takes this only once it is done with the first.
	isOpen.Store(true)
	gateway.Send("p/l/d", "readings,plant=p,line=l,device=d b=1 1710324001000000000")
	r.await("SELECT count(*)::text FROM readings WHERE sensor = 'b'", "1")
	r.await(everything, "p/l/d a 0 late:9999", "p/l/d b 1 1")
}
