package backend

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Claim is a subject that one session has to itself, for as long as the catalog has its pending entry.
type Claim struct {
	Subject catalog.Subject
	// Key is that of the entry, and Since the first version of the catalog that has it.
	Key, Since uint64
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
