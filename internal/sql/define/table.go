package define

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	maxColumns = 1000

	// The bits of TableLikeClause.Options that matter here.
	likeComments    = 1 << 0
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// draft is a table whose definition is being read.
type draft struct {
	*catalog.Table
	key []string
}

func (e *editor) createTable(node *pg.CreateStmt) error {
	if err := e.checkNewRelation(node.Relation); err != nil {
		return err
	}
	if len(node.InhRelations) > 0 || node.Partspec != nil || node.OfTypename != nil || node.Tablespacename != "" || node.AccessMethod != "" {
		return sqlstate.NotSupported("INHERITS, PARTITION, OF, TABLESPACE or USING in CREATE TABLE")
	}
	if name := node.Relation.Relname; e.exists(name) {
		return e.skipIf(node.IfNotExists, errExists(name))
	}
	d := &draft{Table: &catalog.Table{ID: e.catalog.NewID(), Name: node.Relation.Relname}}
	for _, c := range e.Columns {
		if err := cmp.Or(bind.CheckStorable(c.Type), addColumn(d.Table, c)); err != nil {
			return err
		}
	}
	for _, element := range node.TableElts {
		if err := e.addElement(d, element); err != nil {
			return err
		}
	}
	if err := d.finishKey(); err != nil {
		return err
	}
	sequenceNames, options, err := e.cutSequenceNames(d.Table, node.Options)
	if err != nil {
		return err
	}
	if err := d.chooseKind(options); err != nil {
		return err
	}
	if d.Kind == catalog.GlobalTable && d.looksLikeTimeSeries() {
		e.notices = append(e.notices, fmt.Sprintf("%s looks like a time series, but is a small table: it stays in one range, is not compressed and takes no retention; "+
			"for readings use CREATE TABLE ... (LIKE readings INCLUDING ALL), or start the primary key with plant, line, device", d.Name))
	}
	e.catalog.Tables[d.Name] = d.Table
	e.nameSequences(d.Table, sequenceNames)
	if d.Kind == catalog.SeriesTable {
		if err := e.createCompanions(d.Table); err != nil {
			return err
		}
	}
	if err := e.addFirstRules(d.Table, node.TableElts); err != nil {
		return err
	}
	return e.setFirstOptions(d.Table, options)
}

func (e *editor) addElement(d *draft, element *pg.Node) error {
	switch node := element.Node.(type) {
	case *pg.Node_ColumnDef:
		c, isKey, err := e.column(node.ColumnDef)
		if err == nil && isKey {
			err = d.setKey([]string{c.Name})
		}
		if err != nil {
			return err
		}
		return addColumn(d.Table, c)
	case *pg.Node_Constraint:
		if node.Constraint.Contype != pg.ConstrType_CONSTR_PRIMARY {
			return nil
		}
		if node.Constraint.Deferrable || len(node.Constraint.Including) > 0 || len(node.Constraint.Keys) == 0 {
			return sqlstate.NotSupported("DEFERRABLE, INCLUDE or USING INDEX in a primary key")
		}
		return d.setKey(parse.Names(node.Constraint.Keys))
	default:
		return e.like(d, element.GetTableLikeClause())
	}
}

func errConstraint(node *pg.Constraint) error {
	return sqlstate.NotSupported("the constraint %s", words(node.Contype, "CONSTR_"))
}

func (e *editor) column(node *pg.ColumnDef) (c catalog.Column, isKey bool, err error) {
	if names := parse.Names(node.CollClause.GetCollname()); len(names) > 0 && names[len(names)-1] != "C" {
		return c, false, sqlstate.NotSupported("collation %q", names[len(names)-1])
	}
	var value *pg.Constraint
	var notNull, nullable bool
	typeName, sequence := serial(node.TypeName)
	for _, item := range node.Constraints {
		switch constraint := item.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_NULL:
			nullable = true
		case pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_FOREIGN, pg.ConstrType_CONSTR_ATTR_DEFERRABLE,
			pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_DEFERRED, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
		case pg.ConstrType_CONSTR_NOTNULL:
			notNull = true
		case pg.ConstrType_CONSTR_DEFAULT:
			value = constraint
		case pg.ConstrType_CONSTR_PRIMARY:
			isKey = true
		case pg.ConstrType_CONSTR_IDENTITY:
			if sequence, err = identity(constraint); err != nil {
				return c, false, err
			}
		default:
			return c, false, errConstraint(constraint)
		}
	}
	c, err = bind.Column(e.catalog, e.Source, node, typeName, value, e.Evaluate)
	c.NotNull, c.Sequence = notNull || sequence != nil && !nullable, sequence
	return c, isKey, cmp.Or(err, checkSequence(c))
}

func position(table *catalog.Table, name string) int {
	return slices.IndexFunc(table.Columns, func(c catalog.Column) bool { return c.Name == name && !c.Hidden })
}

func addColumn(table *catalog.Table, c catalog.Column) error {
	switch {
	case position(table, c.Name) >= 0:
		return sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q specified more than once", c.Name)
	case len(table.Columns) >= maxColumns:
		return sqlstate.Errorf(pgerrcode.TooManyColumns, "tables can have at most %d columns", maxColumns)
	}
	table.Columns = append(table.Columns, c)
	return nil
}

