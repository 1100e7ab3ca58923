package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// serve gives each connection to a new port to handle, and keeps it open until the test ends.
func serve(t *testing.T, handle func(net.Conn)) (address string) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(t.Context(), func() { listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { accepted.Close() })
			go handle(accepted)
		}
	}()
	return listener.Addr().String()
}

// pausable passes bytes on until it is paused.
type pausable struct {
	io.Writer
	paused *atomic.Bool
	ended  <-chan struct{}
}

func (p pausable) Write(data []byte) (int, error) {
	if p.paused.Load() {
		<-p.ended
	}
	return p.Writer.Write(data)
}

// behindPause returns the URL of a node that can be paused, and that of the node itself. A paused
// process still has its connections accepted, and kept alive.
func behindPause(t *testing.T, acceptedMeanwhile *atomic.Int32) (target client.Target, paused *atomic.Bool) {
	t.Helper()
	direct, paused := nodetest.Start(t, 1).SQLURL(0), new(atomic.Bool)
	proxied, err := url.Parse(direct)
	if err != nil {
		t.Fatal(err)
	}
	node := proxied.Host
	proxied.Host = serve(t, func(from net.Conn) {
		if paused.Load() {
			acceptedMeanwhile.Add(1)
		}
		if to, err := new(net.Dialer).DialContext(t.Context(), "tcp", node); err == nil {
			defer to.Close()
			go func() { _, _ = io.Copy(pausable{from, paused, t.Context().Done()}, to) }()
			_, _ = io.Copy(pausable{to, paused, t.Context().Done()}, from)
		}
	})
	return client.Target{proxied.String(), direct}, paused
}

type zeros struct{}

func (zeros) Read(into []byte) (int, error) { return len(into), nil }

