package define

import (
	"cmp"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/auth"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func (s *Statement) userName(node *pg.RoleSpec) string {
	switch node.Roletype {
	case pg.RoleSpecType_ROLESPEC_CSTRING:
		return node.Rolename
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		return "public"
	default:
		return s.User
	}
}

func (e *editor) user(node *pg.RoleSpec) (*catalog.User, *sqlstate.Error) {
	user := e.catalog.Users[e.userName(node)]
	if user == nil {
		return nil, sqlstate.Errorf(pgerrcode.UndefinedObject, "role %q does not exist", e.userName(node))
	}
	return user, nil
}

func parseRole(name string) (catalog.Role, error) {
	role, ok := catalog.ParseRole(name)
	if !ok {
		err := sqlstate.Errorf(pgerrcode.UndefinedObject, "role %q does not exist", name)
		err.Hint = "The roles are ingest, read, write and admin."
		return 0, err
	}
	return role, nil
}

func (e *editor) createUser(node *pg.CreateRoleStmt) error {
	if e.catalog.Users[node.Role] != nil {
		return sqlstate.Errorf(pgerrcode.DuplicateObject, "role %q already exists", node.Role)
	}
	user := &catalog.User{ID: e.catalog.NewID(), Name: node.Role}
	canLogIn := node.StmtType == pg.RoleStmtType_ROLESTMT_USER
	for _, item := range node.Options {
		var err error
		switch option := item.GetDefElem(); option.Defname {
		case "canlogin":
			canLogIn, err = parse.Flag(option)
		case "addroleto":
			for _, name := range option.Arg.GetList().Items {
				role, err := parseRole(name.GetRoleSpec().Rolename)
				if err != nil {
					return err
				}
				user.Role |= role
			}
		default:
			err = setPassword(user, option)
		}
		if err != nil {
			return err
		}
	}
	if !canLogIn || user.Verifier == "" {
		return sqlstate.NotSupported("a role without LOGIN and PASSWORD")
	}
	user.Role = cmp.Or(user.Role, catalog.ReadRole)
	plants, err := e.catalog.NamesakeLimit(user.Name, false, user.Role)
	if err != nil {
		return err
	}
	user.Plants, e.catalog.Users[user.Name] = plants, user
	return nil
}

// setPassword refuses every option but PASSWORD.
func setPassword(user *catalog.User, option *pg.DefElem) error {
	if option.Defname != "password" {
		err := sqlstate.NotSupported("the role option %s", strings.ToUpper(option.Defname))
		err.Hint = "Give a user the role ingest, read, write or admin, with IN ROLE or GRANT."
		return err
	}
	password := parse.Word(option.Arg)
	if password == "" {
		return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "a password must not be empty")
	}
	verifier, err := auth.VerifierOf(password)
	if err == nil {
		user.Verifier = verifier
	}
	return err
}

func (e *editor) alterUser(node *pg.AlterRoleStmt) error {
	user, missing := e.user(node.Role)
	if missing != nil {
		return missing
	}
	for _, item := range node.Options {
		if err := setPassword(user, item.GetDefElem()); err != nil {
			return err
		}
	}
	return nil
}

// alterUserSettings takes ALTER USER ALL to mean the cluster.
func (e *editor) alterUserSettings(node *pg.AlterRoleSetStmt) error {
	if node.Role == nil {
		return settings.AlterTimeouts(&e.catalog.Settings.Timeouts, node.Setstmt)
	}
	user, missing := e.user(node.Role)
	if missing != nil {
		return missing
	}
	return settings.AlterUser(e.catalog, user, node.Setstmt)
}

func (e *editor) dropUsers(node *pg.DropRoleStmt) error {
	for _, item := range node.Roles {
		user, missing := e.user(item.GetRoleSpec())
		switch {
		case missing != nil:
			if err := e.skipIf(node.MissingOk, missing); err != nil {
				return err
			}
		case user.Name == e.User:
			return sqlstate.Errorf(pgerrcode.ObjectInUse, "current user cannot be dropped")
		default:
			delete(e.catalog.Users, user.Name)
		}
	}
	return e.checkAdminRemains()
}

// grant raises users to a role, or lowers them to the one below it.
func (e *editor) grant(node *pg.GrantRoleStmt) error {
	if len(node.Opt) > 0 || node.Grantor != nil {
		return sqlstate.NotSupported("an option of GRANT or REVOKE")
	}
	for _, granted := range node.GrantedRoles {
		role, err := parseRole(granted.GetAccessPriv().PrivName)
		if err != nil {
			return err
		}
		for _, grantee := range node.GranteeRoles {
			user, missing := e.user(grantee.GetRoleSpec())
			switch {
			case missing != nil:
				return missing
			case node.IsGrant && role == catalog.AdminRole && user.Plants != nil:
				return sqlstate.Errorf(pgerrcode.InvalidGrantOperation, "%q is limited to some plants, which an admin cannot be; lift that first", user.Name)
			case node.IsGrant:
				user.Role |= role
			case user.Role.Without(role) == 0 || role == catalog.ReadRole && user.Role.Has(catalog.WriteRole):
				return sqlstate.Errorf(pgerrcode.InvalidGrantOperation, "%q cannot lose the role %s unless only ingest or read is left; drop the user instead", user.Name, role)
			default:
				user.Role = user.Role.Without(role)
			}
		}
	}
	return e.checkAdminRemains()
}

func (e *editor) checkAdminRemains() error {
	if e.catalog.HasAdmin() {
		return nil
	}
	return sqlstate.Errorf(pgerrcode.ObjectInUse, "the cluster must keep at least one user with the role admin")
}
