package loads

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

// In turns, each transaction counts a table's rows, and adds a row with that count. If they do take turns, no two add the same.
type turns struct {
	*traffic.Run
	name string
	// enter begins a transaction, and reports whether it has the turn.
	enter func(*traffic.Writer, traffic.Session) (bool, error)
	// leave, if set, follows the transaction's end.
	leave string

	lastID atomic.Int64
	// outcomes has the record.Outcome of each transaction that has ended, by its id.
	outcomes sync.Map
}

// newForUpdate takes turns by reading one common row FOR UPDATE, which nobody writes.
func newForUpdate(r *traffic.Run) *traffic.Work {
	const gate = fleet.Devices / 2
	t := &turns{Run: r, name: "forupdate", enter: func(w *traffic.Writer, q traffic.Session) (bool, error) {
		_, err := q("%s", []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[w.Rand.IntN(2)])
		if err == nil {
			_, err = q("SELECT * FROM @gate WHERE %s FOR %s", r.Fleet.Where(gate), []string{"UPDATE", "SHARE"}[w.Rand.IntN(2)])
		}
		return err == nil, err
	}}
	return t.work("CREATE TABLE IF NOT EXISTS @gate ("+fleet.KeyColumns+", PRIMARY KEY (plant, line, device))",
		"INSERT INTO @gate VALUES ("+r.Fleet.At(gate)+") ON CONFLICT DO NOTHING")
}

// newAdvisory takes turns by an advisory lock, of the session or of the transaction.
func newAdvisory(r *traffic.Run) *traffic.Work {
	t := &turns{Run: r, name: "advisory", leave: "SELECT pg_advisory_unlock_all()", enter: func(w *traffic.Writer, q traffic.Session) (bool, error) {
		if _, err := q("BEGIN"); err != nil {
			return false, err
		}
		res, err := q("SELECT pg_try_advisory_%slock(7)", []string{"", "xact_"}[w.Rand.IntN(2)])
		return err == nil && res.Rows[0][0] == "t", err
	}}
	return t.work()
}

func (t *turns) work(schema ...string) *traffic.Work {
	table := "CREATE TABLE IF NOT EXISTS @" + t.name + " (" + fleet.KeyColumns + ", id bigint, seen bigint, PRIMARY KEY (plant, line, device, id))"
	return &traffic.Work{Schema: append(schema, table), Audit: t.audit, Needs: []string{t.name + " turn"},
		Clients: []traffic.Client{{Copies: 5, Pause: 300 * time.Millisecond, Step: t.step}}}
}

func (t *turns) step(ctx context.Context, w *traffic.Writer) {
	id, known := t.lastID.Add(1), record.Refused
	_ = t.Session(ctx, t.name, w.AnyNode(), func(q traffic.Session) (err error) { // Each reply has been judged.
		known, err = t.take(w, q, id)
		if t.leave != "" {
			_, _ = q("ROLLBACK")
			_, _ = q("%s", t.leave)
		}
		return err
	})
	if t.outcomes.Store(id, known); known == record.Done {
		t.Count(t.name + " turn")
	}
}

func (t *turns) take(w *traffic.Writer, q traffic.Session, id int64) (record.Outcome, error) {
	if has, err := t.enter(w, q); !has {
		return record.Refused, err
	}
	res, err := q("SELECT count(*) FROM @%s", t.name)
	if err == nil {
		_, err = q("INSERT INTO @%s VALUES (%s, %d, %s)", t.name, t.Fleet.At(w.Rand.IntN(fleet.Devices)), id, res.Rows[0][0])
	}
	if err != nil {
		return record.Refused, err
	}
	res, err = q("COMMIT")
	return traffic.OutcomeOf(res, err), err
}

func (t *turns) audit(ctx context.Context, n *traffic.Node) error {
	res, err := t.SQL(ctx, "audit", n, "SELECT id, seen FROM @%s ORDER BY seen, id", t.name)
	if err != nil {
		return err
	}
	for i := 1; i < len(res.Rows); i++ {
		if a, b := res.Rows[i-1], res.Rows[i]; a[1] == b[1] {
			t.Violate(t.name, "transactions %s and %s both counted %s rows, on node %d", a[0], b[0], a[1], n.ID)
		}
	}
	has := firstColumn(res.Rows)
	for id, known := range t.outcomes.Range {
		if stored := has[id.(int64)]; known == record.Done && !stored {
			t.Violate("lost", "%s lacks row %d on node %d", t.name, id, n.ID)
		} else if known == record.Refused && stored {
			t.Violate("ghost", "%s has the refused row %d on node %d", t.name, id, n.ID)
		}
	}
	return nil
}
