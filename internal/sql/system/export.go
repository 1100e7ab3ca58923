package system

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"shoal/internal/sql/auth"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// exported is the users and tokens of a backup, with the hashes of their secrets.
type exported struct {
	Users  map[string]*catalog.User
	Tokens map[string]*catalog.Token
	// ReadByGrants says that some are limited to plants, in a cluster in which those needed grants for small tables.
	ReadByGrants bool `json:",omitzero"`
}

func exportAccounts(s Session, _ []types.Value) (types.Value, error) {
	c := s.Catalog()
	isLimited := func(who catalog.Grantee) bool {
		_, plants := c.RightsOf(who)
		return plants != nil
	}
	text, err := json.Marshal(exported{c.Users, c.Tokens, c.ClusterVersion >= version.V7 && slices.ContainsFunc(c.Accounts(), isLimited)})
	return types.NewText(string(text)), err
}

func checkRights(role catalog.Role, plants catalog.Plants) error {
	if role&catalog.AnyRole == 0 || role&^catalog.AdminRole != 0 || plants != nil && role == catalog.AdminRole || !slices.IsSorted(plants) {
		return errors.New("its role or its plants are not valid")
	}
	return keys.CheckNames(plants...)
}

func (e exported) check() error {
	for name, user := range e.Users {
		if user == nil || user.Name != name {
			return fmt.Errorf("the user %q is malformed", name)
		}
		_, err := auth.ParseVerifier(user.Verifier)
		_, unsettable := settings.Defaults(name, false, nil).WithAll(user.Parameters)
		if err := cmp.Or(err, unsettable, checkRights(user.Role, user.Plants)); err != nil {
			return fmt.Errorf("the user %q: %w", name, err)
		}
	}
	for name, token := range e.Tokens {
		if token == nil || token.Name != name || len(token.Hash) != hex.EncodedLen(sha256.Size) {
			return fmt.Errorf("the token %q is malformed", name)
		}
		err := checkRights(token.Role, token.Plants)
		for i := 0; token.Tags != nil && i < len(token.Tags.Names); i++ {
			err = cmp.Or(err, token.Tags.Names[i].Check())
		}
		if err != nil {
			return fmt.Errorf("the token %q: %w", name, err)
		}
	}
	return nil
}

// importAccounts adds those whose names are free. It returns the others that have another secret here.
func importAccounts(s Session, args []types.Value) (types.Value, error) {
	var all exported
	decoder := json.NewDecoder(strings.NewReader(args[0].Text()))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&all); err != nil {
		return invalid("that is no result of shoal.export_accounts(): %v", err)
	}
	if err := all.check(); err != nil {
		return invalid("%v", err)
	}
	for name, user := range all.Users {
		if err := s.Catalog().CheckV7("importing a user's own settings"); err != nil && len(user.Parameters) > 0 {
			return types.Null(), err
		}
		if changesUser(s, name) {
			return types.Null(), errUncommitted("import_accounts", fmt.Sprintf("the user %q", name))
		}
	}
	var kept []types.Value
	err := s.ChangeCatalog(func(c *catalog.Catalog) error {
		kept = nil
		before := c.Accounts()
		for _, name := range slices.Sorted(maps.Keys(all.Users)) {
			if user := *all.Users[name]; c.Users[name] == nil {
				user.ID, c.Users[name] = c.NewID(), &user
			} else if c.Users[name].Verifier != user.Verifier {
				kept = append(kept, types.NewText("user "+name))
			}
		}
		for _, name := range slices.Sorted(maps.Keys(all.Tokens)) {
			if token := *all.Tokens[name]; c.Tokens[name] == nil {
				c.Tokens[name] = &token
			} else if c.Tokens[name].Hash != token.Hash {
				kept = append(kept, types.NewText("token "+name))
			}
		}
		if s.Restore().Joined() && !all.ReadByGrants && c.ClusterVersion >= version.V7 {
			// Restoring an earlier release's backup is an upgrade too.
			c.GrantOpenTables(slices.DeleteFunc(c.Accounts(), func(who catalog.Grantee) bool { return slices.Contains(before, who) }))
		}
		return nil
	})
	return types.NewArray(kept), err
}
