package rollup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/rollup"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

var start = time.Date(2024, time.October, 25, 0, 0, 0, 0, time.UTC)

const create = "CREATE MATERIALIZED VIEW v WITH (timescaledb.continuous) AS "

// plant has a reading every ten minutes for four days, in which summer time ends, on two lines.
type plant struct {
	*sqltest.Session
	t       *testing.T
	cluster *sqltest.Cluster
}

func newPlant(t *testing.T, bucket, aggregates string) *plant {
	c := sqltest.New(t)
	p := &plant{c.Session(t), t, c}
	p.Must(`INSERT INTO readings SELECT 'p', 'l' || l, 'd', 's' || s, '2024-10-25'::timestamptz + i * interval '10 min', i % 17
		FROM generate_series(1, 2) l, generate_series(1, 2) s, generate_series(0, 575) i`)
	p.Must(fmt.Sprintf("%s SELECT plant, line, device, sensor, time_bucket(%s) AS bucket, %s FROM readings GROUP BY 1, 2, 3, 4, 5", create, bucket, aggregates))
	return p
}

func (p *plant) giveUp(table string, hours float64) {
	if err := p.cluster.ChangeCatalog(p.t.Context(), func(c *catalog.Catalog) error {
		c.SetRetention(c.Tables[table].ID, catalog.Retention{Freed: start.Add(time.Duration(hours * float64(time.Hour))).UnixMicro()})
		return nil
	}); err != nil {
		p.t.Fatal(err)
	}
}

// overwriting takes an overwrite for a repeat, as a cluster for tests tells neither from a late reading.
type overwriting struct{ backend.Writer }

func (w overwriting) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	if len(readings) > 0 && readings[0].Overwrites() {
		return nil, nil
	}
	return w.Writer.WriteReadings(ctx, readings, options)
}

// freeze takes all the steps that are due, as a node would that has just become the leader.
func (p *plant) freeze() (err error) {
	freezer := rollup.Freezer{Reader: p.cluster, Writer: overwriting{p.cluster}, Schema: p.cluster}
	for taken := true; taken && err == nil; {
		taken, err = freezer.Step(p.t.Context(), p.cluster.Catalog().FrozenTable("v"))
	}
	return err
}

func (p *plant) mustFreeze() {
	p.t.Helper()
	err := p.freeze()
	if c, id := p.cluster.Catalog(), p.cluster.Catalog().Tables["readings"].ID; err != nil || c.Deletable(id) != c.Retention(id).Freed {
		p.t.Fatalf("freezing ended at %v with %v", c.Freezes, err)
	}
}

func (p *plant) expect(query, want string) {
	p.t.Helper()
	result, err := p.Run(query)
	if err != nil && !strings.Contains(sqlstate.From(err).Code+" "+err.Error(), want) || err == nil && result.String() != want {
		p.t.Errorf("%s gave %v, %v; want %s", query, result, err, want)
	}
}

const all = "SELECT * FROM v ORDER BY 2, 4, 5"

func TestFreezingChangesNoAnswerWhereverItIsCutShort(t *testing.T) {
	for _, bucket := range []string{"'1 min', ts", "'25 min', ts, 'Europe/Berlin'", "'1 day', ts, 'Europe/Berlin', \"offset\" => '6 hours'", "'1 month', ts"} {
		for failing := range 5 {
			p := newPlant(t, bucket, "count(*), avg(value), first(value, ts), max(ts), min(value) FILTER (WHERE value > 15), bool_and(value > 0)")
			want, writes := p.Must(all).String(), 0
			p.giveUp("readings", 48.7)
			p.cluster.BeforeWrite = func() error {
				if writes++; writes == failing {
					return errors.New("the node has stopped")
				}
				return nil
			}
			if err := p.freeze(); (err != nil) != (failing > 0) {
				t.Fatalf("with a failure of write %d, freezing gave %v", failing, err)
			}
			p.cluster.BeforeWrite = nil
			for _, hours := range []float64{49.3, 50, 200} {
				p.expect(all, want)
				p.giveUp("readings", hours)
				p.mustFreeze()
			}
			p.expect(all, want)
			p.expect("SELECT count(*) FROM readings", "0")
			p.expect("SELECT sum(value) FROM frozen_v WHERE sensor LIKE 'count:%'", "2304")
		}
	}
}

