package importer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
