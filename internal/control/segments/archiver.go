package segments

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/control/gossip"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// archiver moves old segments to the bucket and back, and deletes the objects that nothing names.
type archiver struct {
	*env
	archive  *archive.Archive
	files    segment.Source
	placer   *placer
	merger   *merger
	repairer *repairer
	census   *census
	freeing  *freeing
	// uploadFailure and swept are those of the last round of each.
	uploadFailure atomic.Pointer[error]
	swept         atomic.Pointer[swept]
	// awaitsSites says that only a silent node can tell whether the cluster is a copy.
	awaitsSites atomic.Bool
}

// archiveAddress returns where a bin's objects are.
func (en *env) archiveAddress(ctx context.Context, bin segment.Bin) (string, error) {
	if bin.Archive() >= len(en.config.Meta.Catalog().Archives) && en.replicas.Stamp != nil {
		_, _ = en.replicas.Stamp(ctx) // It brings the catalog up to date, and the check below tells if it has not.
	}
	if all := en.config.Meta.Catalog().Archives; bin.Archive() < len(all) {
		return all[bin.Archive()].String(), nil
	}
	return "", fmt.Errorf("this node has not heard of archive %d", bin.Archive())
}

// archiveRanges moves the led ranges' segments to the bucket and back, as their tables say, until ctx ends.
func (ar *archiver) archiveRanges(ctx context.Context) {
	const steps = 10
	for wait.Tick(ctx, steps*ar.config.Tuning.Step) {
		if len(ar.config.Meta.Catalog().Archives) == 0 {
			continue
		}
		ar.archive.RecheckDamage()
		var failure error
		returned := map[topology.NodeID]int64{}
		for _, r := range ar.ledRanges(ctx) {
			if err := ar.archiveRange(ctx, r, returned); err != nil && ctx.Err() == nil {
				if failure = err; ar.uploadFailure.Swap(&err) == nil {
					ar.config.Log.Warn("old history cannot move to the bucket yet, and stays on disk", "error", err)
				}
			}
		}
		if failure == nil {
			ar.uploadFailure.Store(nil)
		}
	}
}

// archiveRange gives a range a turn, and returns the failure of an upload. returned has the bytes that the round has brought back to each node.
func (ar *archiver) archiveRange(ctx context.Context, r led, returned map[topology.NodeID]int64) error {
	const mostFailures, atOnce = 3, 8
	stamp, err := ar.replicas.Stamp(ctx)
	entries := LiveEntries(r.data)
	var uploading errgroup.Group
	var failures atomic.Int32
	uploading.SetLimit(atOnce)
	// Files that cannot be read must not keep the same others waiting.
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for began := time.Now(); len(entries) > 0 && err == nil && failures.Load() < mostFailures && time.Since(began) < ar.config.Tuning.CensusEvery; entries = entries[1:] {
		e, c := entries[0], ar.config.Meta.Catalog()
		table, bin := c.TableByID(keyspace.LayerOwner(e.Table)), segment.ArchiveBin(len(c.Archives)-1)
		_, recorded := c.ArchiveKeeps[keyspace.LayerOwner(e.Table)]
		switch {
		case table == nil:
		case table.ArchiveAfter == 0:
			if e.Bin.IsArchive() && claimRoom(ar.config.Members(), r.Range, e.Bytes, returned) {
				err = ar.bringBack(ctx, r, e)
			}
		case c.Settings.Archive == "" || e.Bin >= bin || e.Bin.IsArchive() && c.Archives[e.Bin.Archive()].Use != catalog.LeftArchive:
		// A new file may yet be merged.
		case !e.Bin.IsArchive() && (!ar.isOld(table, e) || stamp <= e.Deadline):
		case !recorded || !ar.isOriginal(ctx, c):
			err = errNoEffect
		default:
			uploading.Go(func() error {
				if err := ar.upload(ctx, e.Ref, bin); err != nil {
					failures.Add(1)
					return err
				}
				if err := ar.placer.proposeNow(ctx, r, command.NewArchive(r.Span, e, bin)); err != nil {
					failures.Add(mostFailures)
					ar.note(ctx, "archiving", r.ID, err)
				}
				return nil
			})
		}
	}
	ar.note(ctx, "archiving", r.ID, err)
	return uploading.Wait()
}

func (en *env) isOld(table *catalog.Table, e sealed.Entry) bool {
	return table != nil && table.ArchiveAfter > 0 && e.Window.To < en.Now()-table.ArchiveAfter.Microseconds()
}

func (ar *archiver) upload(ctx context.Context, ref segment.Ref, bin segment.Bin) error {
	return ar.archive.Upload(ctx, ar.files, ref, bin, func(bytes int) error {
		ar.repairer.pace(ctx, bytes)
		return ctx.Err()
	})
}

// bringBack writes a segment again, so it gets a new id, which no census can have condemned.
func (ar *archiver) bringBack(ctx context.Context, r led, e sealed.Entry) error {
	task := ar.config.CPU.Background(ctx)
	defer task.Pause()
	return ar.merger.takeStep(ctx, task, r, sealed.Rewrite(e))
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
