package pgwire_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func must(t *testing.T, connection *pgx.Conn, text string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), text); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
}

func connectAs(t *testing.T, cluster *nodetest.Cluster, user, password string) *pgx.Conn {
	t.Helper()
	config, _ := pgx.ParseConfig(cluster.SQLURL(0))
	config.User, config.Password = user, password
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	return connection
}

func openPortal(t *testing.T, connection *pgx.Conn, name, query string) {
	t.Helper()
	if got := exchange(t, connection, &pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: name}, &pgproto3.Sync{}); got != "ParseComplete BindComplete T" {
		t.Fatalf("%s: %s", query, got)
	}
}

func expectFetch(t *testing.T, connection *pgx.Conn, name string, rows uint32, want string) {
	t.Helper()
	if got := exchange(t, connection, &pgproto3.Execute{Portal: name, MaxRows: rows}, &pgproto3.Sync{}); got != want {
		t.Errorf("portal %q gave %s, want %s", name, got, want)
	}
}

func TestPortalEndsWithItsRole(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	must(t, admin, "CREATE USER planner PASSWORD 'secret'")
	planner := connectAs(t, cluster, "planner", "secret")
	for _, fetched := range []bool{false, true} {
		must(t, admin, "GRANT admin TO planner")
		must(t, planner, "ROLLBACK; BEGIN")
		openPortal(t, planner, "p", "SELECT name FROM shoal.users ORDER BY 1")
		if fetched {
			expectFetch(t, planner, "p", 1, `["admin"] PortalSuspended T`)
		}
		must(t, admin, "REVOKE admin FROM planner")
		expectFetch(t, planner, "p", 1, "42501 E")
	}
}

func TestPortalShowsTheRowsAsOfItsBind(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	reader, other := cluster.Connect(0), cluster.Connect(0)
	must(t, other, "CREATE TABLE inbox (id int PRIMARY KEY); CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO inbox VALUES (1), (2)")
	must(t, reader, "BEGIN; INSERT INTO inbox VALUES (3)")
	openPortal(t, reader, "first", "SELECT id FROM inbox ORDER BY 1")
	openPortal(t, reader, "unread", "SELECT nextval('tickets_id_seq')")
	must(t, reader, "PREPARE above AS SELECT count(*) FROM inbox WHERE id > $1")
	openPortal(t, reader, "executed", "EXECUTE above(0)")
	must(t, other, "DELETE FROM inbox WHERE id = 1")
	expectFetch(t, reader, "executed", 0, `["3"] CommandComplete T`)
	exchange(t, reader, &pgproto3.Parse{Query: "SELECT id FROM inbox ORDER BY 1"}, &pgproto3.Bind{DestinationPortal: "second"},
		&pgproto3.Parse{Query: "DELETE FROM inbox"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	expectFetch(t, reader, "first", 2, `["1"] ["2"] PortalSuspended T`)
	expectFetch(t, reader, "first", 0, `["3"] CommandComplete T`)
	expectFetch(t, reader, "second", 0, `["2"] ["3"] CommandComplete T`)
	if got := exchange(t, reader, &pgproto3.Query{String: "COMMIT; SELECT nextval('tickets_id_seq')"}); !strings.Contains(got, `["1"]`) {
		t.Errorf("a portal that was never fetched has run: %s", got)
	}
}

func TestTimeoutAndCancelAreForEachFetchOfAPortal(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "BEGIN; SET statement_timeout = '1s'")
	openPortal(t, connection, "p", "SELECT n FROM generate_series(1, 5000) n")
	expectFetch(t, connection, "p", 1, `["1"] PortalSuspended T`)
	_ = connection.PgConn().CancelRequest(t.Context())
	time.Sleep(1200 * time.Millisecond)
	if got := exchange(t, connection, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}); !strings.HasSuffix(got, `["5000"] CommandComplete T`) {
		t.Errorf("after a pause, the portal gave ...%s", got[max(len(got)-40, 0):])
	}
	openPortal(t, connection, "slow", "SELECT pg_sleep(60)")
	expectFetch(t, connection, "slow", 1, "57014 E")
}

