package rollup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/rollup"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// absentReplica acknowledges parts, and stores none.
type absentReplica struct{ backend.Writer }

func (absentReplica) WriteReadings(context.Context, []backend.Reading, backend.WriteOptions) ([]backend.Rejection, error) {
	return nil, nil
}

func noDeletions(context.Context, backend.Snapshot, catalog.TableID, keys.Span, func(keys.Key, string, []scan.Window)) error {
	return nil
}

func TestAMendingCountsEachReadingOnceWhereverAnotherRollupLetThemBeFreed(t *testing.T) {
	for _, otherIsDropped := range []bool{false, true} {
		for _, freed := range []time.Duration{10, 24, 27, 30} {
			p := newPlant(t, "'1 day', ts", "count(*), sum(value)")
			if !otherIsDropped {
				p.Must("CREATE MATERIALIZED VIEW other WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
			}
			want := p.Must(all).String()
			p.giveUp("readings", 30)
			if err := p.freeze(); err != nil {
				t.Fatal(err)
			}
			freezer, frozen := rollup.Freezer{Reader: p.cluster, Writer: absentReplica{p.cluster}, Schema: p.cluster}, p.cluster.Catalog().FrozenTable("v")
			for _, hours := range []float64{44, 60} {
				p.giveUp("readings", hours)
				if taken, err := freezer.Step(t.Context(), frozen); !taken {
					t.Fatal(err)
				}
			}
			freezer.Writer = overwriting{p.cluster}
			if _, err := freezer.Mend(t.Context(), frozen, rollup.Survivor{Whole: catalog.NoCutoff, Freed: hour(freed)}, noDeletions); err != nil {
				t.Fatal(err)
			}
			p.expect(all, want)
		}
	}
}

func hour(n time.Duration) int64 { return start.Add(n * time.Hour).UnixMicro() }

// beforeUpgrade has stored the parts of 30 hours, and missed those of the next 30. Catalogs below version 6 recorded no cuts.
func beforeUpgrade(t *testing.T, hasOther bool) *plant {
	p := newPlant(t, "'1 day', ts", "count(*)")
	if hasOther {
		p.Must("CREATE MATERIALIZED VIEW other WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
	}
	p.giveUp("readings", 30)
	err := p.freeze()
	p.giveUp("readings", 60)
	freezer := rollup.Freezer{Reader: p.cluster, Writer: absentReplica{p.cluster}, Schema: p.cluster}
	if taken, failed := freezer.Step(t.Context(), p.cluster.Catalog().FrozenTable("v")); err != nil || !taken {
		t.Fatal(err, failed)
	}
	if err := p.cluster.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Cuts = nil
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *plant) mend(has rollup.Survivor) []catalog.Buckets {
	p.t.Helper()
	freezer := rollup.Freezer{Reader: p.cluster, Writer: overwriting{p.cluster}, Schema: p.cluster}
	lacking, err := freezer.Mend(p.t.Context(), p.cluster.Catalog().FrozenTable("v"), has, noDeletions)
	if err != nil {
		p.t.Fatal(err)
	}
	return lacking
}

const counted = "SELECT sum(count) FROM v"

func TestAMendingOfStepsFromBeforeAnUpgradeCountsEachReadingOnce(t *testing.T) {
	for _, hasOther := range []bool{false, true} {
		for _, freed := range []time.Duration{10, 24, 27, 30} {
			p := beforeUpgrade(t, hasOther)
			if lacking := p.mend(rollup.Survivor{Whole: hour(30), Freed: hour(freed)}); lacking != nil {
				t.Errorf("with %d hours freed, it doubts %v", freed, lacking)
			}
			p.expect(counted, "2304")
		}
	}
}

func TestAMendingNamesTheBucketsThatItCannotVouchFor(t *testing.T) {
	for has, want := range map[rollup.Survivor]catalog.Buckets{
		{Whole: hour(30), Freed: hour(50)}:         {From: hour(24), To: hour(50) - 1},
		{Whole: catalog.NoCutoff, Freed: hour(27)}: {From: catalog.NoCutoff, To: hour(60) - 1},
		{Whole: catalog.NoCutoff, Freed: hour(48)}: {From: catalog.NoCutoff, To: hour(60) - 1},
		{Whole: catalog.NoCutoff, Freed: hour(30)}: {From: catalog.NoCutoff, To: hour(60) - 1},
	} {
		for _, hasOther := range []bool{false, true} {
			p := beforeUpgrade(t, hasOther)
			want.Frozen = p.cluster.Catalog().FrozenTable("v").ID
			if got := p.mend(has); !slices.Equal(got, []catalog.Buckets{want}) {
				t.Errorf("of %+v it doubts %v; want %v", has, got, want)
			}
		}
	}
}

func TestAMendingCompletesAPartOfWhichOnlySomeStatesWereStored(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "count(*), sum(value)")
	want := p.Must(all).String()
	p.giveUp("readings", 60)
	freezer := rollup.Freezer{Reader: p.cluster, Writer: without{p.cluster, "sum:"}, Schema: p.cluster}
	if taken, err := freezer.Step(t.Context(), p.cluster.Catalog().FrozenTable("v")); !taken {
		t.Fatal(err)
	}
	p.mend(rollup.Survivor{Whole: catalog.NoCutoff, Freed: catalog.NoCutoff})
	p.expect(all, want)
}
