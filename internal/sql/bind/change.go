package bind

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// ChangeKind is the first word of a statement that changes rows.
type ChangeKind string

// The statements that change rows.
const (
	Insert ChangeKind = "INSERT"
	Update ChangeKind = "UPDATE"
	Delete ChangeKind = "DELETE"
)

// ConflictAction is what INSERT does with a row whose key is taken.
type ConflictAction uint8

// The actions of ON CONFLICT, and its absence.
const (
	ConflictFails ConflictAction = iota
	DoNothing
	DoUpdate
)

// InputTable names the plan.Virtual whose rows the caller supplies.
const InputTable = "input"

// Change says how a statement changes a table. Each row of its query holds a whole
// old row (except in an INSERT), a whole new row (except in a DELETE), and then the
// values of RETURNING. A hidden key is NULL in an inserted row.
type Change struct {
	Kind       ChangeKind
	Table      *catalog.Table
	OnConflict ConflictAction
	// Arbiters are the unique indexes whose conflicts OnConflict is for. It is for those of the primary key too, unless OnlyArbiters is set.
	Arbiters     []*catalog.Index
	OnlyArbiters bool
	// Revision works out changes from the rows of InputTable. In an UPDATE or DELETE it
	// is the query, with those rows in the place of the table's. With DoUpdate, each
	// input row is a stored row followed by the proposed one, and the output is an UPDATE's.
	Revision plan.Node
	// Query, if it is set, must run in the place of the statement's for Revision or Returning to agree with it.
	Query plan.Node
	// Returning is set if Query and Revision leave out RETURNING. Its input is the new rows, each followed by
	// a number, and it gives that number and the values. So only rows that are stored are returned, all by one run.
	Returning plan.Node
	// Kept are parts that run at most once in a statement, however often the plans above do. In those, a
	// plan.Virtual stands for each, as KeptPosition says.
	Kept []plan.Node
	// Key is set if an UPDATE or DELETE names one row by its whole key, and reads no other.
	// It gives a row that has that key.
	Key plan.Node
	// Target is the first column of the scan whose rows a DELETE removes.
	Target plan.ColumnID
	// Hidden has a query for each roll-up of the table of readings that a DELETE is on.
	Hidden []HiddenMatch
	// Joins is set if the query may return one old row several times.
	Joins bool
	// AnySize lifts the limit on a row, which an added column's default can have taken it past.
	AnySize bool
	// Listed is the number of rows in an INSERT's VALUES list, or 0.
	Listed int
	// Draws has those rows' use of each of the table's sequences, by the name that nextval is given.
	Draws map[string]Draws
}

const defaultClause = "DEFAULT expressions"

// target returns the table that a statement changes, or only adds to.
func (b *binder) target(node *pg.RangeVar, onlyAdds bool) *catalog.Table {
	schema := b.relationSchema(node)
	public := schema == pgcatalog.PublicSchema
	switch {
	case pgcatalog.Lookup(schema, node.Relname) != nil, system.Holds(schema, node.Relname) && system.LookupView(node.Relname) != nil:
		b.refuse(node.Location, "changing the system table %q", node.Relname)
	case public && b.catalog.Views[node.Relname] != nil:
		b.refuse(node.Location, "changing the view %q", node.Relname)
	case !public || b.catalog.Tables[node.Relname] == nil:
		b.failUndefinedTable(node)
	}
	table := b.catalog.Tables[node.Relname]
	switch {
	case table.Source != 0 && onlyAdds:
		b.refuse(node.Location, "adding to the frozen parts of the roll-up %q", table.RollupName())
	case onlyAdds:
		b.require(b.catalog.RoleFor(catalog.Insert, table), NeedsData)
	default:
		b.require(b.catalog.RoleFor(catalog.Update, table), NeedsData)
	}
	return table
}

func (b *binder) columnPosition(at int32, table *catalog.Table, name string) int {
	position := slices.IndexFunc(table.Columns, func(c catalog.Column) bool { return c.Name == name && !c.Hidden })
	if position < 0 {
		b.fail(at, pgerrcode.UndefinedColumn, "column %q of relation %q does not exist", name, table.Name)
	}
	return position
}

