package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// silenceFactor times ErrorLimit is how long a client waits for any reply.
const silenceFactor = 5

// snapshotLife is how long a snapshot is promised to last.
const snapshotLife = 30 * time.Second

// session is a connection on which every reply is held to what errors promise.
type session struct {
	node *node
	conn *pgconn.PgConn
}

func (n *node) withSession(ctx context.Context, use func(session) error) error {
	return n.withSessionOf(ctx, n.arena.clients, use)
}

func (n *node) withSessionOf(ctx context.Context, clients *client.Cluster, use func(session) error) error {
	ctx, cancel := context.WithTimeout(ctx, silenceFactor*n.arena.ErrorLimit)
	defer cancel()
	return clients.With(ctx, n.index, func(conn *pgconn.PgConn) error { return use(session{n, conn}) })
}

// run sends a statement. It may fail as documented, or with one of the expected SQLSTATEs.
func (s session) run(ctx context.Context, sql string, expected ...string) (result client.Result, err error) {
	err = s.judge(ctx, sql, func(ctx context.Context) error {
		result, err = client.Run(ctx, s.conn, sql)
		return err
	}, expected...)
	return result, err
}

// judge holds a request on the session to the promised times and errors.
func (s session) judge(ctx context.Context, what string, request func(context.Context) error, expected ...string) error {
	err := s.node.timed(ctx, what, request)
	s.node.expectDocumented(err, what, expected...)
	return err
}

func (n *node) expectDocumented(err error, what string, expected ...string) {
	if !client.Temporary(err) && !slices.Contains(expected, client.Code(err)) {
		n.arena.violated("%v gave an undocumented error: %v, for: %s", n, err, what)
	}
}

// judgeSnapshot checks that a snapshot has not ended early.
func (s session) judgeSnapshot(began time.Time, err error) {
	if age := time.Since(began); client.Code(err) == pgerrcode.SnapshotTooOld && age < snapshotLife && !s.node.arena.reboots.leaderAndAnotherAround(began) {
		s.node.arena.violated("%v lost a snapshot after only %v, which is a known issue only if a range's leader and another voter have rebooted: %v", s.node, age, err)
	}
}

func (s session) copy(ctx context.Context, table, csv string) error {
	_, err := s.conn.CopyFrom(ctx, strings.NewReader(csv), "COPY "+table+" FROM STDIN (FORMAT csv)")
	return err
}

// list returns a long result: at once, or through a cursor with pauses in which ranges can change.
func (s session) list(ctx context.Context, sql string) ([][]string, error) {
	if rand.IntN(2) == 0 {
		result, err := s.run(ctx, sql)
		return result.Rows, err
	}
	const rowsPerFetch = 4000
	began := time.Now()
	if _, err := s.run(ctx, "BEGIN; DECLARE listing CURSOR FOR "+sql); err != nil {
		return nil, err
	}
	var rows [][]string
	for {
		result, err := s.run(ctx, fmt.Sprintf("FETCH %d FROM listing -- %s", rowsPerFetch, sql), pgerrcode.SnapshotTooOld)
		if err != nil {
			s.judgeSnapshot(began, err)
			return nil, err
		}
		rows = append(rows, result.Rows...)
		if len(result.Rows) < rowsPerFetch {
			_, err = s.run(ctx, "COMMIT")
			return rows, err
		}
		// Some pauses outlast a request's deadline, to which they must not count.
		runner.Sleep(ctx, rand.N([]time.Duration{300, 300, 300, 2000}[rand.IntN(4)]*time.Millisecond))
	}
}

// query is one statement in a session of its own.
func (n *node) query(ctx context.Context, sql string, expected ...string) (result client.Result, err error) {
	err = n.withSession(ctx, func(s session) error {
		result, err = s.run(ctx, sql, expected...)
		return err
	})
	return result, err
}

// post sends line protocol.
func (n *node) post(ctx context.Context, body string) error {
	return n.postWith(ctx, n.arena.clients, body)
}

// postWith returns a missing table as a statement's error, since that 503 is an answer and must not pass for an outage.
func (n *node) postWith(ctx context.Context, clients *client.Cluster, body string) error {
	return n.postAs(ctx, clients, body, http.Header{})
}

