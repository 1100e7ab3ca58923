package catalog

import (
	"maps"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// Feed says that a table's changes are logged. The zero Feed is none. It needs cluster version 7.
//
// A feed tells readers of each change without polling the table. Tables have none by default, since it stores each change again:
// at 500,000 readings a second a node took 0.71 cores in place of 0.58. Turn it on for a table that is followed. See journal/changes.md.
type Feed struct {
	// Period is for how long shoal.changes can read a change, and Backup for how long a backup can. Either may be 0.
	Period time.Duration
	Backup time.Duration `json:",omitzero"`
	// Since is when the feed was turned on, in Unix microseconds. It tells the feed's positions from those of an earlier one.
	Since int64
}

// IsOn reports whether changes are logged.
func (f Feed) IsOn() bool { return f.Kept() != 0 }

// Kept returns for how long the log keeps a change.
func (f Feed) Kept() time.Duration { return max(f.Period, f.Backup) }

// WithPeriod returns the feed after a change of its Period.
func (f Feed) WithPeriod(period time.Duration, now int64) Feed {
	return f.turnedTo(Feed{Period: period, Backup: f.Backup}, now)
}

func (f Feed) turnedTo(next Feed, now int64) Feed {
	switch {
	case !next.IsOn():
	case f.IsOn():
		next.Since = f.Since
	default:
		next.Since = now
	}
	return next
}

// LogForBackups gives every table the log that the settings ask for.
func (c *Catalog) LogForBackups(now func() int64) {
	for _, table := range c.Tables {
		if table.Feed.Backup != c.Settings.BackupChanges {
			table.Feed = table.Feed.turnedTo(Feed{Period: table.Feed.Period, Backup: c.Settings.BackupChanges}, now())
		}
	}
}

// FeedExpiry says which of a feed's changes have expired. Stamps tell nothing of wall time, so it marks that now and then.
type FeedExpiry struct {
	// Started is what ends the positions of a feed of readings, once every range logs those.
	Started uint32 `json:",omitzero"`
	// Freed is the stamp up to which changes may be gone.
	Freed topology.Stamp
	// Marks are above Freed, oldest first.
	Marks []Mark `json:",omitempty"`
}

// Mark says that the changes up to a stamp were made by a time, in Unix microseconds.
type Mark struct {
	Stamp topology.Stamp
	At    int64
}

// marksPerPeriod makes a change last up to a sixteenth longer than its period.
const marksPerPeriod = 16

// Advanced returns the expiry at a present mark, and whether that is another. Changes expire by safeNow.
func (e FeedExpiry) Advanced(period time.Duration, present Mark, safeNow int64) (_ FeedExpiry, differs bool) {
	for len(e.Marks) > 0 && e.Marks[0].At <= safeNow-period.Microseconds() {
		e.Freed, e.Marks, differs = e.Marks[0].Stamp, e.Marks[1:], true
	}
	if i := slices.IndexFunc(e.Marks, func(m Mark) bool { return m.At > present.At+period.Microseconds() }); i >= 0 {
		// The clocks were ahead. The next mark covers those changes.
		e.Marks, differs = e.Marks[:i], true
	}
	if n := len(e.Marks); n == 0 || present.At-e.Marks[n-1].At >= period.Microseconds()/marksPerPeriod {
		e.Marks, differs = append(slices.Clip(e.Marks), present), true
	}
	return e, differs
}

// NoteFeedStarted sets a table's FeedExpiry.Started.
func (c *Catalog) NoteFeedStarted(table TableID, tag uint32) {
	e, next := c.FeedExpiries[table], map[TableID]FeedExpiry{}
	maps.Copy(next, c.FeedExpiries)
	e.Started = tag
	next[table], c.FeedExpiries = e, next
}

// Feeds lists the tables that have one.
func (c *Catalog) Feeds() (tables []*Table) {
	for _, table := range c.Tables {
		if table.Feed.IsOn() {
			tables = append(tables, table)
		}
	}
	for _, view := range c.RefreshedViews() {
		tables = append(tables, &view.Refresh.Rows)
	}
	return tables
}

// AdvanceFeeds returns what FeedExpiries should be at a present mark, and whether that is anything new.
func (c *Catalog) AdvanceFeeds(present Mark, safeNow int64) (next map[TableID]FeedExpiry, differs bool) {
	for _, table := range c.Feeds() {
		if next == nil {
			next = map[TableID]FeedExpiry{}
		}
		advanced, changed := c.FeedExpiries[table.ID].Advanced(table.Feed.Kept(), present, safeNow)
		next[table.ID], differs = advanced, differs || changed
	}
	for id := range maps.Keys(c.FeedExpiries) {
		_, stays := next[id]
		differs = differs || !stays
	}
	return next, differs
}
