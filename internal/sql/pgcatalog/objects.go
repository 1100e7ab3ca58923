package pgcatalog

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// Owner is the name under which every object is listed. Shoal's rights come
	// from roles, so no user owns anything.
	Owner    = "admin"
	ownerOID = 10

	// DatabaseOID is that of the one database.
	DatabaseOID = 5

	heapOID             = 2
	btreeOID            = 403
	defaultCollationOID = 100
	firstSystemOID      = 12000
	// Each table or view takes oidsPerTable OIDs from here: for itself, its primary
	// key's index, and that key as a constraint.
	firstUserOID = 16384
	oidsPerTable = 3
)

var schemaOIDs = map[string]int64{SystemSchema: 11, PublicSchema: 2200, InformationSchema: 11000, ClusterSchema: 11001}

// relationKind is pg_class.relkind.
type relationKind = string

const (
	tableKind    relationKind = "r"
	viewKind     relationKind = "v"
	rollupKind   relationKind = "m"
	indexKind    relationKind = "i"
	sequenceKind relationKind = "S"
)

// relation is a table, a view, a sequence or an index.
type relation struct {
	oid          int64
	schema, name string
	kind         relationKind
	columns      []catalog.Column
	comments     catalog.Comments
	readers      catalog.Readers
	// query defines a view.
	query string
	// A table has a definition, and may have indexes.
	definition *catalog.Table
	indexes    []*relation
	// An index has the rest.
	table     *relation
	index     catalog.Index
	isPrimary bool
}

// Objects is the things in one catalog that have OIDs.
type Objects struct {
	catalog *catalog.Catalog
	path    SearchPath
	// These are in the order of their OIDs.
	relations   []*relation
	constraints []*constraint
	// named has them by schema and name.
	named map[[2]string]*relation
}

// NewObjects numbers the objects of a session's current catalog.
func NewObjects(session Session) *Objects {
	c := session.Catalog()
	o := &Objects{catalog: c, path: session.SearchPath()}
	for name, columns := range session.ClusterViews() {
		o.relations = append(o.relations, &relation{oid: hashedOID(name), schema: ClusterSchema, name: name, kind: viewKind, columns: columns})
	}
	for i, table := range systemTables() {
		o.relations = append(o.relations, &relation{oid: firstSystemOID + int64(i), schema: table.Schema, name: table.Name, kind: viewKind, columns: table.Columns})
	}
	for _, table := range c.Tables {
		o.addTable(table)
	}
	for _, view := range c.Views {
		kind := viewKind
		if c.FrozenTable(view.Name) != nil || view.IsRefreshed() {
			kind = rollupKind
		}
		o.relations = append(o.relations, &relation{oid: userOID(view.ID), schema: PublicSchema, name: view.Name, kind: kind, columns: view.Columns, query: view.Query, comments: view.Comments, readers: view.Readers})
	}
	o.finish()
	return o
}

func (o *Objects) finish() {
	slices.SortFunc(o.relations, func(a, b *relation) int { return cmp.Compare(a.oid, b.oid) })
	o.named = make(map[[2]string]*relation, len(o.relations))
	for _, r := range slices.Backward(o.relations) {
		o.named[[2]string{r.schema, r.name}] = r
	}
	o.linkConstraints()
}

func userOID(id catalog.TableID) int64 {
	// A transaction's own relations get OIDs above all stored ones, which still fit in 31 bits.
	const firstPrivate = 1 << 29
	if id >= catalog.FirstPrivateID {
		id = id - catalog.FirstPrivateID + firstPrivate
	}
	return firstUserOID + int64(id)*oidsPerTable
}

func (o *Objects) addTable(definition *catalog.Table) {
	table := &relation{oid: userOID(definition.LastingID()), schema: PublicSchema, name: definition.Name, kind: tableKind, definition: definition, comments: definition.Comments, readers: definition.Readers}
	table.columns = slices.DeleteFunc(slices.Clone(definition.Columns), func(c catalog.Column) bool { return c.Hidden })
	o.relations = append(o.relations, table)
	for _, c := range table.columns {
		if s := c.Sequence; s != nil {
			o.relations = append(o.relations, &relation{oid: sequenceOID(s), schema: PublicSchema, name: s.Name, kind: sequenceKind})
		}
	}
	o.addIndexes(table)
}

