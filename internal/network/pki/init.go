package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/system/durable"
)

const (
	validYears = 20
	// backdateYears keeps a node whose wall clock is far behind in the cluster.
	backdateYears = 10
)

// ErrExists means that Init found a cluster's keys already in the folder.
var ErrExists = errors.New("the folder already holds a cluster's keys")

// Init makes a new cluster's keys and first credentials in dir. The certificate is
// valid for loopback and for hosts, which are the names and addresses by which
// clients reach the nodes. Certificates that are already in dir are kept. The folders
// for the machines are made inside it.
func Init(dir string, hosts []string) (*Keys, error) {
	if exists(filepath.Join(dir, adminFile)) {
		return nil, fmt.Errorf("%s: %w; use them, or name an empty folder", dir, ErrExists)
	}
	if err := checkHosts(hosts); err != nil {
		return nil, err
	}
	if err := durable.MakeDirs(vfs.Default, dir); err != nil {
		return nil, err
	}
	var err error
	if exists(filepath.Join(dir, AuthorityFile)) {
		err = copyFiles(dir, filepath.Join(dir, NodeFolder), nodeFiles...)
	} else if err = makeCertificates(dir, hosts); err == nil {
		err = makeNodeFolders(dir, hosts)
	}
	if err := errors.Join(err, markOriginal(dir)); err != nil {
		return nil, err
	}
	admin, err := json.MarshalIndent(Credentials{User: "admin", Password: rand.Text(), Token: rand.Text()}, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := writeSecret(filepath.Join(dir, adminFile), append(admin, '\n')); err != nil {
		return nil, err
	}
	return Load(dir)
}

// makeNodeFolders gives each host a key of its own, which a drain can revoke, and NodeFolder one for all of them.
func makeNodeFolders(dir string, hosts []string) error {
	err := certify(dir, filepath.Join(dir, NodeFolder), hosts)
	for _, host := range hosts {
		if err == nil && !strings.HasPrefix(host, "*") {
			err = certify(dir, filepath.Join(dir, HostsFolder, host), []string{host})
		}
	}
	return err
}

// Certify makes the folder out for the nodes at hosts, with a new certificate from the
// authority in dir. A server certificate in dir goes along, as it does to NodeFolder.
func Certify(dir, out string, hosts []string) error {
	if err := checkHosts(hosts); err != nil {
		return err
	}
	if exists(filepath.Join(out, nodeKeyFile)) {
		return fmt.Errorf("%s holds a node's keys already; name a new folder", out)
	}
	return certify(dir, out, hosts)
}

func certify(dir, out string, hosts []string) error {
	authority, err := loadAuthority(dir)
	if err != nil {
		return fmt.Errorf("%w; name the folder that `shoal init` made, or issue the certificate with your own authority", err)
	}
	if end := authority.Leaf.NotAfter; end.Before(time.Now()) {
		return fmt.Errorf("the authority in %s expired at %s; %s", dir, end.Format(time.RFC3339), remedies[AuthorityFile])
	}
	if err := copyFiles(dir, out, AuthorityFile, serverCertFile, serverKeyFile); err != nil {
		return err
	}
	return issue(out, hosts, authority.Leaf, authority.PrivateKey)
}

// loadAuthority returns the authority whose key is in dir. The file may hold several, and of those with
// that key, the one that lasts longest is taken.
func loadAuthority(dir string) (authority tls.Certificate, _ error) {
	certificates, certificatesErr := os.ReadFile(filepath.Join(dir, AuthorityFile))
	key, keyErr := os.ReadFile(filepath.Join(dir, authorityKeyFile))
	if err := cmp.Or(certificatesErr, keyErr); err != nil {
		return authority, err
	}
	for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
		pair, err := tls.X509KeyPair(pem.EncodeToMemory(block), key)
		if err == nil && (authority.Leaf == nil || pair.Leaf.NotAfter.After(authority.Leaf.NotAfter)) {
			authority = pair
		}
	}
	if authority.Leaf == nil {
		return authority, fmt.Errorf("%s in %s is the key of no certificate in %s", authorityKeyFile, dir, AuthorityFile)
	}
	return authority, nil
}

var hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// checkHosts refuses what no client could match a certificate to.
func checkHosts(hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return fmt.Errorf("%q is no host name or IP address; give each without a port, scheme or space", host)
		}
	}
	return nil
}

// copyFiles copies those of the named files that exist.
func copyFiles(from, to string, names ...string) error {
	if err := durable.MakeDirs(vfs.Default, to); err != nil {
		return err
	}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = writeSecret(filepath.Join(to, name), data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func makeCertificates(dir string, hosts []string) error {
	authority := template("Shoal cluster " + rand.Text())
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	authorityKey, err := makeKey(filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return err
	}
	authorityDER, err := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	if err != nil {
		return err
	}
	if authority, err = x509.ParseCertificate(authorityDER); err != nil {
		return err
	}
	if err := issue(dir, hosts, authority, authorityKey); err != nil {
		return err
	}
	// The authority comes last, because its presence tells Init that the rest is there.
	return writePEM(filepath.Join(dir, AuthorityFile), "CERTIFICATE", authorityDER)
}

// issue writes a node's certificate and key to dir.
func issue(dir string, hosts []string, authority *x509.Certificate, authorityKey crypto.PrivateKey) error {
	node := template("Shoal node")
	node.KeyUsage = x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else {
			node.DNSNames = append(node.DNSNames, host)
		}
	}
	nodeKey, err := makeKey(filepath.Join(dir, nodeKeyFile))
	if err != nil {
		return err
	}
	nodeDER, err := x509.CreateCertificate(rand.Reader, node, authority, nodeKey.Public(), authorityKey)
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(dir, nodeCertFile), "CERTIFICATE", nodeDER)
}

func template(name string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.AddDate(-backdateYears, 0, 0),
		NotAfter:              now.AddDate(validYears, 0, 0),
		BasicConstraintsValid: true,
	}
}

func makeKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEM(path, "PRIVATE KEY", encoded)
}

func writePEM(path, kind string, encoded []byte) error {
	return writeSecret(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: encoded}))
}

func writeSecret(path string, data []byte) error { return write(path, os.O_TRUNC, data) }

// write durably writes a file that only its owner can read.
func write(path string, flag int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close(), durable.SyncDir(vfs.Default, filepath.Dir(path)))
}
