package replica

import (
	"testing"
	"time"
)

// The leader of a range that is being read has an entry to make at every tick.
func TestTheLogStaysShortWhileItsRangeIsRead(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.keepReading(2, testKey(1), 40*time.Second)
	for i := range 300 {
		c.mustWrite(devices, testKey(i%10))
		c.run(80 * time.Millisecond)
	}
	for _, n := range c.nodes {
		if age := c.now - c.replica(n.id, devices).log.needed.time; age > 2*c.tuning.CheckpointAge {
			t.Errorf("a restart of node %d would replay %v", n.id, age)
		}
	}
}
