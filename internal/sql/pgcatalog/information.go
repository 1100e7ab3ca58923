package pgcatalog

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

const (
	tableNameColumns      = "table_catalog name=" + Database + ", table_schema name, table_name name, "
	constraintNameColumns = "constraint_catalog name=" + Database + ", constraint_schema name, constraint_name name, "
)

// qualified declares the three columns that name something whose kind Shoal lacks.
func qualified(kind string) string {
	return kind + "_catalog name, " + kind + "_schema name, " + kind + "_name name, "
}

// informationTables have the standard's columns, in its order.
func informationTables() []*Table {
	return []*Table{
		define(InformationSchema, "schemata", "catalog_name name="+Database+", schema_name name, schema_owner name="+Owner+", "+
			qualified("default_character_set")+"sql_path varchar", eachSchema(func(name string) row { return row{"schema_name": name} })),
		define(InformationSchema, "tables", tableNameColumns+"table_type varchar, self_referencing_column_name name, reference_generation varchar, "+
			qualified("user_defined_type")+"is_insertable_into varchar, is_typed varchar=NO, commit_action varchar", tableRows),
		define(InformationSchema, "views", tableNameColumns+`view_definition varchar, check_option varchar=NONE, is_updatable varchar=NO,
			is_insertable_into varchar=NO, is_trigger_updatable varchar=NO, is_trigger_deletable varchar=NO, is_trigger_insertable_into varchar=NO`,
			eachRelation(viewKind, func(o *Objects, r *relation) row {
				return row{"table_schema": r.schema, "table_name": r.name, "view_definition": o.ViewDefinition(r.oid)}
			})),
		define(InformationSchema, "columns", tableNameColumns+`column_name name, ordinal_position int4, column_default varchar,
			is_nullable varchar, data_type varchar, character_maximum_length int4, character_octet_length int4, numeric_precision int4,
			numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type varchar, interval_precision int4, `+
			qualified("character_set")+qualified("collation")+qualified("domain")+"udt_catalog name="+Database+", udt_schema name=pg_catalog, udt_name name, "+
			qualified("scope")+`maximum_cardinality int4, dtd_identifier name, is_self_referencing varchar=NO, is_identity varchar=NO,
			identity_generation varchar, identity_start varchar, identity_increment varchar, identity_maximum varchar, identity_minimum varchar,
			identity_cycle varchar=NO, is_generated varchar=NEVER, generation_expression varchar, is_updatable varchar`, columnRows),
		define(InformationSchema, "sequences", "sequence_catalog name="+Database+`, sequence_schema name=public, sequence_name name, data_type varchar,
			numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, start_value varchar, minimum_value varchar=1,
			maximum_value varchar, increment varchar, cycle_option varchar=NO`, serialRows),
		define(InformationSchema, "table_constraints", constraintNameColumns+tableNameColumns+
			"constraint_type varchar, is_deferrable varchar, initially_deferred varchar, enforced varchar=YES, nulls_distinct varchar", eachConstraint(tableConstraint)),
		define(InformationSchema, "key_column_usage", constraintNameColumns+tableNameColumns+
			"column_name name, ordinal_position int4, position_in_unique_constraint int4", eachConstraint(keyColumns)),
		define(InformationSchema, "constraint_column_usage", tableNameColumns+"column_name name, "+strings.TrimSuffix(constraintNameColumns, ", "), eachConstraint(usedColumns)),
		define(InformationSchema, "referential_constraints", constraintNameColumns+"unique_constraint_catalog name="+Database+
			", unique_constraint_schema name, unique_constraint_name name, match_option varchar=NONE, update_rule varchar, delete_rule varchar", eachConstraint(referentialConstraint)),
		define(InformationSchema, "table_privileges", grantColumns, grantRows),
		define(InformationSchema, "role_table_grants", grantColumns, grantRows),
		define(InformationSchema, "check_constraints", constraintNameColumns+"check_clause varchar", eachConstraint(checkConstraint)),
	}
}

