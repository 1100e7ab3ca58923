package auth

import (
	"crypto/subtle"
	"sync"

	"shoal/internal/values/catalog"
)

// Identity is who made a request.
type Identity struct {
	Name string
	Role catalog.Role
	// Token says that Name is a token's, not a user's.
	Token bool
}

// CheckToken returns the identity of a token, if the catalog has it.
func CheckToken(c *catalog.Catalog, secret string) (Identity, bool) {
	hash := []byte(HashToken(secret))
	for _, token := range c.Tokens {
		if subtle.ConstantTimeCompare(hash, []byte(token.Hash)) == 1 {
			return Identity{Name: token.Name, Role: token.Role, Token: true}, true
		}
	}
	return Identity{}, false
}

// PasswordChecker checks passwords that arrive with every request. It remembers
// each user's last good one, because deriving a key takes about a millisecond.
// The zero value is ready to use.
type PasswordChecker struct {
	// accepted maps a user's name to the hash of their verifier and password, so a
	// changed password matches nothing.
	accepted sync.Map
}

// Check returns the identity of a user, if the password is theirs.
func (p *PasswordChecker) Check(c *catalog.Catalog, name, password string) (Identity, bool) {
	user := c.Users[name]
	if user == nil {
		return Identity{}, false
	}
	proof := HashToken(user.Verifier + "\x00" + password)
	if known, _ := p.accepted.Load(name); known != proof {
		if !verifies(user.Verifier, password) {
			return Identity{}, false
		}
		p.accepted.Store(user.Name, proof)
	}
	return Identity{Name: user.Name, Role: user.Role}, true
}
