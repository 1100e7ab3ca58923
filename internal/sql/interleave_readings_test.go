package sql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// A model sensor's times are years. The first has expired, and the last is too far ahead.
var modelYears = [...]int{1900, 2001, 2002, 2003, 2004, 2005, 2006, 2007, 2008, 2900}

// modelSensor is the serial model of a sensor. The value 0 is no reading.
type modelSensor struct {
	storesLate bool
	values     [len(modelYears)]int
	barred     [len(modelYears)]bool
}

type modelReading struct {
	time, value int
	overwrites  bool
}

// with returns the sensor after a commit of some readings. None is late because of another of them.
func (m modelSensor) with(readings []modelReading) modelSensor {
	before := m.values
	for _, r := range readings {
		late := slices.Max(before[r.time:]) > 0
		timely := r.time > 0 && r.time < len(modelYears)-1
		if timely && (r.overwrites || m.values[r.time] == 0 && (!late || m.storesLate && !m.barred[r.time])) {
			m.values[r.time] = r.value
		}
	}
	return m
}

// erase deletes the readings that match, and bars each stretch of them that no other interrupts.
func (m *modelSensor) erase(matches func(time, value int) bool) {
	start := len(m.values)
	for time, value := range m.values {
		switch {
		case value == 0:
		case matches(time, value):
			start, m.values[time] = min(start, time), 0
			for within := start; within <= time; within++ {
				m.barred[within] = true
			}
		default:
			start = len(m.values)
		}
	}
}

func (m modelSensor) String() (all string) {
	for time, value := range m.values {
		if value != 0 {
			all += fmt.Sprintf("%d=%d ", modelYears[time], value)
		}
	}
	return all
}

// A transaction and a session beside it write, correct and delete one sensor. The transaction must always read what it would commit.
func TestInterleavedCorrectionsMatchASerialModel(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", `CREATE TABLE stores (LIKE readings INCLUDING ALL); ALTER TABLE stores SET (late_readings = 'store', retention = '100 years');
		ALTER TABLE readings SET (retention = '100 years')`)
	for seed := range tier.Seeds(*interleavings) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			interleaveCorrections(t, c, seed)
		})
	}
}

func interleaveCorrections(t *testing.T, c *nodetest.Cluster, seed int) {
	random, table := rand.New(rand.NewPCG(uint64(seed), 0)), []string{"stores", "text_stores", "readings"}[seed%3]
	model, own := modelSensor{storesLate: table != "readings"}, fmt.Sprintf("FROM %s WHERE plant = 'p' AND line = 'l' AND device = 'd%d'", table, seed)
	// counted has those of pending that would have been kept when they were written.
	var pending, counted []modelReading
	var history []string
	session := func() func(string) string {
		conn := c.Connect(0)
		return func(text string) string {
			history = append(history, fmt.Sprintf("%p: %s", conn, text))
			results, err := conn.PgConn().Exec(t.Context(), text).ReadAll()
			if code := client.Code(err); (code == sqlstate.OutcomeUnknown || code == sqlstate.Conflict) && text == "COMMIT" {
				return code
			}
			if err != nil && client.Code(err) != "23000" {
				t.Fatalf("%v after\n%s", err, strings.Join(history, "\n"))
			}
			if err != nil || len(results[0].Rows) == 0 {
				return ""
			}
			history = history[:len(history)-1]
			return string(results[0].Rows[0][0])
		}
	}
	insert := func(send func(string) string) (readings []modelReading) {
		var rows []string
		overwrites, clause := model.storesLate && random.IntN(2) == 0, []string{"", " ON CONFLICT DO NOTHING"}[random.IntN(2)]
		if overwrites {
			clause = " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"
		}
		for range 1 + random.IntN(3) {
			r := modelReading{random.IntN(len(modelYears)), 1 + random.IntN(3), overwrites}
			readings, rows = append(readings, r), append(rows, fmt.Sprintf("('p', 'l', 'd%d', 's', '%d-01-01', '%d')", seed, modelYears[r.time], r.value))
		}
		send("INSERT INTO " + table + " VALUES " + strings.Join(rows, ", ") + clause)
		return readings
	}
	inside, outside, corrected := session(), session(), false
	inside("BEGIN")
	for range 40 {
		switch choice := random.IntN(8); {
		case choice < 2:
			added := insert(inside)
			pending = append(pending, added...)
			counted = append(counted, slices.DeleteFunc(added, func(r modelReading) bool { return model.with(pending).values[r.time] != r.value })...)
		case choice < 5:
			readings := insert(outside)
			model, corrected = model.with(readings), corrected || len(pending) > 0 && readings[0].overwrites
		case len(pending) > 0:
			isLost := func(r modelReading) bool { return model.with(pending).values[r.time] != r.value }
			if code := inside("COMMIT"); code == "" {
				model = model.with(pending)
			} else if code == sqlstate.Conflict {
				if !slices.ContainsFunc(counted, isLost) {
					t.Fatalf("a commit that would have kept all that it had counted failed:\n%s", strings.Join(history, "\n"))
				}
			} else if !corrected || !slices.ContainsFunc(pending, func(r modelReading) bool { return model.barred[r.time] }) {
				t.Fatalf("only a commit that fills deleted times may fail beside a correction, but this did:\n%s", strings.Join(history, "\n"))
			}
			inside("BEGIN")
			counted = nil
			pending, corrected = nil, false
		default:
			from, to, spared := random.IntN(5), 4+random.IntN(5), random.IntN(4)
			outside(fmt.Sprintf("DELETE %s AND ts >= '%d-01-01' AND ts <= '%d-01-01'", own, modelYears[from], modelYears[to]) + map[bool]string{true: fmt.Sprintf(" AND value <> '%d'", spared)}[spared > 0])
			model.erase(func(time, value int) bool { return from <= time && time <= to && value != spared })
		}
		query := "SELECT string_agg(extract(year FROM ts)::int || '=' || value || ' ', '' ORDER BY ts) " + own
		if got, want := inside(query)+"| "+outside(query), fmt.Sprint(model.with(pending), "| ", model); got != want {
			t.Fatalf("the two sessions see %s, and not %s, after\n%s", got, want, strings.Join(history, "\n"))
		}
	}
}
