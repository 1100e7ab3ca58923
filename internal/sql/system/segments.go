package system

import (
	"fmt"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

type segmentRow struct {
	backend.SegmentStatus
	table string
	// waiting names a roll-up that cannot read the segment's expired readings to freeze them, or is empty.
	waiting string
}

func (r segmentRow) problem() string {
	if r.waiting == "" {
		return r.Problem()
	}
	return fmt.Sprintf("%s; the roll-up %s waits for it, so the table frees no readings until it is put back or given up with shoal recover", r.Problem(), r.waiting)
}

func waitingRollup(c *catalog.Catalog, segment backend.SegmentStatus) string {
	if !segment.IsUnreadable() || segment.From >= c.Retention(segment.Table).Freed {
		return ""
	}
	for _, frozen := range c.FrozenTables(segment.Table) {
		if c.Freeze(frozen.ID, segment.Table).Before <= segment.To {
			return frozen.RollupName()
		}
	}
	return ""
}

func (r segmentRow) time(micros int64) types.Value {
	if r.Unknown {
		return types.Null()
	}
	return types.NewTimestamp(micros)
}

func listSegments(s Session, onlyWeak bool) (rows []segmentRow, _ error) {
	all, err := s.Admin().Segments(s.Context(), onlyWeak)
	for _, segment := range all {
		if table := s.Catalog().TableByID(segment.Table); table != nil {
			rows = append(rows, segmentRow{segment, table.Name, waitingRollup(s.Catalog(), segment)})
		} else if segment.Unknown {
			rows = append(rows, segmentRow{SegmentStatus: segment})
		}
	}
	return rows, err
}

func segments(onlyWeak bool) *View {
	type row = segmentRow
	return newView(catalog.ReadRole, func(s Session) ([]row, error) { return listSegments(s, onlyWeak) },
		optional("segment_id", func(r row) string { return r.ID }),
		optional("table_name", func(r row) string { return r.table }),
		text("start_key", func(r row) string { return r.Span.Start.String() }),
		text("end_key", func(r row) string { return r.Span.End.String() }),
		field[row]{"first_ts", types.Timestamptz, func(r row) types.Value { return r.time(r.From) }},
		field[row]{"last_ts", types.Timestamptz, func(r row) types.Value { return r.time(r.To) }},
		count("bytes", func(r row) int64 { return r.Bytes }),
		nodeList("holders", func(r row) []topology.NodeID { return r.Holders }),
		optional("object", func(r row) string { return r.Object }),
		optional("problem", row.problem),
	)
}

type archiveRow struct {
	catalog.Archive
	unclaimed int64
	problem   string
}

func listArchives(s Session) (rows []archiveRow, _ error) {
	if len(s.Catalog().Archives) == 0 {
		return nil, nil
	}
	status := s.Admin().Archives(s.Context())
	for i, a := range s.Catalog().Archives {
		rows = append(rows, archiveRow{Archive: a, unclaimed: status.UnclaimedBytes[i]})
	}
	rows[len(rows)-1].problem = status.Failure
	return rows, nil
}

func archives() *View {
	uses := [...]string{catalog.OwnArchive: "own", catalog.SharedArchive: "shared", catalog.LeftArchive: "left"}
	return newView(catalog.ReadRole, listArchives,
		text("place", archiveRow.String),
		text("state", func(r archiveRow) string { return uses[r.Use] }),
		count("unclaimed_bytes", func(r archiveRow) int64 { return r.unclaimed }),
		optional("problem", func(r archiveRow) string { return r.problem }),
	)
}
