package catalog

// SeenColumnsOption is the namespace of the options with which CREATE VIEW gives View.Uses, as in
// WITH (seen_columns.equipment = 6).
const SeenColumnsOption = "seen_columns"

// viewsUnder lists the views that a view reads, directly or through others.
func (c *Catalog) viewsUnder(view *View) (names []string) {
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