func TestLoneUpdateUnderARowLimitMeetsNoConflict(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	must(t, admin, "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0), (2, 0)")
	var clients sync.WaitGroup
	for range 4 {
		connection := cluster.Connect(0)
		clients.Go(func() {
			for range 20 {
				got := exchange(t, connection, &pgproto3.Parse{Query: "UPDATE counter SET n = n + 1 RETURNING n"}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{})
				if !strings.HasSuffix(got, `"] PortalSuspended I`) {
					t.Errorf("got %s", got)
					return
				}
			}
		})
	}
	clients.Wait()
	if got := exchange(t, admin, &pgproto3.Query{String: "SELECT n FROM counter"}); got != `RowDescription ["80"] ["80"] CommandComplete I` {
		t.Errorf("the counters are %s", got)
	}
}

func TestWhatASessionKeepsCountsTowardTheBudget(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	type messages = []pgproto3.FrontendMessage
	megabyte := strings.Repeat("x", 1<<20)
	// Each round keeps at least that many bytes, so the budget is spent after a known number.
	for name, load := range map[string]struct {
		bytes int
		round func(id string) messages
	}{
		"the rest of a suspended portal's batch": {10_000_000, func(id string) messages {
			return messages{&pgproto3.Parse{Query: "SELECT repeat('x', 10000) || g FROM generate_series(1, 9999) g"}, &pgproto3.Bind{DestinationPortal: id}, &pgproto3.Execute{Portal: id, MaxRows: 1}}
		}},
		"the rest of a cursor's batch": {40_000_000, func(id string) messages {
			return messages{&pgproto3.Parse{Query: "DECLARE " + id + " CURSOR FOR SELECT repeat('x', 40000) || g FROM generate_series(1, 9999) g"}, &pgproto3.Bind{}, &pgproto3.Execute{},
				&pgproto3.Parse{Query: "MOVE " + id}, &pgproto3.Bind{}, &pgproto3.Execute{}}
		}},
		"a portal's statement": {1 << 20, func(id string) messages {
			return messages{&pgproto3.Parse{Query: "SELECT length('" + megabyte + "')"}, &pgproto3.Bind{DestinationPortal: id}}
		}},
		"a portal's name": {1 << 20, func(id string) messages {
			return messages{&pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{DestinationPortal: id + megabyte}}
		}},
		"declared parameters": {256_000, func(id string) messages {
			return messages{&pgproto3.Parse{Name: id, Query: "SELECT 1 AS " + id, ParameterOIDs: slices.Repeat([]uint32{23}, 32000)}}
		}},
		"plans": {200_000, func(id string) messages {
			return messages{&pgproto3.Parse{Name: id, Query: "SELECT 1 AS " + id + strings.Repeat(",*", 100) + " FROM work_orders"}}
		}},
	} {
		connection, got := cluster.Connect(0), ""
		must(t, connection, "BEGIN")
		for i := 0; i <= 256<<20/load.bytes && (got == "" || strings.HasSuffix(got, " T")); i++ {
			got = exchange(t, connection, append(load.round(fmt.Sprint("n", i)), &pgproto3.Sync{})...)
			if i == 0 && !strings.HasSuffix(got, " T") {
				t.Errorf("%s: even one is refused: %.80s", name, got)
			}
		}
		if !strings.Contains(got, "53200") && !strings.Contains(got, "54000") && !strings.Contains(got, "53000") {
			t.Errorf("%s: the whole budget is used, and the reply is %.80s", name, got)
		}
		// The node hangs up once it has freed the session's memory, which the next load needs.
		socket := connection.PgConn().Conn()
		_, _ = io.WriteString(socket, "X\x00\x00\x00\x04") // It may have hung up already.
		_, _ = io.Copy(io.Discard, socket)
	}
}

func TestTextOfACursorCountsTowardTheBudget(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "BEGIN")
	for i := range 8 {
		must(t, connection, fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT 1 --%s", i, strings.Repeat("x", 2<<20)))
	}
	var held int64
	if err := connection.QueryRow(t.Context(), "SELECT memory_bytes FROM pg_stat_activity WHERE pid = pg_backend_pid()").Scan(&held); err != nil || held < 15<<20 {
		t.Errorf("with 16 MiB of text in its cursors, the session holds %d bytes: %v", held, err)
	}
}

func TestRollbackToEndsOnlyLaterPortals(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "BEGIN; SAVEPOINT released")
	openPortal(t, connection, "earlier", "SELECT 1")
	must(t, connection, "RELEASE released; SAVEPOINT a; INSERT INTO equipment VALUES ('p', 'l', 'd')")
	openPortal(t, connection, "later", "SELECT device FROM equipment")
	must(t, connection, "ROLLBACK TO a")
	expectFetch(t, connection, "earlier", 0, `["1"] CommandComplete T`)
	expectFetch(t, connection, "later", 0, "34000 E")
}

