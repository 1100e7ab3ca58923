package client

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"shoal/internal/network/pki"
	operator "shoal/internal/tools/client"
)

func TestUntrustedHTTPPortIsReportedAtOnce(t *testing.T) {
	dir := t.TempDir()
	keys, err := pki.Init(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = keys.ServerTLS(), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	// The SQL port is never dialled.
	url, ca := "postgres://admin@127.0.0.1/shoal?sslmode=require", filepath.Join(dir, "ca.crt")
	check := func(url, ca string) error {
		return CheckCertificates(t.Context(), Target{Nodes: []Node{{SQLURL: url, HTTPURL: server.URL}}, CAFile: ca})
	}
	if err := check(url, ""); err == nil || !strings.Contains(err.Error(), "--ca") {
		t.Errorf("with no authority: %v", err)
	}
	if err := check(url, ca); err != nil {
		t.Errorf("with a file of authorities: %v", err)
	}
	if err := check(operator.WithCA(url, ca), ""); err != nil {
		t.Errorf("with the URL's authority: %v", err)
	}
}
