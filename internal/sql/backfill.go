package sql

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/load"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// takeFlag returns a COPY without one of its options, and that option's value.
func takeFlag(node *pg.CopyStmt, name string) (_ *pg.CopyStmt, isSet bool, err error) {
	i := slices.IndexFunc(node.Options, func(item *pg.Node) bool { return item.GetDefElem().GetDefname() == name })
	if i < 0 {
		return node, false, nil
	}
	isSet, err = parse.Flag(node.Options[i].GetDefElem())
	node = proto.CloneOf(node)
	node.Options = slices.Delete(node.Options, i, i+1)
	return node, isSet, err
}

func checkBackfill(table *catalog.Table) error {
	switch {
	case table.Kind != catalog.SeriesTable:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "only a table of readings can be backfilled, and %q holds rows", table.Name)
	case !table.Backfill && !table.StoresLate:
		err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "table %q takes no backfill until ALTER TABLE %s SET (backfill = on)",
			table.Name, pgcatalog.QuoteIdentifier(table.Name))
		err.Hint = "A backfill makes readings appear behind newer ones, so a reader that follows a sensor by time can miss them."
		return err
	}
	return nil
}

func (x *execution) recordBackfill(table *catalog.Table, readings int) {
	if readings > 0 {
		x.config().Record(backend.Event{Kind: "backfill", Reason: fmt.Sprintf("%s backfilled %d readings into %s", x.session.user, readings, table.Name)})
	}
}

// LastCorrections implements system.Session.
func (x *execution) LastCorrections() (_ map[catalog.TableID]topology.Stamp, err error) {
	snapshot := x.snapshot
	if snapshot.Stamp == 0 {
		if snapshot, err = x.config().Reader.Snapshot(x.ctx); err != nil {
			return nil, err
		}
	}
	return x.config().Writer.LastCorrections(x.ctx, snapshot.Stamp)
}

// SweepGivenUp implements system.Session.
func (x *execution) SweepGivenUp() (found bool, _ error) {
	if x.config().SweepGivenUp == nil {
		return false, nil
	}
	x.session.Pause()
	x.session.recent = sharedSnapshot{}
	return x.config().SweepGivenUp(x.ctx)
}

// MoveRejected implements system.Session.
func (x *execution) MoveRejected(name, condition string) (int64, error) {
	rejected := pgcatalog.FindTable(x.catalog, name)
	if rejected != nil && rejected.Kind == catalog.SeriesTable {
		rejected = x.catalog.TableByID(rejected.Rejected)
	}
	if rejected == nil || x.catalog.Owner(rejected) == nil {
		return 0, sqlstate.Errorf(pgerrcode.UndefinedTable, "no table of readings, or of rejected readings, is named %q", name)
	}
	table := x.catalog.Owner(rejected)
	if max(rejected.ID, table.ID) >= catalog.FirstPrivateID {
		return 0, errInTransaction("shoal.backfill of a table that its transaction has created or truncated")
	}
	if own, _ := x.ownChanges(rejected); len(own.Added) > 0 {
		// It removes stored rows at once, and the commit would then store these.
		err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "shoal.backfill cannot move rows of %q that its transaction has not committed", rejected.Name)
		err.Hint = "Commit the change first, and call it by itself."
		return 0, err
	}
	if err := cmp.Or(x.checkWritable("shoal.backfill"), checkBackfill(table), backend.AdmitWrite(backend.Author{Holder: x.session.transaction.Pending.Holder()}, x.catalog, table.ID, rejected.ID)); err != nil {
		return 0, err
	}
	x.session.recent = sharedSnapshot{}
	columns := plan.Map(rejected.Columns[:catalog.ReasonColumn], func(c catalog.Column) string { return pgcatalog.QuoteIdentifier(c.Name) })
	isOwn := fmt.Sprintf("coalesce(%s, '') NOT LIKE '%s%%'", pgcatalog.QuoteIdentifier(rejected.Columns[catalog.ReasonColumn].Name), backend.RejectedStray)
	query := fmt.Sprintf("SELECT %s FROM public.%s WHERE %s AND (%s\n)", strings.Join(columns, ", "), pgcatalog.QuoteIdentifier(rejected.Name), isOwn, condition)
	moved, left, err := x.newLoader(table, load.Config{}).Move(load.Rejected{
		Each: func(inKeyOrder bool, take func([]types.Value) error) error {
			return x.runNested(query, inKeyOrder, take)
		},
		Table: rejected.ID,
	})
	x.recordBackfill(table, moved)
	switch {
	case err != nil && moved > 0:
		return 0, sqlstate.Partly(fmt.Sprintf("%d readings were moved", moved), err)
	case err == nil && left > 0:
		x.notice("%d readings stay in %s: they conflict with stored ones, have expired or are too far in the future", left, rejected.Name)
	}
	return int64(moved), err
}

// runNested runs a query's text under the statement's snapshot.
func (x *execution) runNested(text string, inKeyOrder bool, take func(row []types.Value) error) error {
	p := &Prepared{source: &parse.Statement{}}
	if next, _ := p.source.Scan(text, 0); parse.SkipEmpty(text, next) < len(text) {
		return sqlstate.Errorf(pgerrcode.SyntaxError, "a condition cannot hold another statement")
	}
	inner := &execution{session: x.session, ctx: x.ctx, source: p.source, arrival: x.arrival, snapshot: x.snapshot, catalog: x.catalog, inKeyOrder: inKeyOrder}
	defer inner.planning.Release()
	inner.sink = divertedSink{x.sink, take}
	if err := inner.replan(p); err != nil {
		return withoutPosition(err)
	}
	_, err := inner.run(p, nil)
	x.audited.TakeOver(&inner.audited)
	return withoutPosition(err)
}

// orderedReader makes every read an ordered one.
type orderedReader struct{ backend.Reader }

func (r orderedReader) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	read.Ordered = true
	return r.Reader.Read(ctx, read, consume)
}
