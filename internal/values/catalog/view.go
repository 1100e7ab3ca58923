package catalog

// SeenColumnsOption is the namespace of the options with which CREATE VIEW gives View.Uses, as in
// WITH (seen_columns.equipment = 6).
const SeenColumnsOption = "seen_columns"

// FunctionsOption makes a view as the release that it names would have, which must be UnrevisedRelease. Its origins are read in the
// session's zone. If it is a roll-up, its buckets of months start on the first, and its functions know only the letters of ASCII.
const FunctionsOption = "functions_of"

// UnrevisedRelease is the last one before cluster version 7.
const UnrevisedRelease = "0.5.0"

// MadeUnrevised follows the name in each warning on a view of that time.
const MadeUnrevised = " was made by release " + UnrevisedRelease + " or earlier, and "

// UnrevisedOption is FunctionsOption as CREATE VIEW takes it.
const UnrevisedOption = FunctionsOption + " = '" + UnrevisedRelease + "'"

// ViewsUnder lists the views that a view reads, directly or through others.
func (c *Catalog) ViewsUnder(view *View) (names []string) {
	seen := map[string]bool{}
	for queue := []*View{view}; len(queue) > 0; queue = queue[1:] {
		for name := range queue[0].Uses {
			if used := c.Views[name]; used != nil && !seen[name] {
				seen[name], names, queue = true, append(names, name), append(queue, used)
			}
		}
	}
	return names
}

// RelationsUnder lists the tables and views that a view reads, directly or through others. It may name one several times.
func (c *Catalog) RelationsUnder(view *View) []string {
	names := namesOf(view.Uses)
	for _, under := range c.ViewsUnder(view) {
		names = append(names, namesOf(c.Views[under].Uses)...)
	}
	return names
}
