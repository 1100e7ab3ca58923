package httpapi_test

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	influxdb2 "github.com/influxdata/influxdb-client-go/v2"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

const tags = "readings,plant=p,line=l,device=d"

type reply struct {
	status int
	header http.Header
	body   string
}

func send(t *testing.T, method, url, body string, headers ...string) reply {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, string(text)}
}

func basic(user, password string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
}

func zipped(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = io.WriteString(writer, text)
	writer.Close()
	return buffer.String()
}

func queryText(t *testing.T, connection *pgx.Conn, query string) string {
	t.Helper()
	results, err := connection.PgConn().Exec(t.Context(), query).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for _, row := range results[0].Rows {
		rows = append(rows, string(bytes.Join(row, []byte(" "))))
	}
	return strings.Join(rows, "; ")
}

func TestEveryWriteCase(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	reader, token := cluster.Connect(1), "Token "+cluster.Keys.Admin.Token
	future := time.Now().Add(time.Hour).Unix()
	for _, step := range []struct {
		name, body         string
		status             int
		counts             string
		readings, rejected string
	}{
		{"out of order", tags + " s=2 20\n" + tags + " s=1 10", 204, "", "1; 2", ""},
		{"the same again", tags + " s=1 10", 204, "", "1; 2", ""},
		{"late, conflicting, future and malformed among good",
			fmt.Sprintf("%[1]s s=3 15\n%[1]s s=4 20\n%[1]s s=5 %d\n%[1]s s=\n%[1]s s=6 30", tags, future),
			400, "1 3 1 [1 2 3 4]", "1; 2; 6", "3 late; 4 conflict; 5 future"},
		{"resending does not multiply", tags + " s=3 15", 400, "0 1 0 [1]", "1; 2; 6", "3 late; 4 conflict; 5 future"},
		{"empty", "", 204, "", "1; 2; 6", "3 late; 4 conflict; 5 future"},
	} {
		got := send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write?precision=s", step.body, "Authorization", token)
		var counts string
		if got.status == 400 {
			var body struct {
				Saved, Rejected, Malformed int
				Lines                      []struct{ Line int }
			}
			_ = json.Unmarshal([]byte(got.body), &body)
			var lines []int
			for _, line := range body.Lines {
				lines = append(lines, line.Line)
			}
			counts = fmt.Sprint(body.Saved, body.Rejected, body.Malformed, lines)
		}
		readings := queryText(t, reader, "SELECT value FROM readings ORDER BY ts")
		rejected := queryText(t, reader, "SELECT value, reason FROM rejected_readings ORDER BY ts")
		if got.status != step.status || counts != step.counts || readings != step.readings || rejected != step.rejected {
			t.Errorf("%s: got %d %s, readings %q, rejected %q", step.name, got.status, got.body, readings, rejected)
		}
	}

	cluster.Crash(1, 2)
	got := send(t, "POST", cluster.HTTPURL(0)+"/write", tags+" s=7\nmalformed", "Authorization", token)
	if got.status != 503 || got.header.Get("Retry-After") == "" || strings.Contains(got.body, "partial write") {
		t.Errorf("with no majority: got %d %v %s", got.status, got.header, got.body)
	}
}

func TestCutOffNodeDoesNotCallANewTableUnknown(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	cluster.SetFaults(2, fault.Plan{Isolate: true})
	queryText(t, cluster.Connect(0), "CREATE TABLE power (LIKE readings INCLUDING ALL)")
	got := send(t, "POST", cluster.HTTPURL(2)+"/write", "power,plant=p,line=l,device=d watts=1", "Authorization", "Token "+cluster.Keys.Admin.Token)
	if got.status != http.StatusServiceUnavailable {
		t.Fatalf("got %d %s", got.status, got.body)
	}
	if got := send(t, "GET", cluster.HTTPURL(2)+"/metrics", "", "Authorization", "Token newer"); got.status != http.StatusServiceUnavailable {
		t.Fatalf("a token that the node cannot check got %d %s", got.status, got.body)
	}
}

