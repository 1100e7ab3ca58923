package command

import "shoal/internal/values/catalog"

// These are Changes to whether the ranges of Span log the readings of Table. They need version.V7.
const (
	// LogNumbers and LogTexts turn that on, and raise the barrier to Catalog as a Barrier does.
	LogNumbers Kind = 56 + iota
	LogTexts
	// Unlog turns it off, unless its Catalog is below the barrier. So a late one cannot undo what a newer catalog has asked for.
	Unlog
)

// SwitchesLogging reports whether the kind is one of those.
func (k Kind) SwitchesLogging() bool { return k >= LogNumbers && k <= Unlog }

// Logging returns the Change that has ranges log a table's readings if it has a feed, and else not. It is as a version of the catalog has it.
func Logging(table *catalog.Table, version uint64) Change {
	change := Change{Kind: LogNumbers, Table: table.ID, Catalog: version}
	if !table.Feed.IsOn() {
		change.Kind = Unlog
	} else if table.HoldsText() {
		change.Kind = LogTexts
	}
	return change
}
