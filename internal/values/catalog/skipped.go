package catalog

import (
	"slices"

	"shoal/internal/values/version"
)

// rememberedSkips is as many as the leaps that a range remembers.
const rememberedSkips = 32

// When the meta range may have lost a history, the Version rises by at least VersionLeap, and at least LeastSkip ids are skipped.
const (
	VersionLeap = 1 << 20
	LeastSkip   = 1 << 10
)

// IDSpan is the table ids from From to below To.
type IDSpan struct{ From, To TableID }

// SkipIDs leaves the unused ids below next to a history that the meta range may have lost.
func (c *Catalog) SkipIDs(next TableID) {
	if next <= c.NextTableID {
		return
	}
	if c.ClusterVersion >= version.V6 {
		all := append(slices.Clip(c.Skipped), IDSpan{c.NextTableID, next})
		c.Skipped = all[max(0, len(all)-rememberedSkips):]
	}
	c.NextTableID = next
}

// Dropped reports whether the data under an id may be deleted. That of a lost history may not, since an operator can still choose it.
func (c *Catalog) Dropped(id TableID) bool {
	return c.Issued(id) && c.TableByID(id) == nil && !slices.ContainsFunc(c.Skipped, func(s IDSpan) bool { return s.From <= id && id < s.To })
}

// LeaptSince reports whether the catalog may be of another history than one with an earlier version.
func (c *Catalog) LeaptSince(version uint64) bool { return c.Version >= version+VersionLeap }

// MayHaveSkipped reports whether an id that counts as Dropped may be of a skip that Skipped lacks, as it does those from below cluster version 6.
// Every skip leaves a wide gap between the tables.
func (c *Catalog) MayHaveSkipped(id TableID) bool {
	gap := IDSpan{To: c.NextTableID}
	narrow := func(used IDSpan) {
		if used.To <= id {
			gap.From = max(gap.From, used.To)
		} else {
			gap.To = min(gap.To, used.From)
		}
	}
	for _, table := range c.Tables {
		narrow(IDSpan{table.ID, table.ID + 1})
	}
	for _, skipped := range c.Skipped {
		narrow(skipped)
	}
	return c.LeaptSince(0) && gap.To >= gap.From+LeastSkip
}
