package mix

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A schemaRace makes, alters, reads and drops a table of one name again and again, while other
// clients insert into it. The table holds rows and readings in turn.
type schemaRace struct {
	*run
	name, next atomic.Int64
	lives      int
	inserts    sync.Map // of insert, by id
}

type insert struct {
	table         int64
	sent, replied instant
	outcome       record.Outcome
	noTable       bool
}

// A life is the times of one table: CREATE was first sent, it was acknowledged, and the read was sent.
type life struct {
	table            int64
	begun, made, ask instant
}

func newDDL(r *run) *work {
	s := &schemaRace{run: r}
	return &work{clients: []client{{1, time.Millisecond, s.live}, {3, 60 * time.Millisecond, s.insert}}, needs: []string{"table judged"}}
}

func (s *schemaRace) insert(ctx context.Context, w *writer) {
	id, i := s.next.Add(1), insert{table: s.name.Load(), sent: s.now()}
	res, err := s.sql(ctx, "ddl", w.any(), "INSERT INTO @t%d (plant, line, device, sensor, ts, value) VALUES (%s, 's%d', now(), %[3]d)",
		i.table, s.fleet.at(w.rng.IntN(devices)), id)
	i.replied, i.outcome, i.noTable = s.now(), outcomeOf(res, err), code(err) == "42P01"
	s.inserts.Store(id, i)
}

func (s *schemaRace) live(ctx context.Context, w *writer) {
	s.lives++
	l, readings, sure := life{table: s.name.Load(), begun: s.now()}, s.lives%2 == 0, true
	define := func(format string, args ...any) bool {
		return retry(ctx, func() error {
			res, err := s.sql(ctx, "define", w.any(), format, args...)
			sure = sure && outcomeOf(res, err) != record.Unknown
			return err
		}) == nil
	}
	defer func() {
		if !sure { // A statement that may still take effect must not meet the next table.
			s.name.Add(1)
		}
	}()
	if !define("CREATE TABLE IF NOT EXISTS @t%d (%s, sensor text, ts timestamptz, value double precision, PRIMARY KEY (plant, line, device, sensor, ts)) WITH (append_only = %v)",
		l.table, keyColumns, readings) {
		return
	}
	l.made = s.now()
	runner.Sleep(ctx, 400*time.Millisecond)
	extra := fmt.Sprint(s.lives)
	if !readings {
		if extra = "extra"; !define("ALTER TABLE @t%d ADD COLUMN IF NOT EXISTS extra bigint DEFAULT %d", l.table, s.lives) {
			return
		}
	}
	runner.Sleep(ctx, time.Duration(w.rng.IntN(2))*200*time.Millisecond)
	l.ask = s.now()
	if res, err := s.sql(ctx, "table read", w.any(), "SELECT value, %s FROM @t%d", extra, l.table); err == nil {
		s.judge(l, res.rows, fmt.Sprint(s.lives))
	}
	if readings {
		s.backingUp.RLock()
		defer s.backingUp.RUnlock()
	}
	if define("DROP TABLE IF EXISTS @t%d", l.table) && sure {
		if _, err := s.sql(ctx, "ddl", w.any(), "SELECT count(*) FROM @t%d", l.table); err == nil {
			s.violate("ddl", "table %d was read at %v, after it was dropped", l.table, s.now())
		}
	}
}

// judge compares a table's rows (id, added column) with the inserts.
func (s *schemaRace) judge(l life, rows [][]string, extra string) {
	s.Count("table judged")
	stored := firstColumn(rows)
	for _, row := range rows {
		if row[1] != extra || len(stored) != len(rows) {
			s.violate("ddl", "table %+v has a repeated row, or one without its default of %s: %v", l, extra, rows)
			break
		}
	}
	s.inserts.Range(func(id, value any) bool {
		i, there := value.(insert), stored[id.(int64)]
		within := i.table == l.table && i.sent > l.made && i.replied < l.ask
		if there && (i.outcome == record.Refused || i.outcome == record.Done && i.replied < l.begun) {
			s.violate("ghost", "table %+v holds insert %d %+v, which was refused or went to an earlier table", l, id, i)
		} else if within && (i.noTable || i.outcome == record.Done && !there) {
			s.violate("ddl", "table %+v lacks or was hidden from insert %d %+v", l, id, i)
		}
		return true
	})
}
