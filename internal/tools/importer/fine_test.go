package importer_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

func TestAPostedReadingWithAFineTimeIsNotStoredAgain(t *testing.T) {
	const readings = 10_000
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	run := func(statement string) error {
		_, err := connection.Exec(t.Context(), statement)
		return err
	}
	if err := run("ALTER TABLE readings SET (backfill = on); ALTER TABLE text_readings SET (backfill = on)"); err != nil {
		t.Fatal(err)
	}
	at := func(i int) time.Time { return time.Unix(1710324000+int64(i), int64(i)*123_456_700%1e9).UTC() }
	each := func(format string) (rows []string) {
		for i := range readings {
			rows = append(rows, fmt.Sprintf(format, at(i).Format(time.RFC3339Nano)))
		}
		return rows
	}
	importing := func(device, table, value string) error {
		options := forDevice(device)
		options.Backfill, options.Table = true, table
		_, err := load(t, cluster, "time,sensor,value\n"+strings.Join(each("%s,v,"+value+"\n"), ""), options)
		return err
	}
	insert := func(device string) string {
		return "INSERT INTO readings VALUES " + strings.Join(each("('p', 'l', '"+device+"', 'v', '%s', 1)"), ",")
	}
	for _, way := range []struct {
		device, table, value string
		send                 func() error
	}{
		{"import", "readings", "1", func() error { return importing("import", "readings", "1") }},
		{"text", "text_readings", `"a\"b"`, func() error { return importing("text", "text_readings", `"a""b"`) }},
		{"insert", "readings", "1", func() error { return run(insert("insert")) }},
		{"block", "readings", "1", func() error { return run("BEGIN; " + insert("block") + "; COMMIT") }},
		{"copy", "readings", "1", func() error {
			rows := strings.NewReader(strings.Join(each("p,l,copy,v,%s,1\n"), ""))
			_, err := connection.PgConn().CopyFrom(t.Context(), rows, "COPY readings FROM STDIN (FORMAT csv, BACKFILL)")
			return err
		}},
	} {
		var posted strings.Builder
		for i := range readings - 92 {
			fmt.Fprintf(&posted, "readings,plant=p,line=l,device=%s v=%s %d\n", way.device, way.value, at(i).UnixNano())
		}
		if _, err := load(t, cluster, posted.String(), forDevice(way.device)); err != nil {
			t.Fatal(err)
		}
		// The second time, some are stored as they were rounded.
		for range 2 {
			err := way.send()
			if got := column(t, connection, "SELECT count(*)::text FROM "+way.table+" WHERE device = $1", way.device); err != nil || got != fmt.Sprint(readings) {
				t.Errorf("%s left %s of %d readings: %v", way.device, got, readings, err)
			}
		}
	}
}

func TestAnImportedReadingWithAFineTimeIsARepeatInLineProtocol(t *testing.T) {
	const readings, imported = 1000, 900
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "ALTER TABLE readings SET (backfill = on); ALTER TABLE text_readings SET (backfill = on)"); err != nil {
		t.Fatal(err)
	}
	at := func(i int) time.Time { return time.Unix(1710324000+int64(i), int64(i)*123_456_700%1e9).UTC() }
	post := func(body string) int {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.HTTPURL(0)+"/write", strings.NewReader(body))
		request.SetBasicAuth(cluster.Keys.Admin.User, cluster.Keys.Admin.Password)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	for _, device := range []string{"post", "lines", "lines-backfill", "unix", "unix-backfill"} {
		first, lines, unix := "time,v,state\n", "", "time,v,state\n"
		for i := range readings {
			if i < imported {
				first += at(i).Format(time.RFC3339Nano) + ",1,open\n"
			}
			lines += fmt.Sprintf("readings,plant=p,line=l,device=%s v=1,state=\"open\" %d\n", device, at(i).UnixNano())
			unix += fmt.Sprintf("%d,1,open\n", at(i).UnixNano())
		}
		options := forDevice(device)
		if _, err := load(t, cluster, first, options); err != nil {
			t.Fatal(err)
		}
		var form string
		form, _, options.Backfill = strings.Cut(device, "-")
		for range 2 {
			if form == "post" {
				if status := post(lines); status != http.StatusNoContent {
					t.Errorf("the post got %d", status)
				}
			} else if _, err := load(t, cluster, map[string]string{"lines": lines, "unix": unix}[form], options); err != nil {
				t.Error(device, err)
			}
		}
		const counts = `SELECT concat_ws(' ', (SELECT count(*) FROM readings WHERE device = $1), (SELECT count(*) FROM text_readings WHERE device = $1),
			(SELECT count(*) FROM rejected_readings WHERE device = $1), (SELECT count(*) FROM readings WHERE device = $1 AND ts = $2))`
		// The last was new, and is cut down as ever.
		if got := column(t, connection, counts, device, at(readings-2).Truncate(time.Microsecond)); got != "1000 1000 0 1" {
			t.Errorf("%s left %s", device, got)
		}
	}
	// The second reading is at .123457. None of these is that.
	for _, other := range []string{"v=2 1710324001123456700", "v=1 1710324001123456400", "v=1 1710324001123456000"} {
		if status := post("readings,plant=p,line=l,device=post " + other); status != http.StatusBadRequest {
			t.Errorf("%s got %d", other, status)
		}
	}
}

