package sql

import (
	"context"
	"maps"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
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
// The rest of the query still sees only what is shown.
func (c *change) queryHidden(x *execution, emit func([][]types.Value) error) error {
	shown := x.storedEnv(nil).Snapshot
	cutoff := shown.Cutoff(c.Table.ID)
	if c.Kind != bind.Delete || cutoff == catalog.NoCutoff || cutoff == x.snapshot.Catalog.Retention(c.Table.ID).Freed {
		return nil
	}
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
		}
		var isShown plan.Expr = &plan.Compare{Op: plan.GreaterOrEqual, Left: time, Right: isHidden.Right}
		if position == catalog.ReceivedColumn {
			isShown = &plan.Or{Args: []plan.Expr{isShown, &plan.IsNull{Arg: time}}}
		}
		return &plan.Filter{Input: scan, Where: isShown}
	}
	hidden := newProgram(split.Node(c.query.logical))
	hidden.unhides = c.Table.ID
	return x.query(hidden, emit)
}

// noteHidden tells of what a DELETE has taken beyond its count.
func (c *change) noteHidden(x *execution, count int64) {
	if count > 0 {
		x.notice("%d more readings were deleted, which the retention of %q was hiding", count, c.Table.Name)
	}
}
