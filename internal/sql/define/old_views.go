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
	before := asOfVersion7(c)
	for _, name := range slices.Sorted(maps.Keys(c.Views)) {
		view := c.Views[name]
		if view.Revised {
			continue
		}
		if warning := reviseOldView(c, before, view); warning != "" {
			c.Note("upgrade", "%s", warning)
		}
	}
}

// reviseOldView returns what its users must be told, if anything. before is the catalog as of version 7.
func reviseOldView(c, before *catalog.Catalog, view *catalog.View) (warning string) {
	frozen := c.FrozenTable(view.Name)
	if frozen == nil || c.Freeze(frozen.ID, frozen.Source).Next == catalog.NoCutoff {
		view.Revised = frozen != nil
		restoreOrigins(c, view)
	}
	switch head := view.Name + catalog.MadeUnrevised; {
	case spellOutOrigins(c, view):
		return head + "keeps the buckets that it had there; its text in pg_views now has their origin, " +
			"which is not what the same query means today; make it again to change that"
	case bind.KeepsOldFunctions(c, view):
		return head + "keeps that one's origins or letters, so the same query can give other rows; make it again to change that"
	case bind.KeepsOldFunctions(before, before.Views[view.Name]):
		return head + "its months now start at their origin, on the clock of their zone; if that was written with an offset, check it in pg_views"
	}
	return ""
}

func asOfVersion7(c *catalog.Catalog) *catalog.Catalog {
	before := c.Clone()
	before.ClusterVersion = version.V7
	return before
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
