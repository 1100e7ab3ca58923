package httpapi_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/httpapi"
	"shoal/internal/server/node/nodetest"
)

func TestSuccessMeansKept(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	reader := cluster.Connect(1)
	queryText(t, reader, "ALTER SYSTEM SET shoal.retention = '30 days'")
	now := time.Now().Truncate(time.Second).UnixNano()
	for _, step := range []struct {
		device, body string
		status       int
		// want is the device's numbers, texts and rejected readings of both kinds.
		reason, want string
	}{
		{"mixed", `@ state="FAULT",rpm=0 T0`, 204, "", "rpm 0; state FAULT"},
		{"mixed", `@ state="FAULT",rpm=0 T0`, 204, "", "rpm 0; state FAULT"},
		{"mixed", `@ state="RUN" T0`, 400, "conflict", "rpm 0; state FAULT; state RUN conflict"},
		{"strings", "@ state=\"RUN\" T2\n@ state=\"STOP\" T1", 204, "", "state STOP; state RUN"},
		{"strings", `@ state="IDLE" T0`, 400, "late", "state STOP; state RUN; state IDLE late"},
		{"tag", "@,quality=Bad temp=-9999 T0\n@,quality=Good temp=60 T1", 204, "", "temp 60; temp -9999 bad"},
		{"field", `@ temp=-9999,Quality="StatusBadSensorFailure" T0`, 204, "", "Quality StatusBadSensorFailure; temp -9999 bad"},
		{"serial", `@ serial=9007199254740993i,rpm=1 T0`, 400, "cannot be stored exactly, because the integer", "rpm 1; serial 9007199254740993 inexact"},
		{"ns", fmt.Sprintf("@ parts=1 %d\n@ parts=2 %d\n@ parts=3 %d", now+1, now+2, now+3), 400, "1 readings saved, 2 kept", "parts 1; parts 2 conflict; parts 3 conflict"},
		{"old", fmt.Sprintf(`@ rpm=1,state="RUN" %d`, now-int64(31*24*time.Hour)), 400, "0 readings saved, 2 kept", "rpm 1 expired; state RUN expired"},
	} {
		body := strings.NewReplacer("@", "readings,plant=p,line=l,device="+step.device,
			"T0", fmt.Sprint(now), "T1", fmt.Sprint(now+1e9), "T2", fmt.Sprint(now+2e9)).Replace(step.body)
		got := send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write", body, "Authorization", "Token "+cluster.Keys.Admin.Token)
		if got.status != step.status || !strings.Contains(got.body, step.reason) || (got.header.Get("X-Shoal-Rejected") == "1") != strings.HasSuffix(step.want, " bad") {
			t.Errorf("%s: got %d %s", step.body, got.status, got.body)
		}
		kept := queryText(t, reader, `SELECT concat_ws(' ', sensor, value, reason) FROM (
			SELECT 1, device, sensor, ts, value::text, NULL FROM readings UNION ALL SELECT 2, device, sensor, ts, value, NULL FROM text_readings UNION ALL
			SELECT 3, device, sensor, ts, value::text, reason FROM rejected_readings UNION ALL SELECT 4, device, sensor, ts, value, reason FROM rejected_text_readings
			) everything (n, device, sensor, ts, value, reason) WHERE device = '`+step.device+`' ORDER BY n, ts`)
		if kept != step.want {
			t.Errorf("%s: kept %s", step.body, kept)
		}
	}
	if metrics := send(t, "GET", cluster.HTTPURL(0)+"/metrics", "", "Authorization", "Token "+cluster.Keys.Admin.Token); !strings.Contains(metrics.body, "\nshoal_rejected_readings_total 9\n") {
		t.Error("the rejected readings are not counted")
	}
}

func TestInfluxDB1Credentials(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	queryText(t, cluster.Connect(0), "CREATE USER gateway PASSWORD 'a:b c' IN ROLE write; CREATE USER viewer PASSWORD 'v'; SELECT 1")
	for _, step := range []struct {
		path, header string
		status       int
	}{
		{"/write?db=x&u=gateway&p=a%3Ab+c", "", 204},
		{"/write?db=x&u=anyone&p=" + cluster.Keys.Admin.Token, "", 204},
		{"/api/v2/write", "Token gateway:a:b c", 204},
		{"/write?u=gateway&p=wrong", "", 401},
		{"/write?u=viewer&p=v", "", 403},
		{"/api/v2/write", "Token gateway:wrong", 401},
		{"/api/v2/write?u=gateway&p=a%3Ab+c", "", 401},
	} {
		got := send(t, "POST", cluster.HTTPURL(0)+step.path, tags+" s=1", "Authorization", step.header)
		if got.status != step.status {
			t.Errorf("%s with %q: got %d %s", step.path, step.header, got.status, got.body)
		}
		if strings.HasPrefix(step.path, "/write") && json.Valid([]byte(got.body)) {
			t.Errorf("%s: Telegraf drops its batch on %s", step.path, got.body)
		}
	}
}

func TestPlainHTTPOnATLSPortIsToldToRetry(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.Serve(httpapi.NewTLSListener(listener, new(tls.Config))) }()
	got := send(t, "POST", "http://"+listener.Addr().String()+"/write", strings.Repeat(tags+" s=1\n", 2000))
	if got.status != http.StatusServiceUnavailable || !strings.Contains(got.body, "https://") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}
