package catalog

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// Role is a set of rights: what a user or token may do, or what a statement needs.
type Role uint8

const (
	// EveryPlant is needed for what plants share or could learn of each other by. No role has it: those who are not limited do.
	EveryPlant Role = 1 << iota
	// AnyRole is in every role. It covers a session's own state, and the definitions of tables.
	AnyRole
	addsReadings
	queries
	changesRows
	administers
)

// The roles. Someone can also have both IngestRole and ReadRole.
const (
	IngestRole = AnyRole | addsReadings
	ReadRole   = AnyRole | queries
	WriteRole  = IngestRole | ReadRole | changesRows
	AdminRole  = WriteRole | administers
)

// roles is in the order of the numbers under which they are stored.
var (
	roles     = [...]Role{0, ReadRole, WriteRole, AdminRole, IngestRole, IngestRole | ReadRole}
	roleNames = [len(roles)]string{"", "read", "write", "admin", "ingest", "ingest, read"}
)

// Has reports whether r has all the needed rights.
func (r Role) Has(needed Role) bool { return r&needed == needed }

// Writes reports whether r has a right to change something.
func (r Role) Writes() bool { return r&^(ReadRole|EveryPlant) != 0 }

// String names the weakest role that has r's rights.
func (r Role) String() string {
	for _, weakest := range [...]Role{0, ReadRole, IngestRole, IngestRole | ReadRole, WriteRole} {
		if weakest.Has(r &^ EveryPlant) {
			return roleNames[slices.Index(roles[:], weakest)]
		}
	}
	return "admin"
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, bool) {
	position := slices.Index(roleNames[:], name)
	return roles[max(position, 0)], position > 0
}

// Without returns what is left of r once a role is revoked, which may be no role.
func (r Role) Without(revoked Role) Role {
	for _, lower := range [...]Role{r, WriteRole, ReadRole, IngestRole} {
		if r.Has(lower) && !lower.Has(revoked) {
			return lower
		}
	}
	return 0
}

// MarshalJSON writes a role's stored number.
func (r Role) MarshalJSON() ([]byte, error) {
	return strconv.AppendInt(nil, int64(slices.Index(roles[:], r)), 10), nil
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (r *Role) UnmarshalJSON(text []byte) error {
	number, err := strconv.Atoi(string(text))
	if err != nil || number < 0 || number >= len(roles) {
		return fmt.Errorf("the role %s is unknown", text)
	}
	*r = roles[number]
	return nil
}

// Plants lists, in order, the only plants that someone may see and change. It is nil for one who is not limited.
type Plants []string

// Allows reports whether a plant may be seen and changed.
func (p Plants) Allows(plant string) bool {
	_, found := slices.BinarySearch(p, plant)
	return found || p == nil
}

// Check fails for a plant that is not allowed.
func (p Plants) Check(plant string) error {
	if p.Allows(plant) {
		return nil
	}
	return sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied for plant %.80q: these credentials are limited to other plants", plant)
}

// Covers reports whether p allows all that other does.
func (p Plants) Covers(other Plants) bool {
	return p == nil || other != nil && !slices.ContainsFunc(other, func(plant string) bool { return !p.Allows(plant) })
}

// Redact returns an error that one who is limited may see. Those of the cluster name ranges by their keys, which may be of any plant.
func (p Plants) Redact(err error) error {
	if p == nil || err == nil {
		return err
	}
	switch code := sqlstate.From(err).Code; code {
	case sqlstate.Unavailable:
		return sqlstate.Errorf(code, "a range or the cluster clock has no majority")
	case sqlstate.OutcomeUnknown:
		return sqlstate.Errorf(code, "the outcome is unknown, or only some of the readings are known to be saved")
	case sqlstate.Overloaded:
		return sqlstate.Errorf(code, "the cluster is overloaded; try again")
	case pgerrcode.InternalError:
		return sqlstate.Errorf(code, "the cluster has a fault; an admin who repeats the request is told which")
	}
	return err
}

// PlantsOf returns the limits of a user or a token.
func (c *Catalog) PlantsOf(name string, isToken bool) Plants {
	if isToken {
		if token := c.Tokens[name]; token != nil {
			return token.Plants
		}
	} else if user := c.Users[name]; user != nil {
		return user.Plants
	}
	return nil
}

// NamesakeLimit returns the limit that a new user takes from the token of its name, or a new token from the user.
func (c *Catalog) NamesakeLimit(name string, isToken bool, role Role) (Plants, error) {
	plants := c.PlantsOf(name, !isToken)
	if plants != nil && role == AdminRole {
		return nil, sqlstate.Errorf(pgerrcode.InvalidGrantOperation, "%q is limited to some plants, which an admin cannot be; lift that first, or choose another name", name)
	}
	return plants, nil
}

// limitAwaiting returns the limit that a user takes as it is stored, if it is new. Its transaction may not have seen that.
func (c *Catalog) limitAwaiting(user *User) Plants {
	if user == nil || c.Users[user.Name] != nil && c.Users[user.Name].ID == user.ID {
		return nil
	}
	return c.PlantsOf(user.Name, true)
}

// User can log in over SQL, and over HTTP with Basic.
type User struct {
	// ID tells the user from an earlier one of the same name.
	ID     TableID
	Name   string
	Role   Role
	Plants Plants `json:",omitzero"`
	// Verifier is a SCRAM-SHA-256 verifier in PostgreSQL's text form.
	Verifier string
	Timeouts TimeoutSettings `json:",omitzero"`
	// Parameters has other settings that the user's sessions start with. It needs cluster version 7, and is replaced, not changed.
	Parameters map[string]string `json:",omitempty"`
}

// Token authorises HTTP requests.
type Token struct {
	Name   string
	Role   Role
	Plants Plants  `json:",omitzero"`
	Tags   *TagMap `json:",omitzero"`
	// Hash is the SHA-256 of the secret, in hexadecimal.
	Hash string
}
