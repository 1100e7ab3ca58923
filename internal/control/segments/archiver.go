package segments

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/control/gossip"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// archiveAddress returns where a bin's objects are.
func (s *Service) archiveAddress(ctx context.Context, bin segment.Bin) (string, error) {
	if bin.Archive() >= len(s.config.Meta.Catalog().Archives) && s.replicas.Stamp != nil {
		_, _ = s.replicas.Stamp(ctx) // It brings the catalog up to date, and the check below tells if it has not.
	}
	if all := s.config.Meta.Catalog().Archives; bin.Archive() < len(all) {
		return all[bin.Archive()].String(), nil
	}
	return "", fmt.Errorf("this node has not heard of archive %d", bin.Archive())
}

// archiveRanges moves the led ranges' segments to the bucket and back, as their tables say, until ctx ends.
func (s *Service) archiveRanges(ctx context.Context) {
	const steps = 10
	for wait.Tick(ctx, steps*s.config.Tuning.Step) {
		if len(s.config.Meta.Catalog().Archives) == 0 {
			continue
		}
		s.archive.RecheckDamage()
		var failure error
		returned := map[topology.NodeID]int64{}
		for _, r := range s.ledRanges(ctx) {
			if err := s.archiveRange(ctx, r, returned); err != nil && ctx.Err() == nil {
				if failure = err; s.uploadFailure.Swap(&err) == nil {
					s.config.Log.Warn("old history cannot move to the bucket yet, and stays on disk", "error", err)
				}
			}
		}
		if failure == nil {
			s.uploadFailure.Store(nil)
		}
	}
}

// archiveRange gives a range a turn, and returns the failure of an upload. returned has the bytes that the round has brought back to each node.
func (s *Service) archiveRange(ctx context.Context, r led, returned map[topology.NodeID]int64) error {
	const mostFailures, atOnce = 3, 8
	stamp, err := s.replicas.Stamp(ctx)
	entries := LiveEntries(r.data)
	var uploading errgroup.Group
	var failures atomic.Int32
	uploading.SetLimit(atOnce)
	// Files that cannot be read must not keep the same others waiting.
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for began := time.Now(); len(entries) > 0 && err == nil && failures.Load() < mostFailures && time.Since(began) < s.config.Tuning.CensusEvery; entries = entries[1:] {
		e, c := entries[0], s.config.Meta.Catalog()
		table, bin := c.TableByID(keyspace.LayerOwner(e.Table)), segment.ArchiveBin(len(c.Archives)-1)
		_, recorded := c.ArchiveKeeps[keyspace.LayerOwner(e.Table)]
		switch {
		case table == nil:
		case table.ArchiveAfter == 0:
			if e.Bin.IsArchive() && claimRoom(s.config.Members(), r.Range, e.Bytes, returned) {
				err = s.bringBack(ctx, r, e)
			}
		case c.Settings.Archive == "" || e.Bin >= bin || e.Bin.IsArchive() && c.Archives[e.Bin.Archive()].Use != catalog.LeftArchive:
		// A new file may yet be merged.
		case !e.Bin.IsArchive() && (!s.isOld(table, e) || stamp <= e.Deadline):
		case !recorded || !s.isOriginal(ctx, c):
			err = errNoEffect
		default:
			uploading.Go(func() error {
				if err := s.upload(ctx, e.Ref, bin); err != nil {
					failures.Add(1)
					return err
				}
				if err := s.proposeNow(ctx, r, command.NewArchive(r.Span, e, bin)); err != nil {
					failures.Add(mostFailures)
					s.note(ctx, "archiving", r.ID, err)
				}
				return nil
			})
		}
	}
	s.note(ctx, "archiving", r.ID, err)
	return uploading.Wait()
}

func (s *Service) isOld(table *catalog.Table, e sealed.Entry) bool {
	return table != nil && table.ArchiveAfter > 0 && e.Window.To < s.Now()-table.ArchiveAfter.Microseconds()
}

func (s *Service) upload(ctx context.Context, ref segment.Ref, bin segment.Bin) error {
	return s.archive.Upload(ctx, s, ref, bin, func(bytes int) error {
		s.pace(ctx, bytes)
		return ctx.Err()
	})
}

// bringBack writes a segment again, so it gets a new id, which no census can have condemned.
func (s *Service) bringBack(ctx context.Context, r led, e sealed.Entry) error {
	task := s.config.CPU.Background(ctx)
	defer task.Pause()
	return s.takeStep(ctx, task, r, sealed.Rewrite(e))
}

// claimRoom adds some bytes to what each of a range's members is about to get, unless that would leave one under a quarter of its room.
// Gossip may have yet to show any of it.
func claimRoom(nodes []gossip.Member, r *topology.Range, bytes int64, claimed map[topology.NodeID]int64) bool {
	for _, m := range nodes {
		_, isMember := r.ReplicaOn(m.ID)
		if more := claimed[m.ID] + bytes; isMember && (m.DiskFull || (m.DiskBytes+more)/3 > m.Room.Bytes-more) {
			return false
		}
	}
	for _, m := range r.Replicas {
		claimed[m.Node] += bytes
	}
	return true
}
