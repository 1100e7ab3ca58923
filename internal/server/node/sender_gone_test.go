package node_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// sendAndLeave lets a request arrive with the end of its stream, as a paused node finds one whose sender has given up.
func sendAndLeave(t *testing.T, conn net.Conn, request []byte) {
	t.Helper()
	socket := conn.(*net.TCPConn)
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
	}
	if _, writeErr := socket.Write(request); err != nil || writeErr != nil || socket.CloseWrite() != nil {
		t.Fatal(err, writeErr)
	}
}

// gateway is one connection that posts with no deadline.
type gateway struct {
	net.Conn
	t       *testing.T
	token   string
	replies *bufio.Reader
}

func newGateway(t *testing.T, c *nodetest.Cluster) *gateway {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(c.HTTPURL(0), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return &gateway{conn, t, c.Keys.Admin.Token, bufio.NewReader(conn)}
}

func (g *gateway) post(value int) []byte {
	line := fmt.Sprintf("readings,plant=p,line=l,device=d s%d=1 1710324000000000000", value)
	return fmt.Appendf(nil, "POST /write HTTP/1.1\r\nHost: shoal\r\nAuthorization: Token %s\r\nContent-Length: %d\r\n\r\n%s", g.token, len(line), line)
}

func (g *gateway) status() int {
	reply, err := http.ReadResponse(g.replies, nil)
	if err != nil {
		g.t.Fatal(err)
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

func TestAPostWhoseSenderHasLeftSavesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	g := newGateway(t, c)
	for i := range 5 {
		if _, err := g.Write(g.post(i)); err != nil || g.status() != http.StatusNoContent {
			t.Fatal("a post was not saved", err)
		}
	}
	if sendAndLeave(t, g.Conn, g.post(5)); g.status() != http.StatusServiceUnavailable {
		t.Error("the last post was not refused")
	}
	c.Await(0, "5", "SELECT count(*) FROM readings")
}

func TestAPostThatWaitedUnreadForLongSavesNothing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "ALTER TABLE readings SET (reorder_window = '1s')")
	// Each keeps the node from reading the next for a second.
	g := newGateway(t, c)
	var posts []byte
	for i := range 6 {
		posts = append(posts, g.post(i)...)
	}
	if _, err := g.Write(posts); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		g.status()
	}
	if status := g.status(); status != http.StatusServiceUnavailable {
		t.Errorf("the last post got %d", status)
	}
	c.Await(0, "0", "SELECT count(*) FROM readings WHERE sensor = 's5'")
}

func TestAStatementWhoseSenderHasLeftSavesNothing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "CREATE TABLE orders (id int PRIMARY KEY)")
	for table, values := range map[string]string{"orders": "(1)", "readings": "('p', 'l', 'd', 's', now(), 1)"} {
		taken, err := c.Connect(0).PgConn().Hijack()
		if err != nil {
			t.Fatal(err)
		}
		query, _ := (&pgproto3.Query{String: "INSERT INTO " + table + " VALUES " + values}).Encode(nil)
		sendAndLeave(t, taken.Conn, query)
		if reply, _ := io.ReadAll(taken.Conn); !strings.Contains(string(reply), "closed its connection") {
			t.Errorf("an insert into %s got %q", table, reply)
		}
		_ = taken.Conn.Close()
		c.Await(0, "0", "SELECT count(*) FROM "+table)
	}
}

func TestAChangeOfTheCatalogThatWasGivenUpIsNotSentAgain(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	c.AwaitReplication()
	isCut, asked := false, 0
	ctx := backend.WhileWanted(t.Context(), func() error {
		asked++
		return errors.New("its client has left")
	})
	c.Eventually(func(context.Context) error {
		err := c.Node(0).Meta().ChangeCatalog(ctx, func(*catalog.Catalog) error {
			c.SetFaults(0, fault.Plan{Isolate: true})
			isCut = true
			return nil
		})
		if !isCut {
			return err
		}
		if !sqlstate.Is(err, sqlstate.OutcomeUnknown) || asked != 1 {
			t.Errorf("it gave %v, after %d looks at its client", err, asked)
		}
		return nil
	})
}
