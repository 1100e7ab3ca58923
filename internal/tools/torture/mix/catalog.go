package mix

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A register is a definition that one writer keeps changing while every node is asked about it.
// After each change the writer raises a row, the mark, twice. So each moment has a position:
// 3v when version v is made, and 3v+1 and 3v+2 when the mark is 2v and 2v+1.
type register struct {
	create func(name string) []string
	set    func(name string, v int64) []string
	drop   string // with %[1]s for the name
	// query has %[1]s for the name, %[2]s for further leading columns and %[3]s for the devices.
	query string
	fits  func(rows [][]string, v int64, count int) bool
	// coming reports whether rows are part of version v, which appears device by device.
	coming func(rows [][]string, v int64, count int) bool

	current atomic.Pointer[epoch]
}

// An epoch is one name of a register. It ends at a change whose outcome is unknown, as that may still arrive.
type epoch struct {
	name         string
	floor, begun atomic.Int64 // positions: acknowledged or seen, and asked for
	dropped      atomic.Bool

	mu    sync.Mutex
	shown map[string]int64 // by device: the newest version that an answer had, of those that come device by device
}

func (e *epoch) shownSoFar() map[string]int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return maps.Clone(e.shown)
}

// note takes rows that end with a device and its version. It gives the least position of an answer in
// which a device has lost a version that an earlier one showed: that of the next TRUNCATE.
func (e *epoch) note(rows [][]string, earlier map[string]int64) (floor int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, row := range rows {
		device, version := row[len(row)-2], row[len(row)-1]
		if version != "" {
			e.shown[device] = max(e.shown[device], int64(number(version)))
		} else if v := earlier[device]; v > 0 {
			floor = max(floor, 3*(v+1))
		}
	}
	return floor
}

const (
	epochLength = 30
	spread      = 6  // devices that a register's table has rows on
	viewRows    = 60 // on each of them
)

func spreadDevice(i int) int { return 3 + i*devices/spread }

func (f fleet) spread(format string, args ...any) string {
	var rows []string
	for i := range spread {
		rows = append(rows, "("+f.at(spreadDevice(i))+fmt.Sprintf(format, args...)+")")
	}
	return "VALUES " + strings.Join(rows, ", ")
}

func every(rows [][]string, count int, good func(row []string) bool) bool {
	distinct := map[string]bool{}
	for _, row := range rows {
		if distinct[strings.Join(row, ",")] = true; !good(row) {
			return false
		}
	}
	return len(rows) == count && len(distinct) == count
}

// hoursKept gives a different retention for each version, shorter and longer in turn.
func hoursKept(v int64) int64 { return map[int64]int64{0: 40 - v, 1: v}[v%2] }

