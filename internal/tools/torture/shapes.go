package torture

import (
	"context"
	"fmt"
	"strings"

	"shoal/internal/tools/torture/record"
)

// shapes names two tables whose columns are lists: a write adds a column that is
// named after its id to both, in one transaction.
var shapes = [2]string{"left", "right"}

// mostColumns keeps both tables, and a result with the columns of both, within their limits.
const mostColumns = 400

func (l *lap) addColumns(ctx context.Context) {
	l.columnsSent++
	if l.columnsSent > mostColumns {
		return
	}
	n := l.anyNode()
	operation := record.Operation{ID: l.lastID.Add(1), Sent: l.now(), Outcome: record.Refused, Appends: shapes[:]}
	err := n.withSession(ctx, func(s session) error {
		_, err := s.run(ctx, "BEGIN")
		for _, shape := range shapes {
			if err == nil {
				_, err = s.run(ctx, fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s_%d bigint", l.table(shape), shape, operation.ID))
			}
		}
		if err == nil {
			_, err = s.run(ctx, "COMMIT")
			operation.Outcome = outcomeOf(err)
		}
		return err
	})
	operation.Note = fmt.Sprintf("ADD COLUMN on %v: %v", n, err)
	l.Count("added columns " + operation.Outcome.String())
	l.note(operation)
}

// columns returns the ids in the tables' columns, in their order.
func (l *lap) columns(ctx context.Context, n *node) (map[string][]int64, error) {
	sql := fmt.Sprintf("SELECT * FROM %s, %s", l.table(shapes[0]), l.table(shapes[1]))
	lists := map[string][]int64{}
	err := n.withSession(ctx, func(s session) error {
		return s.judge(ctx, sql, func(ctx context.Context) error {
			results := s.conn.Exec(ctx, sql)
			for results.NextResult() {
				for _, field := range results.ResultReader().FieldDescriptions() {
					if shape, id, found := strings.Cut(field.Name, "_"); found {
						lists[shape] = append(lists[shape], integer(id))
					}
				}
				results.ResultReader().Read()
			}
			return results.Close()
		})
	})
	return lists, err
}

func (l *lap) readShapes(ctx context.Context) {
	n := l.anyNode()
	operation := record.Operation{Sent: l.now(), Outcome: record.Done, Note: fmt.Sprint("the columns on ", n)}
	lists, err := l.columns(ctx, n)
	if err != nil {
		return
	}
	for _, shape := range shapes {
		sight := record.Sight{List: shape, Length: len(lists[shape])}
		for _, id := range lists[shape] {
			sight.Sum += id
		}
		operation.Saw = append(operation.Saw, sight)
	}
	l.note(operation)
}

func (l *lap) fetchShapes(ctx context.Context) error {
	return eventually(ctx, "read the added columns", func() error {
		lists, err := l.columns(ctx, l.witness())
		for _, shape := range shapes {
			l.lists.Final[shape] = lists[shape]
		}
		return err
	})
}
