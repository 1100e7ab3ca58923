package pgwire_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/server/pgwire"
	"shoal/internal/server/poller"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/cpu"
	"shoal/internal/system/lobby"
)

// tardyRuntime makes every statement wait long in line.
type tardyRuntime struct {
	cpu.Runtime
	now atomic.Int64
}

func (r *tardyRuntime) Now() time.Duration {
	return time.Duration(r.now.Add(int64(time.Second)))
}

// connectLate returns a session whose input is always late. It calls afterRead, if that is set, once for the next input that waits for the clock.
func connectLate(t *testing.T, afterRead *atomic.Pointer[func()], admit func(backend.LateQueries) error) *pgx.Conn {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE USER late PASSWORD 'secret' IN ROLE admin")
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AdmitLate: admit})
	intake, err := poller.New(poller.Config{
		Line: cpu.New(1, &tardyRuntime{Runtime: cpu.RealRuntime()}).Line(), Beat: func(bool) time.Duration { return 0 },
		Prefetch: func(ready func()) backend.SnapshotFunc {
			if do := afterRead.Swap(nil); do != nil {
				(*do)()
			}
			ready()
			return c.Snapshot
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(intake.Close)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	server := pgwire.NewServer(pgwire.Config{Intake: intake, Engine: c.Engine, Reader: c, Schema: c, Lobby: lobby.New(4), Log: slog.New(slog.DiscardHandler)})
	go server.Serve(listener)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	connection, err := pgx.Connect(t.Context(), "postgres://late:secret@"+listener.Addr().String()+"/shoal?sslmode=disable")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func TestALateQueryIsRefusedInAnyFormAndNothingElseIs(t *testing.T) {
	var overloaded atomic.Bool
	var asked atomic.Int64
	connection := connectLate(t, new(atomic.Pointer[func()]), func(backend.LateQueries) error {
		if asked.Add(1); overloaded.Load() {
			return admission.Overloaded(1)
		}
		return nil
	})
	type messages = []pgproto3.FrontendMessage
	const read, write = plainQuery, "DELETE FROM equipment WHERE plant = 'p'"
	simple := func(text string) messages { return messages{&pgproto3.Query{String: text}} }
	run := func(name string) messages {
		return messages{&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	}
	unprepared := messages{&pgproto3.Parse{Query: read}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	exchange(t, connection, &pgproto3.Parse{Name: "read", Query: read}, &pgproto3.Parse{Name: "write", Query: write}, &pgproto3.Sync{})
	for _, step := range []struct {
		overloaded bool
		send       messages
		want       string
		asks       int64
	}{
		{false, simple(read), `RowDescription ["0"] CommandComplete I`, 1},
		{false, run("read"), `BindComplete ["0"] CommandComplete I`, 1},
		{false, unprepared, `ParseComplete BindComplete RowDescription ["0"] CommandComplete I`, 1},
		{true, simple(read), "53000 I", 1},
		{true, run("read"), "53000 I", 1},
		{true, unprepared, "53000 I", 1},
		{true, run(""), "26000 I", 0},
		{true, simple(write), "CommandComplete I", 0},
		{true, run("write"), "BindComplete CommandComplete I", 0},
		{true, simple("SELECT max(model) FROM equipment"), "53000 I", 1},
		{true, simple("BEGIN"), "CommandComplete T", 0},
		{true, simple(read), "53000 E", 1},
		{true, simple("ROLLBACK"), "CommandComplete I", 0},
		{false, run("read"), `BindComplete ["0"] CommandComplete I`, 1},
	} {
		overloaded.Store(step.overloaded)
		asked.Store(0)
		if got := exchange(t, connection, step.send...); got != step.want || asked.Load() != step.asks {
			t.Errorf("%#v got %s after %d admissions, want %s", step.send[0], got, asked.Load(), step.want)
		}
	}
}

const plainQuery = "SELECT count(*) FROM equipment"

func TestTheLateQueriesOfAPipelineAreRefusedTogetherUpToItsFirstWrite(t *testing.T) {
	var refused atomic.Int64
	connection := connectLate(t, new(atomic.Pointer[func()]), func(late backend.LateQueries) error {
		if late.Count == 1 {
			return nil
		}
		refused.Add(int64(late.Count))
		return admission.Overloaded(1)
	})
	read := &pgproto3.Query{String: plainQuery}
	exchange(t, connection, read)
	exchange(t, connection, &pgproto3.Parse{Name: "read", Query: plainQuery}, &pgproto3.Sync{})
	got := []string{exchange(t, connection, read, &pgproto3.Bind{PreparedStatement: "read"}, &pgproto3.Execute{}, &pgproto3.Sync{}, read,
		&pgproto3.Query{String: "DELETE FROM equipment WHERE plant = 'p'"}, read)}
	for range 4 {
		got = append(got, exchange(t, connection))
	}
	want := []string{"53000 I", "53000 I", "53000 I", "CommandComplete I", `RowDescription ["0"] CommandComplete I`}
	if !slices.Equal(got, want) || refused.Load() != 3 {
		t.Errorf("got %q, of which %d were counted as refused", got, refused.Load())
	}
}

func TestAQueryThatIsAbandonedInLineIsNotRun(t *testing.T) {
	var afterRead atomic.Pointer[func()]
	abandoned := make(chan bool, 8)
	connection := connectLate(t, &afterRead, func(late backend.LateQueries) error {
		if abandoned <- late.Abandoned; late.Abandoned {
			return admission.Overloaded(1)
		}
		return nil
	})
	cancel := func() {
		if err := connection.PgConn().CancelRequest(t.Context()); err != nil {
			t.Error(err)
		}
	}
	hangUp := func() { _ = connection.PgConn().Conn().(*net.TCPConn).CloseWrite() }
	const answer = `RowDescription ["0"] CommandComplete I`
	for _, step := range []struct {
		name           string
		before, inLine func()
		want           string
	}{
		{name: "no cancel", want: answer},
		{name: "a cancel before it", before: cancel, want: answer},
		{name: "a cancel in line", inLine: cancel, want: "57014 I"},
		{name: "the next", want: answer},
		{name: "a hang-up in line", inLine: hangUp, want: "53000 I"},
	} {
		if step.before != nil {
			step.before()
		}
		if step.inLine != nil {
			afterRead.Store(&step.inLine)
		}
		if got := exchange(t, connection, &pgproto3.Query{String: plainQuery}); got != step.want || <-abandoned != (step.inLine != nil) {
			t.Fatalf("%s: got %s, want %s", step.name, got, step.want)
		}
	}
}
