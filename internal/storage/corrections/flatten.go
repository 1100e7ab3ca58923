package corrections

import (
	"math"
	"slices"

	"shoal/internal/values/topology"
)

// Flatten drops the tombstones of each layer up to its time, which only the segments of layer 0 now cover, and then
// the last layers if they are empty. newest holds the time of each one's newest reading.
func (c *Row) Flatten(stamp topology.Stamp, through, newest []int64) {
	if c.Flattened == 0 {
		c.MovedThrough = math.MinInt64
	}
	c.Flattened, c.Forgotten, c.MovedThrough = max(stamp, c.Flattened+1), c.Deleted, max(c.MovedThrough, through[0])
	for layer, time := range through {
		c.Layers[layer] = slices.DeleteFunc(c.Layers[layer], func(t Tombstone) bool { return t.To <= time })
		for i, t := range c.Layers[layer] {
			// A tombstone reaches back to its layer's reading before it.
			if t.From <= time+1 && layer == 0 {
				c.Layers[layer][i].From = time + 1
			} else if t.From <= time+1 {
				c.Layers[layer][i].From = Earliest
			}
		}
	}
	for last := len(c.Layers) - 1; last > 0 && last < len(through) && newest[last] <= through[last] && len(c.Layers[last]) == 0; last-- {
		c.Layers = c.Layers[:last]
	}
}

// Plain reports whether the sensor can be read as if it had never been corrected.
func (c *Row) Plain() bool { return len(c.Layers) == 1 && len(c.Layers[0]) == 0 }