func TestWorkOnANodeThatFallsSilentEnds(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, work := range map[string]func(context.Context, *pgx.Conn) error{
		"reading": func(ctx context.Context, connection *pgx.Conn) error { return connection.Ping(ctx) },
		"writing": func(ctx context.Context, connection *pgx.Conn) error {
			_, err := connection.PgConn().CopyFrom(ctx, zeros{}, "COPY equipment FROM STDIN")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target, paused := behindPause(t, new(atomic.Int32))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := target.Retry(ctx, 0, func(connection *pgx.Conn) error {
				if paused.Swap(true) {
					return connection.Ping(ctx)
				}
				return work(ctx, connection)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPromptLinkLeavesANodeAtItsFirstUnansweredPing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var pings atomic.Int32
	target, paused := behindPause(t, &pings)
	link := client.Link{Target: target, IsPrompt: true}
	defer link.Close()
	err := link.Retry(t.Context(), func(connection *pgx.Conn) error {
		paused.Store(true)
		return connection.Ping(t.Context())
	})
	// The driver also connects once to cancel what it gives up.
	if err != nil || pings.Load() > 2 {
		t.Errorf("it gave %v after %d pings", err, pings.Load())
	}
}

func TestLongWorkOnANodeThatAnswersGoesOn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	err := client.Target{nodetest.Start(t, 1).SQLURL(0)}.With(t.Context(), 0, func(connection *pgx.Conn) error {
		_, err := connection.Exec(t.Context(), "SELECT pg_sleep(15)")
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestOnlyReadingsThatAreKeptCountAsRejected(t *testing.T) {
	for code, wantKept := range map[string]bool{pgerrcode.IntegrityConstraintViolation: true, pgerrcode.OutOfMemory: false} {
		address := serve(t, func(accepted net.Conn) {
			node := pgproto3.NewBackend(accepted, accepted)
			_, _ = node.ReceiveStartupMessage()
			node.Send(&pgproto3.AuthenticationOk{})
			node.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			for node.Flush() == nil {
				message, err := node.Receive()
				if err != nil {
					return
				}
				if _, done := message.(*pgproto3.CopyDone); done {
					node.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: code, Message: "1 readings were saved, 2 rejected and 0 malformed; line 1: why"})
					node.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
				}
			}
		})
		connection, err := pgx.Connect(t.Context(), "postgres://admin@"+address+"/shoal?sslmode=disable")
		if err != nil {
			t.Fatal(err)
		}
		rejected, err := client.CopySeries(t.Context(), connection, "readings", nil, client.CopyMode{})
		if wantKept && (rejected != 2 || err != nil) || !wantKept && (rejected != 0 || err == nil || !strings.Contains(err.Error(), "memory")) {
			t.Errorf("%s gave %d and %v", code, rejected, err)
		}
	}
}

func TestAFailureOfTheClientItselfIsNotTriedAgain(t *testing.T) {
	tries := 0
	err := client.Target{nodetest.Start(t, 1).SQLURL(0)}.Retry(t.Context(), 0, func(connection *pgx.Conn) error {
		if tries++; tries > 1 {
			return nil
		}
		return client.CopyOut(t.Context(), connection, "SELECT 1", func([][]byte) error { return io.ErrShortWrite })
	})
	if !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("got %v after %d tries", err, tries)
	}
}

func TestWorkWaitsForAClusterOfWhichOneNodeIsStartingAndTheOthersAreDown(t *testing.T) {
	var tries atomic.Int32
	c := nodetest.Start(t, 1)
	address := c.Node(0).Addresses().SQL
	starting := serve(t, func(accepted net.Conn) {
		switch tries.Add(1) {
		case 1:
			node := pgproto3.NewBackend(accepted, accepted)
			_, _ = node.ReceiveStartupMessage()
			node.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: sqlstate.Unavailable})
			_ = node.Flush()
		case 2:
			accepted.Close()
		default:
			if to, err := new(net.Dialer).DialContext(t.Context(), "tcp", address); err == nil {
				defer to.Close()
				go func() { _, _ = io.Copy(accepted, to) }()
				_, _ = io.Copy(to, accepted)
			}
		}
	})
	down := serve(t, func(accepted net.Conn) { accepted.Close() })
	plain, _, _ := strings.Cut(c.SQLURL(0), "?")
	plain += "?sslmode=disable"
	target := client.Target{strings.Replace(plain, address, starting, 1), strings.Replace(plain, address, down, 1)}
	if err := target.Retry(t.Context(), 0, func(*pgx.Conn) error { return nil }); err != nil {
		t.Error(err)
	}
}

// A pooler gives each message to any of its sessions.
func TestAFenceSetsItsDeadlineOnlyWithItsStatement(t *testing.T) {
	c := nodetest.Start(t, 1)
	// A new clock starts at 1, which is still within the deadline below.
	c.Await(0, "t", "SELECT shoal.stamp() > 1")
	connection := c.Connect(0)
	const insert = "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')"
	if _, err := connection.Exec(t.Context(), "SELECT shoal.set_deadline(1)"); err != nil {
		t.Fatal(err)
	}
	err := new(client.Fence).Write(t.Context(), connection, func(setting string) error {
		if _, err := connection.Exec(t.Context(), insert); client.Code(err) != sqlstate.Overloaded {
			t.Errorf("another client's deadline was replaced: %v", err)
		}
		if !strings.Contains(setting, "shoal.set_deadline") {
			t.Errorf("the setting is %q", setting)
		}
		return nil
	})
	if _, after := connection.Exec(t.Context(), insert); err != nil || client.Code(after) != sqlstate.Overloaded {
		t.Errorf("got %v, and afterwards %v", err, after)
	}
}

func TestAFencedStatementIsAloneAtAnyDefaultIsolation(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	if _, err := connection.Exec(t.Context(), "SET default_transaction_isolation = 'repeatable read'"); err != nil {
		t.Fatal(err)
	}
	err := new(client.Fence).Write(t.Context(), connection, func(setting string) error {
		_, err := client.CopySeries(t.Context(), connection, "text_readings", nil, client.CopyMode{OnlyStatuses: true, Setting: setting})
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
