package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func mustInit(t *testing.T, dir string, hosts ...string) *Keys {
	t.Helper()
	keys, err := Init(dir, hosts)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func copyFile(t *testing.T, from, to string) {
	t.Helper()
	data, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestInitMakesPrivateKeysOnce(t *testing.T) {
	dir := t.TempDir()
	keys := mustInit(t, dir, "db1.example", "192.0.2.7")
	for _, host := range []string{"localhost", "127.0.0.1", "db1.example", "192.0.2.7"} {
		if _, err := keys.current.Load().server.Leaf.Verify(x509.VerifyOptions{Roots: keys.current.Load().authority, DNSName: host}); err != nil {
			t.Error(err)
		}
	}
	for _, name := range []string{nodeKeyFile, authorityKeyFile, adminFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
	if _, err := Init(dir, nil); !errors.Is(err, ErrExists) {
		t.Errorf("a second Init gave %v", err)
	}
}

func TestOneOfManyClaimsAtOnceFounds(t *testing.T) {
	keys := mustInit(t, t.TempDir())
	var granted atomic.Int32
	var claims sync.WaitGroup
	for range 20 {
		claims.Go(func() {
			if keys.ClaimFounding("a") == nil {
				granted.Add(1)
			}
		})
	}
	claims.Wait()
	if granted.Load() != 1 {
		t.Errorf("%d claims were granted", granted.Load())
	}
}

func TestOperatorsBringTheirOwnCertificates(t *testing.T) {
	issuer, public, dir := t.TempDir(), t.TempDir(), t.TempDir()
	issued, publicKeys := mustInit(t, issuer), mustInit(t, public)
	for _, name := range []string{AuthorityFile, nodeCertFile, nodeKeyFile} {
		copyFile(t, filepath.Join(issuer, name), filepath.Join(dir, name))
	}
	copyFile(t, filepath.Join(public, nodeCertFile), filepath.Join(dir, serverCertFile))
	copyFile(t, filepath.Join(public, nodeKeyFile), filepath.Join(dir, serverKeyFile))
	keys := mustInit(t, dir)
	served, _ := keys.ServerTLS().GetCertificate(nil)
	if !keys.current.Load().node.Leaf.Equal(issued.current.Load().node.Leaf) || !served.Leaf.Equal(publicKeys.current.Load().node.Leaf) || keys.Admin.Password == "" {
		t.Error("Init did not keep the certificates and add credentials")
	}
	if err := keys.PeerTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{publicKeys.current.Load().node.Leaf}}); err == nil {
		t.Error("a certificate of another authority proves membership")
	}

	copyFile(t, filepath.Join(public, AuthorityFile), filepath.Join(dir, AuthorityFile))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), nodeCertFile) {
		t.Errorf("keys that do not belong together gave %v", err)
	}
}

func TestEachHostOfANewClusterHasAKeyOfItsOwn(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"db1.example", "192.0.2.7"}
	operator := mustInit(t, dir, append(hosts, "*.pods.example")...)
	seen := map[Fingerprint]bool{operator.Fingerprint(): true}
	for folder, serves := range map[string][]string{NodeFolder: hosts, "hosts/db1.example": hosts[:1], "hosts/192.0.2.7": hosts[1:]} {
		keys, err := Load(filepath.Join(dir, folder))
		if err != nil {
			t.Fatal(err)
		}
		if seen[keys.Fingerprint()] || keys.Admin.Password != "" || exists(filepath.Join(dir, folder, authorityKeyFile)) {
			t.Errorf("%s has another folder's secret", folder)
		}
		seen[keys.Fingerprint()] = true
		for _, host := range hosts {
			if err := keys.current.Load().node.Leaf.VerifyHostname(host); (err == nil) != slices.Contains(serves, host) {
				t.Errorf("as %s, the certificate in %s gives %v", host, folder, err)
			}
		}
	}
}
