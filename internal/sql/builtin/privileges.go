package builtin

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// hasPrivilege is for a schema or a database, which a role treats all alike.
func hasPrivilege(env *Env, _ types.Value, privileges string) (bool, error) {
	return hasAnyPrivilege(env.Session.Catalog(), env.Session.User(), "", privileges)
}

func hasTablePrivilege(env *Env, relation types.Value, privileges string) (bool, error) {
	return userHasTablePrivilege(env, env.Session.User(), relation, privileges)
}

func userHasTablePrivilege(env *Env, user string, relation types.Value, privileges string) (bool, error) {
	if relation.Kind() == types.KindInt {
		relation = types.NewText(env.catalogObjects().Name(types.Regclass, relation.Int()))
	}
	c := env.Session.Catalog()
	return hasAnyPrivilege(c, user, pgcatalog.FindRelation(c, relation.Text()), privileges)
}

// hasAnyPrivilege takes the empty name for anything but a table or a view. A user comes before a token of the same name.
func hasAnyPrivilege(c *catalog.Catalog, account, relation, privileges string) (bool, error) {
	named := c.Grantees(account)
	if named == nil {
		return false, sqlstate.Errorf(pgerrcode.UndefinedObject, "role %q does not exist", account)
	}
	role, plants := c.RightsOf(named[0])
	return slices.ContainsFunc(splitList(strings.ToUpper(privileges)), func(written string) bool {
		needed := catalog.AdminRole
		switch privilege := catalog.Privilege(strings.TrimSpace(written)); {
		case privilege == catalog.Select && plants != nil && c.NeedsGrant(relation, named[0]):
			return false
		case c.Tables[relation] != nil:
			needed = c.RoleFor(privilege, c.Tables[relation])
		case privilege == catalog.Select, privilege == "USAGE", privilege == "CONNECT":
			needed = catalog.ReadRole
		}
		return role.Has(needed&^catalog.EveryPlant) && (plants == nil || !needed.Has(catalog.EveryPlant))
	}), nil
}
