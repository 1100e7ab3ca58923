package traffic

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// SQLTimeout is how long a client waits for a reply, unless it is Patient.
const SQLTimeout = 5 * time.Second

// A pool bounds the connections to one node. Its slots connect when first used.
type pool struct {
	url   string
	slots chan *Slot
}

// Slot is one connection, which opens when it is first used.
type Slot struct {
	Conn   *pgconn.PgConn
	Simple bool              // paste values into the text, as Grafana does, instead of binding them
	names  map[string]string // of the connection's prepared statements, by text
}

func (s *Slot) connect(ctx context.Context, url string) (err error) {
	if s.Conn == nil || s.Conn.IsClosed() {
		s.Conn, err = pgconn.Connect(ctx, url)
		s.names = map[string]string{}
	}
	return err
}

// Result is what a statement returned.
type Result struct {
	Rows     [][]string // as text, which assumes nothing about the columns' types
	Affected int64
	Sent     time.Time // zero if no slot came free
	Asked    time.Time // after connecting; zero if the statement never left
}

// NewPool returns a pool in which every other slot uses the simple protocol.
func NewPool(url string, size int) *pool {
	p := &pool{url, make(chan *Slot, size)}
	for i := range size {
		p.slots <- &Slot{Simple: i%2 == 0}
	}
	return p
}

// Reset closes the idle connections.
func (p *pool) Reset() {
	for range cap(p.slots) {
		select {
		case s := <-p.slots:
			if s.Conn != nil {
				_ = s.Conn.Close(context.Background())
			}
			p.slots <- s
		default:
		}
	}
}

// with lends a slot.
func (p *pool) with(use func(*Slot) error) error {
	select {
	case s := <-p.slots:
		defer func() { p.slots <- s }()
		return use(s)
	case <-time.After(SQLTimeout):
		return context.DeadlineExceeded
	}
}

func (p *pool) Exec(ctx context.Context, sql string, args ...any) (res Result, err error) {
	err = p.with(func(s *Slot) (err error) { res, err = s.Exec(ctx, p.url, sql, args...); return err })
	return res, err
}

// Exec runs one statement. Its arguments are integers, and strings that need no escaping.
func (s *Slot) Exec(ctx context.Context, url, sql string, args ...any) (res Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
	defer cancel()
	res.Sent = time.Now()
	if err = s.connect(ctx, url); err != nil {
		return res, err
	}
	res.Asked = time.Now()
	pasted, params := sql, make([][]byte, len(args))
	for i, arg := range args {
		params[i] = fmt.Append(nil, arg)
		pasted = strings.ReplaceAll(pasted, fmt.Sprint("$", i+1), strings.ReplaceAll(fmt.Sprintf("%#v", arg), `"`, "'"))
	}
	reply := &pgconn.Result{}
	if !s.Simple {
		reply = s.Conn.ExecParams(ctx, sql, params, nil, nil, nil).Read()
	} else if all, err := s.Conn.Exec(ctx, pasted).ReadAll(); err != nil {
		return res, err
	} else if len(all) == 1 {
		reply = all[0]
	}
	res.Rows = Texts(reply)
	if res.Affected = reply.CommandTag.RowsAffected(); reply.Err != nil {
		return res, fmt.Errorf("extended protocol: %w", reply.Err)
	}
	return res, nil
}
