package pgwire_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/server/pgwire"
	"shoal/internal/system/fault"
	"shoal/internal/tools/client"
)

func TestAFailedLoginLogsNoToken(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.Logger = slog.New(slog.NewTextHandler(log, nil)) })
	config, _ := pgconn.ParseConfig(cluster.SQLURL(0))
	config.User = cluster.Keys.Admin.Token
	if _, err := pgconn.ConnectConfig(t.Context(), config); client.Code(err) != pgerrcode.InvalidPassword {
		t.Fatal(err)
	}
	if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "a login failed") || strings.Contains(string(text), config.User) {
		t.Errorf("the log has %s", text)
	}
}

func TestLoginNeedsTheRightPassword(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for _, login := range [][2]string{{"admin", ""}, {"admin", "wrong"}, {"admin", cluster.Keys.Admin.Token}, {"nobody", cluster.Keys.Admin.Password}} {
		config, _ := pgconn.ParseConfig(cluster.SQLURL(0))
		config.User, config.Password = login[0], login[1]
		if _, err := pgconn.ConnectConfig(t.Context(), config); client.Code(err) != pgerrcode.InvalidPassword {
			t.Errorf("%q logged in with %v", login, err)
		}
	}
	newer, err := pgconn.Connect(t.Context(), cluster.SQLURL(0)+"?max_protocol_version=latest")
	if err != nil {
		t.Fatalf("a client of protocol 3.2 got %v", err)
	}
	newer.Close(t.Context())
}

func TestCutOffNodeDoesNotCallANewPasswordWrong(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	cluster.SetFaults(2, fault.Plan{Isolate: true})
	if _, err := cluster.Connect(0).Exec(t.Context(), "CREATE USER guest PASSWORD 'right'"); err != nil {
		t.Fatal(err)
	}
	config, _ := pgconn.ParseConfig(cluster.SQLURL(2))
	config.User, config.Password = "guest", "right"
	if _, err := pgconn.ConnectConfig(t.Context(), config); client.Code(err) != pgerrcode.CannotConnectNow {
		t.Errorf("the login got %v", err)
	}
}

// exchange sends messages, and describes the replies up to the next ReadyForQuery.
func exchange(t *testing.T, connection *pgx.Conn, messages ...pgproto3.FrontendMessage) string {
	t.Helper()
	frontend := connection.PgConn().Frontend()
	for _, message := range messages {
		frontend.Send(message)
	}
	if err := frontend.Flush(); err != nil {
		t.Fatal(err)
	}
	var replies []string
	for {
		reply, err := frontend.Receive()
		switch reply := reply.(type) {
		case nil:
			return strings.Join(append(replies, err.Error()), " ")
		case *pgproto3.DataRow:
			replies = append(replies, fmt.Sprintf("%q", reply.Values))
		case *pgproto3.ErrorResponse:
			replies = append(replies, reply.Code)
		case *pgproto3.ReadyForQuery:
			return strings.Join(append(replies, string(reply.TxStatus)), " ")
		default:
			replies = append(replies, strings.TrimPrefix(fmt.Sprintf("%T", reply), "*pgproto3."))
		}
	}
}

