package define

import (
	"maps"
	"slices"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// ReviseOldViews follows the raising of a catalog's version to 8. From then on, the months of a view from before version 7
// are those of its author's text. So are a roll-up's, unless it has frozen parts, which no readings are left to make again.
// Where a view keeps its buckets, its text comes to name their origin.
func ReviseOldViews(c *catalog.Catalog) {
	before := c.Clone()
	before.ClusterVersion = version.V7
	for _, name := range slices.Sorted(maps.Keys(c.Views)) {
		view := c.Views[name]
		if view.Revised {
			continue
		}
		frozen := c.FrozenTable(name)
		if frozen == nil || c.Freeze(frozen.ID, frozen.Source).Next == catalog.NoCutoff {
			view.Revised = frozen != nil
			restoreOrigins(c, view)
		}
		switch {
		case spellOutOrigins(c, view):
			c.Note("upgrade", "%s was made by release %s or earlier, and keeps the buckets that it had there; its text in pg_views now has their origin, "+
				"which is not what the same query means today; make it again to change that", name, catalog.UnrevisedRelease)
		case bind.KeepsOldFunctions(c, view):
			c.Note("upgrade", "%s was made by release %s or earlier, and keeps that one's origins or letters, so the same query can give other rows; "+
				"make it again to change that", name, catalog.UnrevisedRelease)
		case bind.KeepsOldFunctions(before, before.Views[name]):
			c.Note("upgrade", "%s was made by release %s or earlier, and its months now start at their origin, on the clock of their zone; "+
				"if that was written with an offset, check it in pg_views", name, catalog.UnrevisedRelease)
		}
	}
}

// restoreOrigins leaves a view that cannot be read as it is.
func restoreOrigins(c *catalog.Catalog, view *catalog.View) {
	if query, err := bind.WithWrittenOrigins(c, view); err == nil {
		view.Query = query
	}
}

// spellOutOrigins reports whether it has changed the text. It too leaves a view that cannot be read as it is.
func spellOutOrigins(c *catalog.Catalog, view *catalog.View) bool {
	query, err := bind.WithKeptOrigins(c, view)
	if err != nil || query == view.Query {
		return false
	}
	view.Query = query
	return true
}
