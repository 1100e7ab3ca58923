package loads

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

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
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
			e.shown[device] = max(e.shown[device], int64(fleet.Number(version)))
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

func spreadDevice(i int) int { return 3 + i*fleet.Devices/spread }

func spreadRows(f fleet.Fleet, format string, args ...any) string {
	var rows []string
	for i := range spread {
		rows = append(rows, "("+f.At(spreadDevice(i))+fmt.Sprintf(format, args...)+")")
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

func registers(f fleet.Fleet) map[string]*register {
	view := func(name string, v int64) []string {
		return []string{fmt.Sprintf("CREATE OR REPLACE VIEW @%s AS SELECT %d AS version, * FROM @base", name, v)}
	}
	filled := func(rows [][]string, v int64, count int) bool {
		return every(rows, count, func(row []string) bool { return fleet.Number(row[1]) == float64(v) })
	}
	return map[string]*register{
		"view": {
			create: func(name string) []string { return view(name, 0) }, set: view, drop: "DROP VIEW IF EXISTS @%[1]s",
			query: "SELECT %[2]s version, device, id, repeat('x', 400) FROM @%[1]s WHERE %[3]s",
			fits: func(rows [][]string, v int64, count int) bool {
				return every(rows, count*viewRows, func(row []string) bool { return fleet.Number(row[0]) == float64(v) })
			}},
		"columns": {
			create: func(name string) (all []string) {
				for _, table := range []string{name + "a", name + "b"} {
					all = append(all, "CREATE TABLE @"+table+" ("+fleet.KeyColumns+", PRIMARY KEY (plant, line, device))", "INSERT INTO @"+table+" "+spreadRows(f, ""))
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
					return len(row) == int(3+2*v) && (v == 0 || fleet.Number(row[2+v]) == float64(v) && fleet.Number(row[2+2*v]) == float64(v))
				})
			}},
		"retention": {
			create: func(name string) []string {
				return []string{"CREATE TABLE @" + name + " (LIKE readings INCLUDING ALL)", fmt.Sprintf(
					"INSERT INTO @%s SELECT k.*, 'v', now() - (h + 0.5) * interval '1 hour', h FROM (%s) k, generate_series(0, 39) h", name, spreadRows(f, ""))}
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
				return []string{[]string{"TRUNCATE @" + name, "INSERT INTO @" + name + " " + spreadRows(f, ", 'v', now(), %d", v)}[v%2]}
			},
			drop: "DROP TABLE IF EXISTS @%[1]s", query: "SELECT %[2]s device, value FROM @base LEFT JOIN @%[1]s USING (plant, line, device) WHERE id = 1 AND %[3]s",
			fits: func(rows [][]string, v int64, count int) bool {
				return v%2 == 1 && filled(rows, v, count) || v%2 == 0 && every(rows, count, func(row []string) bool { return row[1] == "" })
			},
			coming: func(rows [][]string, v int64, count int) bool { // One device says nothing of the others.
				return v%2 == 1 && !filled(rows, v, spread) && every(rows, count, func(row []string) bool { return row[1] == "" || fleet.Number(row[1]) == float64(v) })
			}},
	}
}

func newCatalog(r *traffic.Run) *traffic.Work {
	all := registers(r.Fleet)
	kinds := []string{"view", "columns", "retention", "truncate"}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @base (" + fleet.KeyColumns + ", id bigint, PRIMARY KEY (plant, line, device, id))",
			fmt.Sprintf("INSERT INTO @base SELECT * FROM (%s) k, generate_series(1, %d) id ON CONFLICT DO NOTHING", spreadRows(r.Fleet, ""), viewRows),
			"CREATE TABLE IF NOT EXISTS @marks (" + fleet.KeyColumns + ", name text, n bigint, PRIMARY KEY (plant, line, device, name))"},
		Clients: []traffic.Client{
			{Copies: len(kinds), Pause: 50 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { all[kinds[w.Home]].live(ctx, w, kinds[w.Home]) }},
			{Copies: 2 * len(kinds), Pause: 25 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				all[kinds[w.Home/2]].look(ctx, w, w.AnyNode(), kinds[w.Home/2])
			}},
			{Copies: len(kinds), Pause: time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				if n := r.Shaky.Load(); n != nil {
					all[kinds[w.Home]].look(ctx, w, n, kinds[w.Home])
				} else {
					runner.Sleep(ctx, 100*time.Millisecond)
				}
			}}},
		Needs: []string{"catalog view", "catalog columns", "catalog retention", "catalog truncate", "catalog read"},
	}
}

