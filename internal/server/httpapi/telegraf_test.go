package httpapi_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// TestTelegrafsRequest sends what Telegraf 1.40 sent with the configuration in the docs: two
// measurements with the same field, and OPC UA nodes of which one is a string and one is often late.
func TestTelegrafsRequest(t *testing.T) {
	recorded, err := os.ReadFile("testdata/telegraf.lp")
	if err != nil {
		t.Fatal(err)
	}
	cluster := nodetest.Start(t, 1)
	reader := cluster.Connect(0)
	queryText(t, reader, "ALTER SYSTEM SET shoal.max_future = '100 years'")
	// A line at a time makes the late ones late. The whole batch then repeats them, as a retry would.
	for _, body := range append(strings.SplitAfter(string(recorded), "\n"), string(recorded)) {
		got := send(t, "POST", cluster.HTTPURL(0)+"/write?db=telegraf", zipped(body), "Content-Encoding", "gzip",
			"Content-Type", "text/plain; charset=utf-8", "Authorization", basic("telegraf", cluster.Keys.Admin.Token))
		if got.status != 204 && (got.status != 400 || !strings.Contains(got.body, `"malformed":0`)) {
			t.Fatalf("%s: got %d %s", body, got.status, got.body)
		}
	}
	lines, qualities := strings.Count(string(recorded), "\n"), strings.Count(string(recorded), "Quality=")
	for query, want := range map[string]string{
		`SELECT count(*) FROM (SELECT ts FROM readings UNION ALL SELECT ts FROM text_readings
			UNION ALL SELECT ts FROM rejected_readings UNION ALL SELECT ts FROM rejected_text_readings) kept`: fmt.Sprint(lines + qualities),
		"SELECT sensor, max(value) FROM readings WHERE device = 'oven' GROUP BY 1 ORDER BY 1": "gateway1.pressure 2.1; gateway1.pressure.inlet 1.4; gateway1.temperature 181",
		"SELECT DISTINCT sensor FROM text_readings WHERE sensor NOT LIKE '%Quality%'":         "gateway1.opcua.state,id=ns=1;s=state",
	} {
		if got := queryText(t, reader, query); got != want {
			t.Errorf("%s gives %s, want %s", query, got, want)
		}
	}
}
