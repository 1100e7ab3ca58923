package group

import (
	"slices"

	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// Without returns a group to replace g, which lacks some columns with no reading after a time, and shares the others.
func (g *Group) Without(idle map[*series.Column]bool, through int64) *Group {
	l, rest := g.Current(), New(g.Line, g.Shelf)
	if l.IdleThrough != nil {
		through = max(through, *l.IdleThrough)
	}
	rest.Draft.Names, rest.Draft.Slots, rest.Draft.IdleThrough = slices.Clone(l.Names), l.Slots, &through
	for _, t := range l.Tables() {
		for i, column := range t.Columns {
			if !idle[column] {
				rest.AddColumn(t.ID, t.Sensors[i], column)
			}
		}
	}
	rest.Publish()
	return rest
}

// With returns a layout that also has some columns of a table, for one reader.
func (l *Layout) With(table catalog.TableID, columns map[string]*series.Column) *Layout {
	both := &Layout{Names: l.Names, Slots: l.Slots, stem: l.stem, digests: l.digests}
	both.sorted = slices.Clip(l.Tables())
	for name, column := range columns {
		both.added = append(both.added, namedColumn{sensorKey{table, name}, column})
	}
	return both
}
