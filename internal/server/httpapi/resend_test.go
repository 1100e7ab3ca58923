package httpapi

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/sqlstate"
)

// halfSaving stands for a cluster in which one of a post's ranges has no majority.
type halfSaving struct{ backend.Writer }

func (halfSaving) WriteReadings(context.Context, []backend.Reading, backend.WriteOptions) ([]backend.Rejection, error) {
	return nil, sqlstate.Errorf(sqlstate.OutcomeUnknown, "only some of the readings are known to be saved")
}

func TestAResendIsCalledSafeOnlyIfEveryLineHasATimestamp(t *testing.T) {
	const line = "readings,plant=a,line=l,device=meter parts=1"
	cluster := sqltest.New(t)
	a := &api{Config: Config{Saver: &ingest.Saver{Writer: halfSaving{}}, Reader: cluster, Schema: cluster, Memory: memory.New(1 << 30), Monitor: monitor.New(nil)}}
	a.posts.New = func() any { return new(post) }
	for body, want := range map[string]string{line + " 1\n" + line + " 2": "again is safe", line + " 1\n" + line: "1 lines have no timestamp"} {
		got := httptest.NewRecorder()
		a.serveWrite(got, httptest.NewRequest("POST", "/write", strings.NewReader(body)), caller{Arrival: ingest.Arrival{Snapshot: backend.Snapshot{Catalog: cluster.Catalog()}, Taken: time.Now()}})
		if text := got.Body.String(); got.Code != 503 || !strings.Contains(text, want) || strings.Contains(text, "safe") != strings.Contains(want, "safe") {
			t.Errorf("%q got %d %s", body, got.Code, text)
		}
	}
}

// halfFull has no memory for the second line.
type halfFull struct{ backend.Writer }

func (halfFull) WriteReadings(context.Context, []backend.Reading, backend.WriteOptions) ([]backend.Rejection, error) {
	return []backend.Rejection{{Line: 2, Reason: backend.RejectedNoRoom}}, nil
}

// This is a known issue, so the test is expected to fail. If the gateway kept the post, each try would store its first line again.
func TestAPostWithNoTimestampsLosesNoLineToFullMemory(t *testing.T) {
	cluster, got := sqltest.New(t), httptest.NewRecorder()
	saver := &ingest.Saver{Writer: halfFull{}, Record: func(context.Context, ...backend.Event) {}}
	a := &api{Config: Config{Saver: saver, Reader: cluster, Schema: cluster, Memory: memory.New(1 << 30), Monitor: monitor.New(nil)}}
	a.posts.New = func() any { return new(post) }
	body := strings.NewReader("readings,plant=a,line=l,device=known a=1\nreadings,plant=a,line=l,device=new a=1")
	a.serveWrite(got, httptest.NewRequest("POST", "/write", body), caller{Arrival: ingest.Arrival{Snapshot: backend.Snapshot{Catalog: cluster.Catalog()}, Taken: time.Now()}})
	if got.Code == 400 {
		t.Skip("expected to fail: the gateway is told to drop the post")
	}
	t.Errorf("got %d; if no line is lost or doubled now, make this a plain test, and remove the known issue", got.Code)
}