func TestAggregatesOfAnyIntegerOrTimeStayExactOnceFrozen(t *testing.T) {
	const large = "CASE WHEN value > 3 THEN 9223372036854775807 - value::int8 WHEN value > 0 THEN -9007199254740993 END"
	for _, aggregate := range []string{
		"min(" + large + ")", "max(" + large + ")", "last(" + large + ", ts)", "sum(" + large + ")", "avg(" + large + ")", "first(value::int8, ts)",
		"avg((value > 5)::int)", "sum(value::int8) FILTER (WHERE value > 99)", "max(ts AT TIME ZONE 'Europe/Berlin')",
		"min((ts AT TIME ZONE 'UTC')::time)", "max(CASE WHEN line = 'l1' THEN (ts AT TIME ZONE 'UTC')::date ELSE 'infinity' END)",
	} {
		p := newPlant(t, "'1 day', ts", aggregate)
		want := p.Must("SELECT plant, line, device, sensor, time_bucket('1 day', ts), " + aggregate + " FROM readings GROUP BY 1, 2, 3, 4, 5 ORDER BY 2, 4, 5").String()
		for _, hours := range []float64{0, 30, 200} {
			p.giveUp("readings", hours)
			p.mustFreeze()
			p.expect(all, want)
		}
	}
}

func TestALeaderThatWasOvertakenSpoilsNothing(t *testing.T) {
	for paused := range 4 {
		p := newPlant(t, "'1 day', ts", "count(*), sum(value)")
		want := p.Must(all).String()
		p.giveUp("readings", 30)
		p.cluster.BeforeWrite = func() error {
			if paused--; paused < 0 {
				p.cluster.BeforeWrite = nil
				p.giveUp("readings", 40)
				p.mustFreeze()
			}
			return nil
		}
		p.mustFreeze()
		p.expect(all, want)
	}
}

func TestARollupExpiresByWholeBuckets(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "count(*)")
	p.giveUp("frozen_v", 25)
	for _, hours := range []float64{10, 30, 60} {
		p.expect("SELECT min(bucket), min(count) FROM v", "2024-10-27 00:00:00+00|144")
		p.giveUp("readings", hours)
		p.mustFreeze()
	}
}

func TestAnOverflowFailsOnlyTheQueriesThatItFailedBefore(t *testing.T) {
	p := newPlant(t, "'1 hour', ts", "sum(value), max(value)")
	p.Must("INSERT INTO readings VALUES ('p', 'l1', 'd', 's1', '2024-10-30 00:00', 1.7e308), ('p', 'l1', 'd', 's1', '2024-10-30 00:01', 1.7e308), ('p', 'l1', 'd', 's1', '2024-10-30 01:00', 1)")
	for range 2 {
		p.expect("SELECT sum FROM v", "overflow")
		p.expect("SELECT max(max), count(*) FROM v", "1.7e+308|386")
		p.expect("SELECT sum(sum) FROM v WHERE bucket < '2024-10-30'", "18372")
		p.expect("SELECT sum FROM v WHERE bucket > '2024-10-30'", "1")
		p.giveUp("readings", 200)
		p.mustFreeze()
	}
}

func TestCorrectionsThatARollupCannotFollowAreRefused(t *testing.T) {
	const refused, passed = `55000 the DELETE reaches back to expired readings, which the roll-up "v"`, "in a cluster for tests"
	p := newPlant(t, "'1 day', ts", "count(*)")
	p.Must("INSERT INTO readings VALUES ('p', 'l1', 'new', 's', '2024-10-28', 1)")
	p.giveUp("readings", 30)
	for range 2 {
		for condition, want := range map[string]string{
			"true": refused, "value > 5": refused, "line = 'l1' AND ts BETWEEN '2024-10-26' AND '2024-10-27'": refused, "'2024-10-25 01:00' = ts": refused,
			"ts >= '2024-10-26 06:00'": passed, "device = 'new'": passed, "ts < '2024-10-01'": "",
		} {
			p.expect("DELETE FROM readings WHERE "+condition, want)
		}
		p.expect("TRUNCATE readings", "2BP01 cannot truncate readings because the roll-up v")
		p.mustFreeze()
	}
	p.expect("TRUNCATE readings CASCADE; SELECT count(*) FROM v", "0")
}

