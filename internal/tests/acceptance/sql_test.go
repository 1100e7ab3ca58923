package acceptance

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

func TestAcrossCuts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 4)
	s := c.connect(t, 0)
	s.must("ALTER SYSTEM SET shoal.balancing = off")
	s.must("ALTER SYSTEM SET shoal.lead = '10ms'")
	t.Run("a device's range is found by its path", c.findRange)
	t.Run("odd names", c.oddNames)
	t.Run("extreme readings", c.extremeReadings)
	t.Run("rejected readings", c.rejectedReadings)
	t.Run("transfers", c.transfers)
	t.Run("snapshots outlast changes of shape", c.snapshots)
	t.Run("corrections", c.corrections)
	t.Run("retention", c.retention)
}

func (c *cluster) findRange(t *testing.T) {
	s := c.connect(t, 1)
	const holder = "SELECT range_id FROM shoal.ranges WHERE start_key <= $1 AND $1 < end_key"
	first := s.must(holder, "/p01/l3/d0042")
	second := s.must("SELECT shoal.split('p01', 'l3', 'd0042')")
	for node := range c.Nodes {
		other := c.connect(t, node)
		other.expect(first, holder, "/p01/l3/d0041")
		other.expect(second, holder, "/p01/l3/d0042")
		other.expect("t", "SELECT bool_and(end_key = next) FROM (SELECT end_key, lead(start_key) OVER (ORDER BY start_key) AS next FROM shoal.ranges) r")
		other.expect("split", "SELECT kind FROM shoal.events WHERE range_id = $1 ORDER BY at DESC LIMIT 1", first)
	}
}

func (c *cluster) oddNames(t *testing.T) {
	s := c.connect(t, 2)
	names := []string{"", "\x01", " ", `"`, "%", "a", "a\x01", "a b", "a'b", "a,b=c", "a/b", "a0", "aa", "ü", "\U0010ffff"}
	for i, name := range names {
		// The same name is a device of one line, and a line of one plant.
		for _, key := range [][]any{{"odd", "~", name}, {"odd", name, "d"}} {
			if i%2 == 1 {
				s.must("SELECT shoal.split($1, $2, $3)", key...)
			}
			s.must("INSERT INTO equipment VALUES ($1, $2, $3)", key...)
			s.must("INSERT INTO readings VALUES ($1, $2, $3, $3, '2020-01-01Z', 1)", key...)
		}
	}
	for i, name := range names {
		extensions := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !strings.HasPrefix(other, name) })
		for condition, want := range map[string]int{"= $1": 1, "< $1": i, "<= $1": i + 1, "> $1": len(names) - i - 1, `LIKE replace($1, '%', '\%') || '%'`: len(extensions)} {
			const query = "SELECT count(*) FROM readings JOIN equipment USING (plant, line, device) WHERE plant = 'odd' AND "
			s.expect(fmt.Sprint(want), query+"line = '~' AND device "+condition, name)
			s.expect(fmt.Sprint(want), query+"device = 'd' AND line "+condition, name)
		}
	}
	if status, body := c.post(t, 3, `readings,plant=odd,line=~,device=a\,b\=c,sensor=a\,b\=c value=2`); status != http.StatusNoContent {
		t.Errorf("got %d %s", status, body)
	}
	s.expect("1 2", "SELECT value FROM readings WHERE device = 'a,b=c' AND sensor = device ORDER BY ts")
}

func (c *cluster) extremeReadings(t *testing.T) {
	s := c.connect(t, 3)
	values := []float64{math.MaxFloat64, math.SmallestNonzeroFloat64, math.Copysign(0, -1), math.Inf(-1), math.NaN(), 0.1}
	var rows [][]any
	for i, value := range values {
		rows = append(rows, []any{"extreme", "l", "d", "s", time.Date(1970-i*500, 1, 1, 0, 0, 0, -1000, time.UTC), value})
	}
	_, err := s.CopyFrom(t.Context(), pgx.Identifier{"readings"}, strings.Fields("plant line device sensor ts value"), pgx.CopyFromRows(rows))
	check(t, err)
	s.expect("1.7976931348623157e+308 5e-324 -0 -Infinity NaN 0.1", "SELECT value FROM readings WHERE plant = 'extreme' ORDER BY ts DESC")
	s.expect("1969-12-31 23:59:59.999999+00|1969-12-31 23:00:00+00|-Infinity|NaN",
		"SELECT max(ts), max(time_bucket('1 hour', ts)), min(value), max(value) FROM readings WHERE plant = 'extreme'")
}

