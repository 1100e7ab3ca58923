package sql

import (
	"context"
	"maps"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// queryUnhidden runs a query of one stored table, and includes what the table's retention hides.
func (s *Session) queryUnhidden(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID, logical plan.Node, visit func([]types.Value) error) error {
	query, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, logical)
	if err != nil {
		return err
	}
	snapshot = unhide(snapshot, id)
	env := exec.Env{Functions: &builtin.Env{Zone: s.Zone()}, Reader: s.engine.config.Reader, Snapshot: snapshot, Memory: &s.entry.Memory}
	return query.Run(ctx, &env, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// unhide returns a snapshot that shows all of a table that has not been freed.
func unhide(snapshot backend.Snapshot, id catalog.TableID) backend.Snapshot {
	if retention := snapshot.Catalog.Retention(id); retention.Period != 0 {
		snapshot.Catalog = new(*snapshot.Catalog)
		snapshot.Catalog.Retentions = maps.Clone(snapshot.Catalog.Retentions)
		snapshot.Catalog.Retentions[id] = catalog.Retention{Freed: retention.Freed}
	}
	return snapshot
}

// queryHidden runs the query of a DELETE over what its table's retention hides, since a longer one would bring that back.
// Such a row is judged as if nothing were hidden. But a limit or an aggregate over hidden rows picks others than it does for
// the rest of the statement, so then a row must also match without them.
func (c *change) queryHidden(x *execution, emit func([][]types.Value) error) error {
	shown := x.storedEnv(nil).Snapshot
	hides := func(id catalog.TableID) bool {
		cutoff := shown.Cutoff(id)
		return cutoff != catalog.NoCutoff && cutoff != x.snapshot.Catalog.Retention(id).Freed
	}
	if c.Kind != bind.Delete || !hides(c.Table.ID) {
		return nil
	}
	for _, p := range c.kept {
		// A statement that has started again has one result of each, which lacks the hidden rows.
		if c.query == c.keeping && slices.ContainsFunc(p.tables, func(table *catalog.Table) bool { return hides(table.ID) }) {
			return sqlstate.LostConflict()
		}
	}
	var consulted []catalog.TableID
	plan.Visitor{Node: func(n plan.Node) {
		if scan, isScan := n.(*plan.Scan); isScan && scan.Rollup == nil && hides(scan.Table.ID) && scan.Columns[0].ID != c.Target {
			consulted = append(consulted, scan.Table.ID)
		}
	}}.WalkNode(c.query.logical)
	withHidden := c.overHidden(shown.Cutoff(c.Table.ID), consulted)
	if !c.summarizes(consulted) {
		return x.query(withHidden, emit)
	}
	// A row starts with a rejected reading's key, or with a sensor and a window.
	type match [catalog.ValueColumn + 1]types.Value
	matches := map[match]bool{}
	err := x.query(c.overHidden(shown.Cutoff(c.Table.ID), nil), func(rows [][]types.Value) error {
		for _, row := range rows {
			matches[match(row)] = true
		}
		return x.session.charge(len(rows) * rowBytes)
	})
	if err != nil || len(matches) == 0 {
		return err
	}
	return x.query(withHidden, func(rows [][]types.Value) error {
		return emit(slices.DeleteFunc(slices.Clone(rows), func(row []types.Value) bool { return !matches[match(row)] }))
	})
}

// summarizes reports whether a part of a DELETE's condition may give rows that depend on several rows of some tables.
func (c *change) summarizes(tables []catalog.TableID) (found bool) {
	reads := plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.Scan:
			found = found || slices.Contains(tables, n.Table.ID) && n.Columns[0].ID != c.Target
		case *plan.WithScan:
			found = found || tables != nil
		}
	}}
	plan.Visitor{Node: func(n plan.Node) {
		switch n.(type) {
		case *plan.Limit, *plan.Aggregate, *plan.Window, *plan.DistinctOn, *plan.GapFill:
			reads.WalkNode(n)
		}
	}}.WalkNode(c.query.logical)
	return found
}

// overHidden returns the query of a DELETE with its target narrowed to what is below a cutoff. Its other scans see the hidden rows of just some tables.
func (c *change) overHidden(cutoff int64, unhidden []catalog.TableID) *program {
	position := catalog.TimeColumn
	if c.Table.Kind != catalog.SeriesTable {
		position = catalog.ReceivedColumn
	}
	var split plan.Rewriter
	split.Expr = func(e plan.Expr) plan.Expr { return split.InExpr(e) }
	split.Node = func(n plan.Node) plan.Node {
		scan, isScan := n.(*plan.Scan)
		if !isScan || scan.Table.ID != c.Table.ID || scan.Rollup != nil {
			return split.InNode(n)
		}
		time := scan.Columns[position]
		isHidden := &plan.Compare{Op: plan.Less, Left: time, Right: plan.Const{Type: time.Type, Value: types.NewTimestamp(cutoff)}}
		if scan.Columns[0].ID == c.Target {
			return &plan.Filter{Input: scan, Where: isHidden}
		} else if slices.Contains(unhidden, c.Table.ID) {
			return scan
		}
		var isShown plan.Expr = &plan.Compare{Op: plan.GreaterOrEqual, Left: time, Right: isHidden.Right}
		if position == catalog.ReceivedColumn {
			isShown = &plan.Or{Args: []plan.Expr{isShown, &plan.IsNull{Arg: time}}}
		}
		return &plan.Filter{Input: scan, Where: isShown}
	}
	hidden := newProgram(split.Node(c.query.logical))
	hidden.unhides = append(unhidden, c.Table.ID)
	return hidden
}

// noteHidden tells of what a DELETE has taken beyond its count.
func (c *change) noteHidden(x *execution, count int64) {
	if count > 0 {
		x.notice("%d more readings were deleted, which the retention of %q was hiding", count, c.Table.Name)
	}
}
