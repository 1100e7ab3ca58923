package traffic

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/record"
)

// Stamp spells a time as a literal.
func Stamp(t time.Time) string { return t.UTC().Format("'2006-01-02 15:04:05.000000+00'") }

// Requests other than one plain statement.

// HangTime is how long a patient client waits. No documented wait is longer than 32 s.
const HangTime = 45 * time.Second

type patientKey struct{}

// Patient makes requests wait for hangTime, and not for SQLTimeout.
func Patient(ctx context.Context) context.Context { return context.WithValue(ctx, patientKey{}, true) }

func timeLimit(ctx context.Context) time.Duration {
	if ctx.Value(patientKey{}) != nil {
		return HangTime
	}
	return SQLTimeout
}

// Named puts the fleet's name for each @.
func (r *Run) Named(sql string) string { return strings.ReplaceAll(sql, "@", string(r.Fleet)+"_") }

// Exchange lends a connection for one request of any kind, and judges the reply.
func (r *Run) Exchange(ctx context.Context, what string, n *Node, talk func(context.Context, *Slot) error) (res Result, err error) {
	err = n.Others.with(func(s *Slot) error {
		ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
		defer cancel()
		pauses := n.Paused.Mark()
		err := s.connect(ctx, n.SQLURL)
		if err == nil {
			res.Asked = time.Now()
			err = talk(ctx, s)
		}
		r.JudgeReply(what, n, pauses, res.Asked, history.Code(err), err)
		if s.Conn != nil && !s.Conn.IsClosed() && s.Conn.TxStatus() != 'I' {
			_ = s.Conn.Close(ctx)
		}
		return err
	})
	return res, err
}

// Texts returns the rows of a reply.
func Texts(reply *pgconn.Result) (rows [][]string) {
	for _, raw := range reply.Rows {
		row := make([]string, len(raw))
		for i := range raw {
			row[i] = string(raw[i])
		}
		rows = append(rows, row)
	}
	return rows
}

// Message sends statements as one simple message, or one after another before a single Sync.
func (r *Run) Message(ctx context.Context, what string, n *Node, pipelined bool, statements ...string) (res Result, replies []*pgconn.Result, err error) {
	res, err = r.Exchange(ctx, what, n, func(ctx context.Context, s *Slot) (err error) {
		if !pipelined {
			replies, err = s.Conn.Exec(ctx, r.Named(strings.Join(statements, "; "))).ReadAll()
			return err
		}
		var batch pgconn.Batch
		for _, sql := range statements {
			batch.ExecParams(r.Named(sql), nil, nil, nil, nil)
		}
		replies, err = s.Conn.ExecBatch(ctx, &batch).ReadAll()
		return err
	})
	return res, replies, err
}

// Prepared runs a statement that each connection prepares only once.
func (r *Run) Prepared(ctx context.Context, what string, n *Node, sql string) (rows [][]string, err error) {
	_, err = r.Exchange(ctx, what, n, func(ctx context.Context, s *Slot) error {
		if s.names[sql] == "" {
			name := fmt.Sprint("p", len(s.names))
			if _, err := s.Conn.Prepare(ctx, name, r.Named(sql), nil); err != nil {
				return err
			}
			s.names[sql] = name
		}
		reply := s.Conn.ExecPrepared(ctx, s.names[sql], nil, nil, nil).Read()
		rows = Texts(reply)
		return reply.Err
	})
	return rows, err
}

// A Reading is one to be sent, with its value as text.
type Reading struct {
	Plant, Line, Device, Sensor string
	At                          time.Time
	Value                       string
}

// The ways to send readings.
const (
	ByPost = iota
	ByInsert
	ByCopy
	ByBackfill
	// ByRefill is a post with a deadline that never passes, which lets it fill times that have just been deleted.
	ByRefill
)

// Store sends readings to the table @table or to its text companion. A reply that rejects some has the outcome saved.
func (r *Run) Store(ctx context.Context, what string, n *Node, way int, table string, text bool, readings []Reading) (known record.Outcome, rejected bool, err error) {
	var body strings.Builder
	target, quote := "@"+table, ""
	if text {
		target, quote = "text_@"+table, `"`
	}
	for _, x := range readings {
		switch way {
		case ByPost, ByRefill:
			fmt.Fprintf(&body, "%s_%s,plant=%s,line=%s,device=%s %s=%s%s%[7]s %[9]d000\n",
				r.Fleet, table, x.Plant, x.Line, strings.ReplaceAll(x.Device, " ", `\ `), x.Sensor, quote, x.Value, x.At.UnixMicro())
		case ByInsert:
			fmt.Fprintf(&body, ",('%s', '%s', '%s', '%s', %s, '%s')", x.Plant, x.Line, x.Device, x.Sensor, Stamp(x.At), x.Value)
		default:
			fmt.Fprintf(&body, "%s,%s,%s,%s,%s,%s\n", x.Plant, x.Line, x.Device, x.Sensor, strings.Trim(Stamp(x.At), "'"), x.Value)
		}
	}
	var res Result
	switch way {
	case ByPost, ByRefill:
		ctx, cancel := context.WithTimeout(ctx, timeLimit(ctx))
		defer cancel()
		var status int
		if way == ByRefill {
			status, _, err = r.SendBy(ctx, what, n, math.MaxInt64, body.String())
		} else {
			status, _, err = r.Send(ctx, what, n, body.String())
		}
		if err != nil && status != http.StatusBadRequest {
			return record.Unknown, false, err
		}
		return record.Done, err != nil, err
	case ByInsert:
		res, err = r.SQL(ctx, what, n, "INSERT INTO %s VALUES %s", target, body.String()[1:])
	default:
		sql := fmt.Sprintf("COPY %s FROM STDIN (FORMAT csv%s)", target, map[int]string{ByBackfill: ", BACKFILL"}[way])
		res, err = r.Exchange(ctx, what, n, func(ctx context.Context, s *Slot) error {
			_, err := s.Conn.CopyFrom(ctx, strings.NewReader(body.String()), r.Named(sql))
			return err
		})
	}
	if history.Code(err) == "23000" {
		return record.Done, true, err
	}
	return OutcomeOf(res, err), false, err
}

// SizeOf names a request of readings by the waits that writing.md and routing.md allow it.
func SizeOf(what string, way int, readings []Reading) string {
	switch count := len(readings); {
	case count > 10000:
		return history.Long + what
	case way == ByBackfill || count > 2000 || count > 16 && time.Since(readings[count-1].At) > 13*time.Second:
		return history.Backlog + what
	}
	return what
}