// These are the requests that Telegraf's two InfluxDB outputs send, and InfluxDB's own
// client.
func TestInfluxClients(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	url, admin := cluster.HTTPURL(0), cluster.Keys.Admin
	opcua := tags + `,host=gw1,id=ns\=3;i\=1001 Quality="OK (0x0)",speed=12.5 1700000000000000000` + "\n"
	if got := send(t, "POST", url+"/query", `q=CREATE+DATABASE+%22telegraf%22`,
		"Authorization", basic(admin.User, admin.Password), "Content-Type", "application/x-www-form-urlencoded"); got.status != 200 {
		t.Errorf("CREATE DATABASE: %v", got)
	}
	for path, authorization := range map[string]string{
		"/write?db=telegraf&rp=autogen":       basic(admin.User, admin.Password),
		"/api/v2/write?bucket=telegraf&org=o": "Token " + admin.Token,
	} {
		if got := send(t, "POST", url+path, zipped(opcua), "Authorization", authorization, "Content-Encoding", "gzip"); got.status != 204 {
			t.Errorf("%s: %v", path, got)
		}
	}

	influx := influxdb2.NewClientWithOptions(url, admin.Token, influxdb2.DefaultOptions().SetUseGZip(true).SetPrecision(time.Millisecond))
	defer influx.Close()
	if up, err := influx.Ping(t.Context()); !up {
		t.Errorf("ping: %v", err)
	}
	names := map[string]string{"plant": "p", "line": "l", "device": "pump 1,a"}
	writer := influx.WriteAPIBlocking("org", "telegraf")
	if err := writer.WritePoint(t.Context(), influxdb2.NewPoint("readings", names, map[string]any{"on": true, "rpm": 1500}, time.Now())); err != nil {
		t.Error(err)
	}
	if err := writer.WriteRecord(t.Context(), tags+" v=NaN"); err == nil || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("a bad line gave %v", err)
	}
	got := queryText(t, cluster.Connect(0), "SELECT device, sensor, value FROM readings ORDER BY 1, 2")
	if want := "d speed,id=ns=3;i=1001 12.5; pump 1,a on 1; pump 1,a rpm 1500"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestBadBodiesSaveNothing(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	good := tags + " s=1\n"
	whole := zipped(strings.Repeat(good, 100))
	for name, c := range map[string]struct {
		query, encoding, body string
		status                int
		cause                 string
	}{
		"cut gzip":       {"", "gzip", whole[:len(whole)-6], 400, "gzip"},
		"not gzip":       {"", "gzip", good, 400, "gzip"},
		"other encoding": {"", "br", good, 415, "br"},
		"precision":      {"?precision=days", "", good, 400, "precision"},
	} {
		got := send(t, "POST", cluster.HTTPURL(0)+"/write"+c.query, c.body, "Authorization", "Token "+cluster.Keys.Admin.Token, "Content-Encoding", c.encoding)
		if got.status != c.status || !strings.Contains(got.body, c.cause) || !json.Valid([]byte(got.body)) {
			t.Errorf("%s: got %d %s", name, got.status, got.body)
		}
	}
	if got := queryText(t, cluster.Connect(0), "SELECT count(*) FROM readings"); got != "0" {
		t.Errorf("%s readings were saved", got)
	}
}

func TestEveryCallChecksCredentials(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	admin := cluster.Connect(1)
	// Each caller's index is its role's rank, with 0 for none.
	callers := [][]string{{"", "Token wrong", "Token ", basic("admin", "wrong"), basic("nobody", "")}, nil, nil, {"Bearer " + cluster.Keys.Admin.Token}}
	for rank, role := range map[int]string{1: "read", 2: "write"} {
		queryText(t, admin, fmt.Sprintf("CREATE USER %[1]s_user PASSWORD 'secret' IN ROLE \"%[1]s\"", role))
		callers[rank] = []string{basic(role+"_user", "secret"), "Token " + queryText(t, admin, fmt.Sprintf("SELECT shoal.create_token('%[1]s', '%[1]s')", role))}
	}
	for call, needed := range map[string]int{
		"GET /health": 0, "GET /ready": 0, "GET /serving": 0, "GET /ping": 0, "GET /console/": 0,
		"GET /metrics": 1, "GET /console/overview?since=0": 1, "POST /console/sql": 1, "POST /query?q=CREATE+DATABASE+d": 1,
		"POST /write": 2, "POST /api/v2/write": 2,
		"GET /debug/pprof/heap": 3, "GET /debug/pprof/trace?seconds=0.01": 3,
	} {
		method, path, _ := strings.Cut(call, " ")
		for rank, authorizations := range callers {
			for _, authorization := range authorizations {
				status := send(t, method, cluster.HTTPURL(0)+path, "", "Authorization", authorization).status
				if rank >= needed && status >= 300 || rank < needed && status != map[bool]int{true: 401, false: 403}[rank == 0] {
					t.Errorf("%s with %q: got %d", call, authorization, status)
				}
			}
		}
	}
	for _, statement := range []string{"DELETE FROM equipment", "SELECT shoal.split('p', 'l', 'd')", "ALTER SYSTEM SET shoal.balancing = off"} {
		if got := send(t, "POST", cluster.HTTPURL(0)+"/console/sql", statement, "Authorization", callers[1][1]); !strings.Contains(got.body, "42501") {
			t.Errorf("a reader's %s gave %s", statement, got.body)
		}
	}
	queryText(t, admin, "DROP USER write_user")
	queryText(t, admin, "SELECT shoal.drop_token('write')")
	for _, revoked := range callers[2] {
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", tags+" s=1", "Authorization", revoked); got.status != 401 {
			t.Errorf("revoked credentials got %d", got.status)
		}
	}
}
