package loads

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A schemaRace makes, alters, reads and drops a table of one name again and again, while other
// clients insert into it. The table holds rows and readings in turn.
type schemaRace struct {
	*traffic.Run
	name, next atomic.Int64
	lives      int
	inserts    sync.Map // of insert, by id
}

type insert struct {
	table         int64
	sent, replied history.Instant
	outcome       record.Outcome
	noTable       bool
}

// A life is the times of one table: CREATE was first sent, it was acknowledged, and the read was sent.
type life struct {
	table            int64
	begun, made, ask history.Instant
}

func newDDL(r *traffic.Run) *traffic.Work {
	s := &schemaRace{Run: r}
	return &traffic.Work{Clients: []traffic.Client{{Copies: 1, Pause: time.Millisecond, Step: s.live}, {Copies: 3, Pause: 60 * time.Millisecond, Step: s.insert}}, Needs: []string{"table judged"}}
}

func (s *schemaRace) insert(ctx context.Context, w *traffic.Writer) {
	id, i := s.next.Add(1), insert{table: s.name.Load(), sent: s.Now()}
	res, err := s.SQL(ctx, "ddl", w.AnyNode(), "INSERT INTO @t%d (plant, line, device, sensor, ts, value) VALUES (%s, 's%d', now(), %[3]d)",
		i.table, s.Fleet.At(w.Rand.IntN(fleet.Devices)), id)
	i.replied, i.outcome, i.noTable = s.Now(), traffic.OutcomeOf(res, err), history.Code(err) == "42P01"
	s.inserts.Store(id, i)
}

func (s *schemaRace) live(ctx context.Context, w *traffic.Writer) {
	s.lives++
	l, readings, sure := life{table: s.name.Load(), begun: s.Now()}, s.lives%2 == 0, true
	define := func(format string, args ...any) bool {
		return traffic.Retry(ctx, func() error {
			res, err := s.SQL(ctx, "define", w.AnyNode(), format, args...)
			sure = sure && traffic.OutcomeOf(res, err) != record.Unknown
			return err
		}) == nil
	}
	defer func() {
		if !sure { // A statement that may still take effect must not meet the next table.
			s.name.Add(1)
		}
	}()
	if !define("CREATE TABLE IF NOT EXISTS @t%d (%s, sensor text, ts timestamptz, value double precision, PRIMARY KEY (plant, line, device, sensor, ts)) WITH (append_only = %v)",
		l.table, fleet.KeyColumns, readings) {
		return
	}
	l.made = s.Now()
	runner.Sleep(ctx, 400*time.Millisecond)
	extra := fmt.Sprint(s.lives)
	if !readings {
		if extra = "extra"; !define("ALTER TABLE @t%d ADD COLUMN IF NOT EXISTS extra bigint DEFAULT %d", l.table, s.lives) {
			return
		}
	}
	runner.Sleep(ctx, time.Duration(w.Rand.IntN(2))*200*time.Millisecond)
	l.ask = s.Now()
	if res, err := s.SQL(ctx, "table read", w.AnyNode(), "SELECT value, %s FROM @t%d", extra, l.table); err == nil {
		s.judge(l, res.Rows, fmt.Sprint(s.lives))
	}
	if readings {
		s.BackingUp.RLock()
		defer s.BackingUp.RUnlock()
	}
	if define("DROP TABLE IF EXISTS @t%d", l.table) && sure {
		if _, err := s.SQL(ctx, "ddl", w.AnyNode(), "SELECT count(*) FROM @t%d", l.table); err == nil {
			s.Violate("ddl", "table %d was read at %v, after it was dropped", l.table, s.Now())
		}
	}
}

// judge compares a table's rows (id, added column) with the inserts.
func (s *schemaRace) judge(l life, rows [][]string, extra string) {
	s.Count("table judged")
	stored := firstColumn(rows)
	for _, row := range rows {
		if row[1] != extra || len(stored) != len(rows) {
			s.Violate("ddl", "table %+v has a repeated row, or one without its default of %s: %v", l, extra, rows)
			break
		}
	}
	s.inserts.Range(func(id, value any) bool {
		i, there := value.(insert), stored[id.(int64)]
		within := i.table == l.table && i.sent > l.made && i.replied < l.ask
		if there && (i.outcome == record.Refused || i.outcome == record.Done && i.replied < l.begun) {
			s.Violate("ghost", "table %+v holds insert %d %+v, which was refused or went to an earlier table", l, id, i)
		} else if within && (i.noTable || i.outcome == record.Done && !there) {
			s.Violate("ddl", "table %+v lacks or was hidden from insert %d %+v", l, id, i)
		}
		return true
	})
}
