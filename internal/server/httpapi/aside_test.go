package httpapi_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/contract/backend"
	"shoal/internal/server/httpapi"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/spool"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/monitor"
	"shoal/internal/values/sqlstate"
)

// queueingPosts serves posts that queue until they ask a second time. The device "lost" has no majority, and "live" must not wait with backlogs.
func queueingPosts(t *testing.T, disk spool.Disk) (post func(body string, headers ...string) reply, _ *sqltest.Session) {
	node, log := sqltest.New(t), slog.New(slog.DiscardHandler)
	session := node.Session(t)
	token := session.Must("SELECT shoal.create_token('gateway', 'write')").String()
	var asked atomic.Bool
	await := func(ctx context.Context, _ int, age time.Duration, sample ...backend.Reading) (backend.Turn, error) {
		var err error
		if slices.ContainsFunc(sample, func(r backend.Reading) bool { return strings.Contains(string(r.Device), "lost") }) {
			err = sqlstate.Errorf(sqlstate.Unavailable, "no majority")
		} else if asked.Load() && age > time.Minute && slices.ContainsFunc(sample, func(r backend.Reading) bool { return strings.Contains(string(r.Device), "live") }) {
			err = sqlstate.Errorf(sqlstate.Overloaded, "taken for a backlog")
		} else if !asked.Swap(true) {
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case <-time.After(10 * time.Second):
			}
		}
		return backend.Turn{}, err
	}
	config := httpapi.Config{Reader: node, Saver: &ingest.Saver{Writer: node, Record: func(context.Context, ...backend.Event) {}}, Schema: node, Monitor: monitor.New(log), Log: log, AwaitTurn: await, Spools: disk}
	server := httptest.NewServer(httpapi.NewServer(config).Handler)
	t.Cleanup(server.Close)
	return func(body string, headers ...string) reply {
		asked.Store(false)
		return send(t, "POST", server.URL+"/write", body, append(headers, "Authorization", "Token "+token)...)
	}, session
}

const longPostLines = 10_000

func longPost() string {
	var body strings.Builder
	for i := range longPostLines {
		fmt.Fprintf(&body, "readings,plant=p,line=l,device=d%d s=%d %d\n", i%100, i, time.Now().Add(-time.Hour).UnixMicro()*1000+int64(i)*1e6)
	}
	return body.String()
}

func TestAPostThatQueuesIsRefusedForItsLastLine(t *testing.T) {
	post, _ := queueingPosts(t, spool.Disk{})
	body := longPost() + "readings,plant=p,line=l,device=lost s=1"
	for _, got := range []reply{post(body), post(zipped(body), "Content-Encoding", "gzip")} {
		if got.status != http.StatusServiceUnavailable || !strings.Contains(got.body, "no majority; nothing was saved") {
			t.Errorf("got %d %s", got.status, got.body)
		}
	}
}

func TestAPostThatQueuesIsLiveIfItsLastLineIs(t *testing.T) {
	post, _ := queueingPosts(t, spool.Disk{})
	if got := post(longPost() + "readings,plant=p,line=l,device=live s=1"); got.status != http.StatusNoContent {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestAPostThatQueuesIsSavedWholeWhateverTheDiskTakes(t *testing.T) {
	failing := func(kind errorfs.OpKind, after int32) spool.Disk {
		var count atomic.Int32
		return spool.Disk{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && count.Add(1) > after {
				return errorfs.ErrInjected
			}
			return nil
		}))}
	}
	var checks atomic.Int32
	for name, disk := range map[string]spool.Disk{
		"all": {}, "no file": failing(errorfs.OpCreate, 0), "one write": failing(errorfs.OpFileWrite, 1),
		"until it is full": {Full: func() bool { return checks.Add(1) > 2 }},
	} {
		post, session := queueingPosts(t, disk)
		if got := post(zipped(longPost()), "Content-Encoding", "gzip"); got.status != http.StatusNoContent {
			t.Errorf("%s: got %d %s", name, got.status, got.body)
		}
		query := fmt.Sprintf("SELECT count(*) FROM readings HAVING sum(value) = %d", longPostLines*(longPostLines-1)/2)
		if got := session.Must(query).String(); got != fmt.Sprint(longPostLines) {
			t.Errorf("%s: saved %q readings", name, got)
		}
	}
	post, _ := queueingPosts(t, failing(errorfs.OpFileReadAt, 1))
	if got := post(longPost()); got.status != http.StatusServiceUnavailable {
		t.Errorf("a post that could not be read back got %d %s", got.status, got.body)
	}
	post, _ = queueingPosts(t, spool.Disk{})
	if whole := zipped(longPost()); post(whole[:len(whole)-20], "Content-Encoding", "gzip").status != http.StatusBadRequest {
		t.Error("a post that was cut short was not refused")
	}
}

// zeroingFS gives zeros for a part of each read, as a disk does that has lost a write.
type zeroingFS struct{ vfs.FS }

func (z zeroingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := z.FS.Create(name, category)
	return zeroingFile{file}, err
}

type zeroingFile struct{ vfs.File }

func (z zeroingFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := z.File.ReadAt(into, offset)
	clear(into[n/2 : n])
	return n, err
}

func TestAPostThatItsDiskSpoilsIsLeftWithItsSender(t *testing.T) {
	post, _ := queueingPosts(t, spool.Disk{FS: zeroingFS{vfs.NewMem()}})
	if got := post(longPost()); got.status != http.StatusServiceUnavailable {
		t.Errorf("got %d %.200s", got.status, got.body)
	}
}
