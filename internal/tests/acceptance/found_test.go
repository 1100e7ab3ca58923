package acceptance

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
)

func (s *site) awaitStatus(machine int, path string, want int) {
	s.t.Helper()
	eventually(s.t, func() error {
		reply, err := http.Get("http://" + s.address(machine, 7401) + path)
		if err != nil {
			return err
		}
		if reply.StatusCode != want {
			err = fmt.Errorf("%s at machine %d gave %s", path, machine, reply.Status)
		}
		return errors.Join(err, reply.Body.Close())
	})
}

func TestAWaitingNodeIsHealthyButNotReady(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	start(t, s.node(1, 1))
	s.awaitStatus(1, "/health", http.StatusOK)
	s.awaitStatus(1, "/ready", http.StatusServiceUnavailable)
	s.awaitStatus(1, "/serving", http.StatusServiceUnavailable)
	s.found(1)
	s.awaitStatus(1, "/ready", http.StatusOK)
	s.awaitStatus(1, "/serving", http.StatusOK)
}

func TestFoundingAgainChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := start(t, s.node(1, 1))
	s.found(1)
	s.await(1, "1", countLiveNodes)
	if output := mustShoal(t, "found", "--keys", s.keys(), "--peer", s.address(1, 7402)); !strings.Contains(output, "nothing was changed") {
		t.Errorf("founding again printed %q", output)
	}

	// A lost disk does not give the keys a second cluster.
	check(t, stop(founder))
	check(t, os.RemoveAll(s.data(1)))
	start(t, s.node(1, 1))
	s.awaitStatus(1, "/health", http.StatusOK)
	if output, err := shoal(t, "found", "--keys", s.keys(), "--peer", s.address(1, 7402)); err == nil || !strings.Contains(output, "already been founded with the keys") {
		t.Errorf("founding on an emptied node printed %q, %v", output, err)
	}
}
