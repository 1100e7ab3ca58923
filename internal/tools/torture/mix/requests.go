package mix

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"shoal/internal/tools/torture/record"

	"github.com/jackc/pgx/v5/pgconn"
)

// Requests other than one plain statement.

// hangTime is how long a patient client waits. No documented wait is longer than 32 s.
const hangTime = 45 * time.Second

type patientKey struct{}

// patient makes requests wait for hangTime, and not for sqlTimeout.
func patient(ctx context.Context) context.Context { return context.WithValue(ctx, patientKey{}, true) }

func timeLimit(ctx context.Context) time.Duration {
	if ctx.Value(patientKey{}) != nil {
		return hangTime
	}
	return sqlTimeout
}

func (r *run) named(sql string) string { return strings.ReplaceAll(sql, "@", string(r.fleet)+"_") }

// exchange lends a connection for one request of any kind, and judges the reply.
func (r *run) exchange(ctx context.Context, what string, n *node, talk func(context.Context, *slot) error) (res result, err error) {
	err = n.others.with(func(s *slot) error {
		ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
		defer cancel()
		pauses := n.Paused.Mark()
		err := s.connect(ctx, n.SQLURL)
		if err == nil {
			res.asked = time.Now()
			err = talk(ctx, s)
		}
		r.judgeReply(what, n, pauses, res.asked, code(err), err)
		if s.conn != nil && !s.conn.IsClosed() && s.conn.TxStatus() != 'I' {
			_ = s.conn.Close(ctx)
		}
		return err
	})
	return res, err
}

func texts(reply *pgconn.Result) (rows [][]string) {
	for _, raw := range reply.Rows {
		row := make([]string, len(raw))
		for i := range raw {
			row[i] = string(raw[i])
		}
		rows = append(rows, row)
	}
	return rows
}

// message sends statements as one simple message, or one after another before a single Sync.
func (r *run) message(ctx context.Context, what string, n *node, pipelined bool, statements ...string) (res result, replies []*pgconn.Result, err error) {
	res, err = r.exchange(ctx, what, n, func(ctx context.Context, s *slot) (err error) {
		if !pipelined {
			replies, err = s.conn.Exec(ctx, r.named(strings.Join(statements, "; "))).ReadAll()
			return err
		}
		var batch pgconn.Batch
		for _, sql := range statements {
			batch.ExecParams(r.named(sql), nil, nil, nil, nil)
		}
		replies, err = s.conn.ExecBatch(ctx, &batch).ReadAll()
		return err
	})
	return res, replies, err
}

// prepared runs a statement that each connection prepares only once.
func (r *run) prepared(ctx context.Context, what string, n *node, sql string) (rows [][]string, err error) {
	_, err = r.exchange(ctx, what, n, func(ctx context.Context, s *slot) error {
		if s.names[sql] == "" {
			name := fmt.Sprint("p", len(s.names))
			if _, err := s.conn.Prepare(ctx, name, r.named(sql), nil); err != nil {
				return err
			}
			s.names[sql] = name
		}
		reply := s.conn.ExecPrepared(ctx, s.names[sql], nil, nil, nil).Read()
		rows = texts(reply)
		return reply.Err
	})
	return rows, err
}

// A reading is one to be sent, with its value as text.
type reading struct {
	plant, line, device, sensor string
	at                          time.Time
	value                       string
}

// The ways to send readings.
const (
	byPost = iota
	byInsert
	byCopy
	byBackfill
)

// store sends readings to the table @table or to its text companion. A reply that rejects some has the outcome saved.
func (r *run) store(ctx context.Context, what string, n *node, way int, table string, text bool, readings []reading) (known record.Outcome, rejected bool, err error) {
	var body strings.Builder
	target, quote := "@"+table, ""
	if text {
		target, quote = "text_@"+table, `"`
	}
	for _, x := range readings {
		switch way {
		case byPost:
			fmt.Fprintf(&body, "%s_%s,plant=%s,line=%s,device=%s %s=%s%s%[7]s %[9]d000\n",
				r.fleet, table, x.plant, x.line, strings.ReplaceAll(x.device, " ", `\ `), x.sensor, quote, x.value, x.at.UnixMicro())
		case byInsert:
			fmt.Fprintf(&body, ",('%s', '%s', '%s', '%s', %s, '%s')", x.plant, x.line, x.device, x.sensor, stamp(x.at), x.value)
		default:
			fmt.Fprintf(&body, "%s,%s,%s,%s,%s,%s\n", x.plant, x.line, x.device, x.sensor, strings.Trim(stamp(x.at), "'"), x.value)
		}
	}
	var res result
	switch way {
	case byPost:
		ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
		defer cancel()
		status, _, err := r.send(ctx, what, n, body.String())
		if err != nil && status != http.StatusBadRequest {
			return record.Unknown, false, err
		}
		return record.Done, err != nil, err
	case byInsert:
		res, err = r.sql(ctx, what, n, "INSERT INTO %s VALUES %s", target, body.String()[1:])
	default:
		sql := fmt.Sprintf("COPY %s FROM STDIN (FORMAT csv%s)", target, map[int]string{byBackfill: ", BACKFILL"}[way])
		res, err = r.exchange(ctx, what, n, func(ctx context.Context, s *slot) error {
			_, err := s.conn.CopyFrom(ctx, strings.NewReader(body.String()), r.named(sql))
			return err
		})
	}
	if code(err) == "23000" {
		return record.Done, true, err
	}
	return outcomeOf(res, err), false, err
}

// sizeOf names a request of readings by the waits that writing.md and routing.md allow it.
func sizeOf(what string, way int, readings []reading) string {
	switch count := len(readings); {
	case count > 10000:
		return long + what
	case way == byBackfill || count > 2000 || count > 16 && time.Since(readings[count-1].at) > 13*time.Second:
		return backlog + what
	}
	return what
}

// oddNames are endings that put a device just beside another in key order.
var oddNames = []string{" ", "!", ".", "/", "/x", "0", "~", "é", "\U0010ffff", strings.Repeat("x", 1000)}

func (f fleet) odd(i int) (plant, line, device string) {
	plant, line, device = f.key(i * 7 % devices)
	return plant, line, device + oddNames[i%len(oddNames)]
}

const oddDevices = 30
