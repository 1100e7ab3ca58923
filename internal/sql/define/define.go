// Package define carries out the statements that change the catalog: those on
// tables, views, users and cluster settings.
//
// A Statement does nothing but edit the catalog that it is given, so it can be
// applied to a transaction's private copy, or again after another change came first.
package define

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// maxEntries bounds the tables, views and users together. Every node holds them all.
const maxEntries = 10_000

// Statement is a change to the catalog.
type Statement struct {
	Source *parse.Statement
	Tree   *pg.Node
	// User is who runs the statement.
	User string
	// Now returns cluster time in Unix microseconds.
	Now func() int64
	// Zone is the session's.
	Zone *types.Zone
	// Evaluate returns the one value of a query that reads no table.
	Evaluate func(plan.Node) (types.Value, error)
	// Columns are those that CREATE TABLE AS takes from its query.
	Columns []catalog.Column
	// Built lists the indexes that have been filled for the statement while they were Building.
	Built []catalog.TableID
	// Rewrite is set by an Apply that needs one.
	Rewrite *Rewrite

	// firstSequenceID is drawn once, so that every Apply gives the same sequences.
	firstSequenceID uint64
}

// Tag returns the command tag of a tree that changes the catalog, or else "".
func Tag(tree *pg.Node) string {
	switch node := tree.Node.(type) {
	case *pg.Node_CreateStmt:
		return "CREATE TABLE"
	case *pg.Node_IndexStmt:
		return "CREATE INDEX"
	case *pg.Node_ReindexStmt:
		return "REINDEX"
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA"
	case *pg.Node_AlterSeqStmt:
		return "ALTER SEQUENCE"
	case *pg.Node_AlterTableStmt:
		return "ALTER " + words(node.AlterTableStmt.Objtype, "OBJECT_")
	case *pg.Node_CreateTableAsStmt:
		if node.CreateTableAsStmt.Objtype == pg.ObjectType_OBJECT_MATVIEW {
			return "CREATE MATERIALIZED VIEW"
		}
	case *pg.Node_RenameStmt:
		if node.RenameStmt.RenameType == pg.ObjectType_OBJECT_TABCONSTRAINT {
			return "ALTER TABLE"
		}
		if node.RenameStmt.RenameType == pg.ObjectType_OBJECT_COLUMN {
			return "ALTER " + words(node.RenameStmt.RelationType, "OBJECT_")
		}
		return "ALTER " + words(node.RenameStmt.RenameType, "OBJECT_")
	case *pg.Node_CommentStmt:
		return "COMMENT"
	case *pg.Node_ViewStmt:
		return "CREATE VIEW"
	case *pg.Node_DropStmt:
		return "DROP " + words(node.DropStmt.RemoveType, "OBJECT_")
	case *pg.Node_CreateRoleStmt:
		return "CREATE ROLE"
	case *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt:
		return "ALTER ROLE"
	case *pg.Node_DropRoleStmt:
		return "DROP ROLE"
	case *pg.Node_GrantRoleStmt:
		if node.GrantRoleStmt.IsGrant {
			return "GRANT ROLE"
		}
		return "REVOKE ROLE"
	case *pg.Node_GrantStmt:
		if node.GrantStmt.IsGrant {
			return "GRANT"
		}
		return "REVOKE"
	case *pg.Node_AlterSystemStmt:
		return "ALTER SYSTEM"
	}
	return ""
}

// Role returns the weakest role that may run the statement. Users may change their
// own passwords.
func (s *Statement) Role() catalog.Role {
	if alter := s.Tree.GetAlterRoleStmt(); alter != nil && s.userName(alter.Role) == s.User {
		return catalog.AnyRole
	}
	return catalog.AdminRole
}

// Apply edits c, and returns the notices for the client. After an error c must be discarded.
func (s *Statement) Apply(c *catalog.Catalog) (notices []string, err error) {
	e := &editor{Statement: s, catalog: c}
	s.Rewrite = nil
	before := c.Clone()
	switch node := s.Tree.Node.(type) {
	case *pg.Node_IndexStmt:
		err = e.createIndex(node.IndexStmt)
	case *pg.Node_ReindexStmt:
		err = e.reindex(node.ReindexStmt)
	case *pg.Node_CreateSchemaStmt:
		err = e.createSchema(node.CreateSchemaStmt)
	case *pg.Node_AlterSeqStmt:
		err = e.alterSequence(node.AlterSeqStmt)
	case *pg.Node_CreateStmt:
		err = e.createTable(node.CreateStmt)
	case *pg.Node_AlterTableStmt:
		err = e.alterTable(node.AlterTableStmt)
	case *pg.Node_RenameStmt:
		err = e.rename(node.RenameStmt)
	case *pg.Node_CommentStmt:
		err = e.comment(node.CommentStmt)
	case *pg.Node_ViewStmt:
		err = e.createPlainView(node.ViewStmt)
	case *pg.Node_CreateTableAsStmt:
		err = e.createRollup(node.CreateTableAsStmt)
	case *pg.Node_DropStmt:
		err = e.drop(node.DropStmt)
	case *pg.Node_CreateRoleStmt:
		err = e.createUser(node.CreateRoleStmt)
	case *pg.Node_AlterRoleStmt:
		err = e.alterUser(node.AlterRoleStmt)
	case *pg.Node_AlterRoleSetStmt:
		err = e.alterUserSettings(node.AlterRoleSetStmt)
	case *pg.Node_DropRoleStmt:
		err = e.dropUsers(node.DropRoleStmt)
	case *pg.Node_GrantRoleStmt:
		err = e.grant(node.GrantRoleStmt)
	case *pg.Node_GrantStmt:
		err = e.grantSelect(node.GrantStmt)
	case *pg.Node_AlterSystemStmt:
		err = e.alterSystem(node.AlterSystemStmt.Setstmt)
	default:
		err = sqlstate.NotSupported("%s", parse.Describe(s.Tree))
	}
	if err == nil {
		err = e.link()
	}
	if err == nil && s.Tree.GetGrantStmt() == nil {
		err = Validate(catalog.Draft{Base: before, Edited: c})
		e.endWidenedGrants(before.Openings())
	}
	if s.Tree.GetCreateStmt() != nil || s.Tree.GetCreateTableAsStmt() != nil || s.Tree.GetAlterSystemStmt() != nil {
		c.LogForBackups(s.Now)
	}
	return e.notices, cmp.Or(err, CheckSize(c))
}

