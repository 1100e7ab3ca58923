package define

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// This file adds, renames and drops constraints. The statement's runner holds the stored rows to the new ones.

// maxRules bounds each kind of a table's rules, since each is work for every write.
const maxRules = 64

// without returns a new list, which is nil if it is empty, as it will be once it has been stored.
func without[T any](list []T, drop func(T) bool) []T {
	return append([]T(nil), slices.DeleteFunc(slices.Clone(list), drop)...)
}

// columnRules returns the constraints of a column that are rules of its table, as if they had been written there.
func columnRules(node *pg.ColumnDef) (rules []*pg.Constraint, _ error) {
	own := []*pg.Node{pg.MakeStrNode(node.Colname)}
	for _, item := range node.Constraints {
		switch c := proto.CloneOf(item.GetConstraint()); c.Contype {
		case pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_UNIQUE, pg.ConstrType_CONSTR_FOREIGN, pg.ConstrType_CONSTR_PRIMARY:
			c.Keys, c.FkAttrs, rules = own, own, append(rules, c)
		case pg.ConstrType_CONSTR_ATTR_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_DEFERRED:
			if len(rules) == 0 {
				return nil, sqlstate.Errorf(pgerrcode.SyntaxError, "misplaced DEFERRABLE or INITIALLY DEFERRED clause")
			}
			last := rules[len(rules)-1]
			last.Deferrable, last.Initdeferred = true, last.Initdeferred || c.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRED
		default:
		}
	}
	return rules, nil
}

// addFirstRules gives a new table the constraints among its elements. Foreign keys come last, as they may refer to the others.
func (e *editor) addFirstRules(table *catalog.Table, elements []*pg.Node) error {
	var rules, foreign []*pg.Constraint
	for _, element := range elements {
		if column := element.GetColumnDef(); column != nil {
			own, err := columnRules(column)
			if err != nil {
				return err
			}
			rules = append(rules, own...)
		} else if rule := element.GetConstraint(); rule != nil {
			rules = append(rules, rule)
		} else if err := e.copyRules(table, element.GetTableLikeClause()); err != nil {
			return err
		}
	}
	if err := e.nameKey(table, nil); err != nil {
		return err
	}
	for _, rule := range rules {
		var err error
		switch rule.Contype {
		case pg.ConstrType_CONSTR_FOREIGN:
			foreign = append(foreign, rule)
		case pg.ConstrType_CONSTR_PRIMARY:
			err = e.nameKey(table, rule)
		default:
			err = e.addConstraint(table, rule)
		}
		if err != nil {
			return err
		}
	}
	return e.addConstraints(table, foreign)
}

