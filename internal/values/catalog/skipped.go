package catalog

import (
	"slices"

	"shoal/internal/values/version"
)

// rememberedSkips is as many as the leaps that a range remembers.
const rememberedSkips = 32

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
