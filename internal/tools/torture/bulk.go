package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/record"
)

// A bulk write copies rowsPerDevice rows to every device, which is more than one
// command holds. It is a list of its own, with one entry or none.
const (
	rowsPerDevice = 50
	fillerBytes   = 100
	// bulkTimeout is beyond the 30 s that a large commit may wait for a slow leader.
	bulkTimeout = 40 * time.Second
)

func bulkList(id int64) string { return fmt.Sprint("/bulk/", id) }

func (l *lap) writeBulk(ctx context.Context) {
	id := l.lastID.Add(1)
	var csv strings.Builder
	for d := range device(devices) {
		for part := range rowsPerDevice {
			fmt.Fprintf(&csv, "%s,%d,%d,%0*d\n", d.csv(), id, part, fillerBytes, id)
		}
	}
	l.recordMutex.Lock()
	l.bulks = append(l.bulks, id)
	l.recordMutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	n, sent := l.anyNode(), l.now()
	err := n.withSession(ctx, func(s session) error {
		err := s.copy(ctx, l.table("bulk"), csv.String())
		n.expectDocumented(err, "a COPY of rows")
		return err
	})
	l.Count("bulk writes")
	l.note(record.Operation{ID: id, Sent: sent, Outcome: outcomeOf(err), Appends: []string{bulkList(id)}, Note: fmt.Sprintf("COPY on %v: %v", n, err)})
}

// readBulk lists some devices' rows, and records which writes they show.
func (l *lap) readBulk(ctx context.Context) {
	n, k, sent := l.anyNode(), drawLook(), l.now()
	if rand.IntN(2) == 0 {
		k = lookAtAll()
	}
	sql := fmt.Sprintf("SELECT plant, line, device, id, part, filler FROM %s WHERE %s", l.table("bulk"), k.where)
	var rows [][]string
	if n.withSession(ctx, func(s session) (err error) { rows, err = s.list(ctx, sql); return err }) != nil {
		return
	}
	counts, keys := map[int64]int{}, map[[5]string]bool{}
	for _, row := range rows {
		counts[integer(row[3])]++
		keys[[5]string(row)] = true
	}
	if len(keys) != len(rows) {
		l.violated("%v lists %d rows twice, for: %s", n, len(rows)-len(keys), sql)
	}
	operation := record.Operation{Sent: sent, Outcome: record.Done, Note: fmt.Sprintf("%v, %s", n, sql)}
	l.recordMutex.Lock()
	ids := slices.Clone(l.bulks)
	l.recordMutex.Unlock()
	for _, id := range ids {
		sight := record.Sight{List: bulkList(id)}
		if counts[id] == rowsPerDevice*int(k.end-k.first) {
			sight.Length, sight.Sum = 1, id
			delete(counts, id)
		}
		operation.Saw = append(operation.Saw, sight)
	}
	if len(counts) > 0 {
		l.violated("%v lists parts of bulk writes (id: rows) %v, for: %s", n, counts, sql)
		return
	}
	l.Count("listings of rows")
	l.note(operation)
}

func (l *lap) fetchBulks(ctx context.Context) error {
	return l.fetchWhole(ctx, fmt.Sprintf("SELECT id, count(*) FROM %s GROUP BY id", l.table("bulk")), devices*rowsPerDevice, bulkList)
}

// fetchWhole appends to the final lists the writes that a query names and counts. Each must have all its rows.
func (l *lap) fetchWhole(ctx context.Context, sql string, size int64, listOf func(id int64) string) error {
	rows, err := l.readBack(ctx, sql)
	for _, row := range rows {
		id := integer(row[0])
		if integer(row[1]) != size {
			l.violated("write %d has %s of its %d rows, in: %s", id, row[1], size, sql)
		}
		l.lists.Final[listOf(id)] = append(l.lists.Final[listOf(id)], id)
	}
	return err
}