func TestCopyByExecuteWaitsForItsSync(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for table, line := range map[string]string{"equipment (plant, line, device)": "p\tl\td\n", "readings": "p\tl\td\ts\t2024-01-01\t1\n"} {
		for _, next := range []struct{ query, wantRows string }{{"SELECT 1 / 0", "0"}, {"SELECT 1", "1"}} {
			// As in libpq, a Sync follows the Execute, and means nothing during the COPY.
			exchange(t, connection, &pgproto3.Parse{Query: "COPY " + table + " FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
				&pgproto3.CopyData{Data: []byte(line)}, &pgproto3.CopyDone{},
				&pgproto3.Parse{Query: next.query}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
			if got := exchange(t, connection, &pgproto3.Query{String: "SELECT count(*) FROM " + strings.Fields(table)[0]}); !strings.Contains(got, `["`+next.wantRows+`"]`) {
				t.Errorf("after a COPY into %s and %s, the count is %s", table, next.query, got)
			}
		}
	}
}

func TestALargeCopyByExecuteWaitsForItsSync(t *testing.T) {
	tier.NoRace(t)
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "ALTER TABLE readings SET (backfill = on)")
	// Long texts fill a batch sooner than numbers do.
	var texts []byte
	for i := range 5000 {
		texts = fmt.Appendf(texts, "p\tl\td%d\ts%d\t2024-01-01\t%04000d\n", i%7, i, i)
	}
	for _, c := range []struct {
		copy, next, want, saved string
		data                    []byte
	}{
		{"text_readings FROM STDIN", "SELECT 1 / 0", "22012", "0", texts},
		{"text_readings FROM STDIN", "SELECT count(*) FROM text_readings", `["5000"]`, "5000", texts},
		{"readings FROM STDIN (BACKFILL)", "SELECT 1 / 0", "25001", "0", []byte("p\tl\td\ts0\t2024-01-01\t0\n")},
	} {
		got := exchange(t, connection, &pgproto3.Parse{Query: "COPY " + c.copy}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
			&pgproto3.CopyData{Data: c.data}, &pgproto3.CopyDone{},
			&pgproto3.Parse{Query: c.next}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
		saved := exchange(t, connection, &pgproto3.Query{String: "SELECT count(*) FROM " + strings.Fields(c.copy)[0] + " WHERE sensor = 's' || value::int"})
		if !strings.Contains(got, c.want) || !strings.Contains(saved, `["`+c.saved+`"]`) {
			t.Errorf("COPY %s and %s gave %s, and the count is %s", c.copy, c.next, got, saved)
		}
	}
}

func TestALargeCopyByExecuteNamesTheReadingThatWasRejected(t *testing.T) {
	tier.NoRace(t)
	connection := nodetest.Start(t, 1).Connect(0)
	data := []byte("p\tl\tz\ts\t2024-01-01\ta\np\tl\tz\ts\t2024-01-01\tb\n")
	// Long texts fill a batch sooner than numbers do.
	for i := range 5000 {
		data = fmt.Appendf(data, "p\tl\td%d\ts%d\t2024-01-01\t%04000d\n", i%7, i, i)
	}
	frontend := connection.PgConn().Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "COPY text_readings FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
		&pgproto3.CopyData{Data: data}, &pgproto3.CopyDone{},
		&pgproto3.Parse{Query: "SELECT 1"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		frontend.Send(message)
	}
	if err := frontend.Flush(); err != nil {
		t.Fatal(err)
	}
	for {
		switch reply, err := frontend.Receive(); reply := reply.(type) {
		case nil, *pgproto3.ReadyForQuery:
			t.Fatalf("no reading was rejected: %v", err)
		case *pgproto3.NoticeResponse:
			if !strings.Contains(reply.Message, "reading 2: conflict") {
				t.Error(reply.Message)
			}
			return
		}
	}
}

func TestAPortalThatFailedNeverSeemsToHaveEnded(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for _, limit := range []uint32{0, 5000} {
		must(t, connection, "BEGIN")
		openPortal(t, connection, "rows", "SELECT 1 / (g - 3) FROM generate_series(1, 10) g")
		must(t, connection, "SAVEPOINT a")
		if got := exchange(t, connection, &pgproto3.Execute{Portal: "rows", MaxRows: limit}, &pgproto3.Sync{}); !strings.HasSuffix(got, "22012 E") {
			t.Fatalf("the first fetch gave %s", got)
		}
		must(t, connection, "ROLLBACK TO a")
		expectFetch(t, connection, "rows", 0, "55000 E")
		must(t, connection, "ROLLBACK")
	}
}

func TestAFinishedPortalRepeatsItsTagWithNoRows(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE t (n int); BEGIN")
	for text, want := range map[string]string{"SELECT 1": "SELECT 0", "INSERT INTO t VALUES (1) RETURNING n": "INSERT 0 0", "SHOW TimeZone": "SHOW"} {
		openPortal(t, connection, text, text)
		exchange(t, connection, &pgproto3.Execute{Portal: text}, &pgproto3.Sync{})
		frontend := connection.PgConn().Frontend()
		frontend.Send(&pgproto3.Execute{Portal: text})
		frontend.Send(&pgproto3.Flush{})
		if err := frontend.Flush(); err != nil {
			t.Fatal(err)
		}
		reply, err := frontend.Receive()
		if done, _ := reply.(*pgproto3.CommandComplete); done == nil || string(done.CommandTag) != want {
			t.Errorf("%s: got %v, %v", text, reply, err)
		}
		exchange(t, connection, &pgproto3.Sync{})
	}
}

func TestFinishedPortalFailsWithItsTransaction(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "BEGIN")
	openPortal(t, connection, "p", "SELECT 1")
	expectFetch(t, connection, "p", 0, `["1"] CommandComplete T`)
	exchange(t, connection, &pgproto3.Query{String: "SELECT 1 / 0"})
	expectFetch(t, connection, "p", 0, "25P02 E")
}

func TestPortalEndsWithATransactionOutsideABlock(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		got := exchange(t, connection, &pgproto3.Parse{Query: "INSERT INTO equipment VALUES ('p', 'l', 'd')"}, &pgproto3.Bind{DestinationPortal: "p"},
			&pgproto3.Parse{Query: end}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{})
		if !strings.HasSuffix(got, "CommandComplete 34000 I") {
			t.Errorf("after %s: %s", end, got)
		}
	}
}

