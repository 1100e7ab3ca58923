package difftest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// wideQueries returns random queries over all the tables of readings, some of which leave ties
// under a LIMIT or add floats that round.
func wideQueries(seed uint64, count int) []query {
	queries := make([]query, count)
	for i := range queries {
		g := &generator{random: rand.New(rand.NewPCG(^seed, uint64(i))), series: []string{"text_readings", "text_readings", "loads", "readings"}}
		sql := pick(g.random, []func() string{
			func() string { return g.query(true).sql },
			func() string { return g.query(true).sql },
			g.newest, g.tiedLimit, g.roundingSums,
		})()
		if len(g.shared) > 0 {
			sql = "WITH " + strings.Join(g.shared, ", ") + " " + sql
		}
		queries[i] = query{origin: fmt.Sprintf("seed %d, wide query %d", seed, i), text: sql, anyScale: true}
	}
	return queries
}

// newest asks for the first or last few readings, of all or of each sensor.
func (g *generator) newest() string {
	r := g.largeTable()
	from, series := " FROM "+r.sql+where(g.conditions(r)), list(r.columns[:4])
	order := " ORDER BY " + r.columns[4].sql + g.fill("{ DESC; DESC;}", nil, 0)
	if g.chance(50) {
		return "SELECT *" + from + order + ", " + series + g.fill(" LIMIT {1;3;40}", nil, 0)
	}
	return "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY " + series + order + ") AS n" + from + g.fill(") ranked WHERE n <= {1;2;5}", nil, 0)
}

// tiedLimit may pick any of some rows that tie. Its answer is their sort keys, and that its uses agree.
func (g *generator) tiedLimit() string {
	from := g.from()
	r := g.selection("", append([]column{pick(g.random, from.columns)}, g.someColumns(from)...), from.sql)
	g.shared = append(g.shared, "tied AS ("+r.sql+g.fill(" ORDER BY 1{; DESC} LIMIT {1;3;10})", nil, 0))
	return "SELECT " + r.columns[0].name + ", (SELECT count(*) FROM (TABLE tied EXCEPT ALL TABLE tied) apart) AS apart FROM tied"
}

// roundingSums adds floats that round. Each group must be found again by its every digit.
func (g *generator) roundingSums() string {
	r := g.table("loads")
	keys := g.groupKeys(r)
	total := column{"total", g.fill("{sum;avg;var_pop}(", nil, 0) + r.columns[5].sql + g.fill("{;; * 1.8 + 32})", nil, 0), inexact}
	rest := " FROM " + r.sql + where(g.conditions(r))
	for i := range keys {
		rest += fmt.Sprint(map[bool]string{true: " GROUP BY ", false: ", "}[i == 0], i+1)
	}
	g.shared = append(g.shared, "sums AS ("+g.selection("", append(keys, total), rest).sql+")")
	return g.fill("SELECT {count(*), max(total) FROM sums WHERE total IN (SELECT total FROM sums);"+
		"DISTINCT total FROM sums WHERE total = (SELECT max(total) FROM sums)}", nil, 0)
}

// addWideData adds text readings, and loads, whose sums round. It leaves the other tables as they are.
func (f *fleet) addWideData(seed uint64) {
	f.random = rand.New(rand.NewPCG(seed, 2))
	states := []string{"open", "running", "fault", "", "Überholung", "d01", "10", "idle "}
	for number, d := range f.devices {
		for _, sensor := range sensors[:3] {
			count := max(5+f.random.IntN(30), f.leastReadings)
			if number%9 == 1 && sensor == "vibration" {
				count = max(count, 600)
			}
			if number%8 == 5 || f.random.IntN(6) == 0 {
				continue
			}
			step := dataEnd.Sub(dataStart) / time.Duration(count)
			for i := range count {
				ts := dataStart.Add(time.Duration(i) * step).Truncate(time.Minute)
				state := pick(f.random, states)
				if sensor == "temperature" {
					// Each of these is new to its sensor's dictionary.
					state = fmt.Sprint("lot ", number, "-", i)
				}
				f.add("text_readings", d, sensor, ts, state)
				f.add("loads", d, sensor, ts, 0.1+f.random.ExpFloat64()*7)
			}
		}
	}
}
