package node_test

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

func TestAWriteAfterItsDeadlineSavesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	// A new clock starts at 1, and the deadline 0 is none.
	c.Await(0, "t", "SELECT shoal.stamp() > 1")
	c.Await(0, "", "CREATE USER gateway PASSWORD 'a long secret' IN ROLE ingest")
	config := c.Connect(0).Config()
	config.User, config.Password = "gateway", "a long secret"
	gateway, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close(t.Context())
	const insert, passed = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", "SELECT shoal.set_deadline(shoal.stamp() - 1)"
	const local = "SELECT shoal.set_deadline(1, true);"
	for _, step := range []struct {
		statement string
		want      sqlstate.Code
	}{
		{passed, ""}, {insert, sqlstate.Overloaded}, {"COPY readings FROM STDIN", sqlstate.Overloaded},
		{"SELECT shoal.set_deadline(shoal.stamp() + 3600000)", ""}, {insert, ""},
		{"BEGIN; " + insert + "; " + passed, ""}, {"COMMIT", sqlstate.Overloaded},
		{"SELECT shoal.set_deadline(NULL)", "22023"}, {"DISCARD ALL", ""}, {insert, ""},
		{local + insert, sqlstate.Overloaded}, {local + "COPY readings FROM STDIN", sqlstate.Overloaded}, {insert, ""},
		{passed, ""}, {"RESET ALL", ""}, {insert, ""},
	} {
		if _, err := gateway.Exec(t.Context(), step.statement); client.Code(err) != step.want {
			t.Fatalf("%s gets %v, want %q", step.statement, err, step.want)
		}
	}
	c.Await(0, "4", "SELECT count(*) FROM readings")

	post := func(deadline, line string, want int) (stamp int) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.HTTPURL(0)+"/api/v2/write", strings.NewReader(line))
		request.SetBasicAuth(config.User, config.Password)
		request.Header.Set("X-Shoal-Deadline", deadline)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if stamp, err = strconv.Atoi(response.Header.Get("X-Shoal-Stamp")); err != nil || response.StatusCode != want {
			t.Fatalf("a post with the deadline %s gets %d, want %d: %v", deadline, response.StatusCode, want, err)
		}
		return stamp
	}
	const line = "readings,plant=p,line=l,device=d posted=1"
	stamp := post("?", "", http.StatusNoContent)
	post(strconv.Itoa(stamp-1), line, http.StatusServiceUnavailable)
	post("soon", line, http.StatusBadRequest)
	post(strconv.Itoa(stamp+3_600_000), line, http.StatusNoContent)
	c.Await(0, "5", "SELECT count(*) FROM readings")

	// This post begins in time, and finds its reading late only after the window.
	c.Await(0, "", "ALTER TABLE readings SET (reorder_window = '1s')")
	post(strconv.Itoa(post("?", "", http.StatusNoContent)+500), line+" 1710324000000000000", http.StatusServiceUnavailable)
	c.Await(0, "0", "SELECT count(*) FROM rejected_readings")
}

// slowInput gives its text only after a call, as a node that was paused within a COPY would get it.
type slowInput struct {
	io.Reader
	wait func()
}

func (s slowInput) Read(into []byte) (int, error) {
	s.wait()
	return s.Reader.Read(into)
}

func TestACopyThatOutlastsItsDeadlineAddsNoRowsAndNoRejectedReadings(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2025-03-02', 2)")
	for _, each := range []struct{ table, line, keptIn string }{{"orders", "1\n", "orders"}, {"readings", "p\tl\td\ts\t2025-03-01\t1\n", "rejected_readings"}} {
		connection := c.Connect(0)
		var deadline int64
		if err := connection.QueryRow(t.Context(), "SELECT shoal.set_deadline(shoal.stamp() + 1000)").Scan(&deadline); err != nil {
			t.Fatal(err)
		}
		input := slowInput{strings.NewReader(each.line), func() { c.Await(0, "t", fmt.Sprint("SELECT shoal.stamp() > ", deadline)) }}
		_, err := connection.PgConn().CopyFrom(t.Context(), input, "COPY "+each.table+" FROM STDIN")
		if err == nil || !strings.Contains(err.Error(), "deadline") {
			t.Errorf("a COPY into %s gets %v", each.table, err)
		}
		c.Await(0, "0", "SELECT count(*) FROM "+each.keptIn)
	}
}
