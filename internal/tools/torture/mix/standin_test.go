package mix

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A standIn is one node whose replies a test dictates. It stores nothing.
type standIn struct {
	*run
	t *testing.T

	mu       sync.Mutex
	replies  map[string][]string
	statuses []int
}

// on queues replies for the statements that contain a text, and the last stays. A reply is rows, or "!" and a SQLSTATE.
// Other statements succeed with no rows.
func (s *standIn) on(text string, replies ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replies[text] = replies
}

func (s *standIn) onPost(statuses ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.statuses = statuses
}

func shift[T any](queue []T) (T, []T) { return queue[0], queue[min(1, len(queue)-1):] }

func newStandIn(t *testing.T) *standIn {
	s := &standIn{t: t, replies: map[string][]string{}, statuses: []int{http.StatusNoContent}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.serve(conn)
		}
	}()
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, post *http.Request) {
		_, _ = io.Copy(io.Discard, post.Body) // The sender notices a failure.
		s.mu.Lock()
		defer s.mu.Unlock()
		var status int
		status, s.statuses = shift(s.statuses)
		w.WriteHeader(status)
	}))
	url := fmt.Sprintf("postgres://admin@%s/shoal?sslmode=disable", listener.Addr())
	n := &node{Machine: &faults.Machine{Node: &runner.Node{ID: 1, SQLURL: url, HTTPURL: web.URL}}, readers: newPool(url, 1), writers: newPool(url, 1), others: newPool(url, 1)}
	s.run = &run{cluster: &cluster{Cluster: &runner.Cluster{}, Nodes: []*node{n}}, began: time.Now(), http: &http.Transport{}}
	t.Cleanup(func() { n.hangUp(); web.Close(); listener.Close() })
	return s
}

func (s *standIn) serve(conn net.Conn) {
	defer conn.Close()
	wire := pgproto3.NewBackend(conn, conn)
	if _, err := wire.ReceiveStartupMessage(); err != nil {
		return
	}
	ready := &pgproto3.ReadyForQuery{TxStatus: 'I'}
	wire.Send(&pgproto3.AuthenticationOk{})
	for wire.Send(ready); wire.Flush() == nil; {
		message, err := wire.Receive()
		if err != nil {
			return
		}
		switch message := message.(type) {
		case *pgproto3.Query:
			s.reply(wire, message.String)
			wire.Send(ready)
		case *pgproto3.Parse:
			s.reply(wire, message.Query)
		case *pgproto3.Sync:
			wire.Send(ready)
		}
	}
}

func (s *standIn) reply(wire *pgproto3.Backend, sql string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := ""
	for text, queue := range s.replies {
		if strings.Contains(sql, text) {
			reply, s.replies[text] = shift(queue)
		}
	}
	if state, fails := strings.CutPrefix(reply, "!"); fails {
		wire.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: state})
		return
	}
	var rows [][]string
	if reply != "" {
		rows = table("", reply)
		wire.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, len(rows[0]))})
	}
	for _, row := range rows {
		var values [][]byte
		for _, value := range row {
			values = append(values, []byte(value))
		}
		wire.Send(&pgproto3.DataRow{Values: values})
	}
	wire.Send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, "SELECT ", len(rows))})
}

// steps has one of a load's kinds of client take some steps.
func (s *standIn) steps(w *work, client, count int) {
	stepper := &writer{s.run, s.rng(0), 0}
	for range count {
		w.clients[client].step(s.t.Context(), stepper)
	}
}

func (s *standIn) audited(w *work) {
	if err := w.audit(s.t.Context(), s.Nodes[0]); err != nil {
		s.t.Error(err)
	}
}

func (s *standIn) finished(w *work) {
	if err := w.finish(s.t.Context()); err != nil {
		s.t.Error(err)
	}
}

func nodeAt(httpURL string) *node {
	return &node{Machine: &faults.Machine{Node: &runner.Node{HTTPURL: httpURL}}}
}
