package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// Indexes and constraints are made after the data, which is then loaded in any order, and checked as a whole.

// rule is a definition of that kind. Its names point into its tree.
type rule struct {
	tree          *pg.ParseResult
	table, parent string
	name          *string
}

// ruleOf returns the zero rule for any other definition.
func ruleOf(d client.Definition) (r rule) {
	if d.Kind != client.Rule {
		return r
	}
	if r.tree, _ = pg.Parse(d.Statement); len(r.tree.GetStmts()) == 0 {
		return rule{}
	}
	switch node := r.tree.Stmts[0].Stmt.Node.(type) {
	case *pg.Node_IndexStmt:
		r.table, r.name = node.IndexStmt.Relation.Relname, &node.IndexStmt.Idxname
	case *pg.Node_RenameStmt:
		r.table, r.name = node.RenameStmt.GetRelation().GetRelname(), &node.RenameStmt.Newname
	case *pg.Node_AlterTableStmt:
		r.table = node.AlterTableStmt.Relation.Relname
		if constraint := node.AlterTableStmt.Cmds[0].GetAlterTableCmd().GetDef().GetConstraint(); constraint != nil {
			r.parent, r.name = constraint.GetPktable().GetRelname(), &constraint.Conname
		}
	}
	return r
}

// changesRows reports whether a foreign key has an action other than to refuse.
func (r rule) changesRows() bool {
	key := r.tree.Stmts[0].Stmt.GetAlterTableStmt().Cmds[0].GetAlterTableCmd().GetDef().GetConstraint()
	// The letters are those of NO ACTION and RESTRICT.
	return strings.Trim(key.FkDelAction+key.FkUpdAction, "ar") != ""
}

// restoreRules makes those that an earlier try has not. It returns the ones that the cluster or the restored rows refuse.
func restoreRules(ctx context.Context, connection *pgx.Conn, manifest *Manifest) (omitted []error, _ error) {
	if !slices.ContainsFunc(manifest.Definitions, func(d client.Definition) bool { return d.Kind == client.Rule }) {
		return nil, nil
	}
	present, err := client.Definitions(ctx, connection)
	for i := 0; i < len(manifest.Definitions) && err == nil; i++ {
		d := manifest.Definitions[i]
		if d.Kind != client.Rule {
			continue
		}
		if err = makeRule(ctx, connection, d, present); isRuleRefused(err) {
			omitted, err = append(omitted, fmt.Errorf("%s: %w", d.Statement, err)), nil
		}
	}
	return omitted, err
}

// isRuleRefused reports whether the cluster or its rows do not allow a rule.
func isRuleRefused(err error) bool {
	code := client.Code(err)
	return client.IsRefusal(err) || pgerrcode.IsIntegrityConstraintViolation(code) || code == pgerrcode.ObjectNotInPrerequisiteState
}

// makeRule numbers the name of an index that is taken, as by the table that was renamed to make room.
func makeRule(ctx context.Context, connection *pgx.Conn, d client.Definition, present []client.Definition) error {
	r, statement := ruleOf(d), d.Statement
	var stem string
	if r.name != nil {
		stem = strings.ToValidUTF8((*r.name)[:min(len(*r.name), catalog.MaxNameBytes-len("_999"))], "")
	}
	for n := 1; ; n++ {
		if slices.ContainsFunc(present, func(other client.Definition) bool {
			made := ruleOf(other)
			return r.name != nil && made.name != nil && made.table == r.table && *made.name == *r.name
		}) {
			return nil
		}
		_, err := connection.Exec(ctx, statement)
		if client.Code(err) != pgerrcode.DuplicateTable || r.name == nil {
			return err
		}
		*r.name = fmt.Sprint(stem, "_", n)
		if statement, err = pg.Deparse(r.tree); err != nil {
			return err
		}
	}
}

// checkUnreferred refuses to replace some tables if another's foreign key would go with them.
func checkUnreferred(definitions []client.Definition, tables []string) error {
	for _, d := range definitions {
		if r := ruleOf(d); r.parent != "" && slices.Contains(tables, r.parent) && !slices.Contains(tables, r.table) {
			return fmt.Errorf("the cluster's table %s has the foreign key %s to %s; restore that table too, or drop the constraint and add it again afterwards",
				client.Quote(r.table), client.Quote(*r.name), client.Quote(r.parent))
		}
	}
	return nil
}

func hasRules(definitions []client.Definition, table string) bool {
	return slices.ContainsFunc(definitions, func(d client.Definition) bool {
		r := ruleOf(d)
		return r.tree != nil && (r.table == table || r.parent == table)
	})
}

// dropRules drops the indexes and constraints of some tables, foreign keys first.
func dropRules(ctx context.Context, connection *pgx.Conn, definitions, tables []client.Definition) error {
	for _, d := range slices.Backward(definitions) {
		r := ruleOf(d)
		if r.name == nil || !hasTable(tables, r.table) || r.tree.Stmts[0].Stmt.GetRenameStmt() != nil {
			continue
		}
		statement := "ALTER TABLE " + client.Table(r.table) + " DROP CONSTRAINT IF EXISTS " + client.Quote(*r.name)
		if r.tree.Stmts[0].Stmt.GetIndexStmt() != nil {
			statement = "DROP INDEX IF EXISTS " + client.Table(*r.name)
		}
		if _, err := connection.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