// targetPositions returns the positions of a list of columns, or of all if it is empty.
func (b *binder) targetPositions(table *catalog.Table, nodes []*pg.Node) (positions []int) {
	for _, node := range nodes {
		name, at := node.GetString_().GetSval(), nowhere
		if target := node.GetResTarget(); target != nil {
			name, at = target.Name, target.Location
			if len(target.Indirection) > 0 {
				b.refuse(at, "assigning to a part of a column")
			}
		}
		position := b.columnPosition(at, table, name)
		if slices.Contains(positions, position) {
			b.fail(at, pgerrcode.DuplicateColumn, "column %q specified more than once", name)
		}
		positions = append(positions, position)
	}
	for position, c := range table.Columns {
		if len(nodes) == 0 && !c.Hidden {
			positions = append(positions, position)
		}
	}
	return positions
}

func (b *binder) defaultValue(c catalog.Column) (e plan.Expr) {
	if c.Sequence != nil {
		return b.assign(nowhere, b.nextValue(c.Sequence), c)
	}
	if c.Default == "" {
		return plan.Const{Type: c.Type}
	}
	b.inStored(expressionHead+c.Default, nil, func(tree *pg.Node) {
		value := tree.GetSelectStmt().TargetList[0].GetResTarget().Val
		e = b.assign(nowhere, b.expr(value, newScope(nil, namespace{}, clause{name: defaultClause})), c)
	})
	return e
}

// storedValue binds an expression, or DEFAULT, that is to be stored in a column.
func (b *binder) storedValue(node *pg.Node, c catalog.Column, s *scope) plan.Expr {
	if node.GetSetToDefault() != nil {
		return b.defaultValue(c)
	}
	return b.assign(parse.Location(node), b.expr(node, s), c)
}

func (b *binder) insert(node *pg.InsertStmt) {
	table := b.target(node.Relation, node.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE)
	change := &Change{Kind: Insert, Table: table}
	outer := b.with(node.WithClause, &scope{})
	positions := b.targetPositions(table, node.Cols)
	b.checkOverriding(node, table, positions)
	checkWidth := func(items []*pg.Node) {
		if width := len(items); width > len(positions) {
			b.fail(parse.Location(items[len(positions)]), pgerrcode.SyntaxError, "INSERT has more expressions than target columns")
		} else if width < len(node.Cols) {
			b.fail(parse.Location(node.Cols[width]), pgerrcode.SyntaxError, "INSERT has more target columns than expressions")
		}
	}
	input, given := oneRow(), []plan.Expr(nil)
	switch query := node.SelectStmt.GetSelectStmt(); {
	case query == nil:
	case len(query.ValuesLists) > 0 && len(query.SortClause) == 0 && query.LimitCount == nil && query.LimitOffset == nil && query.WithClause == nil:
		rows := b.valueRows(query.ValuesLists)
		checkWidth(rows[0])
		change.Listed, change.Draws = len(rows), defaultDraws(rows, table, positions)
		input, given = b.insertedValues(rows, table, positions, outer)
	default:
		r := b.query(query, outer)
		checkWidth(plan.Map(r.columns, func(c column) *pg.Node { return c.source }))
		input, given = r.node, r.exprs()
		for i, e := range given {
			given[i] = b.assign(parse.Location(r.columns[i].source), e, table.Columns[positions[i]])
		}
	}
	rows := b.completeRows(input, table, positions, given)
	returning := b.returning(node.ReturningList, node.Relation, table, rows.Output(), namespace{}, outer)
	query, returned := b.withReturning(rows, rows.Output(), returning), plan.Node(nil)
	b.statement.Change = change
	deferred := returning != nil && table.Kind != catalog.SeriesTable && !callsSession(returning) &&
		(node.OnConflictClause != nil || plan.ExprTraits(returning...).HasSubquery)
	if deferred {
		number := b.newColumn(types.Int8)
		input := &plan.Virtual{Name: InputTable, Columns: append(slices.Clip(rows.Output()), number)}
		returned = b.withReturning(input, []plan.Column{number}, returning)
	}
	var revision, revised plan.Node
	if node.OnConflictClause != nil {
		revision, revised = b.onConflict(node, outer, !deferred)
	}
	b.statement.Query = b.fitWidths(outer.materialize(query))
	if !deferred && revision == nil {
		return
	}
	k := newKeeper(change)
	if deferred {
		query, change.Returning = rows, k.keepAll(b.fitWidths(outer.materialize(returned)), plan.Inputs(returned)[0])
	}
	if revision != nil {
		change.Revision = k.keepAll(b.fitWidths(outer.materialize(revision)), revised)
	}
	change.Query = k.share(b.fitWidths(outer.materialize(query)))
}