func (c *cluster) rejectedReadings(t *testing.T) {
	s := c.connect(t, 0)
	now, err := time.Parse(time.DateTime+".999999-07", s.must("SELECT now()"))
	check(t, err)
	for way, write := range map[string]func(offsets []time.Duration, value float64) string{
		"http": func(offsets []time.Duration, value float64) string {
			var lines strings.Builder
			for _, offset := range offsets {
				fmt.Fprintf(&lines, "readings,plant=late,line=l,device=http s=%v %d\n", value, now.Add(offset).UnixMicro())
			}
			_, body := c.post(t, 1, lines.String())
			return strings.Replace(body, "kept in rejected_readings", "rejected", 1)
		},
		"insert": func(offsets []time.Duration, value float64) string {
			_, err := s.run("INSERT INTO readings SELECT 'late', 'l', 'insert', 's', $1::timestamptz + unnest($2::interval[]), $3", now, offsets, value)
			return fmt.Sprint(err)
		},
		"copy": func(offsets []time.Duration, value float64) string {
			var lines strings.Builder
			for _, offset := range offsets {
				fmt.Fprintf(&lines, "late,l,copy,s,%s,%v\n", now.Add(offset).Format(time.RFC3339Nano), value)
			}
			_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(lines.String()), "COPY readings FROM STDIN CSV")
			return fmt.Sprint(err)
		},
	} {
		write([]time.Duration{0, -time.Hour}, 1)
		for range 2 {
			if reply := write([]time.Duration{time.Hour, time.Minute, 0, -time.Minute}, 2); !strings.Contains(reply, "3 rejected") {
				t.Errorf("%s: got %s", way, reply)
			}
		}
		s.expect("1 1 2", "SELECT value FROM readings WHERE plant = 'late' AND device = $1 ORDER BY ts", way)
		s.expect("late conflict future", "SELECT reason FROM rejected_readings WHERE device = $1 AND received_at IS NOT NULL ORDER BY ts", way)
	}
}

func (c *cluster) snapshots(t *testing.T) {
	const total = "SELECT count(*), sum(value) FROM readings WHERE plant = 'shape'"
	const fill = "INSERT INTO readings SELECT 'shape', 'l', (n % 100)::text, 's', now() + n * interval '1 us', $1 FROM generate_series(1, 200000) n"
	s, held, fresh, streaming := c.connect(t, 0), c.connect(t, 1), c.connect(t, 2), c.connect(t, 3)
	s.must(fill, 1)
	held.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	fresh.must("BEGIN")
	held.expect("200000|200000", total)
	began := fresh.must("SELECT now()")
	rows, _ := streaming.Query(t.Context(), "SELECT value FROM readings WHERE plant = 'shape'")
	rows.Next()

	s.must("SELECT pg_sleep(0.2)")
	s.must(fill, 2)
	left := s.must("SELECT shoal.split('shape', 'l', '3')")
	s.must("SELECT shoal.split('shape', 'l', '6')")
	s.must("SELECT shoal.move(range_id, leader, node_id) FROM shoal.ranges, shoal.nodes WHERE range_id = $1 AND node_id <> ALL (voters)", left)
	held.expect("200000|200000", total)
	s.must("SELECT shoal.merge($1)", left)
	held.expect("200000|200000", total)
	held.refuse("25006", "DELETE FROM equipment")
	if rest, err := pgx.CollectRows(rows, pgx.RowTo[float64]); err != nil || len(rest) != 200000-1 || slices.Max(rest) != 1 {
		t.Errorf("the rest of a slow result has %d rows: %v", len(rest), err)
	}

	fresh.must("INSERT INTO readings VALUES ('shape', 'l', 'new', 's', now(), 5)")
	fresh.expect("400001|600005", total)
	fresh.expect(began, "SELECT now()")
	s.expect("400000|600000", total)
	fresh.must("ROLLBACK")
	fresh.expect("400000|600000", total)
}

func (c *cluster) retention(t *testing.T) {
	const kept = "SELECT count(*), min(value), first(value, ts) FROM readings WHERE plant = 'old'"
	s, other := c.connect(t, 0), c.connect(t, 1)
	s.must("INSERT INTO readings SELECT 'old', 'l', 'd', 's', now() - n * interval '1 day', -n FROM generate_series(0, 59) n")
	other.expect("60|-59|-59", kept)
	s.must("ALTER SYSTEM SET shoal.retention = '30 days'")
	other.expect("30|-29|-29", kept)
	s.must("ALTER SYSTEM RESET shoal.retention")
	other.expect("60|-59|-59", kept)
	s.must("ALTER TABLE readings SET (retention = '30 days')")
	s.must("SELECT shoal.free_expired('readings')")
	s.must("ALTER TABLE readings RESET (retention)")
	other.expect("30|-29|-29", kept)
	s.refuse("23000", "INSERT INTO readings VALUES ('old', 'l', 'unseen', 's', now() - interval '40 days', 1)")
	other.expect("expired", "SELECT reason FROM rejected_readings WHERE plant = 'old'")
}
