package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/spool"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// A move of rejected readings takes them in batches, up to either limit. A batch goes on to the end of a
// device whose readings must appear together.
const moveRows, moveBytes = 20_000, 16 << 20

// takeBackfillOption returns a COPY without its option BACKFILL, and that option's value.
func takeBackfillOption(node *pg.CopyStmt) (_ *pg.CopyStmt, backfills bool, err error) {
	i := slices.IndexFunc(node.Options, func(item *pg.Node) bool { return item.GetDefElem().GetDefname() == "backfill" })
	if i < 0 {
		return node, false, nil
	}
	backfills, err = parse.Flag(node.Options[i].GetDefElem())
	node = proto.CloneOf(node)
	node.Options = slices.Delete(node.Options, i, i+1)
	return node, backfills, err
}

func checkBackfill(table *catalog.Table) error {
	switch {
	case table.Kind != catalog.SeriesTable:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "only a table of readings can be backfilled, and %q holds rows", table.Name)
	case !table.Backfill:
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

// MoveRejected implements system.Session.
func (x *execution) MoveRejected(name, condition string) (moved int64, _ error) {
	rejected := pgcatalog.FindTable(x.catalog, name)
	if rejected != nil && rejected.Kind == catalog.SeriesTable {
		rejected = x.catalog.TableByID(rejected.Rejected)
	}
	if rejected == nil || x.catalog.Owner(rejected) == nil {
		return 0, sqlstate.Errorf(pgerrcode.UndefinedTable, "no table of readings, or of rejected readings, is named %q", name)
	}
	m := &mover{x: x, from: rejected, loader: newLoader(x, x.catalog.Owner(rejected))}
	if max(rejected.ID, m.loader.table.ID) >= catalog.FirstPrivateID {
		return 0, errInTransaction("shoal.backfill of a table that its transaction has created or truncated")
	}
	if own, _ := x.ownChanges(rejected); len(own.Added) > 0 {
		// It removes stored rows at once, and the commit would then store these.
		err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "shoal.backfill cannot move rows of %q that its transaction has not committed", rejected.Name)
		err.Hint = "Commit the change first, and call it by itself."
		return 0, err
	}
	if err := cmp.Or(x.checkWritable("shoal.backfill"), checkBackfill(m.loader.table)); err != nil {
		return 0, err
	}
	x.session.recent = sharedSnapshot{}
	err := m.read(fmt.Sprintf("SELECT * FROM %s WHERE (%s\n)", pgcatalog.QuoteIdentifier(rejected.Name), condition))
	if err == nil {
		err = m.flush()
	}
	x.recordBackfill(m.loader.table, m.moved)
	switch {
	case err != nil && m.moved > 0:
		return 0, partly(fmt.Sprintf("%d readings were moved", m.moved), err)
	case err == nil && m.left > 0:
		x.notice("%d readings stay in %s: they conflict with stored ones, have expired or are too far in the future", m.left, rejected.Name)
	}
	return int64(m.moved), err
}

// runNested runs a query's text under the statement's snapshot.
func (x *execution) runNested(text string, inKeyOrder bool, take func(row []types.Value) error) error {
	p := &Prepared{source: &parse.Statement{}}
	if next, _ := p.source.Scan(text, 0); parse.SkipEmpty(text, next) < len(text) {
		return sqlstate.Errorf(pgerrcode.SyntaxError, "a condition cannot hold another statement")
	}
	inner := &execution{session: x.session, ctx: x.ctx, source: p.source, started: x.started, snapshot: x.snapshot, catalog: x.catalog, inKeyOrder: inKeyOrder}
	defer inner.planning.Release()
	inner.sink = divertedSink{x.sink, take}
	if err := inner.replan(p); err != nil {
		return withoutPosition(err)
	}
	_, err := inner.run(p, nil)
	return withoutPosition(err)
}

// orderedReader makes every read an ordered one.
type orderedReader struct{ backend.Reader }

func (r orderedReader) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	read.Ordered = true
	return r.Reader.Read(ctx, read, consume)
}

// mover saves rejected readings, and then removes the rows of those that are saved.
type mover struct {
	x      *execution
	from   *catalog.Table
	loader *loader
	// The batch is rows, and readings whose Line is a position in that.
	rows        [][]types.Value
	readings    []backend.Reading
	bytes       int
	moved, left int
	// ofDevice counts the readings so far of device, which is the last one's.
	device   keys.Key
	ofDevice int
	// charged is the memory that the session holds for batches past moveBytes.
	charged int
	// spool is nil unless the rows are several batches.
	spool *spool.Spool
}

