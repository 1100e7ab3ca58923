package segments

import (
	"testing"
	"time"

	"shoal/internal/storage/series"
)

func TestACostlyMeasurementIsRepeatedSoonOnlyIfTheBacklogPresses(t *testing.T) {
	const limit, step = 6400, time.Second
	for _, test := range []struct {
		overdue     int64
		took, pause time.Duration
	}{
		{0, 0, step}, {limit / 4, 0, step / hurry}, {limit / 4, 2 * time.Millisecond, 400 * time.Millisecond},
		{limit / 4, step, step}, {limit, step, step / hurry},
	} {
		b := Backlog{Unsealed: series.Unsealed{Overdue: test.overdue}, Limit: limit}
		if pause := b.pauseAfter(test.took, step); pause != test.pause {
			t.Errorf("with %d overdue, a measurement of %v is followed by a pause of %v", test.overdue, test.took, pause)
		}
	}
}
