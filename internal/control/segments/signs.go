package segments

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/storage/archive"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
)

// A cluster whose disks are all cloned cannot tell that it is the copy, and would delete what the original needs. So each sweep puts
// a sign beside the objects. A new sweeper takes a new one, and first records it in the catalog, where the two clusters then differ.
// Nothing is deleted beside a sign that the catalog lacks, nor until an earlier sweeper's has stayed away for some sweeps.
const (
	// A cluster is taken to be gone once its sign is signLife old.
	signLife               = 30 * 24 * time.Hour
	keptSigns, quietSweeps = 64, 3
)

// signer belongs to one sweeper.
type signer struct {
	*Service
	// sign is empty while a new one is due, and former is the one before it.
	sign, former string
	quietSince   time.Time
	// left has the earlier archives that the cluster's signs have been taken out of.
	left map[segment.Bin]bool
}

// put must come before the listing that check gets.
func (s *signer) put(ctx context.Context, bin segment.Bin) error {
	if s.sign == "" {
		sign := strings.ToLower(rand.Text())
		if s.config.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			c.ArchiveSigns = append(slices.Clip(c.ArchiveSigns[max(0, len(c.ArchiveSigns)-keptSigns):]), sign)
			return nil
		}) != nil {
			return errNoEffect
		}
		s.sign = sign
	}
	return s.archive.SetSign(ctx, bin, s.sign, true)
}

// renew follows new objects, so that a copy from before them does not know the sign that is left if this cluster stops.
func (s *signer) renew() { s.sign, s.former = "", s.sign }

// check reports whether the cluster is alone in a bin, and fails if another is known to be there.
func (s *signer) check(ctx context.Context, bin segment.Bin, signs map[string]time.Time) (alone bool, failure error) {
	c := s.config.Meta.Catalog()
	for sign, at := range signs {
		switch {
		case sign == s.sign:
			continue
		case sign == s.former:
		case slices.Contains(c.ArchiveSigns, sign) || signs[s.sign].Sub(at) > signLife:
			s.quietSince = time.Now()
		default:
			s.quietSince = time.Now()
			return false, fmt.Errorf("a copy of this cluster uses it too, so nothing is deleted there; give the copy another shoal.archive, or delete %s/%s%s if it is gone",
				c.Archives[bin.Archive()], archive.SignPrefix, sign)
		}
		failure = errors.Join(failure, s.archive.SetSign(ctx, bin, sign, false))
	}
	return failure == nil && time.Since(s.quietSince) > quietSweeps*s.config.Tuning.CensusEvery, failure
}

// tendEarlier keeps a sign in each archive before the current one for as long as a whole census finds files there. Those may be gone, or read-only.
func (s *signer) tendEarlier(ctx context.Context, current segment.Bin, needed map[segment.Ref]bool) {
	used := map[segment.Bin]bool{}
	for ref := range needed {
		used[ref.Bin] = true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for bin := current - 1; bin.IsArchive(); bin-- {
		if s.left[bin] && !used[bin] {
			continue
		}
		err := s.archive.SetSign(ctx, bin, s.sign, used[bin])
		found, listErr := s.archive.List(ctx, bin)
		for sign := range found.Signs {
			if err == nil && sign != s.sign && slices.Contains(s.config.Meta.Catalog().ArchiveSigns, sign) {
				err = s.archive.SetSign(ctx, bin, sign, false)
			}
		}
		s.left[bin] = !used[bin] && err == nil && listErr == nil
	}
}
