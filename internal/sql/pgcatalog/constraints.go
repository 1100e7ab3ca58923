package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// This file describes indexes and constraints.

// constraintKind is pg_constraint.contype.
type constraintKind = string

const (
	primaryKind constraintKind = "p"
	uniqueKind  constraintKind = "u"
	checkKind   constraintKind = "c"
	foreignKind constraintKind = "f"
)

var constraintWords = map[constraintKind]string{primaryKind: "PRIMARY KEY", uniqueKind: "UNIQUE", checkKind: "CHECK", foreignKind: "FOREIGN KEY"}

type constraint struct {
	oid     int64
	name    string
	kind    constraintKind
	table   *relation
	columns []int
	// index is its own, or for a foreign key the parent's.
	index     *relation
	condition string
	foreign   catalog.ForeignKey
}

// addIndexes adds those of a table, with its primary key's first, and its constraints.
func (o *Objects) addIndexes(table *relation) {
	t := table.definition
	add := func(oid int64, index catalog.Index, kind constraintKind) {
		r := &relation{oid: oid, schema: PublicSchema, name: index.Name, kind: indexKind, table: table, index: index, isPrimary: kind == primaryKind}
		for _, at := range index.Columns {
			r.columns = append(r.columns, catalog.Column{Name: t.Columns[at].Name, Type: t.Columns[at].Type, Modifiers: t.Columns[at].Modifiers})
		}
		o.relations, table.indexes = append(o.relations, r), append(table.indexes, r)
		if index.Constraint && !index.IsUnfinished() {
			o.constraints = append(o.constraints, &constraint{oid: oid + 1, name: index.Name, kind: kind, table: table, columns: index.Columns, index: r})
		}
	}
	if !t.HasHiddenKey() {
		add(table.oid+1, catalog.Index{Name: t.KeyName(), Columns: t.PrimaryKey, Unique: true, Constraint: true}, primaryKind)
	}
	for _, index := range t.Rules.Indexes {
		if index.Name != "" {
			add(userOID(index.ID)+1, index, uniqueKind)
		}
	}
	oid := func(name string) int64 { return hashedOID(t.Name + "\x01" + name) }
	for _, check := range t.Rules.Checks {
		o.constraints = append(o.constraints, &constraint{oid: oid(check.Name), name: check.Name, kind: checkKind, table: table, columns: check.Columns, condition: check.Condition})
	}
	for _, key := range t.Rules.ForeignKeys {
		o.constraints = append(o.constraints, &constraint{oid: oid(key.Name), name: key.Name, kind: foreignKind, table: table, columns: key.Columns, foreign: key})
	}
}

// linkConstraints follows the adding of all tables.
func (o *Objects) linkConstraints() {
	slices.SortFunc(o.constraints, func(a, b *constraint) int { return cmp.Compare(a.oid, b.oid) })
	for _, c := range o.constraints {
		if c.kind != foreignKind {
			continue
		}
		for _, r := range o.named[[2]string{PublicSchema, c.foreign.Parent}].indexes {
			if c.index == nil && r.index.Unique && catalog.SameColumns(r.index.Columns, c.foreign.ParentColumns) {
				c.index = r
			}
		}
	}
}

// numbers returns those that pg_attribute gives to the table's columns at some positions.
func (r *relation) numbers(positions []int) types.Value {
	numbers := make([]types.Value, len(positions))
	for i, at := range positions {
		numbers[i] = valueOf(slices.IndexFunc(r.columns, func(c catalog.Column) bool { return c.Name == r.definition.Columns[at].Name }) + 1)
	}
	return types.NewArray(numbers)
}

