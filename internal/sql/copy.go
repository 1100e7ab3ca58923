package sql

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/copyformat"
	"shoal/internal/sql/load"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Up to copyRows rows, of about copyBytes, are decoded before they get their defaults together.
const copyRows, copyBytes = 1024, 256 << 10

func (p *planner) planCopy(node *pg.CopyStmt) error {
	if !node.IsFrom {
		return p.planCopyOut(node)
	}
	node, backfills, err := takeFlag(node, "backfill")
	if err != nil {
		return err
	}
	node, onlyStatuses, err := takeFlag(node, "statuses")
	if err != nil {
		return err
	}
	bound, err := bind.CopyFrom(p.catalog, p.source, node)
	if err != nil {
		return err
	}
	table := bound.Change.Table
	layout, err := copyformat.NewLayout(node, plan.Map(bound.Positions, func(position int) catalog.Column { return table.Columns[position] }))
	in := &copyIn{change: newChange(p.catalog, bound.Statement, newProgram(bound.Query)), load: bound, layout: layout, backfills: backfills, onlyStatuses: onlyStatuses}
	p.role, p.needs, p.run, p.usesTables = bound.Role, bound.Needs, in.run, true
	if onlyStatuses && (table.Kind != catalog.SeriesTable || !table.HoldsText()) {
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "COPY with STATUSES needs a table of text readings, and %q is none", table.Name)
	}
	if backfills && err == nil {
		p.role, p.audited, err = catalog.AdminRole, audit.Correction, checkBackfill(table)
	}
	return err
}

func (p *planner) planCopyOut(node *pg.CopyStmt) error {
	tree := node.Query
	if tree == nil {
		tree = selectColumns(node.Relation, node.Attlist)
	}
	if _, err := p.planQuery(tree); err != nil {
		return err
	}
	if p.columns == nil {
		return sqlstate.Errorf(sqlstate.Unsupported, "COPY query must have a RETURNING clause")
	}
	layout, err := copyformat.NewLayout(node, plan.Map(p.columns, func(c Column) catalog.Column { return catalog.Column{Name: c.Name, Type: c.Type} }))
	query := p.run
	p.columns, p.run = nil, func(x *execution) (string, error) {
		output, err := x.sink.CopyOut(layout.Format == copyformat.Binary || layout.Format == copyformat.Parquet, len(layout.Columns))
		if err != nil {
			return "", err
		}
		held := x.session.Reserve(memory.Statements)
		defer held.Release()
		encoder, err := copyformat.NewWriter(output, layout, x.env.Zone, &held)
		if err != nil {
			return "", err
		}
		run := query
		if layout.Format != copyformat.Parquet {
			run = following(query, output.Flush)
		}
		if err := x.divert(run, func(row []types.Value) error { return cmp.Or(encoder.Write(row), x.ctx.Err()) }); err != nil {
			return "", err
		}
		if err := encoder.Finish(); err != nil {
			return "", err
		}
		return countTag("COPY", x.rows), output.Close()
	}
	return err
}

// selectColumns returns the tree of a query for some of a table's columns, or for all.
func selectColumns(table *pg.RangeVar, names []*pg.Node) *pg.Node {
	if len(names) == 0 {
		names = []*pg.Node{pg.MakeAStarNode()}
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op:         pg.SetOperation_SETOP_NONE,
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: table}}},
		TargetList: plan.Map(names, func(name *pg.Node) *pg.Node {
			return pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{name}, -1), -1)
		}),
	}}}
}

// divertedSink passes a result's rows to a function instead of to the client.
type divertedSink struct {
	Sink
	take func(row []types.Value) error
}

func (d divertedSink) Rows(rows [][]types.Value) error {
	for _, row := range rows {
		if err := d.take(row); err != nil {
			return err
		}
	}
	return nil
}

// divert runs a statement that is part of another.
func (x *execution) divert(run func(*execution) (string, error), take func(row []types.Value) error) error {
	client := x.sink
	defer func() { x.sink = client }()
	x.sink = divertedSink{client, take}
	_, err := run(x)
	return err
}

