package system

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/auth"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const maxTokenName, maxPlants = 63, 1000

// account is a user or a token, without its secret.
type account struct {
	name   string
	role   catalog.Role
	plants catalog.Plants
}

func accounts[Stored any](all func(*catalog.Catalog) map[string]Stored, describe func(Stored) account) *View {
	return newView(catalog.AdminRole, func(s Session) (list []account, _ error) {
		byName := all(s.Catalog())
		for _, name := range slices.Sorted(maps.Keys(byName)) {
			list = append(list, describe(byName[name]))
		}
		return list, nil
	},
		text("name", func(a account) string { return a.name }),
		text("role", func(a account) string { return a.role.String() }),
		field[account]{"plants", types.TextArray, func(a account) types.Value {
			if a.plants == nil {
				return types.Null()
			}
			return types.NewArray(plan.Map(a.plants, types.NewText))
		}},
	)
}

func users() *View {
	return accounts(func(c *catalog.Catalog) map[string]*catalog.User { return c.Users },
		func(u *catalog.User) account { return account{name: u.Name, role: u.Role, plants: u.Plants} })
}

func tokens() *View {
	return accounts(func(c *catalog.Catalog) map[string]*catalog.Token { return c.Tokens },
		func(t *catalog.Token) account { return account{name: t.Name, role: t.Role, plants: t.Plants} })
}

func invalid(format string, args ...any) (types.Value, error) {
	return types.Null(), sqlstate.Errorf(pgerrcode.InvalidParameterValue, format, args...)
}

// limitToPlants limits the user and the token that have a name. NULL lifts the limit.
func limitToPlants(s Session, args []types.Value) (types.Value, error) {
	name := args[0].Text()
	var plants catalog.Plants
	if args[1].IsNull() {
		s.Warn("the list of plants is NULL, so every plant is allowed")
	} else {
		if args[1].Len() > maxPlants || slices.ContainsFunc(args[1].Elements(), types.Value.IsNull) {
			return invalid("a list of plants can have at most %d names, and no NULL", maxPlants)
		}
		plants = catalog.Plants{}
		for _, plant := range args[1].Elements() {
			plants = append(plants, strings.Clone(plant.Text()))
		}
		slices.Sort(plants)
		plants = slices.Compact(plants)
	}
	if err := keys.CheckNames(plants...); err != nil {
		return types.Null(), err
	}
	l, own := limit{name, plants}, s.Catalog()
	if !changesUser(s, name) {
		return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error { return l.apply(c.Users[name], c.Tokens[name]) })
	}
	// The user is limited by the commit that makes or changes it. No token is part of a transaction.
	trial := own.Clone()
	err := l.apply(trial.Users[name], trial.Tokens[name])
	if err == nil && own.Users[name] != nil {
		err = s.ChangeDraft(func(c *catalog.Catalog) error { return l.apply(c.Users[name], nil) })
	}
	if err != nil {
		return types.Null(), err
	}
	// The token may be newer than the statement's snapshot.
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if c.Tokens[name] == nil {
			return nil
		}
		return l.apply(nil, c.Tokens[name])
	})
}

// limit is the plants to which the accounts of a name are limited.
type limit struct {
	name   string
	plants catalog.Plants
}

// apply limits a user and a token, either of which may be nil.
func (l limit) apply(user *catalog.User, token *catalog.Token) error {
	switch {
	case user == nil && token == nil:
		return sqlstate.Errorf(pgerrcode.UndefinedObject, "no user or token is named %q", l.name)
	case l.plants != nil && (user != nil && user.Role == catalog.AdminRole || token != nil && token.Role == catalog.AdminRole):
		return sqlstate.Errorf(pgerrcode.InvalidGrantOperation, "%q is an admin, who could lift any limit", l.name)
	}
	if user != nil {
		user.Plants = l.plants
	}
	if token != nil {
		token.Plants = l.plants
	}
	return nil
}

func createToken(s Session, args []types.Value) (types.Value, error) {
	name := args[0].Text()
	role, ok := catalog.ParseRole(args[1].Text())
	if !ok {
		return invalid("a token's role must be ingest, read, write or admin")
	}
	if name == "" || len(name) > maxTokenName {
		return invalid("a token's name must have 1 to %d bytes", maxTokenName)
	}
	secret, hash := auth.NewToken()
	return types.NewText(secret), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if existing := c.Tokens[name]; existing != nil && existing.Hash != hash {
			return sqlstate.Errorf(pgerrcode.DuplicateObject, "token %q already exists", name)
		}
		withUser := c
		if changesUser(s, name) && s.Catalog().Users[name] != nil {
			withUser = s.Catalog()
		}
		plants, err := withUser.NamesakeLimit(name, true, role)
		if err != nil {
			return err
		}
		c.Tokens[name] = &catalog.Token{Name: name, Role: role, Plants: plants, Hash: hash}
		return nil
	})
}

func dropToken(s Session, args []types.Value) (types.Value, error) {
	name := args[0].Text()
	return types.NewBool(true), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if c.Tokens[name] == nil {
			return sqlstate.Errorf(pgerrcode.UndefinedObject, "token %q does not exist", name)
		}
		delete(c.Tokens, name)
		return nil
	})
}
