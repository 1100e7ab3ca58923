package meta

import (
	"context"
	"errors"
	"time"

	rangecommand "shoal/internal/storage/command"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// proposal asks for the verdict on a commit.
type proposal struct {
	Commit   rangecommand.CommitID
	Decision rangecommand.Decision
}

// Verdict implements verdicts.Judge.
func (c *Client) Verdict(ctx context.Context, commit rangecommand.CommitID, proposed rangecommand.Decision) (rangecommand.Decision, error) {
	ctx, cancel := wait.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	result, err := c.run(ctx, command{Propose: &proposal{commit, proposed}})
	if errors.Is(err, errUnknown) {
		// The asker is most often a bystander, whose own statement has had no effect.
		err = c.unanswered(ctx, began)
	}
	return result.Verdict, err
}

// ForgetVerdicts is verdicts.Ledger.Forget.
func (c *Client) ForgetVerdicts(ctx context.Context, floor topology.Stamp) error {
	_, err := c.run(ctx, command{VerdictFloor: floor})
	return err
}

// Verdicts returns how many verdicts this node's replica of the meta range keeps, if it has one.
func (s *Store) Verdicts() int {
	local := s.current.Load()
	if local == nil {
		return 0
	}
	local.mu.Lock()
	defer local.mu.Unlock()
	return len(local.ledger.Verdicts)
}
