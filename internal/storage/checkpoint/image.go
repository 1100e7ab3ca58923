package checkpoint

import (
	"shoal/internal/storage/group"
	"shoal/internal/storage/series"
	"shoal/internal/values/topology"
)

// Image is a range's recent readings at one moment. It shares everything with the range, and any goroutine may read it.
type Image struct {
	ID topology.RangeID
	// Erased is the change before which checkpoints may hold deleted readings. A save keeps nothing of those.
	Erased uint64
	// change is the same for images of a range whose checkpoints would be.
	change uint64
	// oldest is the lowest stamp that must be told from later ones.
	oldest topology.Stamp
	groups []groupImage
}

type groupImage struct {
	group.Entry
	layout *group.Layout
	// columns are in the order of the layout.
	columns []series.Snapshot
}

// NewImage is for the applier of a range with some groups.
func NewImage(id topology.RangeID, change uint64, oldest topology.Stamp, groups group.Index) *Image {
	m := &Image{id, 0, change, oldest, make([]groupImage, len(groups))}
	for i, e := range groups {
		l := e.Current()
		columns := make([]series.Snapshot, 0, l.ColumnCount())
		for _, t := range l.Tables() {
			for _, column := range t.Columns {
				columns = append(columns, column.Snapshot())
			}
		}
		m.groups[i] = groupImage{e, l, columns}
	}
	return m
}

// Encoder returns one that is at the image's start.
func (m *Image) Encoder() Encoder { return Encoder{groups: m.groups, oldest: m.oldest} }