func (e *editor) like(d *draft, node *pg.TableLikeClause) error {
	if missing := e.missing(node.Relation); missing != nil {
		return missing
	}
	model := e.catalog.Tables[node.Relation.Relname]
	if view := e.catalog.Views[node.Relation.Relname]; view != nil {
		model = &catalog.Table{Columns: view.Columns, Comments: view.Comments}
	}
	for _, c := range model.Columns {
		if c.Hidden {
			continue
		}
		if err := bind.CheckStorable(c.Type); err != nil {
			return err
		}
		c.Missing = types.Null()
		if node.Options&likeComments != 0 {
			d.Comments = d.Comments.With(c.Name, model.Comments[c.Name])
		}
		if node.Options&likeDefaults == 0 {
			c.Default = ""
		}
		if s := c.Sequence; s != nil && c.Default == "" && (s.Identity == catalog.Serial || node.Options&likeIdentity == 0) {
			c.Sequence = nil
		}
		if err := addColumn(d.Table, c); err != nil {
			return err
		}
	}
	if node.Options&likeIndexes == 0 || model.PrimaryKey == nil || model.HasHiddenKey() {
		return nil
	}
	var key []string
	for _, part := range model.PrimaryKey {
		key = append(key, model.Columns[part].Name)
	}
	return d.setKey(key)
}

func (e *editor) table(node *pg.RangeVar) (*catalog.Table, *sqlstate.Error) {
	if missing := e.missing(node); missing != nil {
		return nil, missing
	}
	if table := e.catalog.Tables[node.Relname]; table != nil {
		return table, nil
	}
	return nil, errNoRelation(node.Relname)
}

func errNoRelation(name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.UndefinedTable, "relation %q does not exist", name)
}

func (d *draft) setKey(names []string) error {
	if d.key != nil {
		return errSecondKey(d.Table)
	}
	d.key = names
	return nil
}

func errSecondKey(table *catalog.Table) error {
	return sqlstate.Errorf(pgerrcode.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", table.Name)
}

func (d *draft) finishKey() error {
	if d.key == nil {
		d.PrimaryKey = []int{len(d.Columns)}
		d.Columns = append(d.Columns, catalog.Column{Name: "row_id", Type: types.Bytea, NotNull: true, Hidden: true})
	}
	for _, name := range d.key {
		part := position(d.Table, name)
		if part < 0 {
			return sqlstate.Errorf(pgerrcode.UndefinedColumn, "column %q named in key does not exist", name)
		}
		if slices.Contains(d.PrimaryKey, part) {
			return sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q appears twice in primary key constraint", name)
		}
		d.PrimaryKey, d.Columns[part].NotNull = append(d.PrimaryKey, part), true
	}
	return checkKeyTypes(d.Table)
}

func checkKeyTypes(table *catalog.Table) error {
	if slices.ContainsFunc(table.PrimaryKey, func(at int) bool { return table.Columns[at].Type.HoldsJSONB() }) {
		return sqlstate.NotSupported("a column of type jsonb in a primary key")
	}
	return nil
}

func isText(c catalog.Column) bool { return c.Type == types.Text || c.Type == types.Varchar }

func (d *draft) hasDeviceKey() bool {
	const n = catalog.DeviceKeyLength
	return len(d.key) >= n && slices.Equal(d.key[:n], []string{"plant", "line", "device"}) &&
		!slices.ContainsFunc(d.PrimaryKey[:n], func(part int) bool { return !isText(d.Columns[part]) })
}

func (d *draft) looksLikeReadings() bool {
	return d.hasDeviceKey() && len(d.Columns) == catalog.ValueColumn+1 && slices.Equal(d.PrimaryKey, []int{0, 1, 2, 3, 4}) &&
		isText(d.Columns[catalog.SensorColumn]) && d.Columns[catalog.TimeColumn].Type == types.Timestamptz &&
		d.Columns[catalog.ValueColumn].Type == types.Float8
}

func isTime(c catalog.Column) bool { return c.Type == types.Timestamptz || c.Type == types.Timestamp }

// looksLikeTimeSeries reports whether a table has a time that is in its key, or that stands beside a measurement or has no key to yield to.
func (d *draft) looksLikeTimeSeries() bool {
	isMeasure := func(c catalog.Column) bool {
		return c.Type == types.Float8 || c.Type == types.Float4 || c.Type == types.Numeric
	}
	return slices.ContainsFunc(d.PrimaryKey, func(part int) bool { return isTime(d.Columns[part]) }) ||
		slices.ContainsFunc(d.Columns, isTime) && (d.key == nil || slices.ContainsFunc(d.Columns, isMeasure))
}

func (d *draft) chooseKind(options []*pg.Node) (err error) {
	appendOnly := d.looksLikeReadings()
	for _, item := range options {
		option := item.GetDefElem()
		if option.Defname != appendOnlyOption {
			continue
		}
		if appendOnly, err = parse.Flag(option); err != nil {
			return err
		}
	}
	switch {
	case appendOnly && !d.looksLikeReadings():
		return sqlstate.Errorf(pgerrcode.InvalidTableDefinition, "an append_only table must have the column types and primary key of readings")
	case appendOnly:
		d.Kind, d.Columns[catalog.ValueColumn].NotNull = catalog.SeriesTable, true
	case d.hasDeviceKey():
		d.Kind = catalog.RowTable
	default:
		d.Kind = catalog.GlobalTable
	}
	return nil
}
