package rangeload

import (
	"time"

	"shoal/internal/values/topology"
)

// crowdOver is the time over which a range's reads are counted, and the least between two alarms for it.
const crowdOver = 200 * time.Millisecond

// crowds finds the ranges that are read very often, however little each read scans.
type crowds struct {
	reads  float64
	alarm  func(topology.RangeID)
	ranges map[topology.RangeID]crowd
}

type crowd struct {
	reads     fading
	nextAlarm time.Duration
}

// OnCrowd has alarm called for a range for as long as it gets some reads a second. It must not block.
func (m *Meter) OnCrowd(reads float64, alarm func(topology.RangeID)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crowds = crowds{reads * crowdOver.Seconds(), alarm, map[topology.RangeID]crowd{}}
}

func (c *crowds) add(now time.Duration, id topology.RangeID, reads int) {
	if c.alarm == nil {
		return
	}
	seen := c.ranges[id]
	seen.reads = fading{now, seen.reads.at(now, crowdOver) + float64(reads)}
	if seen.reads.sum >= c.reads && now >= seen.nextAlarm {
		seen.nextAlarm = now + crowdOver
		c.alarm(id)
	}
	c.ranges[id] = seen
}
