package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/tests/tier"
)

func newBareAPI(t *testing.T) (*api, caller) {
	cluster := sqltest.New(t)
	a := &api{Config: Config{Saver: &ingest.Saver{Writer: cluster, Record: func(context.Context, ...backend.Event) {}}, Reader: cluster, Schema: cluster, Memory: memory.New(4 << 30), Monitor: monitor.New(nil),
		AwaitTurn: func(context.Context, int, time.Duration, ...backend.Reading) (backend.Turn, error) {
			return backend.Turn{}, nil
		}}}
	a.posts.New, a.decodings.New = func() any { return new(post) }, func() any { return new(decoding) }
	return a, caller{Arrival: ingest.Arrival{Snapshot: backend.Snapshot{Catalog: cluster.Catalog()}, Taken: time.Now()}}
}

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	readBy time.Time
}

func (r *deadlineRecorder) SetReadDeadline(to time.Time) error {
	r.readBy = to
	return nil
}

func TestTheTimeOfSavingDoesNotCountAgainstTheSender(t *testing.T) {
	a, from := newBareAPI(t)
	var firstPartSaved time.Time
	a.Saver.Record = func(context.Context, ...backend.Event) { firstPartSaved = time.Now() }
	body := "malformed\n" + strings.Repeat(strings.Repeat("#", 1<<20)+"\n", MaxBodyBytes>>20+1)
	got := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	a.serveWrite(got, httptest.NewRequest("POST", "/write", strings.NewReader(body)), from)
	if left := got.readBy.Sub(firstPartSaved); got.Code != http.StatusBadRequest || left < bodyTimeout {
		t.Errorf("got %d, and the second part had %v", got.Code, left)
	}
}

func TestABodyThatIsCutOffAnywhereIsWorthSendingAgain(t *testing.T) {
	a, from := newBareAPI(t)
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	for i := range 400 {
		fmt.Fprintf(writer, "readings,plant=p,line=l,device=d s=%d %d\n", i*i, i)
	}
	writer.Close()
	for length := range packed.Len() {
		got, body := httptest.NewRecorder(), io.MultiReader(bytes.NewReader(packed.Bytes()[:length]), iotest.ErrReader(io.ErrUnexpectedEOF))
		request := httptest.NewRequest("POST", "/write", body)
		request.Header.Set("Content-Encoding", "gzip")
		if a.serveWrite(got, request, from); got.Code != http.StatusServiceUnavailable {
			t.Fatalf("after %d bytes: got %d %s", length, got.Code, got.Body)
		}
	}
}

func TestAListOfRefusalsStaysWithinTheBudget(t *testing.T) {
	tier.NoRace(t)
	a, from := newBareAPI(t)
	body := `{"count": 1, "first": [` + strings.Repeat("{},", 1<<20) + "{}]}"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := httptest.NewRecorder()
	a.serveRefused(got, httptest.NewRequest("POST", "/refused", strings.NewReader(body)), from)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; got.Code != http.StatusNoContent || took > 10*uint64(len(body)) {
		t.Errorf("got %d, for which %d MiB were allocated", got.Code, took>>20)
	}
	a.Memory, got = memory.New(4<<20), httptest.NewRecorder()
	if a.serveRefused(got, httptest.NewRequest("POST", "/refused", strings.NewReader(body)), from); got.Code == http.StatusNoContent {
		t.Error("the body was not charged")
	}
}
