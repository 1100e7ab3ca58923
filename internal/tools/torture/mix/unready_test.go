package mix

import (
	"net/http"
	"testing"
)

func TestANodeWithNoMajorityMustNotBeReady(t *testing.T) {
	for status, want := range map[int]string{http.StatusServiceUnavailable: "", http.StatusOK: "ready"} {
		s := newStandIn(t)
		s.onPost(status)
		s.checkUnready(&outage{}, s.stillReady(t.Context(), s.Nodes))
		s.expect(t, http.StatusText(status), want)
	}
}
