package backend

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Claim is a subject that one session has to itself, for as long as the catalog has its pending entry.
type Claim struct {
	Subject catalog.Subject
	// Key is that of the entry, and Since the first version of the catalog that has it.
	Key, Since uint64
	// Fence changes nothing, and conflicts once the claim can pass to another, if a commit has set Fenced.
	Fence  Mutation
	Fenced *atomic.Bool
}

// ClaimLostError refuses a write, of which nothing was saved, because its session no longer has a claim.
type ClaimLostError struct{ Claim }

func (e ClaimLostError) Error() string { return e.Unwrap().Error() }

func (e ClaimLostError) Unwrap() error {
	return sqlstate.Errorf(pgerrcode.LockNotAvailable, "the session has lost the %s, because its node could not renew that in time", e.Subject)
}

// CheckClaims fails with a ClaimLostError if c has ended one of the author's claims.
func (a Author) CheckClaims(c *catalog.Catalog) error {
	for _, claim := range a.Claims {
		if c.Version >= claim.Since && c.Pending[claim.Key] == nil {
			return ClaimLostError{claim}
		}
	}
	return nil
}

// LeasedThrough returns the last stamp at which c lets the author's writes take effect, or 0 if it sets none.
func (a Author) LeasedThrough(c *catalog.Catalog) (last topology.Stamp) {
	const longAgo = 1
	if a.CheckClaims(c) != nil {
		return longAgo
	}
	for _, claim := range a.Claims {
		if entry := c.Pending[claim.Key]; entry != nil && entry.Through != 0 {
			last = min(cmp.Or(last, entry.Through), entry.Through)
		}
	}
	return last
}

// IsLeased reports whether each of the author's claims has a lease in c.
func (a Author) IsLeased(c *catalog.Catalog) bool {
	return !slices.ContainsFunc(a.Claims, func(claim Claim) bool { return c.Pending[claim.Key] == nil || c.Pending[claim.Key].Through == 0 })
}
