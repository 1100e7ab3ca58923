package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/network/pki"
	"shoal/internal/tools/client/trust"
)

// pretend is a server that asks for the password in a given way, over TLS if it has a certificate.
// It returns its address, and a channel that gets all that a client sends after its start-up message.
func pretend(t *testing.T, certificate *tls.Config, ask pgproto3.BackendMessage) (address string, heard <-chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	sent := make(chan string, 8)
	serve := func(socket net.Conn) {
		defer socket.Close()
		for {
			server := pgproto3.NewBackend(socket, socket)
			switch message, _ := server.ReceiveStartupMessage(); message.(type) {
			case nil:
				return
			case *pgproto3.StartupMessage:
				server.Send(ask)
				server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
				_ = server.Flush()
				reply, _ := io.ReadAll(socket)
				sent <- string(reply)
				return
			}
			if certificate == nil {
				_, _ = socket.Write([]byte("N"))
			} else {
				_, _ = socket.Write([]byte("S"))
				socket = tls.Server(socket, certificate)
			}
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket)
		}
	}()
	return listener.Addr().String(), sent
}

func TestOnlySCRAMIsAnswered(t *testing.T) {
	for _, ask := range []pgproto3.BackendMessage{&pgproto3.AuthenticationCleartextPassword{}, &pgproto3.AuthenticationMD5Password{}, &pgproto3.AuthenticationOk{}} {
		address, heard := pretend(t, nil, ask)
		connection, err := Target{"postgres://admin:the-password@" + address + "/shoal"}.Connect(t.Context(), 0)
		if err == nil {
			t.Errorf("a server that sent %T was trusted", ask)
			connection.Close(t.Context())
		} else if reply := <-heard; reply != "" {
			t.Errorf("%T was answered with %q", ask, reply)
		}
	}
}

func TestTLSIsVerifiedOffLoopback(t *testing.T) {
	dir := t.TempDir()
	keys, err := pki.Init(dir, []string{"db1.example"})
	if err != nil {
		t.Fatal(err)
	}
	ca, secured := filepath.Join(dir, "ca.crt"), keys.ServerTLS()
	for _, test := range []struct {
		url, ca     string
		certificate *tls.Config
		wantLogin   bool
	}{
		{"postgres://admin@db1.example/shoal", "", nil, false},
		{"postgres://admin@db1.example/shoal", ca, nil, false},
		{"postgres://admin@db1.example/shoal", "", secured, false},
		{"postgres://admin@db1.example/shoal", ca, secured, true},
		{"postgres://admin@db2.example/shoal?application_name=x", ca, secured, false},
		{"host=db1.example user=admin", ca, secured, true},
		{"host=db1.example,db2.example user=admin", "", nil, false},
		{"postgres://admin@db1.example/shoal?sslmode=disable", "", nil, true},
		{"postgres://admin@db1.example/shoal?sslmode=require", "", secured, true},
		{"postgres://admin@db1.example/shoal?sslmode=disable", ca, nil, true},
		{"postgres://admin@db1.example/shoal?sslmode=prefer", "", nil, true},
		{"postgres://admin@db1.example/shoal?sslmode=prefer", ca, nil, false},
		{"postgres://admin@db2.example/shoal?sslmode=allow", ca, secured, false},
		{"postgres://admin@db1.example/shoal?sslmode=allow", ca, secured, true},
		{"postgres://admin@localhost/shoal", "", nil, true},
		{"postgres://admin@127.0.0.2/shoal", "", secured, true},
		{"postgres://admin@127.0.0.2/shoal", ca, nil, false},
	} {
		address, _ := pretend(t, test.certificate, &pgproto3.AuthenticationCleartextPassword{})
		url := trust.WithCA(test.url, test.ca)
		config, err := pgx.ParseConfig(url)
		if err != nil {
			t.Fatal(err)
		}
		trust.Secure(&config.Config, url)
		// Every name leads to the server above.
		config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
		_, err = pgx.ConnectConfig(t.Context(), config)
		if began := strings.Contains(err.Error(), "require_auth"); began != test.wantLogin {
			t.Errorf("%s, with TLS %v: %v", url, test.certificate != nil, err)
		}
	}
}

func TestOnlyAChoiceTurnsVerificationOff(t *testing.T) {
	dir := t.TempDir()
	if _, err := pki.Init(dir, []string{"db1.example"}); err != nil {
		t.Fatal(err)
	}
	const remote = "postgres://admin@db1.example/shoal"
	ca := filepath.Join(dir, "ca.crt")
	for _, test := range []struct {
		address, envMode, envCA string
		verified                bool
	}{
		{remote + "?sslmode=prefer", "", ca, true},
		{remote, "allow", ca, true},
		{remote + "?sslmode=", "", "", true},
		{remote + "?sslmode=&application_name=x", "require", "", true},
		{remote + "?sslmode=disable&sslmode=", "", "", true},
		{"host=db1.example user=admin sslmode=''", "", "", true},
		{"host=db1.example user=admin sslmode = 'prefer'", "", "", false},
		{remote, "prefer", "", false},
		{remote + "?sslmode=disable", "", ca, false},
		{"postgres://admin@localhost/shoal", "", ca, false},
	} {
		t.Setenv("PGSSLMODE", test.envMode)
		t.Setenv("PGSSLROOTCERT", test.envCA)
		config, err := pgx.ParseConfig(test.address)
		if err != nil {
			t.Fatal(err)
		}
		trust.Secure(&config.Config, test.address)
		if verified := config.TLSConfig != nil && !config.TLSConfig.InsecureSkipVerify && len(config.Fallbacks) == 0; verified != test.verified {
			t.Errorf("%+v: verified is %v", test, verified)
		}
	}
}
