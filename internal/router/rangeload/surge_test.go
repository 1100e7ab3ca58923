package rangeload

import (
	"testing"
	"time"
)

func TestOnlyALastingRiseIsASurge(t *testing.T) {
	const micro = time.Microsecond
	for name, reads := range map[string]struct {
		count     int
		gap, cost time.Duration
		// noticed is when the surge must be found by, or 0 if there is none.
		noticed time.Duration
	}{
		"saturation":       {1000, 500 * micro, 400 * micro, 32 * time.Millisecond},
		"a gentle rise":    {1000, 2000 * micro, 500 * micro, 165 * time.Millisecond},
		"under the pace":   {10_000, 2000 * micro, 380 * micro, 0},
		"a page of panels": {40, 400 * micro, 400 * micro, 0},
		"long queries":     {100, time.Second / 10, time.Second / 10, 0},
	} {
		var m Meter
		m.SetSurge(200, 8*time.Millisecond)
		var noticed time.Duration
		for i := 1; i <= reads.count && noticed == 0; i++ {
			now := time.Duration(i) * reads.gap
			m.surges.add(now, 7, Sample{}, reads.cost)
			if len(m.Surges()) == 0 {
				continue
			}
			noticed = now
			surge, load := <-m.Surges(), 1000*float64(reads.cost)/float64(reads.gap)
			if surge.Range != 7 || surge.Load < load*0.95 || surge.Load > load*1.05 || len(surge.Reads) == 0 {
				t.Errorf("%s: a load of %.0f was found as %+v", name, load, surge)
			}
		}
		if noticed > reads.noticed || noticed == 0 && reads.noticed != 0 {
			t.Errorf("%s: noticed after %v", name, noticed)
		}
	}
}