// callsSession reports whether the expressions call a function that reads or changes the session.
func callsSession(exprs []plan.Expr) (found bool) {
	for _, e := range exprs {
		plan.Visitor{Expr: func(e plan.Expr) {
			call, ok := e.(*plan.Call)
			found = found || ok && call.Func.NeedsSession
		}}.WalkExpr(e)
	}
	return found
}

func (b *binder) insertedValues(rows [][]*pg.Node, table *catalog.Table, positions []int, outer *scope) (plan.Node, []plan.Expr) {
	s, values := newScope(outer, namespace{}, dataClause("VALUES")), &plan.Values{}
	for _, row := range rows {
		exprs := make([]plan.Expr, len(row))
		for i, item := range row {
			exprs[i] = b.storedValue(item, table.Columns[positions[i]], s)
		}
		values.Rows = append(values.Rows, exprs)
	}
	values.Columns = plan.Map(typesOf(values.Rows[0]), b.newColumn)
	return values, plan.AsExprs(values.Columns)
}

// completeRows returns whole rows, with defaults in the columns that are not given.
func (b *binder) completeRows(input plan.Node, table *catalog.Table, positions []int, given []plan.Expr) plan.Node {
	row := make([]plan.Expr, len(table.Columns))
	for i, e := range given {
		row[positions[i]] = e
	}
	for i, c := range table.Columns {
		if row[i] == nil {
			row[i] = b.defaultValue(c)
		}
	}
	return b.withExprs(relation{input, make([]column, len(row))}, row).node
}

// rowNames makes a row of a statement's target visible.
func rowNames(name string, table *catalog.Table, row []plan.Column) namespace {
	columns := visibleColumns(table.Columns, row)
	return namespace{[]item{{name: name, columns: columns}}, columns}
}

func targetAlias(node *pg.RangeVar) string {
	if node.Alias != nil {
		return node.Alias.Aliasname
	}
	return node.Relname
}

// returning binds RETURNING for the given row, and sets the statement's result.
func (b *binder) returning(nodes []*pg.Node, target *pg.RangeVar, table *catalog.Table, row []plan.Column, others namespace, outer *scope) []plan.Expr {
	if len(nodes) == 0 {
		return nil
	}
	targets := b.targetList(nodes, newScope(outer, rowNames(targetAlias(target), table, row).join(others), clause{name: "RETURNING"}))
	for i := range targets {
		targets[i].expr = b.known(targets[i].expr)
	}
	b.statement.Result = describe(targets)
	return relation{columns: targets}.exprs()
}

func (b *binder) withReturning(input plan.Node, rows []plan.Column, returning []plan.Expr) plan.Node {
	exprs := append(plan.AsExprs(rows), returning...)
	return b.withExprs(relation{input, make([]column, len(exprs))}, exprs).node
}

