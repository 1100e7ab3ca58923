package cpu

import (
	"testing"
	"time"
)

func TestThreadsComeAtOnceWithAQueueAndGoSlowlyWithoutOne(t *testing.T) {
	th, now := throttle{threads: 32, most: 32}, time.Duration(0)
	for _, step := range []struct {
		name        string
		lasts       time.Duration
		seen        probe
		least, most int
	}{
		{"light load", 5 * time.Second, probe{busy: 0.4}, 1, 1},
		{"one late probe", probeInterval, probe{busy: 0.4, late: queued}, 1, 1},
		{"half a core's load", time.Second, probe{busy: 0.5}, 2, 2},
		{"three cores' load", time.Second, probe{busy: 3}, 5, 5},
		{"long work", probeInterval, probe{busy: 3, long: 7}, 8, 8},
		{"light load again", 5 * time.Second, probe{busy: 0.4}, 1, 1},
		{"one stall", probeInterval, probe{busy: 0.4, late: jammed}, 3, 3},
		{"a machine that others fill", 200 * time.Millisecond, probe{busy: 0.4, late: queued}, 8, 32},
		{"a jam", 2 * probeInterval, probe{late: jammed}, 32, 32},
		{"a moment's calm", keepFor / 2, probe{}, 32, 32},
		{"a long calm", 5 * time.Second, probe{busy: 0.4}, 1, 1},
		{"a host that holds cores", 5 * time.Second, probe{busy: 0.4, held: true}, 32, 32},
	} {
		for end := now + step.lasts; now < end; now += probeInterval {
			step.seen.now = now
			th.note(step.seen)
		}
		if th.threads < step.least || th.threads > step.most {
			t.Errorf("%s: %d threads", step.name, th.threads)
		}
	}
}