// copyRules carries out the INCLUDING CONSTRAINTS and INCLUDING INDEXES of a LIKE.
func (e *editor) copyRules(table *catalog.Table, node *pg.TableLikeClause) error {
	model := e.catalog.Tables[node.Relation.Relname]
	if model == nil {
		// A view has none.
		return nil
	}
	for i := 0; i < len(model.Rules.Checks) && node.Options&likeConstraints != 0; i++ {
		if err := e.mayHaveRule(table, len(table.Rules.Checks)); err != nil {
			return err
		}
		check := model.Rules.Checks[i]
		check.Columns = plan.Map(model.ColumnNames(check.Columns), func(name string) int { return position(table, name) })
		table.Rules.Checks = append(slices.Clip(table.Rules.Checks), check)
	}
	for _, index := range model.Rules.Indexes {
		if node.Options&likeIndexes == 0 || index.Name == "" || index.IsUnfinished() {
			continue
		}
		names := model.ColumnNames(index.Columns)
		index.Name, index.Building, index.Lost = "", false, false
		if err := e.addIndex(table, index, names); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) addConstraints(table *catalog.Table, rules []*pg.Constraint) error {
	for _, rule := range rules {
		if err := e.addConstraint(table, rule); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveRule fails unless a table can take one more rule of a kind, of which it has some.
func (e *editor) mayHaveRule(table *catalog.Table, has int) error {
	switch {
	case e.holdsReadings(table):
		refusal := sqlstate.NotSupported("a further constraint, an altered column or an index on a table of readings")
		refusal.Hint = "Conditions on plant, line, device, sensor and time narrow a read without one."
		return refusal
	case has >= maxRules:
		return sqlstate.Errorf(sqlstate.PastLimit, "a table can have at most %d each of indexes, checks and foreign keys", maxRules)
	}
	return e.catalog.CheckV7("an index, a further constraint or an altered column")
}

func (e *editor) addConstraint(table *catalog.Table, node *pg.Constraint) error {
	switch {
	case node.SkipValidation:
		return sqlstate.NotSupported("NOT VALID")
	case node.Deferrable && node.Contype != pg.ConstrType_CONSTR_FOREIGN:
		return sqlstate.NotSupported("DEFERRABLE on a constraint other than a foreign key")
	case node.NullsNotDistinct || len(node.Including) > 0 || node.Indexname != "" || len(node.Options) > 0 || node.Indexspace != "":
		return sqlstate.NotSupported("NULLS NOT DISTINCT, INCLUDE, WITH or USING INDEX in a constraint")
	case node.Conname != "" && table.HasConstraint(node.Conname):
		return errConstraintExists(table, node.Conname)
	}
	switch node.Contype {
	case pg.ConstrType_CONSTR_CHECK:
		return e.addCheck(table, node)
	case pg.ConstrType_CONSTR_UNIQUE:
		return e.addIndex(table, catalog.Index{Name: node.Conname, Unique: true, Constraint: true}, parse.Names(node.Keys))
	case pg.ConstrType_CONSTR_FOREIGN:
		return e.addForeignKey(table, node)
	case pg.ConstrType_CONSTR_PRIMARY:
		if !table.HasHiddenKey() {
			return errSecondKey(table)
		}
		if err := e.changeKey(table, parse.Names(node.Keys)); err != nil {
			return err
		}
		return e.nameKey(table, node)
	default:
		return errConstraint(node)
	}
}

// storesKeyName reports whether a table's primary key can have a name of its own. Otherwise it goes by the table's.
func (e *editor) storesKeyName(table *catalog.Table) bool {
	return e.catalog.ClusterVersion >= version.V7 && !e.holdsReadings(table)
}

// nameKey gives a primary key the name of its constraint, which may be nil. With none, it gets a number if its usual one is taken.
func (e *editor) nameKey(table *catalog.Table, node *pg.Constraint) error {
	isTaken := func(name string) bool { return e.isTakenBesideKeyOf(table, name) }
	switch name := node.GetConname(); {
	case node.GetDeferrable():
		return sqlstate.NotSupported("DEFERRABLE on a constraint other than a foreign key")
	case !e.storesKeyName(table) || table.HasHiddenKey():
	case name != "" && isTaken(name):
		return errExists(name)
	case name != "":
		table.SetKeyName(name)
	case isTaken(table.KeyName()):
		table.SetKeyName(freeName(table, nil, "pkey", isTaken))
	}
	return nil
}

// freeName makes up the name of a rule, as PostgreSQL would.
func freeName(table *catalog.Table, columns []string, ending string, isTaken func(string) bool) (name string) {
	stem := strings.Join(append([]string{table.Name}, columns...), "_")
	for n := 0; name == "" || isTaken(name); n++ {
		suffix := "_" + ending + strings.TrimPrefix(strconv.Itoa(n), "0")
		name = strings.ToValidUTF8(stem[:min(len(stem), catalog.MaxNameBytes-len(suffix))], "") + suffix
	}
	return name
}

func constraintName(table *catalog.Table, given string, columns []string, ending string) string {
	return cmp.Or(given, freeName(table, columns, ending, table.HasConstraint))
}

func (e *editor) addCheck(table *catalog.Table, node *pg.Constraint) error {
	if err := e.mayHaveRule(table, len(table.Rules.Checks)); err != nil {
		return err
	}
	condition, err := bind.Check(e.catalog, e.Source, table, node, e.Evaluate)
	if err != nil {
		return err
	}
	check := catalog.Check{Condition: condition}
	columns, err := parse.ColumnsOf(condition)
	for _, name := range columns {
		check.Columns = append(check.Columns, position(table, name))
	}
	if len(columns) > 1 {
		columns = nil
	}
	check.Name = constraintName(table, node.Conname, columns, "check")
	table.Rules.Checks = append(slices.Clip(table.Rules.Checks), check)
	return err
}

func errConstraintExists(table *catalog.Table, name string) error {
	return sqlstate.Errorf(pgerrcode.DuplicateObject, "constraint %q for relation %q already exists", name, table.Name)
}

func errNoConstraint(table *catalog.Table, name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.UndefinedObject, "constraint %q of relation %q does not exist", name, table.Name)
}

func (e *editor) dropConstraint(table *catalog.Table, command *pg.AlterTableCmd) error {
	name, r := command.Name, &table.Rules
	if !table.HasConstraint(name) {
		return e.skipIf(command.MissingOk, errNoConstraint(table, name))
	}
	if name == table.KeyName() && !table.HasHiddenKey() {
		r.KeyName = ""
		if err := e.changeKey(table, nil); err != nil {
			return err
		}
	}
	r.Checks = without(r.Checks, func(c catalog.Check) bool { return c.Name == name })
	r.Indexes = without(r.Indexes, func(i catalog.Index) bool { return i.Name == name && i.Constraint })
	r.ForeignKeys = without(r.ForeignKeys, func(f catalog.ForeignKey) bool { return f.Name == name })
	return e.dropOrphans(command.Behavior)
}

func (e *editor) renameConstraint(table *catalog.Table, old, name string) error {
	if e.Source.Restored && old == table.UsualKeyName() && !table.HasConstraint(old) && !table.HasHiddenKey() {
		// A backup knows a key by its usual name, which was taken when the table was made again.
		if old = table.KeyName(); old == name {
			return nil
		}
	}
	switch {
	case !table.HasConstraint(old):
		return errNoConstraint(table, old)
	case table.HasConstraint(name):
		return errConstraintExists(table, name)
	}
	r := &table.Rules
	if i := slices.IndexFunc(r.Checks, func(c catalog.Check) bool { return c.Name == old }); i >= 0 {
		r.Checks = slices.Clone(r.Checks)
		r.Checks[i].Name = name
	} else if i := slices.IndexFunc(r.ForeignKeys, func(f catalog.ForeignKey) bool { return f.Name == old }); i >= 0 {
		r.ForeignKeys = slices.Clone(r.ForeignKeys)
		r.ForeignKeys[i].Name = name
	} else {
		return e.renameIndex(table, old, name)
	}
	return nil
}

// renameInChecks follows the renaming of a column.
func renameInChecks(table *catalog.Table, old, name string) (err error) {
	checks := slices.Clone(table.Rules.Checks)
	for i := 0; i < len(checks) && err == nil; i++ {
		checks[i].Condition, err = parse.WithColumns(checks[i].Condition, func(column string) string {
			if column == old {
				column = name
			}
			return pgcatalog.QuoteIdentifier(column)
		})
	}
	table.Rules.Checks = checks
	return err
}

// dropRulesOf drops the rules that a column has a part in.
func (e *editor) dropRulesOf(table *catalog.Table, at int, behavior pg.DropBehavior) error {
	r := &table.Rules
	r.Checks = without(r.Checks, func(c catalog.Check) bool { return slices.Contains(c.Columns, at) })
	r.Indexes = without(r.Indexes, func(i catalog.Index) bool { return slices.Contains(i.Columns, at) })
	r.ForeignKeys = without(r.ForeignKeys, func(f catalog.ForeignKey) bool { return slices.Contains(f.Columns, at) })
	return e.dropOrphans(behavior)
}
