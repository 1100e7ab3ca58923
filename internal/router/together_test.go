package router_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// expectWholeOrNothing counts device d0's readings in a table again and again, while they are written.
func expectWholeOrNothing(t *testing.T, reader *pgx.Conn, table, plant string, whole int, write func() error) {
	t.Helper()
	written, seen := make(chan error, 1), map[int]bool{}
	go func() { written <- write() }()
	for last := false; !last; {
		last = len(written) > 0
		var count int
		// A busy node may refuse a query.
		if reader.QueryRow(t.Context(), "SELECT count(*) FROM "+table+" WHERE plant = $1 AND line = 'l' AND device = 'd0'", plant).Scan(&count) == nil {
			seen[count] = true
		}
	}
	delete(seen, 0)
	if err := <-written; err != nil || !slices.Equal(slices.Collect(maps.Keys(seen)), []int{whole}) {
		t.Errorf("%s: queries counted %v of %d readings, and the write gave %v", plant, seen, whole, err)
	}
}

func post(c *nodetest.Cluster, lines int, line func(i int) string) error {
	var body strings.Builder
	for i := range lines {
		body.WriteString(line(i))
	}
	request, _ := http.NewRequest(http.MethodPost, c.HTTPURL(0)+"/write?precision=s", strings.NewReader(body.String())) //nolint:noctx // The node stops with the test.
	request.SetBasicAuth(c.Keys.Admin.User, c.Keys.Admin.Password)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	return nil
}

func TestADevicesReadingsOfOneRequestAppearTogether(t *testing.T) {
	tier.NoRace(t)
	tier.Long(t)
	c := nodetest.Start(t, 1)
	reader, writer := c.Connect(0), c.Connect(0)
	statement := func(text string) func() error {
		return func() error {
			_, err := writer.Exec(t.Context(), text)
			return err
		}
	}
	const texts = "INSERT INTO text_readings SELECT '%s', 'l', 'd' || n %% %d, 's', to_timestamp(n), n || repeat('x', 4000) FROM generate_series(1, %d) n"
	expectWholeOrNothing(t, reader, "readings", "batches", 600, statement(
		"INSERT INTO readings SELECT 'batches', 'l', 'd' || n % 1000, 's', to_timestamp(n), n FROM generate_series(1, 600000) n"))
	expectWholeOrNothing(t, reader, "text_readings", "chunks", 3000, statement(fmt.Sprintf(texts, "chunks", 1, 3000)))
	expectWholeOrNothing(t, reader, "text_readings", "both", 5000, statement(fmt.Sprintf(texts, "both", 2, 10_000)))
	expectWholeOrNothing(t, reader, "text_readings", "block", 5000, statement("BEGIN;"+fmt.Sprintf(texts, "block", 1, 5000)+"; COMMIT"))
	padding := strings.Repeat("x", 4000)
	expectWholeOrNothing(t, reader, "text_readings", "post", 3000, func() error {
		return post(c, 3000, func(i int) string {
			return fmt.Sprintf("readings,plant=post,line=l,device=d0 v=\"%d%s\" %d\n", i, padding, 1e9+i)
		})
	})
	// Two sensors get texts on both sides of their newest.
	run(t, writer, "ALTER TABLE text_readings SET (backfill = on)",
		"INSERT INTO text_readings SELECT 'backfill', 'l', 'd0', 's' || n, to_timestamp(2800.5), 'new' || n FROM generate_series(0, 1) n")
	expectWholeOrNothing(t, reader, "(SELECT * FROM text_readings WHERE value LIKE '%x') r", "backfill", 3500, func() error {
		var lines strings.Builder
		for i := range 3500 {
			fmt.Fprintf(&lines, "backfill,l,d0,s%d,%s,%d%s\n", i%2, time.Unix(int64(i), 0).UTC().Format(time.RFC3339), i, padding)
		}
		_, err := writer.PgConn().CopyFrom(t.Context(), strings.NewReader(lines.String()), "COPY text_readings FROM STDIN (FORMAT csv, BACKFILL)")
		return err
	})
	// These are several batches.
	run(t, writer, "ALTER TABLE readings SET (backfill = on)")
	for _, load := range []struct {
		table, padding string
		devices, each  int
	}{{"readings", "", 500, 600}, {"text_readings", padding, 2, 5000}} {
		expectWholeOrNothing(t, reader, load.table, "history", load.each, func() error {
			var lines strings.Builder
			for i := range load.devices * load.each {
				fmt.Fprintf(&lines, "history,l,d%d,s,%s,%d%s\n", i%load.devices, time.Unix(int64(1e6-i), 0).UTC().Format(time.RFC3339), i, load.padding)
			}
			_, err := writer.PgConn().CopyFrom(t.Context(), strings.NewReader(lines.String()), "COPY "+load.table+" FROM STDIN (FORMAT csv, BACKFILL)")
			return err
		})
	}
	expectWholeOrNothing(t, reader, "readings", "names", 20_000, func() error {
		// The body is short, and each field's sensor has the long name.
		fields := "a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1"
		return post(c, 4000, func(i int) string {
			return fmt.Sprintf("readings,plant=names,line=l,device=d%d,sensor=%s %s %d\n", i%2, padding[:900], fields, 1e9+i)
		})
	})
	expect(t, reader, `SELECT plant, count(DISTINCT left(value, 6)) FROM text_readings GROUP BY 1 ORDER BY 1`, "[backfill 3502]", "[block 5000]", "[both 10000]", "[chunks 3000]", "[history 10000]", "[post 3000]")
}