func TestDefinitionsThatCannotBeKeptExactAreRefusedByName(t *testing.T) {
	p := newPlant(t, "'1 hour', ts", "count(*)")
	const hourly = "SELECT time_bucket('1 hour', ts), "
	const bySensor = hourly + "plant, line, device, sensor, "
	for query, want := range map[string]string{
		hourly + "percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings GROUP BY 1":                 "percentile_cont",
		hourly + "average(time_weight('linear', ts, value)) FROM readings GROUP BY 1":                          "time_weight of more than one plant",
		bySensor + "lttb(ts, value, 5) FROM readings GROUP BY 1, 2, 3, 4, 5":                                   "lttb",
		bySensor + "time_weight('cubic', ts, value) FROM readings GROUP BY 1, 2, 3, 4, 5":                      "22023",
		bySensor + "time_weight(sensor, ts, value) FROM readings GROUP BY 1, 2, 3, 4, 5":                       "a method that varies",
		bySensor + "counter_agg(ts + interval '1 s', value) FROM readings GROUP BY 1, 2, 3, 4, 5":              "counter_agg in another order",
		hourly + "state_agg(ts, value) FROM readings WHERE sensor < 's2' GROUP BY 1, plant, line, device":      "state_agg of more than one sensor",
		hourly + "count(DISTINCT value) FROM readings GROUP BY 1":                                              "DISTINCT",
		hourly + "first(ts, value) FROM readings GROUP BY 1":                                                   "first in another order",
		hourly + "avg(value::numeric) FROM readings GROUP BY 1":                                                "type numeric",
		hourly + "last(value, ts) FROM text_readings GROUP BY 1":                                               "type text",
		hourly + "count(*) FROM readings WHERE ts > now() GROUP BY 1":                                          `"now"`,
		hourly + "count(*) FILTER (WHERE extract(hour FROM ts) < 6) FROM readings GROUP BY 1":                  `"extract"`,
		hourly + "sum(value * random()) FROM readings GROUP BY 1":                                              "volatile",
		hourly + "sum(value * priority) FROM readings JOIN work_orders USING (plant, line, device) GROUP BY 1": "work_orders.priority",
		hourly + "count(*) FROM readings JOIN work_orders ON ts > opened_at GROUP BY 1":                        "a join on the time",
		hourly + "count(*) FROM equipment LEFT JOIN readings USING (plant, line, device) GROUP BY 1":           "outer join",
		hourly + "count(*) FROM readings WHERE device IN (SELECT device FROM equipment) GROUP BY 1":            "subquery",
		hourly + "count(*) FROM readings GROUP BY 1 LIMIT 5":                                                   "LIMIT",
		hourly + "count(*) FROM readings GROUP BY ROLLUP (1, device)":                                          "grouping set",
		hourly + "value FROM readings GROUP BY 1, 2":                                                           "grouping by the value",
		hourly + "value FROM readings":                                                                         "without GROUP BY",
		hourly + "time_bucket('1 day', ts) d FROM readings GROUP BY 1, 2":                                      "a second time_bucket",
		"SELECT date_trunc('day', ts), count(*) FROM readings GROUP BY 1":                                      "other than through time_bucket",
		"SELECT device, count(*) FROM readings GROUP BY 1":                                                     "without time_bucket",
		"SELECT time_bucket('1 day', bucket), sum(count) FROM v GROUP BY 1":                                    "reading the view v",
		"SELECT time_bucket('1 day', opened_at), count(*) FROM work_orders GROUP BY 1":                         "no table of readings",
		"SELECT time_bucket('1 day', ts, 'Europe/Atlantis') FROM readings GROUP BY 1":                          "Europe/Atlantis",
		"SELECT time_bucket('0 s', ts) FROM readings GROUP BY 1":                                               "greater than 0",
		"SELECT time_bucket(NULL::interval, ts) FROM readings GROUP BY 1":                                      "cannot be NULL",
	} {
		p.expect(strings.Replace(create, " v ", " w ", 1)+query, want)
	}
}

// Frozen parts are stored under these names, so a definition must give the same ones in every release.
func TestStatesKeepTheirStoredNames(t *testing.T) {
	c := newPlant(t, "'1 hour', ts", "sum(abs(value)), stddev(value), avg(value), count(*) FILTER (WHERE value > 1), max(value), last(value, ts), first(value, ts)").cluster.Catalog()
	r, err := bind.Rollup(c, c.Views["v"])
	if want := "[count: sum: spread: sum2: count2: max: last: max2: first: min:]"; err != nil || fmt.Sprint(r.Names) != want {
		t.Errorf("got %v, %v; want %s", r, err, want)
	}
}
