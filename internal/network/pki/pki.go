// Package pki makes and reads a cluster's keys folder, and derives the TLS
// configurations of its ports.
//
// A process belongs to the cluster if it holds a certificate that the folder's
// authority has signed for use as a client, and whose key has not left the cluster with a node. Keys are immutable once loaded.
package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

// AuthorityFile is the certificate in a keys folder that has signed the nodes' own.
const AuthorityFile = "ca.crt"

// The other files of a keys folder. Nodes need only the first two.
const (
	nodeCertFile     = "node.crt"
	nodeKeyFile      = "node.key"
	authorityKeyFile = "ca.key"
	// serverCertFile and serverKeyFile, if present, serve the SQL and HTTP ports.
	serverCertFile = "server.crt"
	serverKeyFile  = "server.key"
	adminFile      = "admin.json"
	// originalFile tells the folder that Init made from its copies.
	originalFile = "original"
	// foundedFile names the node on which the cluster was founded.
	foundedFile = "founded"
)

// These are the parts of a keys folder that go to the machines. They hold neither the authority's key nor an administrator's secret.
const (
	// HostsFolder has a folder for each host, by its name.
	HostsFolder = "hosts"
	// NodeFolder is for machines that cannot have one each, such as the pods of a StatefulSet.
	NodeFolder = "nodes"
)

var nodeFiles = []string{AuthorityFile, nodeCertFile, nodeKeyFile, serverCertFile, serverKeyFile}

// Credentials are the first administrator's.
type Credentials struct {
	User     string `json:"user"`
	Password string `json:"password"`
	Token    string `json:"token"`
}

// Keys are the contents of a keys folder.
type Keys struct {
	// Admin is zero if the folder has no admin.json. Only founding a cluster needs it.
	Admin Credentials

	dir string
	// current holds what new connections use. lastRead describes the files as they were last read.
	current  atomic.Pointer[certificates]
	lastRead string
}

// certificates are those of a folder at one moment. chain is that of node.
type certificates struct {
	authority    *x509.CertPool
	node, server tls.Certificate
	chain        []*x509.Certificate
	expiry       Expiry
}

// Load reads a keys folder.
func Load(dir string) (*Keys, error) {
	k := &Keys{dir: dir, lastRead: describeFiles(dir)}
	loaded, err := loadCertificates(dir)
	if err != nil {
		return nil, err
	}
	k.current.Store(loaded)
	admin, err := os.ReadFile(filepath.Join(dir, adminFile))
	if err == nil {
		err = json.Unmarshal(admin, &k.Admin)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read %s: %w", filepath.Join(dir, adminFile), err)
	}
	return k, nil
}

func loadCertificates(dir string) (*certificates, error) {
	authority, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster's keys: %w; make them with `shoal init`, or copy the folder of another node", err)
	}
	c := &certificates{authority: x509.NewCertPool()}
	if !c.authority.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", filepath.Join(dir, AuthorityFile))
	}
	if c.node, err = loadPair(dir, nodeCertFile, nodeKeyFile); err != nil {
		return nil, err
	}
	if err := c.checkNodeCertificate(dir); err != nil {
		return nil, fmt.Errorf("%s cannot prove membership of the cluster: %w", filepath.Join(dir, nodeCertFile), err)
	}
	c.server = c.node
	if exists(filepath.Join(dir, serverCertFile)) {
		if c.server, err = loadPair(dir, serverCertFile, serverKeyFile); err != nil {
			return nil, err
		}
	}
	if c.server.Leaf.NotAfter.Before(c.expiry.At) {
		c.expiry = Expiry{filepath.Join(dir, serverCertFile), c.server.Leaf.NotAfter}
	}
	return c, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func loadPair(dir, certFile, keyFile string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, certFile), filepath.Join(dir, keyFile))
	if err != nil {
		return pair, fmt.Errorf("cannot load %s and %s from %s: %w", certFile, keyFile, dir, err)
	}
	return pair, nil
}

func (c *certificates) checkNodeCertificate(dir string) error {
	for _, encoded := range c.node.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		c.chain = append(c.chain, certificate)
	}
	verified, err := c.verify(c.chain)
	if err != nil {
		return err
	}
	// An authority that has been renewed gives a second chain, and any one will do.
	byEnd := func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
	var firsts []*x509.Certificate
	for _, each := range verified {
		firsts = append(firsts, slices.MinFunc(each, byEnd))
	}
	first := slices.MaxFunc(firsts, byEnd)
	c.expiry = Expiry{filepath.Join(dir, AuthorityFile), first.NotAfter}
	if slices.ContainsFunc(c.chain, first.Equal) {
		c.expiry.File = filepath.Join(dir, nodeCertFile)
	}
	return nil
}

// Expiry says when a certificate stops being valid.
type Expiry struct {
	File string
	At   time.Time
}

var remedies = map[string]string{
	nodeCertFile:   "renew it with `shoal certify`, or with the authority that issued it",
	serverCertFile: "replace " + serverCertFile + " and " + serverKeyFile + " with a new pair from their issuer",
	AuthorityFile:  "move the cluster to a new authority, as \"Renewing certificates\" in deploy.md says",
}

// Remedy says how the certificate is renewed.
func (e Expiry) Remedy() string { return remedies[filepath.Base(e.File)] }

// Expiry returns that of the certificate which expires first.
func (k *Keys) Expiry() Expiry { return k.current.Load().expiry }

// Fingerprint names a certificate's key, so it is the same in every certificate for that key.
type Fingerprint string

// FingerprintOf returns that of a certificate.
func FingerprintOf(certificate *x509.Certificate) Fingerprint {
	sum := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return Fingerprint(sum[:fingerprintBytes])
}

const fingerprintBytes = 16

// Fingerprint returns that of the key with which new connections prove membership.
func (k *Keys) Fingerprint() Fingerprint { return FingerprintOf(k.current.Load().node.Leaf) }

// verify checks who signed a chain. It ignores host names: every node has the same
// rights, and says which one it is after the handshake.
func (c *certificates) verify(chain []*x509.Certificate) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("the peer sent no certificate")
	}
	options := x509.VerifyOptions{Roots: c.authority, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return chain[0].Verify(options)
}

// PeerTLS returns the configuration for both ends of a connection between nodes.
func (k *Keys) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.current.Load().node, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &k.current.Load().node, nil },
		ClientAuth:           tls.RequireAnyClientCert,
		InsecureSkipVerify:   true, // VerifyConnection checks the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := k.current.Load().verify(state.PeerCertificates); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLS returns the configuration of the SQL and HTTP ports.
func (k *Keys) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.current.Load().server, nil }}
}

// ClientTLS returns a configuration that trusts the cluster's authority.
func (k *Keys) ClientTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: k.current.Load().authority}
}