const markDevice = 50

// live takes one epoch from its start to its end.
func (g *register) live(ctx context.Context, w *traffic.Writer, kind string) {
	e := &epoch{name: fmt.Sprint(kind, w.Now().Milliseconds()), shown: map[string]int64{}}
	send := func(statements ...string) record.Outcome {
		if strings.HasPrefix(statements[0], "TRUNCATE") || strings.HasPrefix(statements[0], "DROP") {
			w.BackingUp.RLock()
			defer w.BackingUp.RUnlock()
		}
		what := map[bool]string{false: "catalog change", true: history.Script + "catalog change"}[len(statements) > 1]
		if strings.Contains(statements[0], "generate_series") {
			what = history.Backlog + what
		}
		res, _, err := w.Message(ctx, what, w.AnyNode(), w.Rand.IntN(2) == 0, statements...)
		return traffic.OutcomeOf(res, err)
	}
	for _, sql := range append(g.create(e.name), fmt.Sprintf("INSERT INTO @marks VALUES (%s, '%s', 0)", w.Fleet.At(markDevice), e.name)) {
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
	for p := int64(2); p < 3*epochLength && ctx.Err() == nil && !w.Stopped.Load(); {
		e.begun.Store(p)
		statements := []string{fmt.Sprintf("UPDATE @marks SET n = %d WHERE %s AND name = '%s'", markAt(p), w.Fleet.Where(markDevice), e.name)}
		if p%3 == 0 {
			statements = g.set(e.name, p/3)
		}
		switch send(statements...) {
		case record.Done:
			traffic.Raise(&e.floor, p)
			if p++; p%3 == 1 {
				w.Count("catalog " + kind)
				runner.Sleep(ctx, time.Duration(w.Rand.IntN(2)*w.Rand.IntN(300))*time.Millisecond)
			}
		case record.Refused:
			runner.Sleep(ctx, 300*time.Millisecond)
			if e.floor.Load() >= p || p%3 == 0 && slices.Contains(slices.Collect(maps.Values(e.shownSoFar())), p/3) {
				w.Violate("ghost", "%s at %v: %v was refused, and has been seen", e.name, w.Now(), statements)
				return
			}
		default:
			runner.Sleep(ctx, 3*time.Second) // Whoever has seen it must not be followed by a reader that does not.
			return
		}
	}
}

func markAt(p int64) int64 { return 2*(p/3) + p%3 - 1 }

func (g *register) look(ctx context.Context, w *traffic.Writer, n *traffic.Node, kind string) {
	e := g.current.Load()
	if e == nil {
		return
	}
	mark, scope, count := "", "true", spread
	if w.Rand.IntN(2) == 0 {
		mark = fmt.Sprintf("(SELECT n FROM @marks WHERE %s AND name = '%s'),", w.Fleet.Where(markDevice), e.name)
	}
	if w.Rand.IntN(2) == 0 {
		scope, count = w.Fleet.Where(spreadDevice(1)), 1
	}
	var res traffic.Result
	var err error
	sql, sent, floor, shown := fmt.Sprintf(g.query, e.name, mark, scope), w.Now(), e.floor.Load(), e.shownSoFar()
	if kind != "columns" && w.Rand.IntN(3) == 0 { // A prepared statement may not change its columns.
		res.Rows, err = w.Prepared(ctx, "catalog read", n, sql)
	} else {
		res, err = w.SQL(ctx, "catalog read", n, "%s", sql)
	}
	who := fmt.Sprintf("node %d [%v, %v]: %s", n.ID, sent, w.Now(), sql)
	if slices.Contains(history.Expected["catalog read"], history.Code(err)) && (history.Code(err) == "42P01" && !e.dropped.Load() || history.Code(err) == "0A000" && kind != "columns") {
		w.Violate("catalog", "%s: %v", who, err)
	} else if err == nil && !e.dropped.Load() {
		if g.coming != nil {
			floor = max(floor, e.note(res.Rows, shown))
		}
		traffic.Raise(&e.floor, g.judge(&w.History, who, res.Rows, mark != "", count, floor, e.begun.Load()))
	}
}

// judge gives the first position from floor to begun that explains an answer.
func (g *register) judge(h *history.History, who string, rows [][]string, marked bool, count int, floor, begun int64) int64 {
	mark := int64(-1)
	if marked && len(rows) > 0 {
		mark = int64(fleet.Number(rows[0][0]))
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
	h.Violate(kind, "%s: positions %d to %d were possible; the rows fit %v, and the mark was %d: %d rows, %.200s", who, floor, begun, versions, mark, len(rows), fmt.Sprint(rows))
	return 0
}

// newAccess grants and revokes through one node, and tries the result at once through another.
func newAccess(r *traffic.Run) *traffic.Work {
	errStop := errors.New("the story cannot go on")
	user := func(ctx context.Context, w *traffic.Writer) error {
		name, n := fmt.Sprintf("%s_u%d", r.Fleet, r.Now().Microseconds()), w.AnyNode()
		address, _ := url.Parse(n.SQLURL) // The runner has parsed it before.
		address.User = url.UserPassword(name, "secret")
		s := &traffic.Slot{Simple: w.Rand.IntN(2) == 0}
		defer func() {
			if s.Conn != nil {
				_ = s.Conn.Close(ctx)
			}
		}()
		write, read := r.Named("INSERT INTO @guests VALUES ("+r.Fleet.At(7)+") ON CONFLICT DO NOTHING"), r.Named("SELECT * FROM @guests WHERE "+r.Fleet.Where(7))
		for _, step := range [][3]string{
			{"CREATE USER %s PASSWORD 'secret' IN ROLE write", write, ""}, {"REVOKE write FROM %s", write, "42501"},
			{"GRANT write TO %s", write, ""}, {"ALTER USER %s PASSWORD 'other'", read, ""}, {"DROP USER %s", read, "28000"}} {
			if _, err := r.SQL(ctx, "access change", w.AnyNode(), step[0], name); err != nil {
				return err
			}
			_, err := s.Exec(ctx, address.String(), step[1])
			if got := history.Code(err); got != "" && slices.Contains(slices.Concat(history.Refusals, history.Ordinary), got) {
				return errStop
			} else if got != step[2] {
				r.Violate("access", "node %d at %v: after %q, %q gave %v", n.ID, r.Now(), step[0], step[1], err)
				return errStop
			}
		}
		r.Count("access user")
		return nil
	}
	token := func(ctx context.Context, w *traffic.Writer) {
		name := fmt.Sprintf("%s_t%d", r.Fleet, r.Now().Microseconds())
		res, err := r.SQL(ctx, "access change", w.AnyNode(), "SELECT shoal.create_token('%s', 'write')", name)
		for _, want := range []int{http.StatusNoContent, http.StatusUnauthorized} {
			if err != nil {
				return
			}
			var body strings.Builder
			writeLine(r.Fleet, &body, "visits", 7, "v=1", r.Began)
			ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
			defer cancel()
			n := w.AnyNode()
			if status, text, _ := r.SendAs(ctx, "access post", n, res.Rows[0][0], body.String()); status != want && status != 0 && status != http.StatusServiceUnavailable {
				r.Violate("access", "node %d at %v: a token should get %d, and got %d %s", n.ID, r.Now(), want, status, text)
			}
			if want == http.StatusNoContent {
				_, err = r.SQL(ctx, "access change", w.AnyNode(), "SELECT shoal.drop_token('%s')", name)
			}
		}
		r.Count("access token")
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @guests (" + fleet.KeyColumns + ", PRIMARY KEY (plant, line, device))", "CREATE TABLE IF NOT EXISTS @visits (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{
			{Copies: 1, Pause: 400 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = user(ctx, w) }}, // The next story has another user.
			{Copies: 1, Pause: 400 * time.Millisecond, Step: token}},
		Needs: []string{"access user", "access token"},
	}
}
