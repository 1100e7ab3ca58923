package sql_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
)

var interleavings = flag.Int("interleavings", 25, "how many seeds of interleaved sessions to run")

// modelRow is a row of the serial model. Its tag never changes.
type modelRow struct{ tag, n int }

// serialModel is a store that runs one transaction at a time.
type serialModel struct {
	tables map[string]map[int]modelRow
	// written has the step at which each row was last written, and made that of each table's creation.
	written map[string]int
	made    map[string]int
	step    int
}

func (m *serialModel) clone() *serialModel {
	c := &serialModel{map[string]map[int]modelRow{}, maps.Clone(m.written), maps.Clone(m.made), m.step}
	for name, rows := range m.tables {
		c.tables[name] = maps.Clone(rows)
	}
	return c
}

// modelTables has a small table, a table of rows and one of readings, with queries for their contents.
var modelTables = map[string]struct{ create, contents string }{
	"small": {"CREATE TABLE small (k int PRIMARY KEY, tag int, n int)", "SELECT k, tag, n FROM small ORDER BY 1"},
	"local": {
		"CREATE TABLE local (plant text DEFAULT 'p', line text DEFAULT 'l', device text DEFAULT 'd', k int, tag int, n int, PRIMARY KEY (plant, line, device, k))",
		"SELECT k, tag, n FROM local ORDER BY 1",
	},
	"series": {"CREATE TABLE series (LIKE readings INCLUDING ALL)", "SELECT value::int, 0, 0 FROM series ORDER BY 1"},
}

const modelKeys = 6

// operation is a statement, with what it does to the model.
type operation struct {
	table, text string
	// matches chooses the rows that change turns into others. A negative key deletes one.
	matches func(k int, row modelRow) bool
	change  func(k int, row modelRow) (int, modelRow)
	// inserts is the key of a row to add, unless it is negative or matches takes that key.
	inserts   int
	row       modelRow
	recreates bool
}

func drawOperation(random *rand.Rand, step int) operation {
	o := operation{table: []string{"small", "local", "small", "local", "series"}[random.IntN(5)], inserts: -1}
	kind, key, other, tag := random.IntN(21), random.IntN(modelKeys), random.IntN(modelKeys), random.IntN(2)
	where, ofDevice := fmt.Sprint("tag = ", tag), map[string]string{"local": "plant = 'p' AND line = 'l' AND device = 'd' AND "}[o.table]
	o.matches = func(_ int, row modelRow) bool { return row.tag == tag }
	if kind < 8 || random.IntN(2) == 0 {
		where, o.matches = fmt.Sprint(ofDevice, "k = ", key), func(k int, _ modelRow) bool { return k == key }
	}
	update := func(set string, change func(int, modelRow) (int, modelRow)) {
		o.text, o.change = fmt.Sprintf("UPDATE %s SET %s WHERE %s RETURNING k", o.table, set, where), change
	}
	add := func(k int, row modelRow) (int, modelRow) { return k, modelRow{row.tag, row.n + 1} }
	switch {
	case kind == 20:
		o.text, o.matches, o.recreates = "DROP TABLE "+o.table+"; "+modelTables[o.table].create, nil, true
	case o.table == "series":
		o.text, o.matches, o.inserts = fmt.Sprintf("INSERT INTO series VALUES ('p', 'l', 'd', 's%d', now(), %[1]d) RETURNING value::int", step), nil, step
	case kind < 4:
		o.text, o.matches = fmt.Sprintf("INSERT INTO %s (k, tag, n) VALUES (%d, %d, 0) RETURNING k", o.table, key, tag), nil
		o.inserts, o.row = key, modelRow{tag, 0}
	case kind < 6:
		o.text = fmt.Sprintf("INSERT INTO %s AS t (k, tag, n) VALUES (%d, %d, 0) ON CONFLICT ON CONSTRAINT %[1]s_pkey DO UPDATE SET n = t.n + 1 RETURNING k", o.table, key, tag)
		o.inserts, o.row, o.change = key, modelRow{tag, 0}, add
	case kind < 8:
		update(fmt.Sprint("k = ", other), func(_ int, row modelRow) (int, modelRow) { return other, row })
	case kind < 11:
		where, o.matches = "true", func(int, modelRow) bool { return true }
		update(fmt.Sprintf("k = (k + %d) %% %d", other, modelKeys), func(k int, row modelRow) (int, modelRow) { return (k + other) % modelKeys, row })
	case kind < 16:
		update("n = n + 1", add)
	case kind < 18:
		update("n = n", func(k int, row modelRow) (int, modelRow) { return k, row })
	default:
		o.text = fmt.Sprintf("DELETE FROM %s WHERE %s RETURNING k", o.table, where)
		o.change = func(int, modelRow) (int, modelRow) { return -1, modelRow{} }
	}
	return o
}

const duplicateKey = "23505"

