// Package mixtest makes up histories and nodes, with which tests show that a judge can fail.
package mixtest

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

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// A StandIn is one node whose replies a test dictates. It stores nothing.
type StandIn struct {
	*traffic.Run
	t *testing.T

	mu       sync.Mutex
	replies  map[string][]string
	statuses []int
}

// On queues replies for the statements that contain a text, and the last stays. A reply is rows, or "!", a SQLSTATE and perhaps a message.
// Other statements succeed with no rows.
func (s *StandIn) On(text string, replies ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replies[text] = replies
}

// OnPost queues the statuses of HTTP replies, and the last stays.
func (s *StandIn) OnPost(statuses ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.statuses = statuses
}

func shift[T any](queue []T) (T, []T) { return queue[0], queue[min(1, len(queue)-1):] }

// NewStandIn returns a run of one stand-in, which ends with the test.
func NewStandIn(t *testing.T) *StandIn {
	s := &StandIn{t: t, replies: map[string][]string{}, statuses: []int{http.StatusNoContent}}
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
	n := &traffic.Node{Machine: &faults.Machine{Node: &runner.Node{ID: 1, SQLURL: url, HTTPURL: web.URL}}, Readers: traffic.NewPool(url, 1), Writers: traffic.NewPool(url, 1), Others: traffic.NewPool(url, 1)}
	s.Run = &traffic.Run{Cluster: &traffic.Cluster{Cluster: &runner.Cluster{}, Nodes: []*traffic.Node{n}}, Began: time.Now(), HTTP: &http.Transport{}}
	t.Cleanup(func() { n.HangUp(); web.Close(); listener.Close() })
	return s
}

func (s *StandIn) serve(conn net.Conn) {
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

func (s *StandIn) reply(wire *pgproto3.Backend, sql string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := ""
	for text, queue := range s.replies {
		if strings.Contains(sql, text) {
			reply, s.replies[text] = shift(queue)
		}
	}
	if state, fails := strings.CutPrefix(reply, "!"); fails {
		state, message, _ := strings.Cut(state, " ")
		wire.Send(&pgproto3.ErrorResponse{Severity: "ERROR", Code: state, Message: message})
		return
	}
	var rows [][]string
	if reply != "" {
		rows = Table("", reply)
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

// Steps has one of a load's kinds of client take some steps.
func (s *StandIn) Steps(w *traffic.Work, client, count int) {
	stepper := &traffic.Writer{Run: s.Run, Rand: s.Rand(0), Home: 0}
	for range count {
		w.Clients[client].Step(s.t.Context(), stepper)
	}
}

// Audited has a load audit the stand-in.
func (s *StandIn) Audited(w *traffic.Work) {
	if err := w.Audit(s.t.Context(), s.Nodes[0]); err != nil {
		s.t.Error(err)
	}
}

// Finished has a load make its last checks.
func (s *StandIn) Finished(w *traffic.Work) {
	if err := w.Finish(s.t.Context()); err != nil {
		s.t.Error(err)
	}
}

// NodeAt returns a node that has only an HTTP address.
func NodeAt(httpURL string) *traffic.Node {
	return &traffic.Node{Machine: &faults.Machine{Node: &runner.Node{HTTPURL: httpURL}}}
}