func TestTextsThatAreSavedTogetherAreJudgedOneByOne(t *testing.T) {
	tier.Long(t)
	conn := nodetest.Start(t, 1).Connect(0)
	// The second size is more than a statement holds in memory.
	for _, count := range []int{2000, 6000} {
		insert := func(times, text string) string {
			_, err := conn.Exec(t.Context(), fmt.Sprintf(
				"INSERT INTO text_readings SELECT 'p', 'l', 'd%d', 's', to_timestamp(%s), %s || repeat('x', 4000) FROM generate_series(1, %[1]d) n", count, times, text))
			return fmt.Sprint(err)
		}
		run(t, conn, fmt.Sprintf("INSERT INTO text_readings VALUES ('p', 'l', 'd%d', 's', to_timestamp(2), 'other')", count))
		want := fmt.Sprintf("%d readings were saved, 3 rejected and 0 malformed; row 1: late", count-3)
		for range 2 {
			if got := insert("CASE n WHEN 1500 THEN 1e10 ELSE n END", "n"); !strings.Contains(got, want) {
				t.Errorf("the statement gave %s", got)
			}
		}
		expect(t, conn, fmt.Sprintf("SELECT count(*) FROM text_readings WHERE device = 'd%d'", count), fmt.Sprintf("[%d]", count-2))
	}
	expect(t, conn, "SELECT reason, count(*) FROM rejected_text_readings GROUP BY 1 ORDER BY 1", "[conflict 2]", "[future 2]", "[late 2]")
}

func TestATextForMoreSensorsThanOneCommandMayApplyIsRefused(t *testing.T) {
	conn := nodetest.Start(t, 1).Connect(0)
	_, err := conn.Exec(t.Context(), "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's' || n, now(), repeat('x', 60000) FROM generate_series(1, 18000) n")
	if client.Code(err) != sqlstate.PastLimit {
		t.Errorf("the statement gave %v", err)
	}
	expect(t, conn, "SELECT count(*) FROM text_readings", "[0]")
}

func TestADevicesLongTextsAreSavedInWhateverOrderTheyCome(t *testing.T) {
	tier.NoRace(t)
	conn := nodetest.Start(t, 1).Connect(0)
	run(t, conn, `INSERT INTO text_readings SELECT 'p', 'l', 'd', 's' || n % 2, to_timestamp(CASE n % 2 WHEN 0 THEN -n ELSE n * 7919 % 1009 END), n || repeat('x', 50000)
		FROM generate_series(1, 1000) n`)
	expect(t, conn, "SELECT count(*), count(DISTINCT left(value, 5)) FROM text_readings", "[1000 1000]")
}