// refill is post for readings whose times may just have been deleted. Only a deadline says that this is meant, and it never passes.
func (n *node) refill(ctx context.Context, body string) error {
	return n.postAs(ctx, n.arena.clients, body, http.Header{"X-Shoal-Deadline": {fmt.Sprint(math.MaxInt64)}})
}

func (n *node) postAs(ctx context.Context, clients *client.Cluster, body string, header http.Header) error {
	return n.timed(ctx, "a post of readings", func(ctx context.Context) error {
		err := clients.PostWith(ctx, n.index, []byte(body), header)
		reply, ok := errors.AsType[*client.StatusError](err)
		if !ok || reply.Status != http.StatusServiceUnavailable {
			return err
		}
		if reply.RetryAfter == "" {
			n.arena.violated("%v answered 503 without Retry-After", n)
		}
		if !strings.Contains(reply.Body, noTableNamed) {
			return err
		}
		if !waitsForItsTable(body, reply.Body) {
			n.arena.violated("%v answered %s to: %.200s", n, reply.Body, body)
		}
		return &pgconn.PgError{Code: pgerrcode.UndefinedTable, Message: reply.Error()}
	})
}

const noTableNamed = "no table is named "

// waitsForItsTable reports whether a reply names a post's table as missing, defers all its lines and has saved nothing.
func waitsForItsTable(post, reply string) bool {
	var outcome struct {
		Saved, Rejected, Deferred int
		Cause                     string `json:"deferred_for"`
	}
	table, _, _ := strings.Cut(post, ",")
	return json.Unmarshal([]byte(reply), &outcome) == nil && outcome.Saved+outcome.Rejected == 0 &&
		outcome.Deferred == len(slices.Collect(strings.Lines(post))) && strings.HasPrefix(outcome.Cause, noTableNamed+strconv.Quote(table))
}

func status(err error) int {
	if reply, ok := errors.AsType[*client.StatusError](err); ok {
		return reply.Status
	}
	return 0
}

// errNoReply tells a request's own time limit from the end of its caller, which can come at any moment.
var errNoReply = errors.New("no reply")

// timed checks that a node which was not paused meanwhile replied at all, and
// that it told of a missing majority in time, and only if one could be missing.
func (n *node) timed(ctx context.Context, what string, request func(context.Context) error) error {
	a := n.arena
	limited, cancel := context.WithTimeoutCause(ctx, silenceFactor*a.ErrorLimit, errNoReply)
	defer cancel()
	paused, troubled, flooded, sent := n.Paused.Mark(), n.troubled.Mark(), a.flooded.Mark(), time.Now()
	err := request(limited)
	if err == nil || ctx.Err() != nil {
		return err
	}
	a.Count(client.Class(err))
	took := time.Since(sent)
	// A request that runs out of time can end with any of these, so all are held to the same limits.
	refused := slices.Contains([]string{pgerrcode.SystemError, pgerrcode.InsufficientResources}, client.Code(err)) || status(err) == http.StatusServiceUnavailable
	inDoubt := client.Code(err) == pgerrcode.StatementCompletionUnknown
	switch {
	case n.Paused.Since(paused):
	case errors.Is(context.Cause(limited), errNoReply):
		a.violated("%v gave no reply within %v to: %s", n, took, what)
	case a.flooded.Since(flooded):
	case (refused || inDoubt) && took > a.ErrorLimit:
		a.violated("%v took %v to refuse (%v): %s", n, took.Round(time.Microsecond), err, what)
	case refused && a.majorityKept.Load() && !n.troubled.Since(troubled):
		a.violated("every range has its majority, yet after %v %v refused (%v): %s", took, n, err, what)
	}
	return err
}

// outcomeOf says what the reply to a statement that commits promises.
func outcomeOf(err error) record.Outcome {
	refusals := []string{pgerrcode.SystemError, pgerrcode.SerializationFailure, pgerrcode.InsufficientResources, pgerrcode.UniqueViolation}
	switch {
	case err == nil:
		return record.Done
	case errors.Is(err, client.ErrNotSent) || slices.Contains(refusals, client.Code(err)):
		return record.Refused
	}
	return record.Unknown
}
