package backup_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

type watcher func([]byte)

func (w watcher) Write(sent []byte) (int, error) {
	w(sent)
	return len(sent), nil
}

// watched returns a way to a node on which watch sees what clients send before the node does, and may change it.
// If it returns true, the connection is cut in place of the reply.
func watched(t *testing.T, node string, watch func(sent []byte) (cut bool)) client.Target {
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
					var cut atomic.Bool
					go func() {
						_, _ = io.Copy(from, io.TeeReader(to, watcher(func([]byte) {
							if cut.Load() {
								_ = from.Close()
							}
						})))
					}()
					_, _ = io.Copy(to, io.TeeReader(from, watcher(func(sent []byte) { cut.CompareAndSwap(false, watch(sent)) })))
				}
			}()
		}
	}()
	address.Host, address.RawQuery = listener.Addr().String(), "sslmode=disable"
	return client.Target{address.String()}
}

func TestARestoreCarriesOnWhicheverReplyIsLost(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	fill(t, original)
	mustRun(t, original, "CREATE TABLE notes (note text)", "INSERT INTO notes VALUES ('no key'), ('no key')",
		`CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
			SELECT plant, line, device, sensor, time_bucket('1 day', ts) AS day, count(*) AS n FROM readings GROUP BY 1, 2, 3, 4, 5`,
		"CREATE VIEW text_totals AS SELECT sum(n) FROM daily")
	dir := backUp(t, source)
	for _, c := range []struct{ tables, cuts, queries []string }{
		{nil, []string{"DROP TABLE", "MATERIALIZED", "CREATE VIEW", "max_future =", "shoal.lead"}, []string{contents, "TABLE text_totals"}},
		{[]string{"notes", "readings", "shifts"}, nil, nil},
	} {
		var mu sync.Mutex
		cuts, to := append(c.cuts, "commit\x00", "no key", "early"), nodetest.Start(t, 1)
		target := watched(t, to.SQLURL(0), func(sent []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			before := len(cuts)
			cuts = slices.DeleteFunc(cuts, func(cut string) bool { return bytes.Contains(sent, []byte(cut)) })
			return len(cuts) < before
		})
		_, err := backup.Restore(t.Context(), target, dir, backup.Options{Tables: c.tables})
		if mu.Lock(); err != nil || len(cuts) > 0 {
			t.Fatal(err, cuts)
		}
		mu.Unlock()
		expectSame(t, original, to.Connect(0), append(c.queries, "TABLE notes", "TABLE daily", "SELECT count(*) FROM shifts", "SHOW shoal.max_future")...)
	}
}

func TestARestoreWaitsForAClusterThatIsRestarting(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	dir := backUp(t, c)
	// A port that is bound, and not listened on, refuses connections.
	holder, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.Node(0).Addresses().SQL)
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	target := client.Target{strings.Replace(c.SQLURL(0), holder.RemoteAddr().String(), holder.LocalAddr().String(), 1)}
	// A dial would end at a deadline by itself, before the context says that it has passed.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Second, cancel).Stop()
	if _, err := backup.Restore(ctx, target, dir, backup.Options{}); err == nil || ctx.Err() == nil {
		t.Errorf("it ended at once with %v", err)
	}
}