func TestExponentsOfABindAreBoundedTogether(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	const numeric = 1700
	for count, want := range map[int]string{2: "ParseComplete BindComplete I", 100: "ParseComplete 54000 I"} {
		got := exchange(t, connection, &pgproto3.Parse{Query: "SELECT 1", ParameterOIDs: slices.Repeat([]uint32{numeric}, count)},
			&pgproto3.Bind{Parameters: slices.Repeat([][]byte{[]byte("1e100000")}, count)}, &pgproto3.Sync{})
		if got != want {
			t.Errorf("%d numbers: %s", count, got)
		}
	}
}

func TestTextsThatChangesCameFromCountTowardTheBudget(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	held := func() (bytes int64) {
		if err := connection.QueryRow(t.Context(), "SELECT memory_bytes FROM pg_stat_activity WHERE pid = pg_backend_pid()").Scan(&bytes); err != nil {
			t.Fatal(err)
		}
		return bytes
	}
	padding := " --" + strings.Repeat("x", 2<<20)
	must(t, connection, "CREATE TABLE notes (s text)")
	must(t, connection, "BEGIN")
	for range 4 {
		must(t, connection, "INSERT INTO notes VALUES ('a'); SELECT 1"+padding)
		must(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', clock_timestamp(), 1)"+padding)
	}
	before := held()
	if before < 15<<20 {
		t.Errorf("with literals from 16 MiB of text, the session holds %d bytes", before)
	}
	// A prepared statement's text counts once.
	exchange(t, connection, &pgproto3.Parse{Name: "add", Query: "INSERT INTO notes VALUES ('b')" + padding}, &pgproto3.Sync{})
	for range 20 {
		exchange(t, connection, &pgproto3.Bind{PreparedStatement: "add"}, &pgproto3.Execute{}, &pgproto3.Sync{})
	}
	if more := held() - before; more > 20<<20 {
		t.Errorf("a prepared statement of 2 MiB holds %d bytes", more)
	}
}

func TestAPortalRaisesNoErrorOfARowThatIsNotFetched(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for _, query := range []string{"SELECT 6 / (3 - g) FROM generate_series(1, 50) g", "SELECT 3 * g FROM generate_series(1, 50) g WHERE 6 / (3 - g) > 0"} {
		first := []pgproto3.FrontendMessage{&pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Execute{Portal: "p", MaxRows: 2}, &pgproto3.Sync{}}
		const fetched = `ParseComplete BindComplete ["3"] ["6"] PortalSuspended `
		if got := exchange(t, connection, first...); got != fetched+"I" {
			t.Errorf("outside a block: %s", got)
		}
		must(t, connection, "BEGIN")
		if got := exchange(t, connection, first...); got != fetched+"T" {
			t.Errorf("in a block: %s", got)
		}
		must(t, connection, "COMMIT; BEGIN")
		openPortal(t, connection, "p", query)
		expectFetch(t, connection, "p", 2, `["3"] ["6"] PortalSuspended T`)
		expectFetch(t, connection, "p", 2, "22012 E")
		must(t, connection, "ROLLBACK; BEGIN")
		openPortal(t, connection, "p", query)
		expectFetch(t, connection, "p", 1, `["3"] PortalSuspended T`)
		expectFetch(t, connection, "p", 5, `["6"] 22012 E`)
		must(t, connection, "ROLLBACK")
	}
}

func TestAPortalMakesNoCallOfARowThatIsNotFetched(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE t (id serial PRIMARY KEY)")
	const query = "SELECT nextval('t_id_seq') FROM generate_series(1, 4)"
	expectNext := func(want string) {
		t.Helper()
		if got := exchange(t, connection, &pgproto3.Query{String: "SELECT nextval('t_id_seq')"}); !strings.Contains(got, `["`+want+`"]`) {
			t.Errorf("the next value is %s, want %s", got, want)
		}
	}
	exchange(t, connection, &pgproto3.Parse{Query: query}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 2}, &pgproto3.Sync{})
	expectNext("3")
	must(t, connection, "BEGIN")
	openPortal(t, connection, "p", query)
	expectFetch(t, connection, "p", 2, `["4"] ["5"] PortalSuspended T`)
	expectNext("6")
	expectFetch(t, connection, "p", 2, `["7"] ["8"] PortalSuspended T`)
	expectFetch(t, connection, "p", 2, "CommandComplete T")
	expectNext("9")
}

