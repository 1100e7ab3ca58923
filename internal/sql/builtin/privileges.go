package builtin

import (
	"slices"
	"strings"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// hasPrivilege is for a schema or a database, which a role treats all alike.
func hasPrivilege(env *Env, _ types.Value, privileges string) (bool, error) {
	return hasAnyPrivilege(env, nil, privileges), nil
}

func hasTablePrivilege(env *Env, relation types.Value, privileges string) (bool, error) {
	if relation.Kind() == types.KindInt {
		relation = types.NewText(env.catalogObjects().Name(types.Regclass, relation.Int()))
	}
	return hasAnyPrivilege(env, pgcatalog.FindTable(env.Session.Catalog(), relation.Text()), privileges), nil
}

// hasAnyPrivilege takes nil for anything but a table.
func hasAnyPrivilege(env *Env, table *catalog.Table, privileges string) bool {
	c := env.Session.Catalog()
	user := c.Users[env.Session.User()]
	return user != nil && slices.ContainsFunc(splitList(upper(privileges)), func(written string) bool {
		needed := catalog.AdminRole
		switch privilege := catalog.Privilege(strings.TrimSpace(written)); {
		case table != nil:
			needed = c.RoleFor(privilege, table)
		case privilege == catalog.Select, privilege == "USAGE", privilege == "CONNECT":
			needed = catalog.ReadRole
		}
		return user.Role.Has(needed&^catalog.EveryPlant) && (user.Plants == nil || !needed.Has(catalog.EveryPlant))
	})
}