var errNoSpool = errors.New("the rows do not fit one batch, and the disk takes no more")

// read adds a query's rows. It asks all ranges at once, and gathers by device on disk what does not fit one
// batch. Only if it cannot does it read in order, which asks the ranges in turn.
func (m *mover) read(query string) error {
	err := m.x.runNested(query, false, m.addUnordered)
	if m.spool != nil {
		defer m.spool.Close()
		if err == nil {
			err = m.spill()
		}
		if err == nil {
			return m.spool.EachRow(m.loader.yield, m.add)
		}
	}
	if errors.Is(err, errNoSpool) {
		m.forget()
		return m.x.runNested(query, true, m.add)
	}
	return err
}

func (m *mover) addUnordered(row []types.Value) error {
	if len(m.rows) > 0 && isFullMove(len(m.rows), m.bytes+footprint(row)) {
		if err := m.spill(); err != nil {
			return err
		}
	}
	return m.add(row)
}

// spill moves the batch to the spool.
func (m *mover) spill() (err error) {
	if m.spool == nil {
		if m.spool, err = m.x.config().Spools.Open(); err != nil {
			return errNoSpool
		}
	}
	if m.spool.AddRows(m.rows, func(i int) keys.Key { return m.readings[i].Device }) != nil {
		return errNoSpool
	}
	m.forget()
	return m.x.session.charge(spool.RunBytes)
}

func (m *mover) forget() { m.rows, m.readings, m.bytes, m.device, m.ofDevice = nil, nil, 0, "", 0 }

func (m *mover) add(row []types.Value) error {
	reading, err := m.loader.reading(row, len(m.rows))
	if err != nil {
		return err
	}
	if reading.Device != m.device {
		m.device, m.ofDevice = reading.Device, 0
	}
	m.ofDevice++
	if isFullMove(len(m.rows), m.bytes) && (m.ofDevice == 1 || m.ofDevice > backend.AtomicReadings) {
		if err := m.flush(); err != nil {
			return err
		}
		reading.Line = 0
	}
	m.rows, m.readings, m.bytes = append(m.rows, slices.Clone(row)), append(m.readings, reading), m.bytes+footprint(row)
	more := m.bytes - moveBytes - m.charged
	if more <= 0 {
		return nil
	}
	m.charged += more
	if err := m.x.session.charge(more); err != nil {
		refusal := *sqlstate.From(err)
		refusal.Hint = "A backfill holds all of one device's readings at once. Choose fewer of them in each statement."
		return &refusal
	}
	return nil
}

func isFullMove(rows, bytes int) bool { return rows >= moveRows || bytes >= moveBytes }

func (m *mover) flush() error {
	defer func() { m.rows, m.readings, m.bytes = nil, nil, 0 }()
	ctx, stream := m.x.ctx, m.x.config().Writer.BackfillReadings(m.x.snapshot.Stamp)
	if m.moved+m.left > 0 {
		// Each further batch has a deadline of its own.
		ctx = backend.Afresh(ctx)
	}
	rejections, err := stream.Write(ctx, m.readings)
	if err == nil {
		err = stream.Finish(ctx)
	}
	if err != nil || len(m.rows) == 0 {
		return err
	}
	for _, r := range rejections {
		m.rows[r.Line] = nil
	}
	m.moved, m.left = m.moved+len(m.rows)-len(rejections), m.left+len(rejections)
	for rest := m.rows; len(rest) > 0; ctx = backend.Afresh(ctx) {
		count := 0
		for bytes := 0; count < len(rest) && !isFullMove(count, bytes); count++ {
			bytes += footprint(rest[count])
		}
		if err := m.remove(ctx, rest[:count]); err != nil {
			return err
		}
		rest = rest[count:]
	}
	return nil
}

// remove deletes those of some rows that are not nil, unless they have changed.
func (m *mover) remove(ctx context.Context, rows [][]types.Value) error {
	return m.x.session.engine.saveRows(ctx, func(changed storedRows, _ bool) (removals []backend.Mutation, _ error) {
		for _, row := range rows {
			if row == nil {
				continue
			}
			id := identify(m.from, row)
			if _, lost := changed[id]; !lost {
				removals = append(removals, backend.Mutation{Table: m.from.ID, Device: id.device, RowKey: id.key, Old: row})
			}
		}
		return removals, nil
	})
}
