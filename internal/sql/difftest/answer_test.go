package difftest

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"
)

// query is one message to the server.
type query struct {
	// origin says where to find it, such as joins.sql:12.
	origin string
	text   string
	// reference is what PostgreSQL is asked instead, if it cannot run text.
	reference string
	// arguments, joined by "|", are for the parameters of a prepared statement.
	arguments string
	// binary asks over the extended protocol, for results in binary.
	binary bool
	// anyScale ignores the trailing zeros of numerics, because the query may pick
	// any of several equal ones.
	anyScale bool
	// throughView makes a view of the query, and reads that.
	throughView bool
}

// isScript reports whether q has several statements, and so may change its session.
func (q query) isScript() bool { return strings.Contains(q.text, "; ") }

// isOrdered reports whether q has an ORDER BY outside of all parentheses. Such a
// query must leave no ties.
func (q query) isOrdered() bool {
	depth := 0
	for i, c := range q.text {
		switch {
		case c == '(':
			depth++
		case c == ')':
			depth--
		case depth == 0 && strings.HasPrefix(q.text[i:], "ORDER BY"):
			return true
		}
	}
	return false
}

// key identifies q among the recorded answers.
func (q query) key() string { return digest(fmt.Sprint(q.text, q.reference, q.arguments, q.binary)) }

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:6])
}

// answer is what a server said, with all that may rightly differ taken out.
type answer struct {
	// lines holds each result's columns, rows and tag, and then any error's code.
	lines []string
	// message is the error's text, which is not compared.
	message string
}

func (a answer) digest() string { return digest(strings.Join(a.lines, "\n")) }

func (a answer) timedOut() bool { return slices.Contains(a.lines, "ERROR "+pgerrcode.QueryCanceled) }

// ask returns an error only if the connection failed.
func ask(ctx context.Context, conn *pgconn.PgConn, q query) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	text := q.text
	if q.throughView {
		err, text = conn.Exec(ctx, "BEGIN; CREATE VIEW asked AS "+q.text).Close(), "TABLE asked"
	}
	if q.binary || q.arguments != "" {
		err = a.prepareAndRead(ctx, conn, q)
	} else if err == nil {
		results := conn.Exec(ctx, text)
		for results.NextResult() {
			_ = a.read(q, results.ResultReader()) // results keeps the error
		}
		err = results.Close()
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		a.lines, a.message, err = append(a.lines, "ERROR "+refusal.Code), refusal.Message, nil
	}
	if err == nil && (q.isScript() || q.throughView) {
		err = conn.Exec(ctx, "ROLLBACK; SET TIME ZONE 'UTC'").Close()
	}
	return a, err
}

func (a *answer) prepareAndRead(ctx context.Context, conn *pgconn.PgConn, q query) error {
	var arguments [][]byte
	for _, argument := range strings.FieldsFunc(q.arguments, func(r rune) bool { return r == '|' }) {
		arguments = append(arguments, []byte(argument))
		if argument == "NULL" {
			arguments[len(arguments)-1] = nil
		}
	}
	if arguments != nil {
		description, err := conn.Prepare(ctx, "", q.text, nil)
		if err != nil {
			return err
		}
		a.lines = append(a.lines, fmt.Sprint("parameters ", description.ParamOIDs))
	}
	var formats []int16
	if q.binary {
		formats = []int16{pgtype.BinaryFormatCode}
	}
	return a.read(q, conn.ExecParams(ctx, q.text, arguments, nil, nil, formats))
}

func (a *answer) read(q query, result *pgconn.ResultReader) error {
	var header, rows []string
	for _, field := range result.FieldDescriptions() {
		header = append(header, fmt.Sprintf("%s:%d", field.Name, field.DataTypeOID))
	}
	for result.NextRow() {
		cells := make([]string, len(header))
		for i, value := range result.Values() {
			cells[i] = q.normalize(result.FieldDescriptions()[i].DataTypeOID, value)
		}
		rows = append(rows, strings.Join(cells, " | "))
	}
	tag, err := result.Close()
	if err != nil {
		return err
	}
	if !q.isOrdered() {
		slices.Sort(rows)
	}
	a.lines = slices.Concat(a.lines, []string{strings.Join(header, " | ")}, rows, []string{tag.String()})
	return nil
}

