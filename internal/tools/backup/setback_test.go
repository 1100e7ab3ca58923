package backup_test

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

type watcher func([]byte)

func (w watcher) Write(sent []byte) (int, error) {
	w(sent)
	return len(sent), nil
}

// watched returns a way to a node on which watch sees what clients send before the node does.
func watched(t *testing.T, node string, watch watcher) client.Target {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	address, _ := url.Parse(node)
	host := address.Host
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go func() {
				defer from.Close()
				if to, err := new(net.Dialer).DialContext(t.Context(), "tcp", host); err == nil {
					defer to.Close()
					go func() { _, _ = io.Copy(from, to) }()
					_, _ = io.Copy(to, io.TeeReader(from, watch))
				}
			}()
		}
	}()
	address.Host, address.RawQuery = listener.Addr().String(), "sslmode=disable"
	return client.Target{address.String()}
}

func TestACounterThatRisesAndIsSetBackAroundTheSnapshotIsRestoredPastItsRows(t *testing.T) {
	source := nodetest.Start(t, 1)
	connection := source.Connect(0)
	mustRun(t, connection, "CREATE TABLE tickets (id serial PRIMARY KEY)")
	steps := [][2]string{
		{"BEGIN", "INSERT INTO tickets SELECT FROM generate_series(1, 5)"},
		{"shoal.definitions", "DELETE FROM tickets WHERE id > 1; SELECT setval('tickets_id_seq', 1)"},
	}
	var mu sync.Mutex
	target := watched(t, source.SQLURL(0), func(sent []byte) {
		mu.Lock()
		defer mu.Unlock()
		if len(steps) > 0 && bytes.Contains(sent, []byte(steps[0][0])) {
			if _, err := connection.Exec(t.Context(), steps[0][1]); err != nil {
				t.Error(err)
			}
			steps = steps[1:]
		}
	})
	dir := t.TempDir()
	_, err := backup.Write(t.Context(), target, dir, backup.Options{})
	mu.Lock()
	defer mu.Unlock()
	if err != nil || len(steps) > 0 {
		t.Fatal(err, steps)
	}
	_, restored, err := restoreNew(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := valueOf(t, restored, "SELECT (nextval('tickets_id_seq') > (SELECT max(id) FROM tickets))::text"); got != "true" {
		t.Errorf("the counter is behind its rows: %s", got)
	}
}
