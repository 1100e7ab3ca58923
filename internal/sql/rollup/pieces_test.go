package rollup_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"unsafe"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/rollup"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// measuring notes the most readings that one write has.
type measuring struct {
	backend.Writer
	most *int
}

func (w measuring) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	*w.most = max(*w.most, len(readings))
	return w.Writer.WriteReadings(ctx, readings, options)
}

func newFilledPlant(t *testing.T, insert, view string) *plant {
	c := sqltest.New(t)
	p := &plant{c.Session(t), t, c}
	p.Must(insert)
	p.Must(create + view)
	return p
}

func (p *plant) freezeBy(freezer rollup.Freezer) {
	p.t.Helper()
	for taken := true; taken; {
		var err error
		if taken, err = freezer.Step(p.t.Context(), p.cluster.Catalog().FrozenTable("v")); err != nil {
			p.t.Fatal(err)
		}
	}
}

func TestFreezingAndMendingHoldFewStatesAtOnce(t *testing.T) {
	tier.Long(t)
	for name, c := range map[string]struct{ table, insert, view, question string }{
		"a device with many sensors": {
			"readings", "SELECT 'p', 'l', 'plc', 's' || s, '2024-10-25'::timestamptz + h * interval '1 hour', s + h FROM generate_series(1, 2000) s, generate_series(0, 39) h",
			"SELECT sensor, time_bucket('1 hour', ts), count(*) n, sum(value), min(value), max(value) FROM readings GROUP BY 1, 2", "SELECT sum(n), sum(sum), sum(min), sum(max) FROM v",
		},
		"long texts that often change": {
			"text_readings", "SELECT 'p', 'l', 'd', 's', '2024-10-25'::timestamptz + g * interval '10 s', repeat(chr(97 + g % 2), 200) FROM generate_series(0, 7999) g",
			"SELECT plant, line, device, sensor, time_bucket('1 day', ts), state_agg(ts, value) states FROM text_readings GROUP BY 1, 2, 3, 4, 5", "SELECT duration_in(states, repeat('a', 200)) FROM v",
		},
	} {
		for _, mends := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", mended: ", mends), func(t *testing.T) {
				t.Parallel()
				p, most := newFilledPlant(t, "INSERT INTO "+c.table+" "+c.insert, c.view), 0
				want := p.Must(c.question).String()
				p.giveUp(c.table, 48)
				freezer := rollup.Freezer{Reader: p.cluster, Writer: measuring{overwriting{p.cluster}, &most}, Schema: p.cluster}
				if mends {
					p.freezeBy(rollup.Freezer{Reader: p.cluster, Writer: absentReplica{p.cluster}, Schema: p.cluster})
					if _, err := freezer.Mend(t.Context(), p.cluster.Catalog().FrozenTable("v"), rollup.Survivor{Whole: catalog.NoCutoff, Freed: hour(0)}, noDeletions); err != nil {
						t.Fatal(err)
					}
				}
				if p.freezeBy(freezer); most == 0 || most > 110_000 {
					t.Errorf("the largest write has %d states", most)
				}
				p.expect(c.question, want)
			})
		}
	}
}

// narrowReader refuses the reads that give much, as a replica does.
type narrowReader struct {
	backend.Reader
}

func (r narrowReader) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	size := 0
	var results [][]byte
	stats, err := r.Reader.Read(ctx, read, func(result []byte) error {
		size, results = size+len(result), append(results, slices.Clone(result))
		return nil
	})
	if size > mostResultBytes {
		return stats, sqlstate.Errorf(sqlstate.PastLimit, "the result is too large")
	}
	for i := 0; i < len(results) && err == nil; i++ {
		err = consume(results[i])
	}
	return stats, err
}

const mostResultBytes = 2000

func TestAStepThatIsTooLargeForOneSensorGoesBucketByBucket(t *testing.T) {
	const question = "SELECT sum(duration_in(states, 1)), count(*) FROM v"
	p := newPlant(t, "'12 hours', ts", "state_agg(ts, value) states")
	want := p.Must(question).String()
	p.giveUp("readings", 200)
	p.freezeBy(rollup.Freezer{Reader: narrowReader{p.cluster}, Writer: overwriting{p.cluster}, Schema: p.cluster})
	p.expect(question, want)
	p.expect("SELECT count(*) FROM readings", "0")
}

func TestABucketWithMorePeriodsThanAReplicaGivesAtOnceIsFrozenWhole(t *testing.T) {
	const question = "SELECT count(*), sum(n), sum(duration_in(states, 1)), (SELECT count(*) FROM v, state_timeline(states)) FROM v"
	p := newFilledPlant(t, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', '2024-10-25'::timestamptz + g * interval '10 s', g / 3 % 2 FROM generate_series(0, 7999) g",
		"SELECT plant, line, device, sensor, time_bucket('1 day', ts), count(*) n, state_agg(ts, value) states FROM readings GROUP BY 1, 2, 3, 4, 5")
	want := p.Must(question).String()
	p.giveUp("readings", 48)
	p.freezeBy(rollup.Freezer{Reader: narrowReader{p.cluster}, Writer: overwriting{p.cluster}, Schema: p.cluster})
	p.expect(question, want)
	p.expect("SELECT count(*) FROM readings", "0")
}

func TestFreezingFitsItselfIntoASmallBudget(t *testing.T) {
	p := newPlant(t, "'1 min', ts", "count(*), avg(value), min(value), max(value)")
	want := p.Must(all).String()
	p.giveUp("readings", 200)
	most, budget := 0, &memory.Owner{Budget: memory.New(1 << 20)}
	p.freezeBy(rollup.Freezer{Reader: p.cluster, Writer: measuring{overwriting{p.cluster}, &most}, Schema: p.cluster, Memory: budget})
	p.expect(all, want)
	if bytes := most * int(unsafe.Sizeof(backend.Reading{})); bytes > 1<<19 || budget.Bytes() != 0 {
		t.Errorf("a write has %d bytes, and %d stay reserved", bytes, budget.Bytes())
	}
}

func TestAReadingThatIsNotSupportedFailsOnlyItsOwnBucket(t *testing.T) {
	p := newFilledPlant(t, `INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', '2024-10-25', 'a'), ('p', 'l', 'd', 's', '2024-10-26', '(a)\1')`,
		"SELECT time_bucket('1 day', ts) AS day, count(*) FILTER (WHERE 'aa' ~ value) n FROM text_readings GROUP BY 1")
	p.expect("SELECT n FROM v", "0A000")
	p.giveUp("text_readings", 48)
	p.freezeBy(rollup.Freezer{Reader: p.cluster, Writer: overwriting{p.cluster}, Schema: p.cluster})
	p.expect("SELECT n FROM v WHERE day = '2024-10-25'", "1")
	if result, err := p.Run("SELECT n FROM v"); err == nil {
		t.Errorf("the bucket that failed gives %v", result)
	}
}
