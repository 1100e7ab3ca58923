package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/rollup"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
)

// forgottenSteps is a cluster in which a freezer's parts are stored, though not all of them, and its commits are lost.
type forgottenSteps struct {
	backend.Reader
	backend.Writer
	backend.Schema
	catalog *catalog.Catalog
	random  *rand.Rand
}

func (f *forgottenSteps) Catalog() *catalog.Catalog { return f.catalog }

func (f *forgottenSteps) ChangeCatalog(_ context.Context, edit func(*catalog.Catalog) error) error {
	f.catalog = f.catalog.Clone()
	return edit(f.catalog)
}

func (f *forgottenSteps) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	snapshot, err := f.Reader.Snapshot(ctx)
	snapshot.Catalog = f.catalog
	return snapshot, err
}

func (f *forgottenSteps) WriteReadings(ctx context.Context, states []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	return f.Writer.WriteReadings(ctx, slices.DeleteFunc(states, func(backend.Reading) bool { return f.random.IntN(4) == 0 }), options)
}

func TestFrozenBucketsEqualTheirReadingsThroughForgottenStepsRestoresAndPowerCuts(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range uint64(tier.Seeds(*schemas)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkFreezing(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func checkFreezing(t *testing.T, random *rand.Rand) {
	t.Parallel()
	const all = "TABLE v ORDER BY 1, 2"
	c, freed := nodetest.Start(t, 1), time.Date(2024, time.October, 25, 0, 0, 0, 0, time.UTC)
	mustRun(t, c.Connect(0), `INSERT INTO readings SELECT 'p', 'l' || l, 'd', 's', timestamptz '2024-10-25Z' + n * interval '10 min',
			coalesce((ARRAY['NaN', 'Infinity', '-Infinity']::float8[])[n % 200 - 50 * l], n % 17) FROM generate_series(1, 3) l, generate_series(0, 575) n`,
		fmt.Sprintf(`CREATE MATERIALIZED VIEW v WITH (timescaledb.continuous) AS SELECT line, time_bucket('%s', ts, 'Europe/Berlin'),
			count(*), sum(value), first(value, ts), max(value) FILTER (WHERE value > 15), bool_and(value > 0),
			min(CASE WHEN value > 100 THEN ts ELSE 'infinity' END) AS alarm, max(CASE WHEN value < 0 THEN timestamptz '9999-12-31 00:00:00.000001Z' ELSE '-infinity' END) AS marker
			FROM readings GROUP BY 1, 2`, []string{"1 hour", "1 day", "1 month"}[random.IntN(3)]))
	want := answer(t, c.Connect(0), all)
	giveUp := func(edited *catalog.Catalog, before time.Time) catalog.TableID {
		edited.SetRetention(edited.Tables["readings"].ID, catalog.Retention{Freed: before.UnixMicro()})
		return edited.FrozenTable("v").ID
	}
	later := func() time.Time { return freed.Add(time.Duration(1+random.IntN(2000)) * time.Minute) }
	for round := range 5 {
		n, forgotten := c.Node(0), later()
		f := &forgottenSteps{n.Router(), n.Router(), n.Meta(), n.Meta().Catalog().Clone(), random}
		sameCut, cuts := random.IntN(3) == 0, []time.Time{forgotten}
		if !sameCut {
			cuts = append(cuts, forgotten.Add(100*time.Minute))
		}
		freezer, err := rollup.Freezer{Reader: f, Writer: f, Schema: f}, error(nil)
		for _, cut := range cuts {
			giveUp(f.catalog, cut)
			for taken := err == nil; taken; {
				taken, err = freezer.Step(t.Context(), f.catalog.FrozenTable("v"))
			}
		}
		if round%2 == 0 {
			dir := backUp(t, c)
			c = nodetest.Start(t, 1)
			mustRestore(t, c, dir)
		}
		if freed = later(); sameCut {
			freed = forgotten
		}
		if err := errors.Join(err, c.Node(0).Meta().ChangeCatalog(t.Context(), func(edited *catalog.Catalog) error {
			if id := giveUp(edited, freed); sameCut {
				edited.SetFreeze(id, catalog.Freeze{Source: edited.Freezes[id].Source, Before: edited.Freezes[id].Before, Next: freed.UnixMicro()})
			}
			return nil
		})); err != nil {
			t.Fatal(err)
		}
		if random.IntN(3) == 0 {
			c.Crash(0)
			c.Restart(0)
		}
		c.Await(0, "t", fmt.Sprintf("SELECT frozen_before = to_timestamp(%d) FROM shoal.rollups", freed.Unix()))
		if got := answer(t, c.Connect(0), all); got != want || strings.HasPrefix(want, "error") {
			t.Fatalf("in round %d, the roll-up has\n%s\nand had\n%s", round, got, want)
		}
	}
}