func registers(f fleet) map[string]*register {
	view := func(name string, v int64) []string {
		return []string{fmt.Sprintf("CREATE OR REPLACE VIEW @%s AS SELECT %d AS version, * FROM @base", name, v)}
	}
	filled := func(rows [][]string, v int64, count int) bool {
		return every(rows, count, func(row []string) bool { return number(row[1]) == float64(v) })
	}
	return map[string]*register{
		"view": {
			create: func(name string) []string { return view(name, 0) }, set: view, drop: "DROP VIEW IF EXISTS @%[1]s",
			query: "SELECT %[2]s version, device, id, repeat('x', 400) FROM @%[1]s WHERE %[3]s",
			fits: func(rows [][]string, v int64, count int) bool {
				return every(rows, count*viewRows, func(row []string) bool { return number(row[0]) == float64(v) })
			}},
		"columns": {
			create: func(name string) (all []string) {
				for _, table := range []string{name + "a", name + "b"} {
					all = append(all, "CREATE TABLE @"+table+" ("+keyColumns+", PRIMARY KEY (plant, line, device))", "INSERT INTO @"+table+" "+f.spread(""))
				}
				return all
			},
			set: func(name string, v int64) []string {
				const add = "ALTER TABLE @%s%s ADD COLUMN %[2]s%[3]d bigint DEFAULT %[3]d"
				return []string{fmt.Sprintf(add, name, "a", v), fmt.Sprintf(add, name, "b", v)}
			},
			drop: "DROP TABLE IF EXISTS @%[1]sa, @%[1]sb", query: "SELECT %[2]s * FROM @%[1]sa JOIN @%[1]sb USING (plant, line, device) WHERE %[3]s",
			fits: func(rows [][]string, v int64, count int) bool {
				return every(rows, count, func(row []string) bool {
					return len(row) == int(3+2*v) && (v == 0 || number(row[2+v]) == float64(v) && number(row[2+2*v]) == float64(v))
				})
			}},
		"retention": {
			create: func(name string) []string {
				return []string{"CREATE TABLE @" + name + " (LIKE readings INCLUDING ALL)", fmt.Sprintf(
					"INSERT INTO @%s SELECT k.*, 'v', now() - (h + 0.5) * interval '1 hour', h FROM (%s) k, generate_series(0, 39) h", name, f.spread(""))}
			},
			set: func(name string, v int64) []string {
				return []string{fmt.Sprintf("ALTER TABLE @%s SET (retention = '%d hours')", name, hoursKept(v))}
			},
			drop: "DROP TABLE IF EXISTS @%[1]s", query: "SELECT %[2]s device, count(*) FROM @%[1]s WHERE %[3]s GROUP BY plant, line, device",
			fits: func(rows [][]string, v int64, count int) bool { return filled(rows, hoursKept(v), count) }},
		"truncate": { // Odd versions fill the table, and even ones empty it.
			create: func(name string) []string {
				return []string{"CREATE TABLE @" + name + " (LIKE readings INCLUDING ALL)"}
			},
			set: func(name string, v int64) []string {
				return []string{[]string{"TRUNCATE @" + name, "INSERT INTO @" + name + " " + f.spread(", 'v', now(), %d", v)}[v%2]}
			},
			drop: "DROP TABLE IF EXISTS @%[1]s", query: "SELECT %[2]s device, value FROM @base LEFT JOIN @%[1]s USING (plant, line, device) WHERE id = 1 AND %[3]s",
			fits: func(rows [][]string, v int64, count int) bool {
				return v%2 == 1 && filled(rows, v, count) || v%2 == 0 && every(rows, count, func(row []string) bool { return row[1] == "" })
			},
			coming: func(rows [][]string, v int64, count int) bool { // One device says nothing of the others.
				return v%2 == 1 && !filled(rows, v, spread) && every(rows, count, func(row []string) bool { return row[1] == "" || number(row[1]) == float64(v) })
			}},
	}
}

func newCatalog(r *run) *work {
	all := registers(r.fleet)
	kinds := []string{"view", "columns", "retention", "truncate"}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @base (" + keyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @base SELECT * FROM (%s) k, generate_series(1, %d) id ON CONFLICT DO NOTHING", r.fleet.spread(""), viewRows),
			"CREATE TABLE IF NOT EXISTS @marks (" + keyColumns + ", name text, n bigint, PRIMARY KEY (plant, line, device, name))"},
		clients: []client{
			{len(kinds), 50 * time.Millisecond, func(ctx context.Context, w *writer) { all[kinds[w.home]].live(ctx, w, kinds[w.home]) }},
			{2 * len(kinds), 25 * time.Millisecond, func(ctx context.Context, w *writer) { all[kinds[w.home/2]].look(ctx, w, w.any(), kinds[w.home/2]) }},
			{len(kinds), time.Millisecond, func(ctx context.Context, w *writer) {
				if n := r.shaky.Load(); n != nil {
					all[kinds[w.home]].look(ctx, w, n, kinds[w.home])
				} else {
					runner.Sleep(ctx, 100*time.Millisecond)
				}
			}}},
		needs: []string{"catalog view", "catalog columns", "catalog retention", "catalog truncate", "catalog read"},
	}
}

const markDevice = 50

