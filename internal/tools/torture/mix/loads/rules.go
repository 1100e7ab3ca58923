package loads

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// Few codes, grades and crews, so that writers race for them.
const ruledCodes, ruledGrades, ruledCrews = 40, 4, 4

func numbersBelow(n int) string {
	numbers := make([]string, n)
	for i := range numbers {
		numbers[i] = strconv.Itoa(i)
	}
	return strings.Join(numbers, ", ")
}

// compareIndexes reads the table whole, by each of its indexes, and its parents, all at one snapshot. It returns the codes in use.
func compareIndexes(ctx context.Context, r *traffic.Run, n *traffic.Node) (map[string]bool, error) {
	const row = "concat(device, '/', id), code, coalesce(crew, -1) FROM @ruled"
	res, err := r.SQL(ctx, "indexes", n, "SELECT 'table', %s UNION ALL SELECT 'code', %[1]s WHERE code IN (%s) UNION ALL SELECT 'grade', %[1]s WHERE grade IN (%[3]s)"+
		" UNION ALL SELECT 'crew', '-', 0, id FROM @crews", row, numbersBelow(ruledCodes), numbersBelow(ruledGrades))
	if err != nil {
		return nil, err
	}
	r.Count("indexes compared")
	ways, codes, crews := map[string]map[string]int{"table": {}, "code": {}, "grade": {}}, map[string]bool{}, map[string]bool{"-1": true}
	for _, row := range res.Rows {
		if row[0] == "crew" {
			crews[row[3]] = true
		} else {
			ways[row[0]][strings.Join(row[1:], " ")]++
		}
	}
	for _, row := range res.Rows {
		if row[0] != "table" {
			continue
		}
		if codes[row[2]] {
			r.Violate("unique", "two rows have the code %s, on %s", row[2], r.Place(n))
		}
		if codes[row[2]] = true; !crews[row[3]] {
			r.Violate("orphan", "%s has the crew %s, which is gone, on %s", row[1], row[3], r.Place(n))
		}
	}
	for _, index := range [...]string{"code", "grade"} {
		if !maps.Equal(ways[index], ways["table"]) {
			r.Violate("index", "the index on %s finds %v, and the table has %v, on %s", index, ways[index], ways["table"], r.Place(n))
		}
	}
	return codes, nil
}

// auditEntries also finds the entries that have outlived their rows, which no query shows: they keep a free code from being taken.
func auditEntries(ctx context.Context, r *traffic.Run, n *traffic.Node) error {
	used, err := compareIndexes(ctx, r, n)
	for code := 0; code < ruledCodes && err == nil; code++ {
		if used[strconv.Itoa(code)] {
			continue
		}
		err = r.Session(ctx, "free code", n, func(run traffic.Session) error {
			// The session rolls this back.
			if _, err := run("BEGIN"); err != nil {
				return err
			}
			_, err := run("INSERT INTO @ruled VALUES (%s, -1, %d, 0, NULL)", r.Fleet.At(0), code)
			if history.Code(err) == pgerrcode.UniqueViolation {
				r.Violate("index", "no row has the code %d, and it cannot be taken, on %s", code, r.Place(n))
				return nil
			}
			return err
		})
	}
	return err
}

// newRules races for unique codes and deletes parents under their children, while an index keeps being dropped and built.
func newRules(r *traffic.Run) *traffic.Work {
	statement := func(w *traffic.Writer) string {
		at, code, grade, crew := r.Fleet.At(w.Rand.IntN(fleet.Devices)), w.Rand.IntN(ruledCodes), w.Rand.IntN(ruledGrades), w.Rand.IntN(ruledCrews)
		insert := fmt.Sprintf("INSERT INTO @ruled VALUES (%s, %d, %d, %d, %d)", at, w.Rand.IntN(4), code, grade, crew)
		return []string{
			insert, insert, insert + " ON CONFLICT DO NOTHING", insert + " ON CONFLICT (code) DO UPDATE SET grade = excluded.grade, crew = excluded.crew",
			fmt.Sprintf("UPDATE @ruled SET code = %d, grade = %d WHERE code = %d", w.Rand.IntN(ruledCodes), grade, code),
			fmt.Sprintf("UPDATE @ruled SET (plant, line, device) = (%s) WHERE code = %d", at, code),
			fmt.Sprintf("DELETE FROM @ruled WHERE code = %d", code),
			fmt.Sprintf("INSERT INTO @crews VALUES (%d), (%d) ON CONFLICT DO NOTHING", crew, grade),
			fmt.Sprintf("DELETE FROM @crews WHERE id = %d AND %d < 10", crew, code),
		}[w.Rand.IntN(9)]
	}
	write := func(ctx context.Context, w *traffic.Writer) {
		if w.Rand.IntN(3) == 0 {
			r.Transaction(ctx, "ruled transaction", w.AnyNode(), "COMMIT", statement(w), statement(w))
		} else if _, err := r.SQL(ctx, "ruled write", w.AnyNode(), "%s", statement(w)); history.Code(err) == pgerrcode.UniqueViolation {
			r.Count("code refused")
		}
	}
	rebuild := func(ctx context.Context, w *traffic.Writer) {
		_, _ = r.SQL(ctx, "index drop", w.AnyNode(), "DROP INDEX IF EXISTS @ruled_grade") // Errors are counted.
		_, _ = r.SQL(ctx, "index build", w.AnyNode(), "CREATE INDEX IF NOT EXISTS @ruled_grade ON @ruled (grade)")
	}
	compare := func(ctx context.Context, w *traffic.Writer) { _, _ = compareIndexes(ctx, r, w.AnyNode()) } // Errors are counted.
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @crews (id int PRIMARY KEY)",
			"CREATE TABLE IF NOT EXISTS @ruled (" + fleet.KeyColumns + ", id int, code int UNIQUE, grade int, crew int REFERENCES @crews ON DELETE CASCADE, PRIMARY KEY (plant, line, device, id))"},
		Clients: []traffic.Client{{Copies: 6, Pause: 40 * time.Millisecond, Step: write}, {Copies: 2, Pause: 100 * time.Millisecond, Step: compare}, {Copies: 1, Pause: 5 * time.Second, Step: rebuild}},
		Audit:   func(ctx context.Context, n *traffic.Node) error { return auditEntries(ctx, r, n) },
		Needs:   []string{"ruled write", "ruled transaction", "code refused", "indexes compared", "index build"},
	}
}
