package client

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"shoal/internal/network/pki"
	"shoal/internal/tools/client/trust"
)

func TestUntrustedHTTPPortIsReportedAtOnce(t *testing.T) {
	dir := t.TempDir()
	keys, err := pki.Init(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	// StartTLS would add a certificate of its own.
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, keys.ServerTLS()), log.New(io.Discard, "", 0)
	server.Start()
	defer server.Close()
	// The SQL port is never dialled.
	url, ca := "postgres://admin@127.0.0.1/shoal?sslmode=require", filepath.Join(dir, "ca.crt")
	check := func(url, ca string) error {
		return CheckCertificates(t.Context(), Target{Nodes: []Node{{SQLURL: url, HTTPURL: "https://" + server.Listener.Addr().String()}}, CAFile: ca})
	}
	if err := check(url, ""); err == nil || !strings.Contains(err.Error(), "--ca") {
		t.Errorf("with no authority: %v", err)
	}
	if err := check(url, ca); err != nil {
		t.Errorf("with a file of authorities: %v", err)
	}
	if err := check(trust.WithCA(url, ca), ""); err != nil {
		t.Errorf("with the URL's authority: %v", err)
	}
}
