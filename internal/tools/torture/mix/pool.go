package mix

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const sqlTimeout = 5 * time.Second

// A pool bounds the connections to one node. Its slots connect when first used.
type pool struct {
	url   string
	slots chan *slot
}

type slot struct {
	conn   *pgconn.PgConn
	simple bool              // paste values into the text, as Grafana does, instead of binding them
	names  map[string]string // of the connection's prepared statements, by text
}

func (s *slot) connect(ctx context.Context, url string) (err error) {
	if s.conn == nil || s.conn.IsClosed() {
		s.conn, err = pgconn.Connect(ctx, url)
		s.names = map[string]string{}
	}
	return err
}

type result struct {
	rows     [][]string // as text, which assumes nothing about the columns' types
	affected int64
	sent     time.Time // zero if no slot came free
	asked    time.Time // after connecting; zero if the statement never left
}

func newPool(url string, size int) *pool {
	p := &pool{url, make(chan *slot, size)}
	for i := range size {
		p.slots <- &slot{simple: i%2 == 0}
	}
	return p
}

// reset closes the idle connections.
func (p *pool) reset() {
	for range cap(p.slots) {
		select {
		case s := <-p.slots:
			if s.conn != nil {
				_ = s.conn.Close(context.Background())
			}
			p.slots <- s
		default:
		}
	}
}

// with lends a slot.
func (p *pool) with(use func(*slot) error) error {
	select {
	case s := <-p.slots:
		defer func() { p.slots <- s }()
		return use(s)
	case <-time.After(sqlTimeout):
		return context.DeadlineExceeded
	}
}

func (p *pool) exec(ctx context.Context, sql string, args ...any) (res result, err error) {
	err = p.with(func(s *slot) (err error) { res, err = s.exec(ctx, p.url, sql, args...); return err })
	return res, err
}

// exec runs one statement. Its arguments are integers, and strings that need no escaping.
func (s *slot) exec(ctx context.Context, url, sql string, args ...any) (res result, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
	defer cancel()
	res.sent = time.Now()
	if err = s.connect(ctx, url); err != nil {
		return res, err
	}
	res.asked = time.Now()
	pasted, params := sql, make([][]byte, len(args))
	for i, arg := range args {
		params[i] = fmt.Append(nil, arg)
		pasted = strings.ReplaceAll(pasted, fmt.Sprint("$", i+1), strings.ReplaceAll(fmt.Sprintf("%#v", arg), `"`, "'"))
	}
	reply := &pgconn.Result{}
	if !s.simple {
		reply = s.conn.ExecParams(ctx, sql, params, nil, nil, nil).Read()
	} else if all, err := s.conn.Exec(ctx, pasted).ReadAll(); err != nil {
		return res, err
	} else if len(all) == 1 {
		reply = all[0]
	}
	res.rows = texts(reply)
	if res.affected = reply.CommandTag.RowsAffected(); reply.Err != nil {
		return res, fmt.Errorf("extended protocol: %w", reply.Err)
	}
	return res, nil
}

// code names an error: its SQLSTATE if the server gave one.
func code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	} else if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	} else if err != nil {
		return "other"
	}
	return ""
}
