package pki

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func mustRead(t *testing.T, dir, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func setAuthorities(t *testing.T, dir string, certificates ...[]byte) {
	t.Helper()
	if err := writeSecret(filepath.Join(dir, AuthorityFile), slices.Concat(certificates...)); err != nil {
		t.Fatal(err)
	}
}

// authorityUntil returns the folder's authority with another end.
func authorityUntil(t *testing.T, dir string, end time.Time) []byte {
	t.Helper()
	pair, err := loadPair(dir, AuthorityFile, authorityKeyFile)
	if err != nil {
		t.Fatal(err)
	}
	pair.Leaf.NotAfter = end
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func mustCertify(t *testing.T, dir string) *Keys {
	t.Helper()
	out := t.TempDir()
	if err := Certify(dir, out, []string{"db1.example"}); err != nil {
		t.Fatal(err)
	}
	keys, err := Load(out)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestCertifyFindsItsAuthorityAmongSeveral(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	mustInit(t, old)
	nextKeys := mustInit(t, next)
	setAuthorities(t, next, mustRead(t, old, AuthorityFile), mustRead(t, next, AuthorityFile))
	if _, err := nextKeys.current.Load().verify([]*x509.Certificate{mustCertify(t, next).current.Load().node.Leaf}); err != nil {
		t.Error(err)
	}
}

func TestCertifyKeepsTheServerCertificate(t *testing.T) {
	dir, public := t.TempDir(), t.TempDir()
	mustInit(t, dir)
	want := mustInit(t, public).current.Load().node.Leaf
	copyFile(t, filepath.Join(public, nodeCertFile), filepath.Join(dir, serverCertFile))
	copyFile(t, filepath.Join(public, nodeKeyFile), filepath.Join(dir, serverKeyFile))
	if !mustCertify(t, dir).current.Load().server.Leaf.Equal(want) {
		t.Error("after a renewal, clients are shown another certificate")
	}
}

func TestExpiredAuthorityCertifiesNothing(t *testing.T) {
	dir := t.TempDir()
	mustInit(t, dir)
	setAuthorities(t, dir, authorityUntil(t, dir, time.Now().Add(-time.Hour)))
	if err := Certify(dir, t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "new authority") {
		t.Errorf("got %v", err)
	}
}

func TestRenewedAuthorityPutsOffTheExpiry(t *testing.T) {
	dir, soon := t.TempDir(), time.Now().AddDate(0, 0, 7)
	mustInit(t, dir)
	long, short := mustRead(t, dir, AuthorityFile), authorityUntil(t, dir, soon)
	for i, authorities := range [][][]byte{{short, long}, {long, short}} {
		setAuthorities(t, dir, authorities...)
		if expiry := mustCertify(t, dir).Expiry(); !expiry.At.After(soon) {
			t.Errorf("order %d gives %v", i, expiry)
		}
	}
	setAuthorities(t, dir, short)
	if remedy := mustCertify(t, dir).Expiry().Remedy(); !strings.Contains(remedy, "new authority") {
		t.Errorf("for an authority that expires, the advice is %q", remedy)
	}
}

func TestHostThatNoClientCouldMatchIsRefused(t *testing.T) {
	dir := t.TempDir()
	mustInit(t, dir, "*.db.example", "DB_1", "2001:db8::1")
	for _, host := range []string{"db1.example:7400", " db2.example", "https://db1.example", "[2001:db8::1]", ""} {
		if _, err := Init(t.TempDir(), []string{host}); err == nil {
			t.Errorf("Init took %q", host)
		}
		if Certify(dir, t.TempDir(), []string{host}) == nil {
			t.Errorf("Certify took %q", host)
		}
	}
}
