package pgwire_test

import (
	"context"
	"log/slog"
	"net"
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
	return time.Duration(r.now.Add(int64(admission.LateFrom)))
}

// connectLate returns a session whose input is always late.
func connectLate(t *testing.T, admit func(time.Duration) error) *pgx.Conn {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE USER late PASSWORD 'secret' IN ROLE admin")
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AdmitLate: admit})
	intake, err := poller.New(poller.Config{
		Line: cpu.New(1, &tardyRuntime{Runtime: cpu.RealRuntime()}).Line(), Beat: func(bool) time.Duration { return 0 },
		Prefetch: func(ready func()) backend.SnapshotFunc { ready(); return c.Snapshot },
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
	connection := connectLate(t, func(time.Duration) error {
		if asked.Add(1); overloaded.Load() {
			return admission.Overloaded(1)
		}
		return nil
	})
	type messages = []pgproto3.FrontendMessage
	const read, write = "SELECT count(*) FROM equipment", "DELETE FROM equipment WHERE plant = 'p'"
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
