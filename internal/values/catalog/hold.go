package catalog

import (
	"cmp"
	"time"

	"shoal/internal/values/topology"
)

// Hold asks all nodes to keep a snapshot readable for longer than they usually do.
type Hold struct {
	Stamp topology.Stamp
	// Taken is the snapshot's time, and Until when the hold lapses, in Unix microseconds.
	Taken, Until int64
}

// LongestAge is the snapshot's age when the hold lapses. Unlike its present age, no step of the clocks changes that.
func (h Hold) LongestAge() time.Duration { return time.Duration(h.Until-h.Taken) * time.Microsecond }

// OldestHold returns the hold with the lowest stamp that has not lapsed, or the zero Hold.
func (c *Catalog) OldestHold(now int64) (oldest Hold) {
	for _, h := range c.Holds {
		if h.Until > now && (oldest.Stamp == 0 || h.Stamp < oldest.Stamp) {
			oldest = h
		}
	}
	return oldest
}

// BackupLease is how long segments are kept for a backup that has not asked again.
const BackupLease = 5 * time.Minute

// KeepSegments starts or renews a backup's hold, or ends it.
func (c *Catalog) KeepSegments(backup string, keep bool, stamp topology.Stamp, now int64) {
	holds := map[string]Hold{}
	for name, h := range c.Backups {
		if name != backup && h.Until > now {
			holds[name] = h
		}
	}
	if keep {
		h := cmp.Or(c.Backups[backup], Hold{Stamp: stamp, Taken: now})
		h.Until = now + BackupLease.Microseconds()
		holds[backup] = h
	}
	c.Backups = holds
}

// RunningBackups returns the stamps at which they began.
func (c *Catalog) RunningBackups(now int64) (began []topology.Stamp) {
	for _, h := range c.Backups {
		if h.Until > now {
			began = append(began, h.Stamp)
		}
	}
	return began
}
