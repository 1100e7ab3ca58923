package readings

import (
	"cmp"
	"context"

	"shoal/internal/storage/command"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// A node can stand still between any two steps of a DELETE. So its commands carry the stamp up to which its sender is known to want it.

// lookHolds is for how many stamps a sender that was still there is taken to be.
const lookHolds topology.Stamp = 5000

// maxLooks bounds the attempts that end with errLookRanOut.
const maxLooks = 4

// errLookRanOut ends an attempt whose command came too long after the last look at its sender.
var errLookRanOut error = sqlstate.Errorf(sqlstate.Overloaded, "the deletion took too long to reach its range; try again")

// lookAtSender fails if the request has been given up.
func (s *readingStream) lookAtSender(ctx context.Context) error {
	if by := s.options.By; by.Sender == nil && by.Deadline == 0 {
		return nil
	}
	now, err := s.writer.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	return s.lookAt(now.Stamp)
}

// lookAt is lookAtSender after a stamp has been seen.
func (s *readingStream) lookAt(stamp topology.Stamp) error {
	err := s.options.By.CheckWanted(stamp)
	if err == nil && s.options.By.Sender != nil {
		s.wantedThrough = max(s.wantedThrough, stamp+lookHolds)
	}
	return err
}

// whileWanted is lease, up to the sender's deadline and the end of the last look at it.
func (s *readingStream) whileWanted() command.Guard {
	guard := s.lease()
	for _, last := range [...]topology.Stamp{s.wantedThrough, topology.Stamp(s.options.By.Deadline)} {
		if last != 0 && s.writer.asker.NewestCatalog().ClusterVersion >= version.V8 {
			guard.Latest = min(cmp.Or(guard.Latest, last), last)
		}
	}
	return guard
}

// whyExpired explains a command that a range has found to be past whileWanted.
func (s *readingStream) whyExpired(stamp topology.Stamp) error {
	if s.lease().IsPast(stamp) {
		return errLeaseEnded
	}
	return cmp.Or(s.options.By.CheckWanted(stamp), errLookRanOut)
}
