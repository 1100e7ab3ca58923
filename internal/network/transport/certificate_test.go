package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"shoal/internal/values/topology"
)

// logLines gets each line of a log.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestRefusedCertificateIsLoggedOnce(t *testing.T) {
	for refuser, trustsAny := range map[string]bool{"the dialler": false, "the listener": true} {
		ours, theirs := newNetwork(t), newNetwork(t)
		theirs.addresses = ours.addresses
		theirs.start(2)
		theirs.start(3)
		logged := make(logLines, 100)
		dialler := ours.start(1, func(t *Transport) {
			t.config.Logger = slog.New(slog.NewTextHandler(logged, nil))
			if trustsAny {
				t.config.TLS.VerifyConnection = nil
			}
		})
		for _, to := range []topology.NodeID{2, 3} {
			if _, err := dialler.Call(t.Context(), to, kindEcho, nil); err == nil {
				t.Fatal("a node of another authority answered")
			}
		}
		if len(logged) != 1 || !strings.Contains(<-logged, "certificates") {
			t.Errorf("when %s refuses, the log lacks its one warning", refuser)
		}
	}
}

func TestAPeerThatHasYetToJoinIsNotBlamedOnCertificates(t *testing.T) {
	network := newNetwork(t)
	network.start(2, func(t *Transport) {
		t.config.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("in no cluster yet") }
	})
	logged := make(logLines, 100)
	dialler := network.start(1, func(t *Transport) { t.config.Logger = slog.New(slog.NewTextHandler(logged, nil)) })
	if _, err := dialler.Call(t.Context(), 2, kindEcho, nil); err == nil {
		t.Fatal("the node answered")
	}
	if len(logged) > 0 {
		t.Errorf("the log has %s", <-logged)
	}
}
