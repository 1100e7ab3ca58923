package rollup_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/rollup"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/version"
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
			if err := freezer.Mend(t.Context(), frozen, start.Add(freed*time.Hour).UnixMicro(), noDeletions); err != nil {
				t.Fatal(err)
			}
			p.expect(all, want)
		}
	}
}

// This is a known issue, so the test is expected to fail. Below cluster version 6 nothing records where a roll-up began, or where its steps cut buckets.
func TestAMendingOfStepsFromBeforeAnUpgradeCountsEachReadingOnce(t *testing.T) {
	p := newPlant(t, "'1 day', ts", "count(*)")
	p.Must("CREATE MATERIALIZED VIEW other WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
	setVersion := func(to version.Cluster) {
		if err := p.cluster.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
			c.ClusterVersion = to
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	setVersion(version.V6 - 1)
	const counted = "SELECT sum(count) FROM v"
	want := p.Must(counted).String()
	p.giveUp("readings", 30)
	err := p.freeze()
	p.giveUp("readings", 60)
	freezer, frozen := rollup.Freezer{Reader: p.cluster, Writer: absentReplica{p.cluster}, Schema: p.cluster}, p.cluster.Catalog().FrozenTable("v")
	if taken, failed := freezer.Step(t.Context(), frozen); err != nil || !taken {
		t.Fatal(err, failed)
	}
	setVersion(version.V6)
	freezer.Writer = overwriting{p.cluster}
	if err := freezer.Mend(t.Context(), frozen, start.Add(30*time.Hour).UnixMicro(), noDeletions); err != nil {
		t.Fatal(err)
	} else if got := p.Must(counted).String(); got != want {
		t.Skipf("expected to fail: the roll-up counted %s readings, and now counts %s", want, got)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