// apply runs an operation, and returns the keys that it reports, or its error's code. If
// told is not nil, the operation passes over rows that would report other keys.
func (m *serialModel) apply(o operation, told []string) string {
	if o.recreates {
		m.tables[o.table], m.made[o.table] = map[int]modelRow{}, m.step
		return ""
	}
	before, after, made := m.tables[o.table], maps.Clone(m.tables[o.table]), map[int]modelRow{}
	var reported []string
	var touched []int
	for k, row := range before {
		if o.matches == nil || !o.matches(k, row) {
			continue
		}
		to, changed := o.change(k, row)
		shown := fmt.Sprint(map[bool]int{true: k, false: to}[to < 0])
		if told != nil && !slices.Contains(told, shown) {
			continue
		}
		delete(after, k)
		if to >= 0 {
			made[to] = changed
		}
		reported, touched = append(reported, shown), append(touched, k)
	}
	if o.inserts >= 0 && reported == nil {
		made[o.inserts], reported = o.row, []string{fmt.Sprint(o.inserts)}
	}
	for k, row := range made {
		if _, taken := after[k]; taken {
			return duplicateKey
		}
		after[k], touched = row, append(touched, k)
	}
	for _, k := range touched {
		m.written[fmt.Sprint(o.table, k)] = m.step
	}
	m.tables[o.table] = after
	return strings.Join(slices.Sorted(slices.Values(reported)), " ")
}

func (m *serialModel) contents() (all string) {
	for _, name := range slices.Sorted(maps.Keys(modelTables)) {
		var lines []string
		for _, k := range slices.Sorted(maps.Keys(m.tables[name])) {
			lines = append(lines, fmt.Sprintf("%d|%d|%d", k, m.tables[name][k].tag, m.tables[name][k].n))
		}
		all += name + ": " + strings.Join(lines, " ") + "\n"
	}
	return all
}

// ranOperation is a statement of an open transaction.
type ranOperation struct {
	operation
	told string
	step int
}

type modelSession struct {
	*sqltest.Session
	// began is 0 outside a transaction block.
	began      int
	repeatable bool
	ran        []ranOperation
	// lockedAtFirst has the tables that were locked when it began.
	lockedAtFirst map[string]bool
}

// clashes reports whether another session has since replaced a table that the transaction replaces.
func (s *modelSession) clashes(m *serialModel) bool {
	return slices.ContainsFunc(s.ran, func(r ranOperation) bool { return r.recreates && m.made[r.table] > r.step })
}

// lostWrites reports whether another session has since replaced a table in which a READ COMMITTED transaction changed rows.
func (s *modelSession) lostWrites(m *serialModel) bool {
	return !s.repeatable && slices.ContainsFunc(s.ran, func(r ranOperation) bool { return r.told != "" && m.made[r.table] > r.step })
}

// interleaving runs sessions against a cluster and a model, a statement at a time.
type interleaving struct {
	t        *testing.T
	random   *rand.Rand
	cluster  *sqltest.Cluster
	spare    *sqltest.Session
	model    *serialModel
	history  []string
	sessions []*modelSession
}

// locked returns the tables that sessions other than own have dropped, and not yet committed.
func (x *interleaving) locked(own *modelSession) map[string]bool {
	tables := map[string]bool{}
	for _, s := range x.sessions {
		for _, r := range s.ran {
			tables[r.table] = tables[r.table] || r.recreates && s != own
		}
	}
	return tables
}

func (x *interleaving) run(s *sqltest.Session, text string) string {
	result, err := s.Run(text)
	told := strings.Join(slices.Sorted(strings.FieldsSeq(result.String())), " ")
	if err != nil {
		told = sqlstate.From(err).Code
	}
	x.history = append(x.history, fmt.Sprintf("%p: %s -> %s", s, text, told))
	return told
}

func (x *interleaving) fail(format string, args ...any) {
	x.t.Fatalf("%s\nthe model has\n%safter\n%s", fmt.Sprintf(format, args...), x.model.contents(), strings.Join(x.history[max(len(x.history)-30, 0):], "\n"))
}

func (x *interleaving) contents() (all string) {
	for _, name := range slices.Sorted(maps.Keys(modelTables)) {
		all += name + ": " + strings.ReplaceAll(x.spare.Must(modelTables[name].contents).String(), "\n", " ") + "\n"
	}
	return all
}

// race runs a statement by itself, and another between its read and its write. They must
// look as if they had run in some order.
func (x *interleaving) race(s *sqltest.Session) {
	own, rival, rivalTold := drawOperation(x.random, 2*x.model.step), drawOperation(x.random, 2*x.model.step+1), ""
	if x.locked(nil)[own.table] {
		expectToWait(x.t, s, own.text)
		return
	}
	for rival.table != own.table {
		rival = drawOperation(x.random, 2*x.model.step+1)
	}
	raced := false
	x.cluster.BeforeWrite = func() error {
		x.cluster.BeforeWrite, raced = nil, true
		rivalTold = x.run(x.spare, rival.text)
		return nil
	}
	told := x.run(s, own.text)
	x.cluster.BeforeWrite = nil
	contents, first, second := x.contents(), x.model.clone(), x.model.clone()
	switch {
	case (!raced || first.apply(rival, nil) == rivalTold) && first.apply(own, nil) == told && first.contents() == contents:
		x.model = first
	case raced && !own.recreates && !rival.recreates && second.apply(own, nil) == told && second.apply(rival, nil) == rivalTold && second.contents() == contents:
		x.model = second
	default:
		x.fail("no order gives\n%s", contents)
	}
}