func columnList(table *catalog.Table, positions []int, options []string) string {
	names := table.ColumnNames(positions)
	for i := range names {
		if names[i] = QuoteIdentifier(names[i]); options != nil {
			names[i] = strings.TrimSpace(names[i] + " " + options[i])
		}
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// definition writes the constraint, with what comes before the name of a parent.
func (c *constraint) definition(schema string) string {
	if c.kind == checkKind {
		return "CHECK ((" + c.condition + "))"
	}
	text := constraintWords[c.kind] + " " + columnList(c.table.definition, c.columns, nil)
	if c.kind != foreignKind {
		return text
	}
	key := &c.foreign
	text += " REFERENCES " + schema + QuoteIdentifier(key.Parent) + columnList(c.index.table.definition, key.ParentColumns, nil)
	if key.OnUpdate != catalog.NoAction {
		text += " ON UPDATE " + key.OnUpdate.Words()
	}
	if key.OnDelete != catalog.NoAction {
		text += " ON DELETE " + key.OnDelete.Words()
	}
	if key.Deferrable {
		text += " DEFERRABLE"
	}
	if key.Deferred {
		text += " INITIALLY DEFERRED"
	}
	return text
}

// ConstraintDefinition is pg_get_constraintdef.
func (o *Objects) ConstraintDefinition(oid int64) types.Value {
	if i, found := slices.BinarySearchFunc(o.constraints, oid, func(c *constraint, oid int64) int { return cmp.Compare(c.oid, oid) }); found {
		return types.NewText(o.constraints[i].definition(""))
	}
	return types.Null()
}

func (r *relation) indexDefinition() string {
	head := "CREATE INDEX"
	if r.index.Unique {
		head = "CREATE UNIQUE INDEX"
	}
	return fmt.Sprintf("%s %s ON %s.%s USING btree %s", head, QuoteIdentifier(r.name), r.schema, QuoteIdentifier(r.table.name), columnList(r.table.definition, r.index.Columns, r.index.Options))
}

// IndexDefinition is pg_get_indexdef. Column 0 means the whole index.
func (o *Objects) IndexDefinition(oid, column int64) types.Value {
	index := o.relation(oid)
	switch {
	case index == nil || index.kind != indexKind:
		return types.Null()
	case column < 0 || column > int64(len(index.columns)):
		return types.NewText("")
	case column > 0:
		return types.NewText(QuoteIdentifier(index.columns[column-1].Name))
	}
	return types.NewText(index.indexDefinition())
}

// Rule is the statement that gives a table one of its indexes or constraints, or the name of its primary key.
type Rule struct{ Table, Name, Statement string }

// Rules lists those of a catalog, with the foreign keys last.
func Rules(c *catalog.Catalog) (rules []Rule) {
	o := &Objects{catalog: c}
	for _, table := range c.Tables {
		o.addTable(table)
	}
	o.finish()
	alter := func(table *relation) string { return "ALTER TABLE " + PublicSchema + "." + QuoteIdentifier(table.name) }
	for _, r := range o.relations {
		if r.kind == indexKind && !r.index.Constraint && !r.index.IsUnfinished() {
			rules = append(rules, Rule{r.table.name, r.name, r.indexDefinition()})
		} else if r.isPrimary && r.name != r.table.name+"_pkey" {
			rules = append(rules, Rule{r.table.name, r.name, fmt.Sprintf("%s RENAME CONSTRAINT %s TO %s", alter(r.table), QuoteIdentifier(r.table.name+"_pkey"), QuoteIdentifier(r.name))})
		}
	}
	// The usual name of one table's key is free for another's only once it has been renamed.
	takesUsualName := func(r Rule) bool {
		return strings.HasSuffix(r.Name, "_pkey") && c.Tables[strings.TrimSuffix(r.Name, "_pkey")] != nil
	}
	last := slices.DeleteFunc(slices.Clone(rules), func(r Rule) bool { return !takesUsualName(r) })
	rules = append(slices.DeleteFunc(rules, takesUsualName), last...)
	for _, kind := range [...]constraintKind{uniqueKind, checkKind, foreignKind} {
		for _, c := range o.constraints {
			if c.kind == kind {
				rules = append(rules, Rule{c.table.name, c.name, fmt.Sprintf("%s ADD CONSTRAINT %s %s", alter(c.table), QuoteIdentifier(c.name), c.definition(PublicSchema+"."))})
			}
		}
	}
	return rules
}

func indexRow(_ *Objects, r *relation) row {
	var collations, classes, options []types.Value
	for i, c := range r.columns {
		// The bits are for DESC and NULLS FIRST.
		bits := 0
		if r.index.Options != nil {
			words := r.index.Options[i]
			if strings.Contains(words, "DESC") {
				bits = 1
			}
			if strings.HasSuffix(words, "DESC") || strings.HasSuffix(words, "FIRST") {
				bits |= 2
			}
		}
		collations = append(collations, valueOf(collationOf(c.Type)))
		classes, options = append(classes, valueOf(operatorClassOID(c.Type))), append(options, valueOf(bits))
	}
	return row{
		"indexrelid": r.oid, "indrelid": r.table.oid, "indnatts": len(r.columns), "indnkeyatts": len(r.columns), "indkey": r.table.numbers(r.index.Columns),
		"indisunique": r.index.Unique, "indisprimary": r.isPrimary, "indisvalid": !r.index.Building,
		"indcollation": types.NewArray(collations), "indclass": types.NewArray(classes), "indoption": types.NewArray(options),
	}
}

func pgConstraintRows(o *Objects, _ Session, add func(row)) {
	for _, c := range o.constraints {
		fields := row{
			"oid": c.oid, "conname": c.name, "connamespace": schemaOIDs[PublicSchema], "contype": c.kind, "conrelid": c.table.oid, "conkey": c.table.numbers(c.columns),
			"condeferrable": c.foreign.Deferrable, "condeferred": c.foreign.Deferred,
		}
		switch c.kind {
		case checkKind:
			fields["conbin"], fields["connoinherit"] = "("+c.condition+")", false
		case foreignKind:
			fields["confrelid"], fields["confkey"], fields["confmatchtype"] = c.index.table.oid, c.index.table.numbers(c.foreign.ParentColumns), "s"
			fields["confupdtype"], fields["confdeltype"] = string(c.foreign.OnUpdate), string(c.foreign.OnDelete)
			fallthrough
		default:
			fields["conindid"] = c.index.oid
		}
		add(fields)
	}
}

// eachConstraint makes the rows of a table of information_schema. Each starts with the names of a constraint and its table.
func eachConstraint(describe func(c *constraint, fields row, add func(row))) rowSource {
	return func(o *Objects, _ Session, add func(row)) {
		for _, c := range o.constraints {
			describe(c, row{"constraint_schema": PublicSchema, "constraint_name": c.name, "table_schema": PublicSchema, "table_name": c.table.name}, add)
		}
	}
}

func tableConstraint(c *constraint, fields row, add func(row)) {
	fields["constraint_type"], fields["is_deferrable"], fields["initially_deferred"] = constraintWords[c.kind], yesOrNo(c.foreign.Deferrable), yesOrNo(c.foreign.Deferred)
	if c.kind == uniqueKind {
		fields["nulls_distinct"] = yesOrNo(true)
	}
	add(fields)
}

func checkConstraint(c *constraint, fields row, add func(row)) {
	if fields["check_clause"] = "(" + c.condition + ")"; c.kind == checkKind {
		add(fields)
	}
}

func referentialConstraint(c *constraint, fields row, add func(row)) {
	if c.kind == foreignKind {
		fields["unique_constraint_schema"], fields["unique_constraint_name"] = PublicSchema, c.index.name
		fields["update_rule"], fields["delete_rule"] = c.foreign.OnUpdate.Words(), c.foreign.OnDelete.Words()
		add(fields)
	}
}

func keyColumns(c *constraint, fields row, add func(row)) {
	for i := 0; i < len(c.columns) && c.kind != checkKind; i++ {
		fields["column_name"], fields["ordinal_position"] = c.table.definition.Columns[c.columns[i]].Name, i+1
		if c.kind == foreignKind {
			fields["position_in_unique_constraint"] = slices.Index(c.index.index.Columns, c.foreign.ParentColumns[i]) + 1
		}
		add(fields)
	}
}

// usedColumns lists a constraint's own, or for a foreign key those that it refers to.
func usedColumns(c *constraint, fields row, add func(row)) {
	table, columns := c.table, c.columns
	if c.kind == foreignKind {
		table, columns = c.index.table, c.foreign.ParentColumns
	}
	for _, name := range table.definition.ColumnNames(columns) {
		fields["table_name"], fields["column_name"] = table.name, name
		add(fields)
	}
}