// Describes reports whether o was made from what a session now sees.
func (o *Objects) Describes(session Session) bool {
	return o != nil && o.catalog == session.Catalog() && o.path == session.SearchPath()
}

func (o *Objects) relation(oid int64) *relation {
	i, found := slices.BinarySearchFunc(o.relations, oid, func(r *relation, oid int64) int { return cmp.Compare(r.oid, oid) })
	if !found {
		return nil
	}
	return o.relations[i]
}

// find returns the relation with a name in the first of some schemas that has one, or nil.
func (o *Objects) find(schemas []string, name string) *relation {
	for _, schema := range schemas {
		if r := o.named[[2]string{schema, name}]; r != nil {
			return r
		}
	}
	return nil
}

// isVisible reports whether a relation's name leads to it without its schema.
func (o *Objects) isVisible(r *relation) bool {
	found := o.find(o.path.Searched(), r.name)
	return found != nil && found.schema == r.schema
}

// hashedOID numbers the things that are known only by name. It is above other OIDs.
func hashedOID(name string) int64 { return int64(crc32.ChecksumIEEE([]byte(name)) | 1<<31) }

func sequenceOID(s *catalog.Sequence) int64 { return hashedOID(PublicSchema + "." + s.Name) }

// RoleOID returns the OID of a user.
func RoleOID(name string) int64 {
	if name == Owner {
		return ownerOID
	}
	return hashedOID(name)
}

// Name returns the value of a type such as regclass that refers to an OID.
func (o *Objects) Name(reference types.Type, oid int64) string {
	switch r := o.relation(oid); {
	case oid == 0:
		return "-"
	case reference == types.Regtype && types.Type(oid).Valid():
		return types.Type(oid).String()
	case reference == types.Regclass && r != nil && !o.isVisible(r):
		return r.schema + "." + QuoteIdentifier(r.name)
	case reference == types.Regclass && r != nil:
		return QuoteIdentifier(r.name)
	}
	for schema, schemaOID := range schemaOIDs {
		if reference == types.Regnamespace && oid == schemaOID {
			return schema
		}
	}
	return strconv.FormatInt(oid, 10)
}

// ID returns the OID that a name means to a type such as regclass.
func (o *Objects) ID(reference types.Type, name string) (int64, error) {
	if err := CheckName(name); err != nil {
		return 0, err
	}
	if oid, err := strconv.ParseUint(name, 10, 32); err == nil || name == "-" {
		return int64(oid), nil
	}
	if reference == types.Regtype {
		return typeID(name)
	}
	names, ok := SplitIdentifier(name)
	if !ok {
		return 0, sqlstate.Errorf(pgerrcode.InvalidName, "invalid name syntax")
	}
	last := names[len(names)-1]
	switch {
	case reference == types.Regproc:
		return hashedOID(last), nil
	case reference == types.Regnamespace && schemaOIDs[last] != 0:
		return schemaOIDs[last], nil
	case reference == types.Regnamespace:
		return 0, ErrNoSchema(last)
	}
	if err := CheckDatabase(names...); err != nil {
		return 0, err
	}
	schemas := o.path.Searched()
	if len(names) > 1 {
		schemas = names[len(names)-2 : len(names)-1]
	}
	if r := o.find(schemas, last); r != nil {
		return r.oid, nil
	}
	return 0, sqlstate.Errorf(pgerrcode.UndefinedTable, `relation "%s" does not exist`, strings.Join(names, "."))
}

// IsVisible is pg_table_is_visible.
func (o *Objects) IsVisible(oid int64) types.Value {
	if r := o.relation(oid); r != nil {
		return types.NewBool(o.isVisible(r))
	}
	return types.Null()
}

// UserName is pg_get_userbyid.
func (o *Objects) UserName(oid int64) types.Value {
	if oid == ownerOID {
		return types.NewText(Owner)
	}
	for name := range o.catalog.Users {
		if RoleOID(name) == oid {
			return types.NewText(name)
		}
	}
	return types.NewText(fmt.Sprintf("unknown (OID=%d)", oid))
}

// ViewDefinition is pg_get_viewdef.
func (o *Objects) ViewDefinition(oid int64) types.Value {
	if r := o.relation(oid); r != nil && r.query != "" {
		return types.NewText(" " + r.query + ";")
	}
	return types.Null()
}