func TestAFlushOrACloseBeforeItsSyncLeavesAStatementAlone(t *testing.T) {
	type messages = []pgproto3.FrontendMessage
	connection := nodetest.Start(t, 1).Connect(0)
	// Only a statement that is a whole transaction can delete readings.
	deletion := messages{&pgproto3.Parse{Query: "DELETE FROM readings WHERE device = 'd'"}, &pgproto3.Bind{}, &pgproto3.Execute{}}
	flush, closing := &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'P'}
	for want, between := range map[string]messages{
		"CommandComplete I":               {flush},
		"CommandComplete CloseComplete I": {closing, flush},
		"25001 I":                         {flush, &pgproto3.Parse{Query: "SELECT 1 / 0"}, &pgproto3.Bind{}, &pgproto3.Execute{}},
	} {
		if got := exchange(t, connection, slices.Concat(deletion, between, messages{&pgproto3.Sync{}})...); got != "ParseComplete BindComplete "+want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestALoneStatementDeletesReadingsUnderRepeatableRead(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "SET default_transaction_isolation = 'repeatable read'")
	const insert, remove, count = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', ", "DELETE FROM readings WHERE device = 'd'", "SELECT count(*) FROM readings"
	for _, step := range [][2]string{
		{insert + "1); SELECT 1 / 0", "22012"}, {count, `["0"]`},
		{insert + "1)", "CommandComplete"}, {insert + "2) ON CONFLICT DO NOTHING", "CommandComplete"},
		{count + "; " + remove, "25001"}, {remove + "; " + count, "25001"}, {"BEGIN; " + remove, "25001"}, {"ROLLBACK", ""}, {count, `["1"]`},
		{remove, "CommandComplete"}, {count, `["0"]`},
	} {
		if got := exchange(t, connection, &pgproto3.Query{String: step[0]}); !strings.Contains(got, step[1]) {
			t.Errorf("%s gave %s, without %s", step[0], got, step[1])
		}
	}
}

