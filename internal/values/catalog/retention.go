package catalog

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// ReadingsTable is the table whose retention shoal.retention is.
	ReadingsTable = "readings"
	// UndoPeriod is how long the readings that a shorter retention hides stay on disk.
	UndoPeriod = 24 * time.Hour
	// NoCutoff is the cutoff of a table in which nothing has expired.
	NoCutoff int64 = math.MinInt64
)

// Retention says when a table's readings expire. Its times are in Unix microseconds.
//
// It gives two cutoffs. Queries hide what lies below Cutoff, which follows the clock and
// falls when Period grows. Only what lies below Freed may be deleted. Freed <= Cutoff always.
type Retention struct {
	// Period is 0 while nothing more expires.
	Period time.Duration
	// Freed never falls.
	Freed int64
	// Before UndoUntil, freeing goes by Previous: the longest period that was recently in force.
	Previous  time.Duration
	UndoUntil int64
	// PausedAt is when a leap of time last paused freeing, if nothing has been freed or set since.
	PausedAt int64 `json:",omitzero"`
	// Inherited marks what an earlier release's cluster-wide retention left. That release
	// deleted up to Cutoff, and did not record it in Freed.
	Inherited bool `json:",omitempty"`
}

// NewRetention returns that of a table which is made at the given time. It has nothing to undo, and records that time for Unswept.
func NewRetention(period time.Duration, now int64) Retention {
	return Retention{Period: period, Freed: NoCutoff, Previous: period, UndoUntil: now}
}

// Cutoff returns the time below which readings are hidden.
func (r Retention) Cutoff(now int64) int64 { return r.cutoffFor(r.Period, now) }

// Freeable returns how far Freed may advance without an operator's command.
func (r Retention) Freeable(now int64) int64 { return r.cutoffFor(r.KeptPeriod(now), now) }

// KeptPeriod returns the period that freeing goes by.
func (r Retention) KeptPeriod(now int64) time.Duration {
	if now < r.UndoUntil {
		return r.Previous
	}
	return r.Period
}

func (r Retention) cutoffFor(period time.Duration, now int64) int64 {
	if period == 0 {
		return r.Freed
	}
	return max(r.Freed, now-period.Microseconds())
}

// Shorter reports whether period a keeps less than period b. A period of 0 keeps everything.
func Shorter(a, b time.Duration) bool { return a != 0 && (b == 0 || a < b) }

// WithPeriod returns r with another period. A shorter one can be undone for UndoPeriod.
func (r Retention) WithPeriod(period time.Duration, now int64) Retention {
	if r.Inherited {
		r = r.FreedUpToCutoff(now)
	}
	switch kept := r.KeptPeriod(now); {
	case !Shorter(period, kept):
		r.Previous, r.UndoUntil = 0, 0
	case Shorter(period, r.Period):
		r.Previous, r.UndoUntil = kept, now+UndoPeriod.Microseconds()
	}
	r.Period, r.PausedAt = period, 0
	return r
}

// Unswept returns for how long freeing could have gone on, and has not. It is at most 0 if that has not begun, or is paused.
func (r Retention) Unswept(now int64) time.Duration {
	kept, swept := r.KeptPeriod(now), int64(0)
	if r.UndoUntil <= now {
		swept = r.UndoUntil
	}
	if r.Freed != NoCutoff {
		swept = max(swept, r.Freed+kept.Microseconds())
	}
	if kept == 0 || swept == 0 {
		return 0
	}
	return time.UnixMicro(now).Sub(time.UnixMicro(swept))
}

// PausedAfter returns r with nothing more freed for a while, after a leap of time that wrong clocks may have caused.
// The pause is short beside the period, since a true leap must not fill the disks.
func (r Retention) PausedAfter(leap time.Duration, now int64) Retention {
	const share, longestBreak = 4, 7 * 24 * time.Hour
	if now < r.UndoUntil {
		// A shorter period can still be undone. Until then, freeing lags by the leap.
		r.Previous += leap
		return r
	}
	// A cluster that is off each night never runs when a pause ends. So it frees by the time of its last start,
	// but not much faster than time has passed since, in case that time was wrong.
	if passed := now - r.PausedAt; r.PausedAt != 0 && r.Period != 0 && 0 < passed && passed <= longestBreak.Microseconds() {
		seen := r.Cutoff(r.PausedAt)
		if r.Freed != NoCutoff {
			seen = min(seen, r.Freed+passed+passed/share)
		}
		r.Freed = seen
	}
	r.PausedAt = now
	r.Previous, r.UndoUntil = 0, now+min(leap, UndoPeriod, r.Period/share).Microseconds()
	return r
}

// FreedUpToCutoff returns r with all that it hides given up for good.
func (r Retention) FreedUpToCutoff(now int64) Retention {
	return Retention{Period: r.Period, Freed: r.Cutoff(now)}
}

// Retention returns that of a table.
func (c *Catalog) Retention(table TableID) Retention {
	if r, ok := c.Retentions[table]; ok {
		return r
	}
	return Retention{Freed: NoCutoff}
}

// SetRetention replaces that of a table.
func (c *Catalog) SetRetention(table TableID, r Retention) {
	if old := c.Retention(table); r.Freed > old.Freed && !old.Inherited {
		c.pinRollups(table)
	}
	switch {
	case r == Retention{Freed: NoCutoff}:
		delete(c.Retentions, table)
	case c.Retentions == nil:
		c.Retentions = map[TableID]Retention{table: r}
	default:
		c.Retentions[table] = r
	}
}

// SetPeriod gives a table a retention period. Its companions get that too, except for those that have a longer one of their own.
func (c *Catalog) SetPeriod(table *Table, period time.Duration, now int64) {
	c.Adopt(table, now)
	old := c.Retention(table.ID)
	c.SetRetention(table.ID, old.WithPeriod(period, now))
	for _, id := range [...]TableID{table.Rejected, table.Text} {
		if own := c.Retention(id).Period; id != 0 && (own == old.Period || !Shorter(period, own)) {
			c.SetPeriod(c.TableByID(id), period, now)
		}
	}
}

// Event is an entry for the cluster's log of events.
type Event struct {
	Kind, Reason string
}

// Note has an event logged if the edit under way is committed.
func (c *Catalog) Note(kind, format string, args ...any) {
	c.Events = append(slices.Clip(c.Events), Event{kind, fmt.Sprintf(format, args...)})
}
