package httpapi

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/ingest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/values/catalog"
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

// slow takes seconds for a write, as for a large one, and refuses one whose time has run out before it starts.
type slow struct{ backend.Writer }

func (slow) WriteReadings(ctx context.Context, _ []backend.Reading, _ backend.WriteOptions) ([]backend.Rejection, error) {
	if backend.TimesheetOf(ctx).Age() > time.Second {
		return nil, sqlstate.Errorf(sqlstate.Unavailable, "too slow")
	}
	time.Sleep(5 * time.Second)
	return nil, nil
}

func TestAPostThatTakesLongStillHasTimeForItsStrays(t *testing.T) {
	cluster := sqltest.New(t)
	synctest.Test(t, func(t *testing.T) {
		a := &api{Config: Config{Saver: &ingest.Saver{Writer: slow{}}, Reader: cluster, Schema: cluster, Memory: memory.New(1 << 30), Monitor: monitor.New(nil)}}
		a.posts.New = func() any { return new(post) }
		got, body := httptest.NewRecorder(), strings.NewReader("readings,plant=a,line=l,device=d a=1\nraedings,plant=a,line=l,device=d a=1")
		a.serveWrite(got, httptest.NewRequest("POST", "/write", body), caller{Arrival: ingest.Arrival{Snapshot: backend.Snapshot{Catalog: cluster.Catalog()}, Taken: time.Now()}})
		if got.Code == 503 {
			t.Errorf("got %s", got.Body)
		}
	})
}

// full has memory only for the device "known". With noHost, it does not take the strays' host either.
type full struct {
	backend.Writer
	saved  *int
	noHost bool
	tables *catalog.Catalog
}

func (f *full) WriteReadings(_ context.Context, readings []backend.Reading, _ backend.WriteOptions) (refused []backend.Rejection, _ error) {
	for _, r := range readings {
		if _, _, device := r.Device.Names(); device == "known" {
			*f.saved++
		} else if f.noHost || r.Device != backend.StrayHost {
			refused = append(refused, backend.Rejection{Line: r.Line, Reason: backend.RejectedNoRoom, Refused: &r})
		} else {
			refused = append(refused, backend.Rejection{Line: r.Line, Reason: r.Detail.Reject, KeptIn: f.tables.TableByID(f.tables.TableByID(r.Table).Rejected).Name})
		}
	}
	return refused, nil
}

// postForANewPlant sends lines with no timestamp, of which one has no known device in its plant.
func postForANewPlant(t *testing.T, writer full) *httptest.ResponseRecorder {
	cluster, got := sqltest.New(t), httptest.NewRecorder()
	writer.tables = cluster.Catalog()
	saver := &ingest.Saver{Writer: &writer, Record: func(context.Context, ...backend.Event) {}}
	a := &api{Config: Config{Saver: saver, Reader: cluster, Schema: cluster, Memory: memory.New(1 << 30), Monitor: monitor.New(nil)}}
	a.posts.New = func() any { return new(post) }
	body := strings.NewReader("readings,plant=a,line=l,device=known a=1\nreadings,plant=b,line=l,device=new a=1")
	a.serveWrite(got, httptest.NewRequest("POST", "/write", body), caller{Arrival: ingest.Arrival{Snapshot: backend.Snapshot{Catalog: cluster.Catalog()}, Taken: time.Now()}})
	return got
}

func TestALineThatNoDeviceCanKeepStaysWithItsSender(t *testing.T) {
	saved := 0
	if got := postForANewPlant(t, full{saved: &saved, noHost: true}); got.Code != 503 || saved != 1 || !strings.Contains(got.Body.String(), "can store those twice") {
		t.Errorf("%d readings are saved, and it got %d %s", saved, got.Code, got.Body)
	}
}

func TestAPostWithNoTimestampsIsNotDoubledByFullMemory(t *testing.T) {
	saved := 0
	if got := postForANewPlant(t, full{saved: &saved}); got.Code != 400 || saved != 1 || !strings.Contains(got.Body.String(), "1 readings saved, 1 kept in rejected_readings") {
		t.Errorf("%d readings are saved, and it got %d %s", saved, got.Code, got.Body)
	}
}
