package torture

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
)

// marksList names a device's row of marks. The row's trail holds the ids of the
// writes that changed it, n their number and total their sum. No change is
// idempotent, so one that is applied twice shows.
const marksList = "marks"

// Each lap has one more such row in a small table, which is kept apart from the
// devices. smallKey gives, as SQL values, the parts of its list's name.
const (
	smallList = "/small/table/of/marks"
	smallKey  = "'small', 'table', 'of', 'marks'"
)

// appendID is the SET clause that appends the id given to it.
const appendID = "n = n + 1, total = total + %[1]d, trail = trail || ' %[1]d'"

func (l *lap) insertMarks(ctx context.Context) error {
	var rows []string
	for d := range device(devices) {
		rows = append(rows, fmt.Sprintf("(%s, %d, %d, 0, 0, '')", d.key(), l.number, d))
	}
	if _, err := l.insist(ctx, fmt.Sprintf("INSERT INTO torture_small VALUES (%d, 0, 0, '') ON CONFLICT DO NOTHING", l.number)); err != nil {
		return err
	}
	return eventually(ctx, "insert the lap's rows", func() error {
		_, err := l.anyNode().query(ctx, "INSERT INTO torture_marks VALUES "+strings.Join(rows, ", "), pgerrcode.UniqueViolation)
		if client.Code(err) == pgerrcode.UniqueViolation {
			return nil // An earlier attempt succeeded unseen.
		}
		return err
	})
}

// markWrite is one change to the marks of a few devices.
type markWrite struct {
	*lap
	id      int64
	targets []device
}

// writeMarks makes one change, once. Writers contend for the same rows.
func (l *lap) writeMarks(ctx context.Context) {
	w := markWrite{lap: l, id: l.lastID.Add(1)}
	operation := record.Operation{ID: w.id, Sent: l.now(), Outcome: record.Refused}
	for _, d := range rand.Perm(devices)[:1+rand.IntN(3)] {
		w.targets, operation.Appends = append(w.targets, device(d)), append(operation.Appends, device(d).list(marksList))
	}
	n, how := l.anyNode(), ""
	err := n.withSession(ctx, func(s session) (err error) {
		switch draw := rand.IntN(10); {
		case draw < 4:
			how, err = "one statement", w.update(ctx, s, w.targets...)
			operation.Outcome = outcomeOf(err)
		case draw < 8:
			how, err = "a transaction", w.begin(ctx, s)
			if err == nil && draw == 4 {
				operation.Appends = append(operation.Appends, smallList)
				_, err = s.run(ctx, fmt.Sprintf("UPDATE torture_small SET "+appendID+" WHERE lap = %d", w.id, w.number))
			}
			if err == nil {
				_, err = s.run(ctx, "COMMIT")
				operation.Outcome = outcomeOf(err)
			}
		case draw < 9:
			how, err = "a rollback", w.begin(ctx, s)
			if err == nil {
				_, err = s.run(ctx, "ROLLBACK")
			}
		default:
			how, err = "an insert with a duplicate key", w.insertDuplicate(ctx, s)
		}
		return err
	})
	operation.Note = fmt.Sprintf("%s on %v: %v", how, n, err)
	l.note(operation)
}

func (w markWrite) update(ctx context.Context, s session, targets ...device) error {
	where := targets[0].where()
	if len(targets) > 1 {
		where = fmt.Sprintf("%s AND slot IN (%s)", allDevices, strings.ReplaceAll(strings.Trim(fmt.Sprint(targets), "[]"), " ", ", "))
	}
	sql := fmt.Sprintf("UPDATE torture_marks SET "+appendID+" WHERE %s AND lap = %d", w.id, where, w.number)
	result, err := s.run(ctx, sql)
	if err == nil && result.Affected != int64(len(targets)) {
		w.violated("%v changed %d rows instead of %d: %s", s.node, result.Affected, len(targets), sql)
	}
	return err
}

// begin makes the changes in a transaction that it leaves open. Each statement
// must see the transaction's own writes, and the same now().
func (w markWrite) begin(ctx context.Context, s session) error {
	if _, err := s.run(ctx, "BEGIN"); err != nil {
		return err
	}
	firstNow := ""
	for _, d := range w.targets {
		if err := w.update(ctx, s, d); err != nil {
			return err
		}
		result, err := s.run(ctx, fmt.Sprintf("SELECT now(), trail FROM torture_marks WHERE %s AND lap = %d", d.where(), w.number))
		if err != nil {
			return err
		}
		if len(result.Rows) != 1 || !strings.HasSuffix(result.Rows[0][1], fmt.Sprint(" ", w.id)) {
			w.violated("a transaction on %v does not see its own write %d to %s: %v", s.node, w.id, d.list(marksList), result.Rows)
		} else if firstNow = cmp.Or(firstNow, result.Rows[0][0]); firstNow != result.Rows[0][0] {
			w.violated("now() went from %s to %s within a transaction on %v", firstNow, result.Rows[0][0], s.node)
		}
	}
	return nil
}

// insertDuplicate must fail as a whole. Its new row belongs to a lap that
// never runs, so the check of past laps finds it if it stays.
func (w markWrite) insertDuplicate(ctx context.Context, s session) error {
	sql := fmt.Sprintf("INSERT INTO torture_marks VALUES (%s, %d, -1, 1, 0, ''), (%s, %d, -1, 1, 0, '')",
		device(rand.IntN(devices)).key(), -w.id, w.targets[0].key(), w.number)
	_, err := s.run(ctx, sql, pgerrcode.UniqueViolation)
	if err == nil {
		w.violated("%v accepted a duplicate key: %s", s.node, sql)
	}
	return err
}