func (q query) normalize(oid uint32, value []byte) string {
	switch {
	case value == nil:
		return "<null>"
	case oid == pgtype.Float8OID && q.binary:
		return approximate(math.Float64frombits(binary.BigEndian.Uint64(value)))
	case oid == pgtype.NumericOID && q.binary && value[4] > 0xc0:
		// PostgreSQL leaves stray bits in the scale of an infinity.
		return fmt.Sprintf("%q", value[:6])
	case q.binary:
		return fmt.Sprintf("%q", value)
	case oid == pgtype.Float8OID:
		if f, err := strconv.ParseFloat(string(value), 64); err == nil {
			return approximate(f)
		}
	case oid == pgtype.NumericOID && q.anyScale && slices.Contains(value, '.'):
		return strings.TrimSuffix(strings.TrimRight(string(value), "0"), ".")
	}
	return string(value)
}

// approximate keeps about nine digits, since sums may be taken in any order. A query
// that needs every digit casts to text.
func approximate(f float64) string {
	// Round numbers would lie right on the edges between the results, so the edges
	// are moved by an irrational amount.
	const nudge, negligible = 1 + math.Pi*1e-11, 1e-9
	if math.Abs(f) < negligible {
		return "0"
	}
	return strconv.FormatFloat(f*nudge, 'g', 9, 64)
}

// askAll spreads queries over a few connections. Scripts all take the first, so
// that they cannot lock each other out.
func askAll(t testing.TB, url string, queries []query) []answer {
	t.Helper()
	const connections = 8
	answers := make([]answer, len(queries))
	var group errgroup.Group
	for number := range connections {
		conn := connect(t, url)
		group.Go(func() (err error) {
			for i, q := range queries {
				if mine := q.isScript() && number == 0 || !q.isScript() && i%connections == number; !mine {
					continue
				}
				if answers[i], err = ask(t.Context(), conn, q); err != nil {
					return fmt.Errorf("%s: %w\n%s", q.origin, err, q.text)
				}
			}
			return conn.Close(t.Context())
		})
	}
	must(t, group.Wait())
	// The others may have overloaded a small machine. A query that is refused when it runs alone keeps that as its answer.
	refused, mostRefused := 0, max(5, len(queries)/1000)
	for i, a := range answers {
		if slices.Contains(a.lines, "ERROR "+pgerrcode.InsufficientResources) {
			refused++
			t.Logf("%s is asked alone, after: %s", queries[i].origin, a.message)
			var err error
			answers[i], err = ask(t.Context(), connect(t, url), queries[i])
			must(t, err)
		}
	}
	if refused > mostRefused {
		t.Errorf("%d of %d queries were refused for lack of resources, and at most %d may be", refused, len(queries), mostRefused)
	}
	return answers
}

func connect(t testing.TB, url string) *pgconn.PgConn {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), url)
	must(t, err)
	t.Cleanup(func() { must(t, conn.Close(context.Background())) })
	return conn
}

// difference shows the first lines at which two answers part.
func difference(got, want answer) string {
	const shown = 3
	first := 0
	for first < min(len(got.lines), len(want.lines)) && got.lines[first] == want.lines[first] {
		first++
	}
	excerpt := func(a answer) string {
		return strings.Join(a.lines[first:min(first+shown, len(a.lines))], "\n          ") + " " + a.message
	}
	return fmt.Sprintf("at line %d of %d, not %d\n     got: %s\n    want: %s", first, len(got.lines), len(want.lines), excerpt(got), excerpt(want))
}
