package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/replication/replica"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// This file has a node's own steps in an operator's recovery.

// Held returns the node's copies, each with the offsets of its frames that cannot be read. It reads only those that are known to have some.
func (hd *holder) Held() (map[segment.ID][]int64, error) {
	held := map[segment.ID][]int64{}
	for _, c := range hd.config.Folder.List() {
		var err error
		if held[c.ID] = nil; c.Damaged {
			if held[c.ID], err = hd.config.Folder.DamagedFrames(c.Ref); err != nil {
				return nil, err
			}
		}
	}
	return held, nil
}

// MissingFromArchives returns those of some entries whose objects a read finds missing or damaged.
// It goes on past a bucket that does not answer, which lacks none, and names that in unheard.
func (ar *archiver) MissingFromArchives(ctx context.Context, entries []sealed.Entry) (missing []sealed.Entry, unheard error) {
	suspects, byBin := ar.gatherSpoiled(ctx), map[segment.Bin][]sealed.Entry{}
	for _, e := range entries {
		if e.Bin.IsArchive() {
			byBin[e.Bin] = append(byBin[e.Bin], e)
		}
	}
	for _, bin := range slices.Sorted(maps.Keys(byBin)) {
		_, lost, err := lookUp(ctx, ar.archive, bin, byBin[bin], suspects)
		missing, unheard = append(missing, lost...), cmp.Or(unheard, err)
	}
	return missing, unheard
}

// FindInArchives returns the archive that has each of some lost entries' files, if one does. A revived replica may have missed their move.
// It fails if the cluster's present bucket may have some, and does not answer.
func (ar *archiver) FindInArchives(ctx context.Context, lost []sealed.Entry) (map[segment.Ref]segment.Bin, error) {
	c := ar.config.Meta.Catalog()
	if !slices.ContainsFunc(lost, func(e sealed.Entry) bool {
		_, archived := c.ArchiveKeeps[keyspace.LayerOwner(e.Table)]
		return archived || e.Bin.IsArchive()
	}) {
		return nil, nil
	}
	found, suspects := map[segment.Ref]segment.Bin{}, ar.gatherSpoiled(ctx)
	for i, a := range c.Archives {
		bin := segment.ArchiveBin(i)
		others := slices.DeleteFunc(slices.Clone(lost), func(e sealed.Entry) bool { return e.Bin == bin })
		present, _, err := lookUp(ctx, ar.archive, bin, others, suspects)
		if err != nil && a.Address == c.Settings.Archive {
			return nil, fmt.Errorf("the bucket may have some history that seems lost; if it is gone, reset shoal.archive: %w", err)
		}
		for _, e := range present {
			found[e.Ref] = bin
		}
	}
	return found, nil
}

// lookUp sorts some entries by whether a bin has their files. A list only spares the reads of those that it has and that nobody
// suspects, so a file is lost only if a read of it says so. After a failure, some may be neither.
func lookUp(ctx context.Context, bucket *archive.Archive, bin segment.Bin, entries []sealed.Entry, suspects map[segment.Ref]bool) (present, lost []sealed.Entry, _ error) {
	brief, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(len(entries))*time.Millisecond)
	defer cancel()
	listed, err := bucket.List(brief, bin)
	if err != nil {
		return nil, nil, err
	}
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(checksAtOnce)
	for _, e := range entries {
		ref := e.Ref
		ref.Bin = bin
		reading.Go(func() (err error) {
			if suspects[ref] || listed.Sizes[ref.ID] != ref.Bytes && checkEnd(ctx, bucket, ref) != nil {
				err = bucket.Recheck(ctx, ref)
			}
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				present = append(present, e)
			case archive.IsLoss(err):
				lost = append(lost, e)
			default:
				return err
			}
			return nil
		})
	}
	err = reading.Wait()
	slices.SortStableFunc(lost, func(a, b sealed.Entry) int {
		return cmp.Or(slices.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.Span.Start, b.Span.Start))
	})
	return present, lost, err
}

// Revival is a span that goes back to a replica which names some files.
type Revival struct {
	Span  keys.Span
	Named map[segment.ID]bool
}

// SetAside saves from any census the copies that some revivals leave unnamed. They may have readings that nothing else has.
func (hd *holder) SetAside(revivals []Revival) (some bool, err error) {
	for _, c := range hd.copies(time.Hour) {
		hd.mu.Lock()
		_, unnamed := hd.unnamedSince[c.ID]
		hd.mu.Unlock()
		if !unnamed && slices.ContainsFunc(revivals, func(r Revival) bool { return r.Span.Overlaps(c.Span) && !r.Named[c.ID] }) {
			some, err = true, errors.Join(err, hd.config.Folder.SetAside(c.ID))
		}
	}
	return some, err
}

// GiveUp has the ranges that the node leads go on without some files, unless an archive has them. What it has left of them is set aside.
func (s *Service) GiveUp(ctx context.Context, lost map[segment.Ref]bool) error {
	for ref := range lost {
		if err := s.config.Folder.SetAside(ref.ID); err != nil {
			return err
		}
	}
	for _, r := range s.ledRanges(ctx) {
		if err := s.giveUp(ctx, r, slices.DeleteFunc(LiveEntries(r.data), func(e sealed.Entry) bool { return !lost[e.Ref] })); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) giveUp(ctx context.Context, r led, lost []sealed.Entry) error {
	var gone []sealed.Entry
	found, err := s.FindInArchives(ctx, lost)
	for i := 0; i < len(lost) && err == nil; i++ {
		if bin, archived := found[lost[i].Ref]; archived {
			err = s.proposeNow(ctx, r, command.NewArchive(r.Span, lost[i], bin))
		} else {
			gone = append(gone, lost[i])
		}
	}
	if err != nil || len(gone) == 0 {
		return err
	}
	stamp, err := s.replicas.Stamp(ctx)
	if err != nil {
		return err
	}
	return r.data.GiveUp(ctx, gone, stamp, func(c []byte) error {
		written, err := s.writeStamped(ctx, replica.Proposal{Range: r.ID, Floor: stamp, Command: c, Span: r.Span})
		if err != nil {
			return err
		}
		// A command's stamp may be ahead of the clock, and until then queries would not see its deletions.
		return s.replicas.Await(ctx, written)
	})
}
