package rangeload

import (
	"testing"
	"time"

	"shoal/internal/values/keys"
)

func TestSamplesFollowCostNotCount(t *testing.T) {
	cheap, costly := keys.Prefix("p", "cheap"), keys.Prefix("p", "costly")
	var meter Meter
	costlySamples, samples := 0, 0
	for range 50 {
		for i := range 10_000 {
			if i%10 == 0 {
				meter.RecordReads(7, costly, costly, 8100*time.Microsecond-readOverhead, 1)
			} else {
				meter.RecordReads(7, cheap, cheap, 100*time.Microsecond-readOverhead, 1)
			}
		}
		usage := meter.Collect()[7]
		if usage.Queries != 10_000 || usage.ReadTime != 9*time.Second {
			t.Fatalf("got %d queries in %v", usage.Queries, usage.ReadTime)
		}
		for _, sample := range usage.Reads {
			samples++
			if sample.Served == costly {
				costlySamples++
			}
		}
	}
	if share := float64(costlySamples) / float64(samples); share < 0.8 || share > 0.97 {
		t.Errorf("nine tenths of the cost drew %.2f of the samples", share)
	}
	if left := meter.Collect(); len(left) != 0 {
		t.Errorf("a collection left %v behind", left)
	}
}
