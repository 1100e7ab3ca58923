package define

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// grantSelect carries out GRANT and REVOKE on tables and views.
func (e *editor) grantSelect(node *pg.GrantStmt) error {
	if err := checkPrivileges(node); err != nil {
		return err
	}
	if err := e.catalog.CheckV7(Tag(e.Tree) + " SELECT"); err != nil {
		return err
	}
	relations, err := e.grantedRelations(node)
	if err != nil {
		return err
	}
	grantees, err := e.grantees(node.Grantees)
	for i := 0; i < len(relations) && err == nil; i++ {
		if readers := e.catalog.ReadersOf(relations[i]); node.IsGrant {
			*readers = e.catalog.Living(*readers).With(grantees)
		} else {
			err = e.revokeSelect(relations[i], grantees, node.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT)
		}
	}
	return err
}

func checkPrivileges(node *pg.GrantStmt) error {
	var refused string
	switch {
	case node.Objtype != pg.ObjectType_OBJECT_TABLE:
		refused = "a privilege on a " + strings.ToLower(words(node.Objtype, "OBJECT_"))
	case node.GrantOption || node.Grantor != nil:
		refused = "an option of GRANT or REVOKE"
	case node.IsGrant && len(node.Privileges) == 0:
		refused = "GRANT ALL"
	}
	for _, item := range node.Privileges {
		if privilege := item.GetAccessPriv(); len(privilege.Cols) > 0 {
			refused = "a privilege on columns"
		} else if name := strings.ToUpper(privilege.PrivName); name != string(catalog.Select) {
			refused = "the privilege " + name
		}
	}
	if refused == "" {
		return nil
	}
	err := sqlstate.NotSupported("%s", refused)
	err.Hint = "Only SELECT on a table or view can be granted. For more, use GRANT write TO name or GRANT admin TO name."
	return err
}

func (e *editor) grantedRelations(node *pg.GrantStmt) (names []string, _ error) {
	if node.Targtype == pg.GrantTargetType_ACL_TARGET_OBJECT {
		for _, object := range node.Objects {
			if missing := e.missing(object.GetRangeVar()); missing != nil {
				return nil, missing
			}
			names = append(names, object.GetRangeVar().Relname)
		}
		return names, nil
	}
	for _, schema := range parse.Names(node.Objects) {
		if !pgcatalog.IsSchema(schema) {
			return nil, pgcatalog.ErrNoSchema(schema)
		} else if schema != pgcatalog.PublicSchema {
			return nil, sqlstate.NotSupported("a privilege outside the schema public")
		}
	}
	return slices.Concat(slices.Sorted(maps.Keys(e.catalog.Tables)), slices.Sorted(maps.Keys(e.catalog.Views))), nil
}

// grantees returns the user and the token of each name, as shoal.limit_to_plants limits both.
func (e *editor) grantees(nodes []*pg.Node) (all []catalog.Grantee, _ error) {
	for _, node := range nodes {
		named := []catalog.Grantee{{}}
		if role := node.GetRoleSpec(); role.Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC {
			if named = e.catalog.Grantees(e.userName(role)); named == nil {
				return nil, sqlstate.Errorf(pgerrcode.UndefinedObject, "no user or token is named %q", e.userName(role))
			}
		}
		all = append(all, named...)
	}
	return all, nil
}

// revokeSelect fails if it is asked by name to close a relation that a role holds open, and there is no grant to take away.
func (e *editor) revokeSelect(relation string, grantees []catalog.Grantee, isNamed bool) error {
	c, readers := e.catalog, e.catalog.ReadersOf(relation)
	before := *readers
	*readers = c.Living(slices.DeleteFunc(slices.Clone(before), func(who catalog.Grantee) bool { return slices.Contains(grantees, who) }))
	for _, who := range grantees {
		if who == (catalog.Grantee{}) {
			continue
		}
		role, plants := c.RightsOf(who)
		switch wasGranted := slices.Contains(before, who); {
		case !role.Has(catalog.ReadRole) || plants != nil && c.NeedsGrant(relation, who):
		case plants != nil && (readers.Has(who) || c.Views[relation] != nil && isNamed):
			e.notices = append(e.notices, fmt.Sprintf("%q can still read %s, by a grant to PUBLIC or by the right to read its tables", who.Name, relation))
		case !wasGranted && isNamed:
			err := sqlstate.Errorf(pgerrcode.InvalidGrantOperation, "%q reads %s by the role %s, and has no grant to revoke", who.Name, relation, role)
			err.Hint = "Only those whom shoal.limit_to_plants has limited need grants, and only for tables without a device key."
			return err
		case isNamed || plants == nil:
			e.notices = append(e.notices, fmt.Sprintf("%q can still read %s, by the role %s", who.Name, relation, role))
		}
	}
	return nil
}

// endWidenedGrants follows a definition. It takes away the grants that would now open a table which they did not.
func (e *editor) endWidenedGrants(before catalog.Openings) {
	for _, w := range e.catalog.WidenedGrants(before) {
		readers := e.catalog.ReadersOf(w.Relation)
		*readers = without(*readers, func(who catalog.Grantee) bool { return slices.Contains(w.Readers, who) })
		names := plan.Map(e.catalog.ReaderNames(w.Readers), func(name string) string { return cmp.Or(name, "PUBLIC") })
		note := fmt.Sprintf("SELECT on %s is revoked from %s, because it would now show every plant's rows of %s; grant it again if that is meant",
			w.Relation, strings.Join(names, ", "), w.Opens)
		e.notices = append(e.notices, note)
		e.catalog.Note("grant", "%s", note)
	}
}