func TestAFineTimeInAParameterIsARepeatOfThePostedReading(t *testing.T) {
	const fine, insert = "2024-03-13T10:00:00.1234567Z", "INSERT INTO readings SELECT 'p', 'l', 'd', 'v', %s, 1"
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	if _, err := load(t, cluster, "readings,plant=p,line=l,device=d v=1 1710324000123456700\n", forDevice("d")); err != nil {
		t.Fatal(err)
	}
	for _, way := range [][2]string{{"$1::timestamptz", fine}, {"$1::text::timestamptz", fine}, {"unnest($1::timestamptz[])", "{" + fine + "}"}} {
		if err := connection.PgConn().ExecParams(t.Context(), fmt.Sprintf(insert, way[0]), [][]byte{[]byte(way[1])}, nil, nil, nil).Read().Err; err != nil {
			t.Error(way, err)
		}
	}
	for _, array := range []string{"text[]", "varchar[]"} {
		// The driver sends these in binary.
		if _, err := connection.Exec(t.Context(), fmt.Sprintf(insert, "unnest($1::"+array+")::timestamptz"), pgx.QueryExecModeCacheStatement, []string{fine}); err != nil {
			t.Error(array, err)
		}
	}
	for _, statement := range []string{"PREPARE again AS " + fmt.Sprintf(insert, "$1::timestamptz"), "EXECUTE again('" + fine + "')"} {
		if err := connection.PgConn().Exec(t.Context(), statement).Close(); err != nil {
			t.Error(err)
		}
	}
	if got := column(t, connection, "SELECT count(*)::text FROM readings"); got != "1" {
		t.Errorf("there are %s readings", got)
	}
}

func TestOnlyDifferentTimesInOneMicrosecondAreInexact(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for device, story := range []struct{ times, want string }{
		{"00:07.1234567 00:07.1234567 01:07.1234568 01:07.1234568 02:07.123457 02:07.123457", "3 0"},
		{"00:59.9999999 00:59.9999999 02:00 02:00 03 03", "3 0"},
		{"00:07.1234567 00:07.1234568 01:07.1234567", "2 1"},
		{"00:59.9999999 01", "1 1"},
	} {
		var rows []string
		for clock := range strings.FieldsSeq(story.times) {
			rows = append(rows, fmt.Sprintf("('p', 'l', '%d', 'v', '2024-03-13 10:%s+01', 1)", device, clock))
		}
		_, err := connection.Exec(t.Context(), "INSERT INTO readings VALUES "+strings.Join(rows, ", "))
		const counts = "SELECT (SELECT count(*) FROM readings WHERE device = $1) || ' ' || (SELECT count(*) FROM rejected_readings WHERE device = $1)"
		if got := column(t, connection, counts, fmt.Sprint(device)); got != story.want {
			t.Errorf("of %s, %s were saved and rejected: %v", story.times, got, err)
		}
	}
}

func TestATextReadingMayQuoteAFineTime(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	_, err := load(t, cluster, "time,status\n2024-03-13T10:00:00.1234561Z,up since 09:59:59.7654321\n2024-03-13T10:00:01.1234567Z,ok\n", forDevice("d"))
	if got := column(t, cluster.Connect(0), "SELECT count(*)::text FROM text_readings"); err != nil || got != "2" {
		t.Errorf("%s of 2 were saved: %v", got, err)
	}
}