// onConflict returns the revision of DO UPDATE, with RETURNING if that is asked for, and its input.
func (b *binder) onConflict(node *pg.InsertStmt, outer *scope, returns bool) (revision, input plan.Node) {
	conflict, change := node.OnConflictClause, b.statement.Change
	table, updates := change.Table, conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
	switch {
	case conflict.Infer != nil:
		b.chooseArbiters(conflict.Infer, change)
	case updates:
		b.failWithHint(conflict.Location, pgerrcode.SyntaxError, "For example, ON CONFLICT (column_name).",
			"ON CONFLICT DO UPDATE requires inference specification or constraint name")
	default:
		change.Arbiters = arbiters(table, func(*catalog.Index) bool { return true })
	}
	if table.Kind == catalog.SeriesTable && len(node.ReturningList) > 0 {
		b.refuse(conflict.Location, "ON CONFLICT with RETURNING on a table of readings")
	}
	if table.Kind == catalog.SeriesTable && updates {
		b.checkOverwrite(conflict, table)
		change.OnConflict = DoUpdate
		return nil, nil
	}
	change.OnConflict = DoNothing
	if !updates {
		return nil, nil
	}
	stored, proposed := b.newColumns(table.Columns), b.newColumns(table.Columns)
	input = &plan.Virtual{Name: InputTable, Columns: slices.Concat(stored, proposed)}
	s := newScope(outer, rowNames(targetAlias(node.Relation), table, stored).join(rowNames("excluded", table, proposed)), clause{})
	where := b.condition(conflict.WhereClause, s.in(conditionClause("WHERE")))
	updated, row := b.assignments(filter(input, where), conflict.TargetList, table, stored, s)
	var returning []plan.Expr
	if returns {
		returning = b.returning(node.ReturningList, node.Relation, table, row, namespace{}, outer)
	}
	change.OnConflict = DoUpdate
	return b.withReturning(updated, slices.Concat(stored, row), returning), input
}

