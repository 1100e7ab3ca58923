package pgcatalog

import (
	"maps"
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// relationTables describe tables, views, their columns and their keys.
func relationTables() []*Table {
	return []*Table{
		define(SystemSchema, "pg_class", `oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0, relowner oid, relam oid,
			relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1, relallvisible int4=0, reltoastrelid oid=0,
			relhasindex bool, relisshared bool=f, relpersistence char=p, relkind char, relnatts int2, relchecks int2=0, relhasrules bool=f,
			relhastriggers bool=f, relhassubclass bool=f, relrowsecurity bool=f, relforcerowsecurity bool=f, relispopulated bool=t,
			relreplident char=d, relispartition bool=f, relacl _text, reloptions _text, relpartbound text`, classRows),
		define(SystemSchema, "pg_attribute", `attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2,
			attndims int4=0, atttypmod int4, attstorage char, attcompression char=, attnotnull bool, atthasdef bool, attidentity char=,
			attgenerated char=, attisdropped bool=f, attislocal bool=t, attinhcount int4=0, attcollation oid, attacl _text,
			attoptions _text, attfdwoptions _text`, attributeRows),
		define(SystemSchema, "pg_description", "objoid oid, classoid oid, objsubid int4, description text", descriptionRows),
		define(SystemSchema, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", defaultRows),
		define(SystemSchema, "pg_sequence", "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8=1, seqcache int8=1, seqcycle bool=f", sequenceRows),
		define(SystemSchema, "pg_index", `indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool=t,
			indnullsnotdistinct bool=f, indisprimary bool=t, indisexclusion bool=f, indimmediate bool=t, indisclustered bool=f,
			indisvalid bool=t, indisready bool=t, indislive bool=t, indisreplident bool=f, indcheckxmin bool=f, indkey int2vector,
			indcollation oidvector, indclass oidvector, indoption int2vector, indexprs text, indpred text`, eachRelation(indexKind, indexRow)),
		define(SystemSchema, "pg_constraint", `oid oid, conname name, connamespace oid, contype char=p, condeferrable bool=f,
			condeferred bool=f, convalidated bool=t, conrelid oid, contypid oid=0, conindid oid=0, conparentid oid=0, confrelid oid=0,
			confupdtype char=, confdeltype char=, confmatchtype char=, conislocal bool=t, coninhcount int4=0, connoinherit bool=t,
			conkey _int2, confkey _int2, conbin text`, pgConstraintRows),
		define(SystemSchema, "pg_tables", `schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool,
			hasrules bool=f, hastriggers bool=f, rowsecurity bool=f`,
			eachRelation(tableKind, func(_ *Objects, r *relation) row {
				return row{"schemaname": r.schema, "tablename": r.name, "tableowner": Owner, "hasindexes": r.indexes != nil}
			})),
		define(SystemSchema, "pg_views", "schemaname name, viewname name, viewowner name, definition text",
			eachRelation(viewKind, func(o *Objects, r *relation) row {
				return row{"schemaname": r.schema, "viewname": r.name, "viewowner": Owner, "definition": o.ViewDefinition(r.oid)}
			})),
		define(SystemSchema, "pg_matviews", "schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool=f, ispopulated bool=t, definition text",
			eachRelation(rollupKind, func(o *Objects, r *relation) row {
				return row{"schemaname": r.schema, "matviewname": r.name, "matviewowner": Owner, "definition": o.ViewDefinition(r.oid)}
			})),
		define(SystemSchema, "pg_indexes", "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
			eachRelation(indexKind, func(o *Objects, r *relation) row {
				return row{"schemaname": r.schema, "tablename": r.table.name, "indexname": r.name, "indexdef": o.IndexDefinition(r.oid, 0)}
			})),
	}
}

func operatorClassOID(t types.Type) int64 { return hashedOID(t.CatalogName() + "_ops") }

func operatorClassRows(_ *Objects, _ Session, add func(row)) {
	for _, t := range types.All() {
		if t.Category() != types.PseudoCategory && t != types.Unknown {
			add(row{
				"oid": operatorClassOID(t), "opcmethod": btreeOID, "opcname": t.CatalogName() + "_ops",
				"opcnamespace": schemaOIDs[SystemSchema], "opcowner": ownerOID, "opcintype": t,
			})
		}
	}
}

func eachRelation(kind relationKind, describe func(*Objects, *relation) row) rowSource {
	return func(o *Objects, _ Session, add func(row)) {
		for _, r := range o.relations {
			if r.kind == kind {
				add(describe(o, r))
			}
		}
	}
}

// eachColumn visits every relation's columns, which are numbered from 1.
func (o *Objects) eachColumn(visit func(r *relation, number int, column catalog.Column)) {
	for _, r := range o.relations {
		for i, column := range r.columns {
			visit(r, i+1, column)
		}
	}
}

func classRows(o *Objects, _ Session, add func(row)) {
	methods := map[relationKind]int{tableKind: heapOID, indexKind: btreeOID}
	for _, r := range o.relations {
		var rules catalog.Rules
		if r.definition != nil {
			rules = r.definition.Rules
		}
		// psql lists foreign keys only for a table with triggers, by which PostgreSQL keeps them.
		add(row{
			"relchecks": len(rules.Checks), "relhastriggers": len(rules.ForeignKeys)+len(rules.References) > 0,
			"oid": r.oid, "relname": r.name, "relnamespace": schemaOIDs[r.schema], "relowner": ownerOID,
			"relam": methods[r.kind], "relhasindex": r.indexes != nil, "relkind": r.kind, "relnatts": len(r.columns), "relacl": o.accessList(r),
		})
	}
}

func collationOf(t types.Type) int {
	if scalarOf(t).Category() == types.StringCategory {
		return defaultCollationOID
	}
	return 0
}

func storageOf(t types.Type) string {
	if t.Size() < 0 {
		return "x"
	}
	return "p"
}

func identityOf(c catalog.Column) string {
	if c.Sequence == nil {
		return ""
	}
	return string(c.Sequence.Identity)
}

func attributeRows(o *Objects, _ Session, add func(row)) {
	o.eachColumn(func(r *relation, number int, c catalog.Column) {
		add(row{
			"attrelid": r.oid, "attname": c.Name, "atttypid": c.Type, "attlen": int(c.Type.Size()), "attnum": number, "atttypmod": ModifierOf(c),
			"attstorage": storageOf(c.Type), "attnotnull": c.NotNull, "atthasdef": c.Default != "", "attidentity": identityOf(c),
			"attcollation": collationOf(c.Type),
		})
	})
}

func defaultRows(o *Objects, _ Session, add func(row)) {
	o.eachColumn(func(r *relation, number int, c catalog.Column) {
		if c.Default != "" {
			add(row{"oid": hashedOID(r.name + "\x00" + c.Name), "adrelid": r.oid, "adnum": number, "adbin": c.Default})
		}
	})
}

func sequenceRows(o *Objects, _ Session, add func(row)) {
	o.eachColumn(func(_ *relation, _ int, c catalog.Column) {
		if s := c.Sequence; s != nil {
			add(row{"seqrelid": sequenceOID(s), "seqtypid": c.Type, "seqstart": s.Start, "seqincrement": s.Increment, "seqmax": catalog.LargestSerial(c.Type)})
		}
	})
}

func fixed(rows ...row) rowSource {
	return func(_ *Objects, _ Session, add func(row)) {
		for _, r := range rows {
			add(r)
		}
	}
}

// clusterTables describe everything other than relations.
func clusterTables() []*Table {
	return []*Table{
		define(SystemSchema, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _text",
			eachSchema(func(name string) row { return row{"oid": schemaOIDs[name], "nspname": name, "nspowner": ownerOID} })),
		define(SystemSchema, "pg_type", `oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typtype char, typcategory char,
			typispreferred bool, typisdefined bool=t, typdelim char, typrelid oid=0, typelem oid, typarray oid, typinput regproc,
			typstorage char, typnotnull bool=f, typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid,
			typdefault text, typacl _text`, typeRows),
		define(SystemSchema, "pg_am", "oid oid, amname name, amtype char",
			fixed(row{"oid": heapOID, "amname": "heap", "amtype": "t"}, row{"oid": btreeOID, "amname": "btree", "amtype": "i"})),
		define(SystemSchema, "pg_opclass", `oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid=0,
			opcintype oid, opcdefault bool=t, opckeytype oid=0`, operatorClassRows),
		define(SystemSchema, "pg_collation", "oid oid, collname name=default, collnamespace oid, collprovider char=d, collencoding int4=-1",
			fixed(row{"oid": defaultCollationOID, "collnamespace": schemaOIDs[SystemSchema]})),
		define(SystemSchema, "pg_database", `oid oid, datname name, datdba oid, encoding int4=6, datlocprovider char=c, datistemplate bool=f,
			datallowconn bool=t, datconnlimit int4=-1, dattablespace oid=0, datcollate text=C, datctype text=C.UTF-8, daticulocale text,
			datlocale text, daticurules text, datacl _text`, fixed(row{"oid": DatabaseOID, "datname": Database, "datdba": ownerOID})),
		define(SystemSchema, "pg_roles", `rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool, rolcreatedb bool=f,
			rolcanlogin bool=t, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, rolvaliduntil timestamptz,
			rolbypassrls bool=f, rolconfig _text, oid oid`,
			eachUser(func(name string, admin bool, config types.Value) row {
				return row{"rolconfig": config, "rolname": name, "rolsuper": admin, "rolcreaterole": admin, "oid": RoleOID(name)}
			})),
		define(SystemSchema, "pg_user", `usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f, usebypassrls bool=f,
			passwd text=********, valuntil timestamptz, useconfig _text`,
			eachUser(func(name string, admin bool, config types.Value) row {
				return row{"useconfig": config, "usename": name, "usesysid": RoleOID(name), "usesuper": admin}
			})),
		define(SystemSchema, "pg_settings", "name text, setting text, unit text, short_desc text, context text=user, vartype text=string, source text=session, boot_val text", func(_ *Objects, session Session, add func(row)) {
			for name, value := range session.Settings() {
				add(row{"name": name, "setting": value})
			}
		}),
	}
}

func eachSchema(describe func(name string) row) rowSource {
	return func(_ *Objects, _ Session, add func(row)) {
		for _, name := range slices.Sorted(maps.Keys(schemaOIDs)) {
			add(describe(name))
		}
	}
}

func eachUser(describe func(name string, admin bool, config types.Value) row) rowSource {
	return func(o *Objects, _ Session, add func(row)) {
		for _, name := range slices.Sorted(maps.Keys(o.catalog.Users)) {
			user, config := o.catalog.Users[name], types.Null()
			var parameters []string
			for _, parameter := range slices.Sorted(maps.Keys(user.Parameters)) {
				parameters = append(parameters, parameter+"="+user.Parameters[parameter])
			}
			if parameters != nil {
				config = types.NewTextArray(parameters)
			}
			add(describe(name, user.Role == catalog.AdminRole, config))
		}
	}
}

func typeRows(_ *Objects, _ Session, add func(row)) {
	for _, t := range types.All() {
		class, input := "b", t.CatalogName()+"in"
		if t.Category() == types.PseudoCategory || t == types.Unknown {
			class = "p"
		}
		if t.Elem() != 0 {
			input = "array_in"
		}
		add(row{
			"oid": t, "typname": t.CatalogName(), "typnamespace": schemaOIDs[SystemSchema], "typowner": ownerOID, "typlen": int(t.Size()),
			"typtype": class, "typcategory": string(t.Category()), "typispreferred": t.Preferred(), "typdelim": ",", "typelem": t.Elem(),
			"typarray": t.Array(), "typinput": input, "typstorage": storageOf(t), "typcollation": collationOf(t),
		})
	}
}

// emptyTables list things that Shoal does not have, and that clients ask about.
func emptyTables() (tables []*Table) {
	for _, table := range [][2]string{
		{"pg_auth_members", "roleid oid, member oid, grantor oid, admin_option bool, inherit_option bool, set_option bool"},
		{"pg_available_extensions", "name name, default_version text, comment text, installed_version text"},
		{"pg_depend", "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char"},
		{"pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"},
		{"pg_extension", "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text"},
		{"pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"},
		{"pg_policy", "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, polqual text, polwithcheck text"},
		{"pg_proc", `oid oid, proname name, pronamespace oid, proowner oid, prolang oid, provariadic oid, prokind char, prosecdef bool,
			proisstrict bool, proretset bool, provolatile char, pronargs int2, pronargdefaults int2, prorettype oid, proargtypes oidvector,
			proallargtypes _oid, proargmodes _char, proargnames _text, proargdefaults text, prosrc text, proconfig _text, proacl _text`},
		{"pg_publication", "oid oid, pubname name, pubowner oid, puballtables bool"},
		{"pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"},
		{"pg_publication_rel", "oid oid, prpubid oid, prrelid oid, prqual text, prattrs _int2"},
		{"pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid"},
		{"pg_rewrite", "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char"},
		{"pg_shdescription", "objoid oid, classoid oid, description text"},
		{"pg_statistic_ext", "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxstattarget int4, stxkeys _int2, stxkind _char"},
		{"pg_tablespace", "oid oid, spcname name, spcowner oid, spcacl _text, spcoptions _text"},
		{"pg_trigger", "oid oid, tgrelid oid, tgparentid oid, tgname name, tgenabled char, tgisinternal bool, tgconstraint oid, tgfoid oid"},
	} {
		tables = append(tables, define(SystemSchema, table[0], table[1], nil))
	}
	return tables
}
