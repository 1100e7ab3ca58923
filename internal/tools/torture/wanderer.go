package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"shoal/internal/tools/torture/record"
)

// wandererList names a row that is a list like the marks, and whose key keeps changing from one
// device to another. Every statement must find it exactly once.
const wandererList = "wanderer"

func (l *lap) insertWanderer(ctx context.Context) error {
	_, err := l.insist(ctx, fmt.Sprintf("INSERT INTO %s VALUES (%s, 0, 0, '') ON CONFLICT DO NOTHING", l.table(wandererList), firstPlant.key()))
	return err
}

// writeWanderer appends to the row, and in half of the cases also moves it.
func (l *lap) writeWanderer(ctx context.Context) {
	n := l.anyNode()
	operation := record.Operation{ID: l.lastID.Add(1), Sent: l.now(), Appends: []string{wandererList}}
	sql := "UPDATE " + l.table(wandererList) + " SET " + fmt.Sprintf(appendID, operation.ID)
	if d := device(rand.IntN(devices)); rand.IntN(2) == 0 {
		sql += fmt.Sprintf(", plant = '%s', line = '%s', device = '%s'", d.plant(), d.line(), d.name())
	}
	result, err := n.query(ctx, sql+" WHERE "+allDevices)
	if err == nil && result.Affected != 1 {
		l.violated("%v changed %d rows instead of the one whose key keeps changing: %s", n, result.Affected, sql)
	}
	operation.Outcome, operation.Note = outcomeOf(err), fmt.Sprintf("%s on %v: %v", sql, n, err)
	l.note(operation)
}

func (l *lap) readWanderer(ctx context.Context) {
	n, sent := l.anyNode(), l.now()
	result, err := n.query(ctx, fmt.Sprintf("SELECT n, total, plant, line, device FROM %s WHERE %s", l.table(wandererList), allDevices))
	switch {
	case err != nil:
	case len(result.Rows) != 1:
		l.violated("%v shows a row whose key keeps changing as %v", n, result.Rows)
	default:
		sight := record.Sight{List: wandererList, Length: int(integer(result.Rows[0][0])), Sum: integer(result.Rows[0][1])}
		l.note(record.Operation{Sent: sent, Outcome: record.Done, Note: fmt.Sprint("the wanderer on ", n), Saw: []record.Sight{sight}})
	}
}

func (l *lap) fetchWanderer(ctx context.Context) error {
	rows, err := l.readBack(ctx, "SELECT trail FROM "+l.table(wandererList))
	for _, row := range rows {
		for id := range strings.FieldsSeq(row[0]) {
			l.lists.Final[wandererList] = append(l.lists.Final[wandererList], integer(id))
		}
	}
	return err
}