// live takes one epoch from its start to its end.
func (g *register) live(ctx context.Context, w *writer, kind string) {
	e := &epoch{name: fmt.Sprint(kind, w.now().Milliseconds()), shown: map[string]int64{}}
	send := func(statements ...string) record.Outcome {
		if strings.HasPrefix(statements[0], "TRUNCATE") || strings.HasPrefix(statements[0], "DROP") {
			w.backingUp.RLock()
			defer w.backingUp.RUnlock()
		}
		what := map[bool]string{false: "catalog change", true: script + "catalog change"}[len(statements) > 1]
		if strings.Contains(statements[0], "generate_series") {
			what = backlog + what
		}
		res, _, err := w.message(ctx, what, w.any(), w.rng.IntN(2) == 0, statements...)
		return outcomeOf(res, err)
	}
	for _, sql := range append(g.create(e.name), fmt.Sprintf("INSERT INTO @marks VALUES (%s, '%s', 0)", w.fleet.at(markDevice), e.name)) {
		if send(sql) != record.Done {
			send(fmt.Sprintf(g.drop, e.name))
			return
		}
	}
	e.floor.Store(1)
	e.begun.Store(1)
	if old := g.current.Swap(e); old != nil {
		old.dropped.Store(true)
		send(fmt.Sprintf(g.drop, old.name))
	}
	for p := int64(2); p < 3*epochLength && ctx.Err() == nil && !w.stopped.Load(); {
		e.begun.Store(p)
		statements := []string{fmt.Sprintf("UPDATE @marks SET n = %d WHERE %s AND name = '%s'", markAt(p), w.fleet.where(markDevice), e.name)}
		if p%3 == 0 {
			statements = g.set(e.name, p/3)
		}
		switch send(statements...) {
		case record.Done:
			raise(&e.floor, p)
			if p++; p%3 == 1 {
				w.Count("catalog " + kind)
				runner.Sleep(ctx, time.Duration(w.rng.IntN(2)*w.rng.IntN(300))*time.Millisecond)
			}
		case record.Refused:
			runner.Sleep(ctx, 300*time.Millisecond)
			if e.floor.Load() >= p || p%3 == 0 && slices.Contains(slices.Collect(maps.Values(e.shownSoFar())), p/3) {
				w.violate("ghost", "%s at %v: %v was refused, and has been seen", e.name, w.now(), statements)
				return
			}
		default:
			runner.Sleep(ctx, 3*time.Second) // Whoever has seen it must not be followed by a reader that does not.
			return
		}
	}
}

func markAt(p int64) int64 { return 2*(p/3) + p%3 - 1 }

func (g *register) look(ctx context.Context, w *writer, n *node, kind string) {
	e := g.current.Load()
	if e == nil {
		return
	}
	mark, scope, count := "", "true", spread
	if w.rng.IntN(2) == 0 {
		mark = fmt.Sprintf("(SELECT n FROM @marks WHERE %s AND name = '%s'),", w.fleet.where(markDevice), e.name)
	}
	if w.rng.IntN(2) == 0 {
		scope, count = w.fleet.where(spreadDevice(1)), 1
	}
	var res result
	var err error
	sql, sent, floor, shown := fmt.Sprintf(g.query, e.name, mark, scope), w.now(), e.floor.Load(), e.shownSoFar()
	if kind != "columns" && w.rng.IntN(3) == 0 { // A prepared statement may not change its columns.
		res.rows, err = w.prepared(ctx, "catalog read", n, sql)
	} else {
		res, err = w.sql(ctx, "catalog read", n, "%s", sql)
	}
	who := fmt.Sprintf("node %d [%v, %v]: %s", n.ID, sent, w.now(), sql)
	if slices.Contains(expected["catalog read"], code(err)) && (code(err) == "42P01" && !e.dropped.Load() || code(err) == "0A000" && kind != "columns") {
		w.violate("catalog", "%s: %v", who, err)
	} else if err == nil && !e.dropped.Load() {
		if g.coming != nil {
			floor = max(floor, e.note(res.rows, shown))
		}
		raise(&e.floor, g.judge(&w.history, who, res.rows, mark != "", count, floor, e.begun.Load()))
	}
}

