package pki

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"strings"
	"testing"
)

func meet(client, server *tls.Config) error {
	near, far := net.Pipe()
	defer near.Close()
	accepted := make(chan error, 1)
	go func() {
		defer far.Close()
		accepted <- tls.Server(far, server).Handshake()
	}()
	connection := tls.Client(near, client)
	if err := connection.Handshake(); err != nil {
		return err
	}
	_, _ = connection.Read(make([]byte, 1)) // That takes the server's alert, if it has one.
	return <-accepted
}

func TestANodeMovesToANewAuthorityWithoutARestart(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	for _, dir := range []string{first, second} {
		if _, err := Init(dir, nil); err != nil {
			t.Fatal(err)
		}
	}
	keys, oldPeer, newPeer := mustCertify(t, first), mustCertify(t, first), mustCertify(t, second)
	config := keys.PeerTLS()
	// step copies files from the new peer, reloads, and says whom the node then meets in both directions.
	step := func(authorities []string, files ...string) (met string, _ error) {
		var certificates [][]byte
		for _, dir := range authorities {
			certificates = append(certificates, mustRead(t, dir, AuthorityFile))
		}
		setAuthorities(t, keys.dir, certificates...)
		for _, name := range files {
			if err := writeSecret(filepath.Join(keys.dir, name), mustRead(t, newPeer.dir, name)); err != nil {
				t.Fatal(err)
			}
		}
		err := keys.Reload()
		for name, peer := range map[string]*Keys{"old": oldPeer, "new": newPeer} {
			if meet(config, peer.PeerTLS()) == nil && meet(peer.PeerTLS(), config) == nil {
				met += name
			}
		}
		return met, err
	}
	if met, err := step([]string{first, second}, nodeCertFile); met != "old" || err == nil || keys.HaveChanged() {
		t.Errorf("with a certificate but not its key, it meets %q: %v", met, err)
	}
	if met, err := step([]string{second}, nodeKeyFile); met != "old" || err == nil || !strings.Contains(err.Error(), "share no authority") {
		t.Errorf("with another cluster's keys, it meets %q: %v", met, err)
	}
	if met, err := step([]string{first, second}); met != "new" || err != nil {
		t.Errorf("with both authorities, it meets %q: %v", met, err)
	}
	if met, err := step([]string{second}); met != "new" || err != nil {
		t.Errorf("in the end, it meets %q: %v", met, err)
	}
}
