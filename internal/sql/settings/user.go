package settings

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// userParameters are those that a user can have defaults for, besides the timeouts. A session takes them as it starts.
var userParameters = []string{"search_path", "timezone"}

// AlterUser carries out the SET or RESET of ALTER USER.
func AlterUser(c *catalog.Catalog, user *catalog.User, node *pg.VariableSetStmt) error {
	name := strings.ToLower(node.Name)
	if node.Kind == pg.VariableSetKind_VAR_RESET_ALL {
		user.Parameters = nil
	}
	if !slices.Contains(userParameters, name) || node.Kind == pg.VariableSetKind_VAR_SET_CURRENT {
		return AlterTimeouts(&user.Timeouts, node)
	}
	own := map[string]string{}
	maps.Copy(own, user.Parameters)
	delete(own, name)
	if node.Kind == pg.VariableSetKind_VAR_SET_VALUE {
		checked, err := Defaults("", false, nil).With(name, Text(node))
		if err != nil {
			return err
		}
		own[strings.Clone(name)], _ = checked.Stored(name)
	}
	if len(own) == 0 {
		user.Parameters = nil
		return nil
	}
	user.Parameters = own
	return c.CheckV7("a user's own " + name)
}

// WithAll returns the values with those of a user.
func (v *Values) WithAll(own map[string]string) (_ *Values, err error) {
	for name, value := range own {
		if !slices.Contains(userParameters, name) {
			return nil, sqlstate.NotSupported("a default for the session parameter %s", name)
		}
		if v, err = v.With(name, value); err != nil {
			return nil, err
		}
	}
	return v, nil
}
