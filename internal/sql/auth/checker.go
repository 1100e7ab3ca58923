package auth

import (
	"context"
	"crypto/subtle"
	"sync"

	"shoal/internal/values/catalog"
)

// Identity is who made a request.
type Identity struct {
	Name   string
	Role   catalog.Role
	Plants catalog.Plants
	Tags   *catalog.TagMap
	// Client is the address that the request came from, if the caller has set it.
	Client string
	// Token says that Name is a token's, not a user's.
	Token bool
}

// CheckToken returns the identity of a token, if the catalog has it.
func CheckToken(c *catalog.Catalog, secret string) (Identity, bool) {
	hash := []byte(HashToken(secret))
	for _, token := range c.Tokens {
		if subtle.ConstantTimeCompare(hash, []byte(token.Hash)) == 1 {
			return Identity{Name: token.Name, Role: token.Role, Plants: token.Plants, Tags: token.Tags, Token: true}, true
		}
	}
	return Identity{}, false
}

// maxDerivations bounds the cores that wrong passwords can keep busy. One user's take only one.
const maxDerivations = 2

// PasswordChecker checks passwords that arrive with every request. It remembers
// each user's last good one, because deriving a key takes about a millisecond.
// The zero value is ready to use.
type PasswordChecker struct {
	// accepted maps a user's name to the hash of their verifier and password, so a
	// changed password matches nothing.
	accepted sync.Map
	// turns maps a user's name to a semaphore, and anyTurn to the one for all users.
	turns sync.Map
}

type anyTurn struct{}

// Check returns the identity of a user, if the password is theirs. It fails if ctx ends while it waits for other checks.
func (p *PasswordChecker) Check(ctx context.Context, c *catalog.Catalog, name, password string) (_ Identity, ok bool, _ error) {
	user := c.Users[name]
	if user == nil {
		return Identity{}, false, nil
	}
	identity, proof := Identity{Name: user.Name, Role: user.Role, Plants: user.Plants}, HashToken(user.Verifier+"\x00"+password)
	isKnown := func() bool {
		known, _ := p.accepted.Load(name)
		return known == proof
	}
	if isKnown() {
		return identity, true, nil
	}
	for _, turn := range []chan struct{}{p.semaphore(user.Name, 1), p.semaphore(anyTurn{}, maxDerivations)} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return Identity{}, false, ctx.Err()
		}
	}
	if !isKnown() && !verifies(user.Verifier, password) {
		return Identity{}, false, nil
	}
	p.accepted.Store(user.Name, proof)
	return identity, true, nil
}

func (p *PasswordChecker) semaphore(key any, size int) chan struct{} {
	turns, _ := p.turns.LoadOrStore(key, make(chan struct{}, size))
	return turns.(chan struct{})
}
