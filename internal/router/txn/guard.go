package txn

import (
	"cmp"
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// A node can stand still between any two steps. So the command that decides a commit carries the stamp up to
// which the last look at its sender holds. And the commit ends with the leases of its author's claims, or conflicts with their end.

// A look holds for promptLook stamps, or patientLook, and twice as long after each that has run out.
const promptLook, patientLook topology.Stamp = 2000, 5000

// lookAtSender fails if the commit has been given up, and else renews its guard.
func (c *commit) lookAtSender() error {
	if err := c.by.CheckWanted(c.floor); err != nil {
		return err
	}
	if c.by.Sender == nil || c.coordinator.asker.NewestCatalog().ClusterVersion < version.V8 {
		return nil
	}
	if c.lookHolds == 0 {
		if c.lookHolds = promptLook; c.patient {
			c.lookHolds = patientLook
		}
	}
	c.guard = command.Guard{Latest: c.floor + c.lookHolds}
	return nil
}

// noteRestart follows an attempt that has certainly failed.
func (c *commit) noteRestart() {
	if c.guard.IsPast(c.floor) {
		c.guard, c.lookHolds = command.Guard{}, 2*c.lookHolds
	}
}

// mostLeasedRows is the size of the largest commit that is sure to fit in a lease.
const mostLeasedRows = 1000

// fencesFor returns the claims whose fences a commit needs. Those lie in another range, so a prompt commit goes by the leases.
func (co *Coordinator) fencesFor(mutations []backend.Mutation, after backend.Prelude, by backend.Author) []backend.Claim {
	if len(mutations) <= mostLeasedRows && after.Step == nil && by.IsLeased(co.asker.NewestCatalog()) {
		return nil
	}
	return by.Claims
}

// withFences returns some mutations, followed by the fences of some claims.
func withFences(mutations []backend.Mutation, claims []backend.Claim) []backend.Mutation {
	all := slices.Clip(mutations)
	for _, claim := range claims {
		claim.Fenced.Store(true)
		all = append(all, claim.Fence)
	}
	return all
}

// keepToLeases gives a commit that has no fences the end of its author's leases as a deadline.
func (c *commit) keepToLeases() {
	if through := backend.Deadline(c.by.LeasedThrough(c.coordinator.asker.NewestCatalog())); through != 0 && c.fenced == nil {
		c.by.Deadline = min(cmp.Or(c.by.Deadline, through), through)
	}
}

// blameClaims turns a conflict of a fence, or the end of a lease, into the loss of its claim.
func (c *commit) blameClaims(err error) error {
	if sqlstate.Is(err, sqlstate.Overloaded) {
		return cmp.Or(c.by.CheckClaims(c.coordinator.asker.NewestCatalog()), err)
	}
	if conflict, ok := errors.AsType[*backend.ConflictError](err); ok && c.fenced != nil {
		last := conflict.Conflicts[len(conflict.Conflicts)-1].Mutation
		if claim := last - (len(c.rows) - len(c.fenced)); claim >= 0 {
			return backend.ClaimLostError{Claim: c.fenced[claim]}
		}
	}
	return err
}