// chooseArbiters finds the primary key or the unique indexes that ON CONFLICT names.
func (b *binder) chooseArbiters(node *pg.InferClause, change *Change) {
	table := change.Table
	if node.WhereClause != nil {
		b.refuse(node.Location, "WHERE in a conflict target")
	}
	if node.Conname != "" {
		change.Arbiters = arbiters(table, func(index *catalog.Index) bool { return index.Constraint && index.Name == node.Conname })
		if change.OnlyArbiters = node.Conname != table.KeyName() || table.HasHiddenKey(); change.OnlyArbiters && change.Arbiters == nil {
			b.fail(nowhere, pgerrcode.UndefinedObject, "constraint %q for table %q does not exist", node.Conname, table.Name)
		}
		return
	}
	positions := plan.Map(node.IndexElems, func(element *pg.Node) int {
		part := element.GetIndexElem()
		if part.Name == "" || len(part.Collation) > 0 || len(part.Opclass) > 0 {
			b.refuse(node.Location, "an expression, collation or operator class in a conflict target")
		}
		return b.columnPosition(node.Location, table, part.Name)
	})
	positions = slices.Compact(slices.Sorted(slices.Values(positions)))
	if change.OnlyArbiters = !catalog.SameColumns(positions, table.PrimaryKey); !change.OnlyArbiters {
		return
	}
	if change.Arbiters = arbiters(table, func(index *catalog.Index) bool { return catalog.SameColumns(positions, index.Columns) }); change.Arbiters == nil {
		b.fail(nowhere, pgerrcode.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
}

// assignments adds to input the row that SET makes of old.
func (b *binder) assignments(input plan.Node, nodes []*pg.Node, table *catalog.Table, old []plan.Column, s *scope) (plan.Node, []plan.Column) {
	s.in(dataClause("UPDATE"))
	row, assigned := plan.AsExprs(old), make([]bool, len(old))
	for _, node := range nodes {
		target, position := node.GetResTarget(), b.targetPositions(table, []*pg.Node{node})[0]
		if assigned[position] {
			b.fail(nowhere, pgerrcode.SyntaxError, "multiple assignments to same column %q", target.Name)
		}
		value := target.Val
		if multiple := value.GetMultiAssignRef(); multiple != nil {
			fields := multiple.Source.GetRowExpr().GetArgs()
			if fields == nil {
				b.refuse(parse.Location(multiple.Source), "assigning several columns from a subquery")
			} else if len(fields) != int(multiple.Ncolumns) {
				b.fail(parse.Location(multiple.Source), pgerrcode.SyntaxError, "number of columns does not match number of values")
			}
			value = fields[multiple.Colno-1]
		}
		if c := table.Columns[position]; isAlwaysGenerated(c) && value.GetSetToDefault() == nil {
			b.fail(nowhere, pgerrcode.GeneratedAlways, "column %q can only be updated to DEFAULT", c.Name)
		}
		row[position], assigned[position] = b.storedValue(value, table.Columns[position], s), true
	}
	projections := plan.Map(row, b.project)
	return &plan.Project{Input: input, Columns: append(passThrough(input.Output()), projections...)}, plan.Map(projections, plan.Projection.Column)
}

// matches is the rows that an UPDATE or DELETE is to change.
type matches struct {
	node      plan.Node
	scan      *plan.Scan
	scope     *scope
	condition plan.Expr
	// others names the columns of FROM or USING.
	others namespace
}

func (b *binder) match(kind ChangeKind, target *pg.RangeVar, with *pg.WithClause, from []*pg.Node, where *pg.Node) matches {
	table := b.target(target, false)
	if table.Kind == catalog.SeriesTable && kind == Update {
		b.failWithHint(target.Location, pgerrcode.FeatureNotSupported, "Use INSERT ... ON CONFLICT DO UPDATE, or delete the readings and backfill the right ones.",
			"%s on the table of readings %q is not supported", kind, table.Name)
	}
	s, r := newScope(b.with(with, &scope{}), namespace{}, clause{}), b.scan(table)
	own := b.newSource(r, target.Relname, target.Alias, s.level)
	all := b.fromClause(from, &own, s)
	s.namespace = all.namespace
	condition, scan := b.condition(where, s.in(conditionClause("WHERE"))), r.node.(*plan.Scan)
	b.statement.Change = &Change{Kind: kind, Table: table, Key: b.namedKey(condition, scan), Joins: len(from) > 0}
	return matches{node: filter(all.node, condition), scan: scan, scope: s, condition: condition, others: namespace{all.items[1:], all.columns[len(own.columns):]}}
}

// namedKey returns a query for a row with the only key that a condition allows, or nil.
func (b *binder) namedKey(where plan.Expr, scan *plan.Scan) plan.Node {
	fixed := map[plan.ColumnID]plan.Expr{}
	for _, condition := range plan.Conjuncts(where) {
		if equal, ok := condition.(*plan.Compare); ok && equal.Op == plan.Equal {
			for _, sides := range [...][2]plan.Expr{{equal.Left, equal.Right}, {equal.Right, equal.Left}} {
				if c, ok := unlabeled(sides[0]).(plan.Column); ok && plan.ExprTraits(sides[1]).Constant() {
					fixed[c.ID] = sides[1]
				}
			}
		}
	}
	row := plan.Map(scan.Columns, func(c plan.Column) plan.Expr { return plan.Const{Type: c.Type} })
	for _, position := range scan.Table.PrimaryKey {
		row[position] = fixed[scan.Columns[position].ID]
		if row[position] == nil {
			return nil
		}
	}
	return &plan.Values{Columns: plan.Map(typesOf(row), b.newColumn), Rows: [][]plan.Expr{row}}
}

func (b *binder) update(node *pg.UpdateStmt) {
	m := b.match(Update, node.Relation, node.WithClause, node.FromClause, node.WhereClause)
	updated, row := b.assignments(m.node, node.TargetList, m.scan.Table, m.scan.Columns, m.scope)
	returning := b.returning(node.ReturningList, node.Relation, m.scan.Table, row, m.others, m.scope.parent)
	b.finishChange(m, b.withReturning(updated, slices.Concat(m.scan.Columns, row), returning))
}

func (b *binder) delete(node *pg.DeleteStmt) {
	m := b.match(Delete, node.Relation, node.WithClause, node.UsingClause, node.WhereClause)
	b.statement.Change.Target = m.scan.Columns[0].ID
	if m.scan.Table.Kind == catalog.SeriesTable {
		b.deleteReadings(node, m)
		return
	}
	returning := b.returning(node.ReturningList, node.Relation, m.scan.Table, m.scan.Columns, m.others, m.scope.parent)
	b.finishChange(m, b.withReturning(m.node, m.scan.Columns, returning))
}

func (b *binder) finishChange(m matches, query plan.Node) {
	var substitute plan.Rewriter
	substitute.Node = func(n plan.Node) plan.Node {
		if n == plan.Node(m.scan) {
			return &plan.Virtual{Name: InputTable, Columns: m.scan.Columns}
		}
		return substitute.InNode(n)
	}
	b.statement.Query = b.fitWidths(m.scope.parent.materialize(query))
	change := b.statement.Change
	change.Revision = substitute.Node(b.statement.Query)
	plan.Visitor{Node: func(n plan.Node) {
		if _, readsMore := n.(*plan.Scan); readsMore {
			change.Key = nil
		}
	}}.WalkNode(change.Revision)
	if kept := newKeeper(change).keepAll(b.statement.Query, m.scan); len(change.Kept) > 0 {
		change.Query, change.Revision = kept, substitute.Node(kept)
	}
}

// Load is a bound COPY FROM.
type Load struct {
	// Statement inserts the rows of InputTable.
	*Statement
	// Positions are those of the columns that the input has.
	Positions []int
	// Direct is set if there are no defaults or modifiers to apply, so that putting
	// the values in their positions makes whole rows.
	Direct bool
}

// CopyFrom binds COPY FROM.
func CopyFrom(c *catalog.Catalog, source *parse.Statement, node *pg.CopyStmt) (_ *Load, err error) {
	defer catch(&err)
	b := newBinder(c, source)
	frozen := c.Tables[node.Relation.Relname]
	// A restore loads frozen parts before their table gives up any reading.
	restores := frozen != nil && frozen.Source != 0 && c.Retention(frozen.Source).Freed == catalog.NoCutoff && b.isVerbatim(node.Options)
	if restores {
		b.require(catalog.AdminRole, NeedsData)
	}
	table := b.target(node.Relation, !restores)
	load := &Load{Statement: b.statement, Positions: b.targetPositions(table, node.Attlist), Direct: true}
	change, input, columns := &Change{Kind: Insert, Table: table}, &plan.Virtual{Name: InputTable}, table.Columns
	switch {
	case !b.isVerbatim(node.Options):
	case table.Kind == catalog.SeriesTable:
		// Line protocol applies no length or precision.
		columns = plan.Map(columns, func(c catalog.Column) catalog.Column {
			c.Modifiers = nil
			return c
		})
	default:
		b.require(catalog.AdminRole, NeedsData)
		change.AnySize = true
	}
	var given []plan.Expr
	for _, position := range load.Positions {
		value := b.newColumn(columns[position].Type)
		input.Columns, given = append(input.Columns, value), append(given, b.assign(nowhere, value, columns[position]))
	}
	for position, c := range columns {
		load.Direct = load.Direct && len(c.Modifiers) == 0 && (c.Default == "" && c.Sequence == nil || slices.Contains(load.Positions, position))
	}
	load.Query, load.Change = b.completeRows(input, table, load.Positions, given), change
	return load, nil
}

// isVerbatim reports whether a COPY must take all that its table can come to hold in other ways.
// That lets a restore load exactly what was stored; it has no gain to measure. It is off because it waives the limits of columns
// and rows, so only a restore or an import should turn it on. See journal/bugs/restore-rounded-posted-readings.md.
func (b *binder) isVerbatim(options []*pg.Node) bool {
	i := slices.IndexFunc(options, func(item *pg.Node) bool { return item.GetDefElem().GetDefname() == "verbatim" })
	if i < 0 {
		return false
	}
	verbatim, err := parse.Flag(options[i].GetDefElem())
	b.check(nowhere, err)
	return verbatim
}

// Lookup returns a query for whole rows of a table. Its parameters follow the primary
// key. The first fixed of them are single values, and the rest are arrays of candidates.
func Lookup(table *catalog.Table, fixed int) plan.Node { return Among(table, table.PrimaryKey, fixed) }

// Arguments returns a query for one row: the arguments of EXECUTE, in the given types.
func Arguments(c *catalog.Catalog, source *parse.Statement, nodes []*pg.Node, wanted []types.Type) (_ *Statement, err error) {
	defer catch(&err)
	b := newBinder(c, source)
	s := newScope(nil, namespace{}, clause{name: "EXECUTE parameters"})
	row := make([]plan.Expr, len(nodes))
	for i, node := range nodes {
		row[i] = b.argument("EXECUTE", node, s, wanted[i])
	}
	b.statement.Query = b.fitWidths(&plan.Values{Columns: plan.Map(wanted, b.newColumn), Rows: [][]plan.Expr{row}})
	b.statement.Literals, b.statement.Relations = b.literals.finish(), slices.Collect(maps.Keys(b.uses))
	return b.statement, nil
}
