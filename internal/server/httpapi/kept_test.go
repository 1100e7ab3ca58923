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
	"shoal/internal/tests/tier"
)

func TestSuccessMeansKept(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	reader := cluster.Connect(1)
	queryText(t, reader, "ALTER SYSTEM SET shoal.retention = '30 days'")
	queryText(t, reader, "ALTER TABLE readings SET (good_statuses = 'A, B, C')")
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
		{"tag", "@,quality=Bad temp=-9999 T0\n@,quality=Good temp=60 T1", 204, "", "temp 60; temp.quality Bad; temp.quality Good; temp -9999 bad"},
		{"da", "@,quality=192 t=20 T0\n@,quality=24 t=-9999 T1", 204, "", "t 20; t.quality 192; t.quality 24; t -9999 bad"},
		{"ua", "@,quality=0 u=21 T2", 204, "", "u 21; u.quality 0"},
		{"grades", "@,quality=A n=7 T0\n@,quality=B n=7 T0", 400, "2 readings saved, 1 kept in rejected_text_readings", "n 7; n.quality A; n.quality B conflict"},
		{"grades", "@,quality=C n=7 T0", 400, "of the quality tag", "n 7; n.quality A; n.quality B conflict; n.quality C conflict"},
		{"grades", "@,quality=Bad n=7 T0", 400, "line 1: conflict", "n 7; n.quality A; n 7 bad; n.quality B conflict; n.quality Bad conflict; n.quality C conflict"},
		{"untagged", "@ n=7 T0\n@,quality=A n=7 T0", 400, "only one of them has a quality tag", "n 7; n 7 conflict; n.quality A conflict"},
		{"first", "@,quality=A n=7 T0\n@,quality=A n=7 T0\n@ m=1,s=\"on\" T0\n@ m=1 T0", 204, "", "m 1; n 7; n.quality A; s on"},
		{"first", "@ n=7,m=1 T0\n@,quality=A s=\"on\" T0", 400, "1 readings saved, 2 kept", "m 1; n 7; n.quality A; s on; n 7 conflict; s.quality A conflict; s on conflict"},
		{"mended", "@,quality=Fault n=-1 T0\n@,quality=Good n=7 T0", 400, "did not come with this value", "n.quality Fault; n -1 bad; n 7 conflict; n.quality Good conflict"},
		{"both", "@,quality=Good n=2 T1", 204, "", "n 2; n.quality Good"},
		{"both", "@,quality=Good n=1 T0", 400, "0 readings saved, 1 kept in rejected_readings,", "n 2; n.quality Good; n 1 late; n.quality Good late"},
		{"latin", "@ unit=\"\xb0C\",power=5 T0", 400, "1 readings saved, 1 kept", `power 5; unit \xB0C inexact`},
		{"padded", "@,serial=AB12\x00\x00 power=6 T0", 204, "", `power,serial=AB12\x00\x00 6`},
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
			) everything (n, device, sensor, ts, value, reason) WHERE device = '`+step.device+`' ORDER BY n, ts, value, sensor`)
		if kept != step.want {
			t.Errorf("%s: kept %s", step.body, kept)
		}
	}
	if metrics := send(t, "GET", cluster.HTTPURL(0)+"/metrics", "", "Authorization", "Token "+cluster.Keys.Admin.Token); !strings.Contains(metrics.body, "\nshoal_rejected_readings_total 25\n") {
		t.Error("the rejected readings are not counted")
	}
}

func TestZeroIsBadOnlyWhereTheTableSaysDA(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	for i, step := range [][2]string{{"SET (quality_codes = 'DA')", "field; tag"}, {"SET (quality_codes = ua)", ""}, {"RESET (quality_codes)", ""}} {
		queryText(t, admin, "ALTER TABLE readings "+step[0]+"; DELETE FROM rejected_readings")
		body := fmt.Sprintf("%[1]s,quality=0 tag=1 %[2]d\n%[1]s field=1,quality=0i %[2]d", tags, i)
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != 204 {
			t.Fatal(got.body)
		}
		if got := queryText(t, admin, "SELECT sensor FROM rejected_readings ORDER BY 1"); got != step[1] {
			t.Errorf("after %s, these are bad: %q", step[0], got)
		}
	}
	if _, err := admin.Exec(t.Context(), "ALTER TABLE readings SET (quality_codes = 'hda')"); err == nil || !strings.Contains(err.Error(), "neither da nor ua") {
		t.Errorf("got %v", err)
	}
}

func TestZeroIsBadOnceItsSensorHasSentTheGoodCodeOfDA(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	// Each post goes through the next node, and one is sent twice.
	for i, code := range []string{"0", "192", "24", "0", "0", "0", "64", "0", "192"} {
		second := i
		if i == 5 {
			second--
		}
		body := fmt.Sprintf("%[1]s,quality=%[2]s da=%[3]d %[3]d\n%[1]s2,quality=0 ua=%[3]d %[3]d\n%[1]s field=%[3]d,quality=%[2]q %[3]d", tags, code, second+1)
		if got := send(t, "POST", cluster.HTTPURL(i%3)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != 204 {
			t.Fatal(i, got.body)
		}
	}
	const values = "SELECT sensor, string_agg(value::text, ',' ORDER BY ts) FROM %s GROUP BY 1 ORDER BY 1"
	reader := cluster.Connect(0)
	awaitText(t, reader, fmt.Sprintf(values, "readings"), "da 1,2,7,9; field 1,2,7,9; ua 1,2,3,4,5,7,8,9")
	awaitText(t, reader, fmt.Sprintf(values, "rejected_readings"), "da 3,4,5,8; field 3,4,5,8")
}

func TestARefusedLineIsKeptAndCounted(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	reader, token := cluster.Connect(1), "Token "+cluster.Keys.Admin.Token
	const noLine, twoLines = "readings,plant=p01,device=chiller1 value=21.5", "cpu note=\"a\nb\""
	queryText(t, reader, "SELECT shoal.split('p', 'l', 'd')")
	got := send(t, "POST", cluster.HTTPURL(0)+"/write", tags+" s=1\n"+twoLines+"\n"+noLine+"\r\n\xff", "Authorization", token)
	if got.status != 400 || !strings.Contains(got.body, "shoal.refused_lines") {
		t.Errorf("got %d %s", got.status, got.body)
	}
	awaitText(t, reader, "SELECT line FROM shoal.refused_lines WHERE node_id = 1 AND client LIKE '127.%'", twoLines+"; "+noLine+`; \xFF`)
	awaitText(t, reader, "SELECT reason FROM shoal.refused_lines WHERE line LIKE '%chiller%'", `tag "line" is missing`)
	// Under the race detector the meta range cannot send megabytes of lines in its 2 s, so all but one of each post are short there.
	long := strings.Repeat("x", 3000) + "\n"
	flood := strings.Repeat(long, 1000)
	if tier.DetectsRaces {
		flood = long + strings.Repeat("x\n", 999)
	}
	for range 12 {
		send(t, "POST", cluster.HTTPURL(0)+"/write", flood, "Authorization", token)
	}
	awaitText(t, reader, "SELECT count(*) BETWEEN 2000 AND 6000, max(length(line)) FROM shoal.refused_lines", "t 2048")
	awaitText(t, reader, "SELECT count(*) FROM shoal.events WHERE kind = 'split'", "1")
	if metrics := send(t, "GET", cluster.HTTPURL(0)+"/metrics", "", "Authorization", token); !strings.Contains(metrics.body, "\nshoal_refused_lines_total 12003\n") {
		t.Error("the refused lines are not counted")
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

func TestAStatusIsNotSavedBesideAnEarlierValue(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, step := range []struct {
		device, body string
		status       int
		// want is the device's statuses, and then the rejected ones.
		want string
	}{
		{"a", "@ n=7 T0", 204, ""},
		{"a", "@,quality=Bad n=-1 T0", 400, "Bad conflict"},
		{"b", "@ n=7 T0\n@,quality=Bad,Quality=Fault n=-1 T0", 400, "Bad conflict; Fault conflict"},
		{"d", "@ n=7 T0", 204, ""},
		{"d", "@,quality=Good n=9 T0", 400, "Good conflict"},
		{"d", "@,quality=Uncertain n=7 T0\n@,quality=OK m=1 T0", 400, "OK; Good conflict; Uncertain conflict"},
		{"e", "@ n=7 T0\n@,quality=Good n=9 T0", 400, "Good conflict"},
		{"f", "@,quality=Good n=7 T0\n@,quality=Good n=7 T0", 204, "Good"},
		{"f", "@,quality=Good n=7 T0", 204, "Good"},
		{"g", "@ n=7 T0", 204, ""},
		{"g", "@,quality=Good n=9007199254740993i T0", 400, "9007199254740993 inexact; Good conflict"},
		{"c", "@,quality=Bad n=-1 T0", 204, "Bad"},
		{"c", "@ n=7 T0", 400, "Bad"},
		{"c", "@,quality=Bad n=-1 T0", 204, "Bad"},
	} {
		body := strings.NewReplacer("@", "readings,plant=p,line=l,device="+step.device, "T0", "1710324000000000000").Replace(step.body)
		if got := send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != step.status {
			t.Errorf("%s: got %d %s", step.body, got.status, got.body)
		}
		if kept := queryText(t, cluster.Connect(0), `SELECT status FROM (SELECT 1, device, value FROM text_readings UNION ALL SELECT 2, device, value || ' ' || reason FROM rejected_text_readings)
			t (n, device, status) WHERE device = '`+step.device+`' ORDER BY n, status`); kept != step.want {
			t.Errorf("%s: kept %s", step.body, kept)
		}
	}
}