// createSchema makes none, but lets a script make sure of one that there is.
func (e *editor) createSchema(node *pg.CreateSchemaStmt) error {
	if !pgcatalog.IsSchema(node.Schemaname) || len(node.SchemaElts) > 0 {
		return sqlstate.NotSupported("CREATE SCHEMA")
	}
	return e.skipIf(node.IfNotExists, sqlstate.Errorf(pgerrcode.DuplicateSchema, "schema %q already exists", node.Schemaname))
}

// CheckSize fails if a catalog has too many entries.
func CheckSize(c *catalog.Catalog) error {
	if len(c.Tables)+len(c.Views)+len(c.Users) > maxEntries {
		return sqlstate.Errorf(sqlstate.PastLimit, "a cluster can have at most %d tables, views and users", maxEntries)
	}
	return nil
}

// editor is one application of a Statement.
type editor struct {
	*Statement
	catalog *catalog.Catalog
	notices []string
	// changed lists the columns that the statement has added, or given a type.
	changed []int
}

// skipIf turns err into a notice, for IF EXISTS and IF NOT EXISTS.
func (e *editor) skipIf(skip bool, err *sqlstate.Error) error {
	if !skip {
		return err
	}
	e.notices = append(e.notices, err.Message+", skipping")
	return nil
}

// words turns the name of one of the grammar's constants into words for a message.
func words(constant fmt.Stringer, prefix string) string {
	if constant == pg.ObjectType_OBJECT_MATVIEW {
		return strings.ToUpper(rollupNoun)
	}
	return strings.ReplaceAll(strings.TrimPrefix(constant.String(), prefix), "_", " ")
}

func (e *editor) exists(name string) bool {
	// An earlier release let a table take a sequence's name, and its backup must restore.
	isSequence := !e.Source.Restored && e.catalog.SequenceOwner(name) != nil
	return e.catalog.Tables[name] != nil || e.catalog.Views[name] != nil || e.catalog.NamesIndex(name) || isSequence
}

func errExists(name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.DuplicateTable, "relation %q already exists", name)
}

// missing returns nil if a name stands for a table or a view, and else why it does not.
func (e *editor) missing(node *pg.RangeVar) *sqlstate.Error {
	return bind.FindPublic(e.catalog, e.Source.Path, node)
}

// missingDotted is missing for a name that the grammar gives as a list.
func (e *editor) missingDotted(names []string) *sqlstate.Error {
	if err := pgcatalog.CheckDatabase(names...); err != nil {
		return err
	}
	node := &pg.RangeVar{Relname: names[len(names)-1]}
	if len(names) > 1 {
		node.Schemaname = names[len(names)-2]
	}
	return e.missing(node)
}

// checkNewRelation refuses a table or view that is not permanent and public.
func (e *editor) checkNewRelation(node *pg.RangeVar) error {
	if err := pgcatalog.CheckDatabase(node.Catalogname, node.Schemaname, node.Relname); err != nil {
		return err
	}
	switch schema := cmp.Or(node.Schemaname, cmp.Or(e.Source.Path.Listed()...)); {
	case node.Relpersistence != "p" || schema == "pg_temp":
		return sqlstate.NotSupported("a temporary or unlogged relation")
	case schema == "":
		return sqlstate.Errorf(pgerrcode.InvalidSchemaName, "no schema has been selected to create in")
	case !pgcatalog.IsSchema(schema):
		return pgcatalog.ErrNoSchema(schema)
	case schema != pgcatalog.PublicSchema:
		return sqlstate.NotSupported("a relation outside the schema public")
	}
	return nil
}

// builtInTables are those of a new cluster. Creating readings also creates its companions.
var builtInTables = [...]string{
	`CREATE TABLE equipment (plant text, line text, device text, model text, vendor text, installed_at timestamptz,
		PRIMARY KEY (plant, line, device))`,
	`CREATE TABLE work_orders (plant text, line text, device text, id bigint, status text, priority bigint,
		opened_at timestamptz, summary text, PRIMARY KEY (plant, line, device, id))`,
	`CREATE TABLE readings (plant text, line text, device text, sensor text, ts timestamptz, value double precision,
		PRIMARY KEY (plant, line, device, sensor, ts))`,
}

// NewCatalog returns the catalog of a new cluster. It has no users yet.
func NewCatalog() (*catalog.Catalog, error) {
	c := catalog.New()
	for _, text := range builtInTables {
		tree, err := parse.One(text)
		if err != nil {
			return nil, err
		}
		if _, err := (&Statement{Source: &parse.Statement{Text: text}, Tree: tree}).Apply(c); err != nil {
			return nil, err
		}
	}
	return c, nil
}
