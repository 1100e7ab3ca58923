package corrections

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/topology"
)

// AllListed is a stretch that no reading is in. It ends a Barred that has all its sensor's deletions, so that no tombstone stands for one.
var AllListed = scan.Window{From: math.MaxInt64, To: math.MaxInt64}

// Overwritten is another. A restore bars it for a sensor that may have lost texts with no deletion, so that they are searched for.
var Overwritten = scan.Window{From: Earliest, To: Earliest}

// Bar adds some stretches to Barred, and reports whether any of their times was new.
func (c *Row) Bar(stretches []scan.Window, stamp topology.Stamp) bool {
	joined := slices.Concat(c.Barred, stretches).Joined()
	if slices.Equal(joined, c.Barred) {
		return false
	}
	c.Barred = joined
	for _, w := range c.stretches() {
		if c.Latest = max(c.Latest, w.To); c.Deleted == 0 {
			// As after a flattening, no tombstone goes with it.
			c.Flattened, c.MovedThrough = cmp.Or(c.Flattened, stamp), max(c.MovedThrough, w.To)
		}
	}
	return true
}

// LastLoss is Deleted, but also counts the deletions that a restore has brought, which have left only their stretches.
func (c *Row) LastLoss() topology.Stamp {
	if c.Deleted == 0 && len(c.stretches()) > 0 {
		return c.Flattened
	}
	return c.Deleted
}

// stretches returns Barred without AllListed.
func (c *Row) stretches() DeadTimes { return c.Barred[:c.Barred.firstReaching(AllListed.From)] }

// BarredAt returns Barred, less the times that only deletions after a stamp can have put there.
func (c *Row) BarredAt(stamp topology.Stamp) DeadTimes {
	if c.Deleted <= stamp {
		return c.stretches()
	}
	var earlier, later DeadTimes
	if c.Flattened != 0 {
		earlier = DeadTimes{{From: Earliest, To: c.MovedThrough}}
	}
	for _, t := range slices.Concat(c.Layers...) {
		if t.Stamp <= stamp {
			earlier = append(earlier, t.Window)
		} else {
			later = append(later, t.Window)
		}
	}
	return c.stretches().Without(later.Joined().Without(earlier.Joined()))
}

// Unbarred returns the tombstones as of a stamp that touch a window, and whose last reading is not barred.
// Each is an overwrite's, or from a release up to 0.3.0.
func (c *Row) Unbarred(stamp topology.Stamp, window scan.Window) (found []scan.Window) {
	if c.Barred.Touches(AllListed) {
		return nil
	}
	for _, tombstones := range c.Layers {
		for _, t := range tombstones {
			if t.Stamp <= stamp && t.From <= window.To && window.From <= t.To && !c.Barred.Touches(scan.Window{From: t.To, To: t.To}) {
				found = append(found, t.Window)
			}
		}
	}
	return found
}

// LiveTimes visits those of a sensor's readings in a window that are not deleted, oldest first, while visit returns true.
type LiveTimes func(window scan.Window, visit func(times []int64) bool) error

// Deletions returns those of a sensor's tombstones that no overwrite has left. That would have put another reading in the place of the last.
func Deletions(tombstones []scan.Window, read LiveTimes) (found DeadTimes, err error) {
	slices.SortFunc(tombstones, func(a, b scan.Window) int { return cmp.Compare(a.To, b.To) })
	for len(tombstones) > 0 && err == nil {
		// A pass ends where tombstones are sparse, and the next seeks past that.
		dense := true
		err = read(scan.Window{From: tombstones[0].To, To: tombstones[len(tombstones)-1].To}, func(times []int64) bool {
			for dense = len(times) == 0; len(times) > 0 && len(tombstones) > 0 && tombstones[0].To <= times[len(times)-1]; dense = true {
				if _, replaced := slices.BinarySearch(times, tombstones[0].To); !replaced {
					found = append(found, tombstones[0])
				}
				tombstones = tombstones[1:]
			}
			return dense
		})
		if dense {
			found, tombstones = append(found, tombstones...), nil
		}
	}
	return found.Joined(), err
}