// serialRows leaves out the sequences of identity columns, as PostgreSQL does.
func serialRows(o *Objects, _ Session, add func(row)) {
	o.eachColumn(func(r *relation, _ int, c catalog.Column) {
		if s := c.Sequence; s != nil && s.Identity == catalog.Serial && r.kind == tableKind {
			fields := row{"sequence_name": s.Name, "data_type": c.Type.String()}
			fields["start_value"], fields["increment"], fields["maximum_value"] = describeSequence(c)
			describeType(fields, c)
			add(fields)
		}
	})
}

func describeSequence(c catalog.Column) (start, increment, maximum string) {
	return fmt.Sprint(c.Sequence.Start), fmt.Sprint(c.Sequence.Increment), fmt.Sprint(catalog.LargestSerial(c.Type))
}

func yesOrNo(yes bool) string {
	if yes {
		return "YES"
	}
	return "NO"
}

func tableRows(o *Objects, _ Session, add func(row)) {
	tableTypes := map[relationKind]string{tableKind: "BASE TABLE", viewKind: "VIEW", rollupKind: "VIEW"}
	for _, r := range o.relations {
		if tableTypes[r.kind] != "" {
			add(row{"table_schema": r.schema, "table_name": r.name, "table_type": tableTypes[r.kind], "is_insertable_into": yesOrNo(r.kind == tableKind)})
		}
	}
}

func columnRows(o *Objects, _ Session, add func(row)) {
	o.eachColumn(func(r *relation, number int, c catalog.Column) {
		if r.kind == indexKind {
			return
		}
		fields := row{
			"table_schema": r.schema, "table_name": r.name, "column_name": c.Name, "ordinal_position": number,
			"is_nullable": yesOrNo(!c.NotNull), "data_type": c.Type.String(), "udt_name": c.Type.CatalogName(),
			"dtd_identifier": fmt.Sprint(number), "is_updatable": yesOrNo(r.kind == tableKind),
		}
		if c.Default != "" {
			fields["column_default"] = c.Default
		}
		if identityOf(c) != "" {
			fields["is_identity"], fields["identity_generation"], fields["identity_minimum"] = yesOrNo(true), c.Sequence.Identity.Words(), "1"
			fields["identity_start"], fields["identity_increment"], fields["identity_maximum"] = describeSequence(c)
		}
		describeType(fields, c)
		add(fields)
	})
}

func describeType(fields row, c catalog.Column) {
	modified := len(c.Modifiers) > 0
	switch t := c.Type; {
	case t.Elem() != 0:
		fields["data_type"] = "ARRAY"
	case t.Category() == types.StringCategory && modified:
		fields["character_maximum_length"], fields["character_octet_length"] = c.Modifiers[0], utf8.UTFMax*c.Modifiers[0]
	case t == types.Text || t == types.Varchar || t == types.Bpchar:
		fields["character_octet_length"] = 1 << 30
	case t.Kind() == types.KindInt && t != types.OID:
		fields["numeric_precision"], fields["numeric_precision_radix"], fields["numeric_scale"] = 8*int(t.Size()), 2, 0
	case t.Kind() == types.KindFloat:
		fields["numeric_precision"], fields["numeric_precision_radix"] = map[types.Type]int{types.Float4: 24, types.Float8: 53}[t], 2
	case t == types.Numeric:
		fields["numeric_precision_radix"] = 10
		if modified {
			fields["numeric_precision"], fields["numeric_scale"] = c.Modifiers[0], (ModifierOf(c)-lengthHeader)&lowHalf
		}
	case t == types.Date:
		fields["datetime_precision"] = 0
	case t.Category() == types.DateTimeCategory || t == types.Interval:
		fields["datetime_precision"] = min(ModifierOf(c)&lowHalf, 6)
	}
}