// copyIn is the plan of a COPY FROM.
type copyIn struct {
	*change
	load                    *bind.Load
	layout                  *copyformat.Layout
	backfills, onlyStatuses bool
}

// errUnlessAlone is the error of a COPY that cannot be part of a transaction, or nil.
func (c *copyIn) errUnlessAlone() error {
	switch {
	case c.backfills:
		return errInTransaction("COPY with BACKFILL")
	case c.onlyStatuses:
		return errInTransaction("COPY with STATUSES")
	}
	return nil
}

func (c *copyIn) run(x *execution) (tag string, err error) {
	if err := cmp.Or(x.checkWritable("COPY FROM"), x.admitWrite(c.Table)); err != nil {
		return "", err
	}
	if err := c.errUnlessAlone(); err != nil && !x.aloneWithReadings() {
		return "", err
	}
	input, err := x.sink.CopyIn(c.layout.Format == copyformat.Binary, len(c.layout.Columns))
	if err != nil {
		return "", err
	}
	charged := &chargedInput{&authorizedInput{input, x, x.started}, x.session.Reserve(memory.Statements)}
	defer charged.held.Release()
	decoder, err := copyformat.NewDecoder(charged, c.layout, x.env.Zone)
	if err != nil {
		return "", err
	}
	decoder.Now = func() (int64, error) { return x.env.Now, nil }
	moreFollows := func() bool {
		pipelined, ok := input.(PipelinedInput)
		return ok && x.last && !pipelined.SyncIsNext()
	}
	if c.Table.Kind == catalog.SeriesTable {
		err = c.copyReadings(x, decoder, moreFollows)
	} else {
		err = c.copyRows(x, decoder, moreFollows)
	}
	return countTag("COPY", x.rows), err
}

// chargedInput counts the memory of a Decoder, which asks for as much again as it holds of a long line.
type chargedInput struct {
	io.Reader
	held memory.Reservation
}

func (c *chargedInput) Read(into []byte) (int, error) {
	// The line is in memory as it was, as it has grown, and as fields.
	const copies, usualBytes = 5, 64 << 10
	if err := c.held.Resize(max(c.held.Bytes(), copies*int64(len(into)-usualBytes))); err != nil {
		return 0, err
	}
	return c.Reader.Read(into)
}

