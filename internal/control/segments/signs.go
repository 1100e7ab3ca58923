package segments

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
)

// A cluster must not delete what a running copy of it reads. So each sweep puts a sign beside the objects that its cluster uses.
// It takes a new one, and first records it in the catalog, where the two clusters then differ even if they began with the same memory.
// Nothing is deleted beside a sign that the catalog lacks, nor until a copy has had some sweeps in which to put one.
const quietSweeps = 3

// signer belongs to one sweeper.
type signer struct {
	*archiver
	sign    string
	takenAt time.Time
	// alone says that the cluster's earlier signs are gone. Until then it takes no other, or the catalog might forget them.
	alone bool
	// waitingSince is when signMeanwhile was first called or last failed, and signedMeanwhile that it has succeeded.
	waitingSince    time.Time
	signedMeanwhile bool
}

// takeSign must succeed before each sweep.
func (s *signer) takeSign(ctx context.Context) error {
	if s.sign != "" && (!s.alone || time.Since(s.takenAt) < s.config.Tuning.CensusEvery) {
		return nil
	}
	sign := strings.ToLower(rand.Text())
	err := s.config.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.AddSign(sign)
		return nil
	})
	if err == nil {
		s.sign, s.takenAt, s.alone = sign, time.Now(), false
	}
	return err
}

// signMeanwhile is for a cluster that serves, but cannot sweep until it knows whether it is a copy. Nodes that start together know that first.
func (s *signer) signMeanwhile(ctx context.Context, archives []catalog.Archive) {
	const steps = 10
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	}
	if s.signedMeanwhile || time.Since(s.waitingSince) < steps*s.config.Tuning.Step || s.takeSign(ctx) != nil {
		return
	}
	s.waitingSince, s.signedMeanwhile = time.Time{}, true
	for i, a := range archives {
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		if a.Use != catalog.LeftArchive && a.Owner != "" && s.archive.SetSign(brief, segment.ArchiveBin(i), s.sign, true) != nil {
			s.signedMeanwhile = false
		}
		cancel()
	}
}

// hasOnlyEarlierSigns reports whether one of the cluster's own stands among some signs, and none of another cluster.
func (s *signer) hasOnlyEarlierSigns(signs map[string]time.Time) (hasOwn bool) {
	inherited, earlier := s.config.Meta.Catalog().Signs()
	for sign := range signs {
		if slices.Contains(earlier, sign) {
			hasOwn = true
		} else if !slices.Contains(inherited, sign) {
			return false
		}
	}
	return hasOwn
}

// clearSigns deletes the cluster's earlier ones, and those from before an operator's claim. It reports whether another is left
// than those that it inherited. Those stay, since they may be all that keeps a third cluster from deleting what their owner needs.
func (s *signer) clearSigns(ctx context.Context, bin segment.Bin, signs map[string]time.Time) (foreign bool, failure error) {
	c := s.config.Meta.Catalog()
	inherited, earlier := c.Signs()
	own, isSigned := signs[s.sign]
	for sign, at := range signs {
		if sign == s.sign {
			continue
		}
		if slices.Contains(earlier, sign) || isSigned && s.Now()-own.Sub(at).Microseconds() < c.ArchivesClaimed {
			failure = errors.Join(failure, s.archive.SetSign(ctx, bin, sign, false))
		} else if !slices.Contains(inherited, sign) {
			foreign = true
		}
	}
	return foreign, failure
}
