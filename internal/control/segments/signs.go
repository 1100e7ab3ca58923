package segments

import (
	"cmp"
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
// A new sweeper takes a new one, and first records it in the catalog, where the two clusters then differ.
// Nothing is deleted beside a sign that the catalog lacks, nor until an earlier sweeper's has stayed away for some sweeps.
const keptSigns, quietSweeps = 64, 3

// signer belongs to one sweeper.
type signer struct {
	*Service
	sign string
	// quietSince has when each bin was first listed, or last had another sign.
	quietSince map[segment.Bin]time.Time
}

// takeSign must succeed before any other call.
func (s *signer) takeSign(ctx context.Context) error {
	if s.sign != "" {
		return nil
	}
	sign := strings.ToLower(rand.Text())
	err := s.config.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.ArchiveSigns = append(slices.Clip(c.ArchiveSigns[max(0, len(c.ArchiveSigns)-keptSigns):]), sign)
		return nil
	})
	if err == nil {
		s.sign = sign
	}
	return err
}

// clearSigns deletes those of earlier sweepers, and those from before an operator's claim. It reports whether another is left.
func (s *signer) clearSigns(ctx context.Context, bin segment.Bin, signs map[string]time.Time) (foreign bool, failure error) {
	c := s.config.Meta.Catalog()
	s.quietSince[bin] = cmp.Or(s.quietSince[bin], time.Now())
	own, isSigned := signs[s.sign]
	for sign, at := range signs {
		if sign == s.sign {
			continue
		}
		s.quietSince[bin] = time.Now()
		if slices.Contains(c.ArchiveSigns, sign) || isSigned && s.Now()-own.Sub(at).Microseconds() < c.ArchivesClaimed {
			failure = errors.Join(failure, s.archive.SetSign(ctx, bin, sign, false))
		} else {
			foreign = true
		}
	}
	return foreign, failure
}

func (s *signer) isQuiet(bin segment.Bin) bool {
	return time.Since(s.quietSince[bin]) > quietSweeps*s.config.Tuning.CensusEvery
}
