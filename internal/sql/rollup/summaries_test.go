package rollup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/rollup"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// The values are small integers, so that no sum depends on where a bucket is cut.
var summaries = []string{
	"time_weight('locf', ts, value)", "time_weight('Linear', ts, value) FILTER (WHERE value <> 3)", "counter_agg(ts, value)", "counter_agg(ts, nullif(value, 0)) FILTER (WHERE value < 2)",
	"state_agg(ts, floor(value / 5) / 10)", "state_agg(ts, 9223372036854775807 - (value > 8)::int)", "state_agg(ts, CASE WHEN value > 4 THEN 7 ELSE -9007199254740993 END)",
	"state_agg(ts, repeat('läuft:', value::int / 4))", "state_agg(ts, (value > 8)::int::text) FILTER (WHERE sensor = 's2')",
}

func summaryColumns() string {
	var columns []string
	for i, summary := range summaries {
		columns = append(columns, fmt.Sprintf("%s AS c%d", summary, i))
	}
	return strings.Join(columns, ", ")
}

func TestSummariesStayExactWhereverFreezingIsCut(t *testing.T) {
	for _, bucket := range []string{"'5 min', ts", "'8 hours', ts, 'Europe/Berlin'", "'1 month', ts", "'3000 years', ts"} {
		for failing := range 3 {
			p := newPlant(t, bucket, summaryColumns())
			// Sorted rows take the way of any aggregate, which keeps them all.
			want := p.Must(fmt.Sprintf("SELECT plant, line, device, sensor, time_bucket(%s), %s FROM (SELECT * FROM readings ORDER BY value LIMIT 100000) r GROUP BY 1, 2, 3, 4, 5 ORDER BY 2, 4, 5",
				bucket, summaryColumns())).String()
			writes := 0
			stop := func() error {
				if writes++; writes == failing {
					return errors.New("the node has stopped")
				}
				return nil
			}
			for _, hours := range []float64{0.1, 0.2, 30.5, 31, 200} {
				p.expect(all, want)
				p.giveUp("readings", hours)
				writes, p.cluster.BeforeWrite = 0, stop
				_ = p.freeze()
				p.cluster.BeforeWrite = nil
				p.expect(all, want)
				p.mustFreeze()
			}
			p.expect(all, want)
			p.expect("SELECT count(*) FROM readings", "0")
		}
	}
}

func TestSummariesOfOneSensorCanShareARowAndSurviveAJoinThatRepeatsThem(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "count(*)")
	const query = `SELECT line, time_bucket('1 day', ts), duration_in(state_agg(ts, value) FILTER (WHERE sensor = 's1'), 1), delta(counter_agg(ts, value) FILTER (WHERE 's2' = sensor))
		FROM readings JOIN twice USING (plant, line, device) WHERE plant = 'p' AND device = 'd' GROUP BY 1, 2`
	p.Must("DROP MATERIALIZED VIEW v; CREATE TABLE twice (plant text, line text, device text, n int, PRIMARY KEY (plant, line, device, n))")
	p.Must("INSERT INTO twice VALUES ('p', 'l1', 'd', 1), ('p', 'l1', 'd', 2), ('p', 'l2', 'd', 1)")
	want := p.Must(query + " ORDER BY 1, 2").String()
	p.Must(create + query)
	for _, hours := range []float64{0, 30, 200} {
		p.giveUp("readings", hours)
		p.mustFreeze()
		p.expect("SELECT * FROM v ORDER BY 1, 2", want)
	}
}

func TestSummariesSeeTheirTransactionsOwnReadings(t *testing.T) {
	p := newPlant(t, "'1 month', ts", "num_elements(counter_agg(ts, value))")
	p.giveUp("readings", 30)
	p.mustFreeze()
	p.Must("BEGIN; INSERT INTO readings VALUES ('p', 'l1', 'd', 's1', '2024-10-30', 1)")
	p.expect("SELECT max(num_elements), min(num_elements) FROM v", "577|576")
}

func TestASummaryThatLacksAPieceFailsItsQueries(t *testing.T) {
	for _, lost := range []string{"state_agg:", "state_agg.last_time:", "period0.", "period1.", "period2."} {
		p := newPlant(t, "'1 day', ts", "count(*), state_agg(ts, CASE WHEN value > 5 THEN 'producing' ELSE 'off' END)")
		want := p.Must(all).String()
		p.giveUp("readings", 60)
		freezer := rollup.Freezer{Reader: p.cluster, Writer: without{p.cluster, lost}, Schema: p.cluster}
		if taken, err := freezer.Step(t.Context(), p.cluster.Catalog().FrozenTable("v")); !taken {
			t.Fatal(err)
		}
		p.expect(all, `22000 the roll-up "v" could not compute "state_agg:s1"`)
		p.expect(counted, "2304")
		p.mend(rollup.Survivor{Whole: catalog.NoCutoff, Freed: catalog.NoCutoff})
		p.expect(all, want)
	}
}

// without stores all other states than those with a prefix, as a replica has if it stops while those wait for memory.
type without struct {
	backend.Writer
	prefix string
}

func (w without) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	return w.Writer.WriteReadings(ctx, slices.DeleteFunc(readings, func(r backend.Reading) bool { return strings.HasPrefix(r.Sensor, w.prefix) }), options)
}

func TestSummariesKeepTheirStoredNames(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "time_weight('locf', ts, value), counter_agg(ts, value), state_agg(ts, value), state_agg(ts, 'running') AS always")
	p.giveUp("readings", 200)
	p.mustFreeze()
	p.expect("SELECT string_agg(DISTINCT split_part(sensor, ':', 1), ' ' ORDER BY split_part(sensor, ':', 1)) FROM frozen_v", "count "+
		"counter_agg counter_agg.changes counter_agg.first counter_agg.last counter_agg.last_time counter_agg.lost counter_agg.next_to_last counter_agg.next_to_last_time "+
		"counter_agg.points counter_agg.resets counter_agg.second counter_agg.second_time period0.state_agg period0.state_agg2 period1.state_agg2 period2.state_agg2 "+
		"state_agg state_agg.last_time state_agg.numbers state_agg.periods state_agg2 state_agg2.last_time state_agg2.numbers state_agg2.periods "+
		"time_weight time_weight.area time_weight.first time_weight.last time_weight.last_time time_weight.linear")
}

func TestARollupOfSummariesWaitsForTheUpgradeToBeFinalized(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "count(*)")
	if err := p.cluster.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.ClusterVersion = version.V6
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	p.expect(strings.Replace(create, " v ", " w ", 1)+"SELECT plant, line, device, sensor, time_bucket('1 day', ts), counter_agg(ts, value) FROM readings GROUP BY 1, 2, 3, 4, 5", "upgrade finalize")
}