func (c *copyIn) copyRows(x *execution, decoder *copyformat.Decoder, moreFollows func() bool) error {
	batch, one := c.newBatch(x, bind.Insert), make([][]types.Value, 1)
	err := c.decode(x, decoder, func() {}, func(malformed *copyformat.LineError, _ int) error { return malformed }, func(row []types.Value, at rowLines) error {
		one[0] = row
		if err := batch.add(one); err != nil {
			return &copyformat.LineError{Line: at.first, Cause: sqlstate.From(err)}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A node that was paused within the input need not go on.
	if err := x.CheckWanted(); err != nil {
		return err
	}
	x.last = x.last && !moreFollows()
	if (!x.alone() || c.Table.Rules.Any()) && !x.session.keepsSnapshot() {
		// The keys are about to be looked up, and the input may have outlasted the snapshot.
		if err := x.renewSnapshot(c.uses); err != nil {
			return err
		}
	}
	heldBytes := x.session.transaction.heldBytes
	changes, err := c.write(x, batch.changes)
	for starts := 1; errors.Is(err, errStartAgain); starts++ {
		if starts == maxStarts {
			return sqlstate.LostConflict()
		}
		if err = cmp.Or(x.renewSnapshot(c.uses), x.session.charge(heldBytes-x.session.transaction.heldBytes)); err == nil {
			changes, err = c.write(x, batch.changes)
		}
	}
	x.rows = int64(len(changes))
	return err
}

// copyReadings saves the good readings among malformed lines, unless an error would
// roll them back anyway.
func (c *copyIn) copyReadings(x *execution, decoder *copyformat.Decoder, moreFollows func() bool) error {
	l := x.newLoader(c.Table, load.Config{Backfills: c.backfills, OnlyStatuses: c.onlyStatuses})
	if c.backfills {
		defer func() { x.recordBackfill(c.Table, l.Outcome.Saved) }()
	}
	skip := func(malformed *copyformat.LineError, moreLines int) error {
		if !l.Alone {
			return malformed
		}
		l.Outcome.AddMalformed(malformed.Line, malformed.Cause)
		l.Outcome.Swallowed += moreLines
		return nil
	}
	value := slices.Index(c.load.Positions, catalog.ValueColumn)
	inspect := func() {
		if value >= 0 {
			l.NoteValue(decoder.Text(value), len(x.input) == 0)
		}
	}
	err := c.decode(x, decoder, inspect, skip, func(row []types.Value, at rowLines) error {
		reading, err := l.Reading(row, at.first)
		if err != nil {
			return skip(&copyformat.LineError{Line: at.first, Cause: sqlstate.From(err)}, at.more)
		}
		return l.Add(reading)
	})
	if err = l.TakeBack(err); err == nil && moreFollows() {
		if x.last, err = false, c.errUnlessAlone(); err == nil {
			err = l.JoinTransaction()
		}
	}
	_, err = x.finishLoad(l, err, "line")
	return err
}

// rowLines is where a row is in the input: its first line, and how many more belong to it.
type rowLines struct{ first, more int }

// A skipper is given a malformed row, and the count of its lines after the first.
type skipper func(malformed *copyformat.LineError, moreLines int) error

// decode passes each line of the input, as a whole row of the table, to take. It calls
// inspect while the decoder is on the line.
func (c *copyIn) decode(x *execution, decoder *copyformat.Decoder, inspect func(), skip skipper, take func(row []types.Value, at rowLines) error) error {
	fields, row := make([]types.Value, len(c.load.Positions)), make([]types.Value, len(c.Table.Columns))
	var lines []rowLines
	for count, bytes := 1, 0; ; count++ {
		err := decoder.Next(fields)
		at := rowLines{decoder.Line(), decoder.MoreLines()}
		if err == nil {
			inspect()
		}
		switch {
		case err == nil && c.load.Direct:
			for i, position := range c.load.Positions {
				row[position] = fields[i]
			}
			err = take(row, at)
		case err == nil:
			x.input, lines = append(x.input, slices.Clone(fields)), append(lines, at)
			bytes += types.RowFootprint(fields)
		case errors.Is(err, io.EOF):
			return c.complete(x, lines, skip, take)
		default:
			if malformed, ok := errors.AsType[*copyformat.LineError](err); ok {
				err = skip(malformed, at.more)
			}
		}
		if err == nil && (count%copyRows == 0 || bytes >= copyBytes) {
			err, lines, bytes = c.complete(x, lines, skip, take), lines[:0], 0
		}
		if err != nil {
			return err
		}
	}
}

// complete gives the rows in x.input, which came from the given lines, their defaults and their columns' limits.
// A reading that does not fit those is malformed.
func (c *copyIn) complete(x *execution, lines []rowLines, skip skipper, take func(row []types.Value, at rowLines) error) error {
	if len(lines) == 0 {
		return x.ctx.Err()
	}
	input := x.input
	defer func() { x.input = slices.Delete(input, 0, len(input)) }()
	var refusal error
	taken := 0
	emit := divertedSink{take: func(row []types.Value) error {
		refusal = take(row, lines[taken])
		taken++
		return refusal
	}}.Rows
	misfits := func(err error) bool {
		return err != nil && refusal == nil && c.Table.Kind == catalog.SeriesTable && pgerrcode.IsDataException(sqlstate.From(err).Code)
	}
	if err := x.query(c.query, emit); !misfits(err) {
		return err
	}
	// The error does not say which row it is of.
	for i := taken; i < len(lines); i++ {
		x.input, taken = input[i:i+1], i
		err := x.query(c.query, emit)
		if misfits(err) {
			err = skip(&copyformat.LineError{Line: lines[i].first, Cause: sqlstate.From(err)}, lines[i].more)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