// judge gives the first position from floor to begun that explains an answer.
func (g *register) judge(h *history, who string, rows [][]string, marked bool, count int, floor, begun int64) int64 {
	mark := int64(-1)
	if marked && len(rows) > 0 {
		mark = int64(number(rows[0][0]))
		for i := range rows {
			rows[i] = rows[i][1:]
		}
	}
	var versions []int64
	for p := int64(1); p <= begun; p++ {
		if g.fits(rows, p/3, count) || g.coming != nil && p%3 == 2 && p < begun && g.coming(rows, p/3+1, count) {
			if p >= floor && (mark < 0 || mark == markAt(p)) {
				return p
			}
			versions = append(versions, p)
		}
	}
	kind := "catalog"
	if len(versions) > 0 && versions[len(versions)-1] < floor {
		kind = "stale-catalog"
	} else if len(versions) > 0 && mark >= 0 {
		kind = "torn-catalog"
	}
	h.violate(kind, "%s: positions %d to %d were possible; the rows fit %v, and the mark was %d: %d rows, %.200s", who, floor, begun, versions, mark, len(rows), fmt.Sprint(rows))
	return 0
}

// newAccess grants and revokes through one node, and tries the result at once through another.
func newAccess(r *run) *work {
	errStop := errors.New("the story cannot go on")
	user := func(ctx context.Context, w *writer) error {
		name, n := fmt.Sprintf("%s_u%d", r.fleet, r.now().Microseconds()), w.any()
		address, _ := url.Parse(n.SQLURL) // openCluster has parsed it before.
		address.User = url.UserPassword(name, "secret")
		s := &slot{simple: w.rng.IntN(2) == 0}
		defer func() {
			if s.conn != nil {
				_ = s.conn.Close(ctx)
			}
		}()
		write, read := r.named("INSERT INTO @guests VALUES ("+r.fleet.at(7)+") ON CONFLICT DO NOTHING"), r.named("SELECT * FROM @guests WHERE "+r.fleet.where(7))
		for _, step := range [][3]string{
			{"CREATE USER %s PASSWORD 'secret' IN ROLE write", write, ""}, {"REVOKE write FROM %s", write, "42501"},
			{"GRANT write TO %s", write, ""}, {"ALTER USER %s PASSWORD 'other'", read, ""}, {"DROP USER %s", read, "28000"}} {
			if _, err := r.sql(ctx, "access change", w.any(), step[0], name); err != nil {
				return err
			}
			_, err := s.exec(ctx, address.String(), step[1])
			if got := code(err); got != "" && slices.Contains(slices.Concat(refusals, ordinary), got) {
				return errStop
			} else if got != step[2] {
				r.violate("access", "node %d at %v: after %q, %q gave %v", n.ID, r.now(), step[0], step[1], err)
				return errStop
			}
		}
		r.Count("access user")
		return nil
	}
	token := func(ctx context.Context, w *writer) {
		name := fmt.Sprintf("%s_t%d", r.fleet, r.now().Microseconds())
		res, err := r.sql(ctx, "access change", w.any(), "SELECT shoal.create_token('%s', 'write')", name)
		for _, want := range []int{http.StatusNoContent, http.StatusUnauthorized} {
			if err != nil {
				return
			}
			var body strings.Builder
			r.fleet.line(&body, "visits", 7, "v=1", r.began)
			ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
			defer cancel()
			n := w.any()
			if status, text, _ := r.sendAs(ctx, "access post", n, res.rows[0][0], body.String()); status != want && status != 0 && status != http.StatusServiceUnavailable {
				r.violate("access", "node %d at %v: a token should get %d, and got %d %s", n.ID, r.now(), want, status, text)
			}
			if want == http.StatusNoContent {
				_, err = r.sql(ctx, "access change", w.any(), "SELECT shoal.drop_token('%s')", name)
			}
		}
		r.Count("access token")
	}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @guests (" + keyColumns + ", PRIMARY KEY (plant, line, device))", "CREATE TABLE IF NOT EXISTS @visits (LIKE readings INCLUDING ALL)"},
		clients: []client{
			{1, 400 * time.Millisecond, func(ctx context.Context, w *writer) { _ = user(ctx, w) }}, // The next story has another user.
			{1, 400 * time.Millisecond, token}},
		needs: []string{"access user", "access token"},
	}
}