func TestAnArgumentCanBeNow(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for _, before := range []string{"SELECT 1", "SET TIME ZONE 'Pacific/Auckland'", "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
		must(t, connection, before)
		for _, c := range []struct{ test, argument, want string }{
			{"$1::timestamptz = now() AND now() > '2000-01-01'", "now", `["t"]`},
			{"$1::timestamp = localtimestamp", " NOW ", `["t"]`},
			{"$1::date = current_date - 1", "yesterday", `["t"]`},
			{"$1::timestamptz = current_date + 1 + time '10:00'", "tomorrow 10:00", `["t"]`},
			{"$1::text = 'now'", "now", `["t"]`},
			{"$1::timestamptz = now()", "not today", "22007"},
		} {
			got := exchange(t, connection, &pgproto3.Parse{Query: "SELECT " + c.test},
				&pgproto3.Bind{Parameters: [][]byte{[]byte(c.argument)}}, &pgproto3.Execute{}, &pgproto3.Sync{})
			if !strings.Contains(got, c.want) {
				t.Errorf("after %s, %s with %q gave %s", before, c.test, c.argument, got)
			}
		}
	}
}

func TestAStaleStatementFailsAtItsBind(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE grown (a int)")
	exchange(t, connection, &pgproto3.Parse{Name: "stale", Query: "SELECT * FROM grown"}, &pgproto3.Parse{Name: "sound", Query: "SELECT a FROM grown"}, &pgproto3.Sync{})
	must(t, connection, "ALTER TABLE grown ADD b int")
	stale, sound, run, sync := &pgproto3.Bind{PreparedStatement: "stale"}, &pgproto3.Bind{PreparedStatement: "sound"}, &pgproto3.Execute{}, &pgproto3.Sync{}
	for _, c := range []struct {
		bound    int
		messages []pgproto3.FrontendMessage
	}{
		{0, []pgproto3.FrontendMessage{stale, run, sync}},
		{0, []pgproto3.FrontendMessage{stale, &pgproto3.Flush{}, sync}},
		{1, []pgproto3.FrontendMessage{sound, run, stale, &pgproto3.Describe{ObjectType: 'P'}, run, sync}},
	} {
		got := exchange(t, connection, c.messages...)
		if strings.Count(got, "BindComplete") != c.bound || strings.Contains(got, "RowDescription") || !strings.Contains(got, "0A000") {
			t.Errorf("got %s, want %d bound and the error", got, c.bound)
		}
	}
}

func TestAPreparedCallOfAFeedOutlivesItsColumnsIfItsPortalIsDescribed(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE grown (a int PRIMARY KEY, b int) WITH (changes = '1h'); INSERT INTO grown VALUES (1, 2)")
	exchange(t, connection, &pgproto3.Parse{Name: "feed", Query: "SELECT * FROM shoal.changes('grown')"}, &pgproto3.Sync{})
	bind, run, sync := &pgproto3.Bind{PreparedStatement: "feed"}, &pgproto3.Execute{}, &pgproto3.Sync{}
	for _, change := range []string{"ADD c int", "DROP b", "RENAME c TO d", "ALTER d TYPE bigint"} {
		must(t, connection, "ALTER TABLE grown "+change)
		if got := exchange(t, connection, bind, &pgproto3.Describe{ObjectType: 'P'}, run, sync); !strings.Contains(got, "CommandComplete") {
			t.Errorf("after %s, got %s", change, got)
		}
		if got := exchange(t, connection, bind, run, sync); !strings.Contains(got, "0A000") {
			t.Errorf("after %s, a client that knows only the old columns got %s", change, got)
		}
	}
}

// firstWrite discards its input, and calls a function at the start of it.
type firstWrite struct {
	once sync.Once
	call func()
}

func (w *firstWrite) Write(data []byte) (int, error) {
	w.once.Do(w.call)
	return len(data), nil
}

func TestAnExportEndsWithItsRights(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	must(t, admin, "CREATE USER planner PASSWORD 'secret' IN ROLE read, ingest")
	must(t, admin, "INSERT INTO readings SELECT 'p1', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(1, 100000) n")
	planner := connectAs(t, cluster, "planner", "secret")
	for _, c := range []struct{ change, want string }{
		{"CREATE TABLE other (n int)", "<nil>"},
		{"SELECT shoal.limit_to_plants('planner', ARRAY['p0'])", "42501"},
		{"REVOKE read FROM planner", "42501"},
	} {
		must(t, admin, "SELECT shoal.limit_to_plants('planner', NULL)")
		// The result is far more than sockets hold.
		_, err := planner.PgConn().CopyTo(t.Context(), &firstWrite{call: func() { must(t, admin, c.change) }}, "COPY (SELECT ts, repeat('x', 500) FROM readings) TO STDOUT")
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("after %s, the export ended with %v, want %s", c.change, err, c.want)
		}
	}
}