func TestExtendedProtocol(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	type messages = []pgproto3.FrontendMessage
	end := &pgproto3.Sync{}
	for _, step := range []struct {
		name string
		send messages
		want string
	}{
		{"empty query", messages{&pgproto3.Query{String: "-- ping"}}, "EmptyQueryResponse I"},
		{"describe", messages{&pgproto3.Parse{Name: "count", Query: "SELECT generate_series(1, $1::int)"}, &pgproto3.Describe{ObjectType: 'S', Name: "count"}, end},
			"ParseComplete ParameterDescription RowDescription I"},
		{"binary result", messages{&pgproto3.Bind{PreparedStatement: "count", Parameters: [][]byte{[]byte("1")}, ResultFormatCodes: []int16{1}}, &pgproto3.Execute{}, end},
			`BindComplete ["\x00\x00\x00\x01"] CommandComplete I`},
		{"an error skips to Sync", messages{&pgproto3.Bind{PreparedStatement: "count", Parameters: [][]byte{[]byte("x")}}, &pgproto3.Execute{}, end}, "22P02 I"},
		{"too few parameters", messages{&pgproto3.Bind{PreparedStatement: "count"}, end}, "08P01 I"},
		{"NUL in text", messages{&pgproto3.Parse{Query: "SELECT $1::text"}, &pgproto3.Bind{Parameters: [][]byte{{'a', 0}}}, end}, "ParseComplete 22021 I"},
		{"bad UTF-8", messages{&pgproto3.Query{String: "SELECT '\xff'"}}, "22021 I"},
		{"begin", messages{&pgproto3.Query{String: "BEGIN"}}, "CommandComplete T"},
		{"suspend", messages{&pgproto3.Bind{DestinationPortal: "p", PreparedStatement: "count", Parameters: [][]byte{[]byte("5")}}, &pgproto3.Execute{Portal: "p", MaxRows: 2}, end},
			`BindComplete ["1"] ["2"] PortalSuspended T`},
		{"another statement meanwhile", messages{&pgproto3.Query{String: "SELECT 7"}}, `RowDescription ["7"] CommandComplete T`},
		{"resume", messages{&pgproto3.Execute{Portal: "p", MaxRows: 1}, end}, `["3"] PortalSuspended T`},
		{"suspend another", messages{&pgproto3.Bind{DestinationPortal: "q", PreparedStatement: "count", Parameters: [][]byte{[]byte("5")}}, &pgproto3.Execute{Portal: "q", MaxRows: 1}, end},
			`BindComplete ["1"] PortalSuspended T`},
		{"closing early keeps the transaction", messages{&pgproto3.Close{ObjectType: 'P', Name: "p"}, end}, "CloseComplete T"},
		{"a closed portal is gone", messages{&pgproto3.Execute{Portal: "p"}, end}, "34000 E"},
		{"no rows in a failed transaction", messages{&pgproto3.Execute{Portal: "q"}, end}, "25P02 E"},
		{"a rollback ends portals", messages{&pgproto3.Parse{Query: "ROLLBACK"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Execute{Portal: "q"}, end},
			"ParseComplete BindComplete CommandComplete 34000 I"},
		{"a failed COPY", messages{&pgproto3.Query{String: "COPY equipment (plant, line, device) FROM STDIN"}, &pgproto3.CopyData{Data: []byte("p\tl\td\n")}, &pgproto3.CopyFail{}},
			"CopyInResponse 57014 I"},
		{"left nothing", messages{&pgproto3.Query{String: "SELECT count(*) FROM equipment"}}, `RowDescription ["0"] CommandComplete I`},
	} {
		if got := exchange(t, connection, step.send...); got != step.want {
			t.Fatalf("%s: got %s, want %s", step.name, got, step.want)
		}
	}
}

func TestMessagePastTheLimitIsRefusedByName(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	header := binary.BigEndian.AppendUint32([]byte{'Q'}, pgwire.MaxMessageBytes+5)
	if _, err := connection.PgConn().Conn().Write(header); err != nil {
		t.Fatal(err)
	}
	if got := exchange(t, connection); !strings.HasPrefix(got, "54000") {
		t.Errorf("got %s", got)
	}
}

func TestCancelEndsOnlyTheRunningStatement(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	running, finished := context.WithCancel(t.Context())
	var cancelling sync.WaitGroup
	cancelling.Go(func() {
		for running.Err() == nil {
			_ = connection.PgConn().CancelRequest(t.Context())
			time.Sleep(10 * time.Millisecond)
		}
	})
	got := exchange(t, connection, &pgproto3.Query{String: "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a + b < 0"})
	finished()
	cancelling.Wait()
	if !strings.HasSuffix(got, "57014 I") {
		t.Errorf("the statement ended with %s", got)
	}
	_ = connection.PgConn().CancelRequest(t.Context())
	if got := exchange(t, connection, &pgproto3.Query{String: "SELECT count(*) FROM readings"}); got != `RowDescription ["0"] CommandComplete I` {
		t.Errorf("the next statement gave %s", got)
	}
}

// FuzzMessages sends any bytes, before and after a login. The node must answer with no
// internal error, hang up when the client does, and go on serving.
func FuzzMessages(f *testing.F) {
	cluster := nodetest.Start(f, 1)
	var seed []byte
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: "SELECT $1, $2::numeric, $3::text[]", ParameterOIDs: []uint32{1184}},
		&pgproto3.Bind{ParameterFormatCodes: []int16{1, 0, 0}, Parameters: [][]byte{make([]byte, 8), []byte("1.5"), []byte("{a}")}, ResultFormatCodes: []int16{1}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{},
		&pgproto3.Query{String: "COPY readings FROM STDIN"}, &pgproto3.CopyData{Data: []byte("p\tl\td\ts\t2024-01-01\t1\n")}, &pgproto3.CopyDone{},
	} {
		seed, _ = message.Encode(seed)
	}
	f.Add(seed, true)
	f.Add(seed, false)
	f.Fuzz(func(t *testing.T, input []byte, logIn bool) {
		connection, err := pgconn.Connect(t.Context(), cluster.SQLURL(0)+"?sslmode=disable")
		if err != nil {
			t.Fatal(err)
		}
		socket := connection.Conn()
		defer socket.Close()
		if !logIn {
			if socket, err = net.Dial("tcp", socket.RemoteAddr().String()); err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
		}
		_, _ = socket.Write(input)
		_ = socket.(*net.TCPConn).CloseWrite()
		if replies, _ := io.ReadAll(socket); strings.Contains(string(replies), "CXX000\x00") {
			t.Errorf("an internal error: %q", replies)
		}
	})
}

// asyncpg and pgJDBC prepare a statement anew only if the error names this routine.
func TestAChangedResultTypeIsReportedAsDriversKnowIt(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0).PgConn()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(connection.Exec(t.Context(), "CREATE TABLE pumps (id int PRIMARY KEY)").ReadAll())
	statements := []string{"SELECT * FROM pumps", "INSERT INTO pumps VALUES (1) RETURNING *"}
	for _, text := range statements {
		must(connection.Prepare(t.Context(), text, text, nil))
	}
	must(connection.Exec(t.Context(), "ALTER TABLE pumps ADD COLUMN note text").ReadAll())
	for _, text := range statements {
		err := connection.ExecPrepared(t.Context(), text, nil, nil, nil).Read().Err
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != pgerrcode.FeatureNotSupported || failure.Routine != "RevalidateCachedQuery" {
			t.Errorf("%s: %#v", text, err)
		}
		must(connection.Exec(t.Context(), text).ReadAll())
	}
}