// commit checks that a transaction which commits did what it was told, as if it had all run now.
func (x *interleaving) commit(s *modelSession) {
	told, before := x.run(s.Session, "COMMIT"), x.model.clone()
	disturbed := false
	for _, r := range s.ran {
		disturbed = disturbed || before.made[r.table] > s.began || x.locked(s)[r.table]
		if told == "" && r.told != "" && x.locked(s)[r.table] {
			x.fail("a write to %s was acknowledged while that was locked", r.table)
		}
		for k := range modelKeys {
			disturbed = disturbed || before.written[fmt.Sprint(r.table, k)] > s.began
		}
	}
	if told != "" && (!disturbed || told != sqlstate.Conflict) {
		x.fail("the commit failed for no reason")
	}
	if told == "" && s.clashes(before) {
		x.fail("a commit replaced a table that it had not seen")
	}
	for i, r := range s.ran {
		recreated := slices.ContainsFunc(s.ran, func(other ranOperation) bool { return other.recreates && other.table == r.table })
		switch {
		case r.recreates && told != sqlstate.Conflict:
			x.model.apply(r.operation, nil)
		case told != "" || r.told == "":
		case recreated && slices.ContainsFunc(s.ran[i:], func(later ranOperation) bool { return later.recreates && later.table == r.table }):
		case !recreated && before.made[r.table] > r.step:
			x.fail("a commit succeeded although %s was dropped", r.table)
		case x.model.apply(r.operation, strings.Fields(r.told)) != r.told:
			x.fail("%s would now be told otherwise", r.text)
		case s.repeatable && !recreated && r.inserts < 0 && !strings.Contains(r.text, "SET k"):
			x.checkVersions(s, r, before)
		}
	}
	s.began, s.ran = 0, nil
}

// checkVersions fails if a REPEATABLE READ transaction changed a row that another has written since.
func (x *interleaving) checkVersions(s *modelSession, r ranOperation, before *serialModel) {
	for k := range modelKeys {
		if _, exists := before.tables[r.table][k]; exists && slices.Contains(strings.Fields(r.told), fmt.Sprint(k)) && before.written[fmt.Sprint(r.table, k)] > s.began {
			x.fail("%s overwrote a version that it had not seen", r.text)
		}
	}
}

func (x *interleaving) advance(s *modelSession) {
	x.model.step++
	switch choice := x.random.IntN(6); {
	case s.began == 0 && choice < 3:
		x.race(s.Session)
	case s.began == 0:
		s.began, s.repeatable, s.lockedAtFirst = x.model.step, choice == 3, x.locked(s)
		x.run(s.Session, "BEGIN"+map[bool]string{true: " ISOLATION LEVEL REPEATABLE READ"}[s.repeatable]+"; SELECT FROM equipment")
	case choice < 2:
		x.commit(s)
	default:
		o := drawOperation(x.random, 2*x.model.step)
		if x.locked(s)[o.table] && (!s.repeatable || o.recreates) {
			// It would wait, unless it has a reason to fail at once.
			break
		}
		outdated := s.repeatable && (s.lockedAtFirst[o.table] || o.recreates && x.model.made[o.table] > s.began)
		hasRead := s.repeatable && o.recreates && slices.ContainsFunc(s.ran, func(r ranOperation) bool { return r.table == o.table })
		if told := x.run(s.Session, o.text); told == duplicateKey || told == "25001" && hasRead || told == sqlstate.Conflict && (outdated || s.lostWrites(x.model)) {
			x.run(s.Session, "ROLLBACK")
			s.began, s.ran = 0, nil
		} else {
			s.ran = append(s.ran, ranOperation{o, told, x.model.step})
		}
	}
	if contents := x.contents(); contents != x.model.contents() {
		x.fail("the store has\n%s", contents)
	}
}

// interleave runs a seed. The first of the sessions that connect gives is the one that checks.
func interleave(t *testing.T, seed, steps int, c *sqltest.Cluster, connect func() *sqltest.Session) {
	x := &interleaving{t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), cluster: c, spare: connect()}
	x.model = &serialModel{tables: map[string]map[int]modelRow{}, written: map[string]int{}, made: map[string]int{}}
	for _, name := range slices.Sorted(maps.Keys(modelTables)) {
		x.spare.Must(modelTables[name].create)
		x.model.tables[name] = map[int]modelRow{}
	}
	x.sessions = []*modelSession{{Session: connect()}, {Session: connect()}, {Session: connect()}}
	for range steps {
		x.advance(x.sessions[x.random.IntN(len(x.sessions))])
	}
}

func TestInterleavedSessionsMatchASerialModel(t *testing.T) {
	for seed := range tier.Seeds(*interleavings) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onFakeClock(t, func(t *testing.T) {
				c := sqltest.New(t)
				interleave(t, seed, 300, c, func() *sqltest.Session { return c.Session(t) })
			})
		})
	}
}
