package segments

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
)

// sweeper deletes the objects that nothing names. It belongs to one goroutine.
//
// Only a file that a range names is uploaded, and one that no range names is never named again. So an object may go if a census
// that began after it was listed has heard from all ranges, and not of its id. However late that deletion comes, it is right.
type sweeper struct {
	signer
	// listed has the objects of the last sweep.
	listed       map[segment.ID]int64
	unnamedSince map[segment.ID]time.Time
}

// sweepArchive is for the meta range's leader. It runs until ctx ends.
func (s *Service) sweepArchive(ctx context.Context) {
	var w *sweeper
	var last time.Time
	for known := 0; wait.Tick(ctx, s.config.Tuning.Step); {
		count, due := len(s.config.Meta.Catalog().Archives), s.config.Tuning.CensusEvery
		if count == 0 || !s.leadsMeta() {
			w = nil
			s.swept.Store(nil)
			continue
		} else if w == nil {
			w = &sweeper{signer: signer{Service: s, quietSince: time.Now(), left: map[segment.Bin]bool{}}}
		}
		if found := s.swept.Load(); found == nil || found.failure != nil || s.isFreeing() {
			due /= 10
		}
		if count != known || time.Since(last) >= due {
			missing, err := w.sweep(ctx, count)
			if before := s.swept.Swap(&swept{missing, err}); err != nil && ctx.Err() == nil && (before == nil || before.failure == nil) {
				s.config.Log.Warn("the bucket of old history cannot be used", "error", err)
			}
			last, known = time.Now(), count
		}
	}
}

// swept is what a sweep has found.
type swept struct {
	missing []segment.ID
	failure error
}

// sweep looks at the last of some archives. It returns the files that should be there and are not, and any failure of the bucket.
func (w *sweeper) sweep(ctx context.Context, archives int) (missing []segment.ID, _ error) {
	bin, before := segment.ArchiveBin(archives-1), w.findings.Load()
	if err := w.put(ctx, bin); errors.Is(err, errNoEffect) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found, err := w.archive.List(ctx, bin)
	if err != nil {
		return nil, err
	}
	sizes := found.Sizes
	alone, err := w.check(ctx, bin, found.Signs)
	if err != nil || w.takeCensus(ctx, w.config.Node) != nil {
		return nil, err
	}
	after, c := w.findings.Load(), w.config.Meta.Catalog()
	// A recovery leaves the archive before any range forgets a file.
	if before == nil || after == nil || len(c.Archives) != archives {
		return nil, nil
	}
	for ref := range after.Archived {
		if ref.Bin == bin && before.Archived[ref] && sizes[ref.ID] != ref.Bytes {
			missing = append(missing, ref.ID)
		}
	}
	if after.Whole {
		w.tendEarlier(ctx, bin, after.Archived)
	}
	if w.listed != nil && !maps.Equal(w.listed, sizes) {
		w.renew()
	}
	if w.listed = sizes; !alone || !after.Whole || c.NewestBackup(w.Now()) != 0 {
		return missing, nil
	}
	earlier, freeing := w.unnamedSince, w.isFreeing()
	w.unnamedSince = map[segment.ID]time.Time{}
	for id := range sizes {
		if after.Named[id] {
			continue
		}
		if w.unnamedSince[id] = cmp.Or(earlier[id], time.Now()); err == nil && (freeing || time.Since(w.unnamedSince[id]) >= w.config.Tuning.KeepUnnamed) {
			err = w.archive.Delete(ctx, bin, id)
		}
	}
	return missing, err
}

// archiveTrouble is what one node knows to be wrong with the bucket.
type archiveTrouble struct {
	Missing []segment.ID
	Failure string
}

func (s *Service) archiveTrouble() (trouble archiveTrouble) {
	found := cmp.Or(s.swept.Load(), new(swept))
	if err := cmp.Or(s.archive.Failure(), *cmp.Or(s.uploadFailure.Load(), new(error)), found.failure); err != nil {
		trouble.Failure = err.Error()
	}
	trouble.Missing = found.missing
	return trouble
}
