package segments

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"shoal/internal/storage/archive"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
)

// A node's copy of a file that has moved to a bucket may have been put back by an operator, because its object is lost.
// So such a copy goes only once the object has been read through, and has been uploaded again if need be.
// The bucket may also lose it later. So it is looked for again after each census, and by each voter just before that deletes its copy.

// checksAtOnce is how many objects are looked for at a time.
const checksAtOnce = 32

// onDiskToo returns the objects of which nodes have copies.
func (t *tally) onDiskToo() map[segment.Ref]bool {
	objects := map[segment.Ref]bool{}
	for _, ref := range t.archived {
		if sound, damaged := t.holdersOf(ref); len(sound)+len(damaged) > 0 {
			objects[ref] = true
		}
	}
	return objects
}

// noteMoves is given the census before, or nil.
func (f *Findings) noteMoves(last *Findings) {
	if last == nil {
		return
	}
	f.justMoved = map[segment.Ref]bool{}
	for ref := range f.twins {
		position, known := last.positions[ref.ID]
		f.justMoved[ref] = known && last.files[position].live && last.files[position].lastCopy != 0 && !last.twins[ref]
	}
}

// spareUnconfirmed takes back a census's orders to delete the copies whose objects may be lost.
func (cs *census) spareUnconfirmed(f *Findings) {
	spared, confirmed := map[segment.ID]bool{}, cs.confirmed.Load()
	for ref := range f.twins {
		if confirmed == nil || !(*confirmed)[ref] {
			spared[ref.ID], f.Settled = true, false
		}
	}
	for _, orders := range f.Orders {
		orders.Unnamed = slices.DeleteFunc(orders.Unnamed, func(id segment.ID) bool { return spared[id] })
	}
}

// confirmObjects follows the node's censuses until ctx ends. It may wait for a bucket, which they must not.
func (ar *archiver) confirmObjects(ctx context.Context) {
	var last *Findings
	for wait.Tick(ctx, ar.config.Tuning.Step) {
		if found := ar.census.findings.Load(); found == nil || len(found.twins) == 0 {
			ar.census.confirmed.Store(nil)
			last = nil
		} else if found != last {
			ar.census.confirmed.Store(new(ar.confirmAll(ctx, found)))
			last = found
		}
	}
}

func (ar *archiver) confirmAll(ctx context.Context, found *Findings) map[segment.Ref]bool {
	const atOnce = 8
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	confirmed, earlier, spoiled := map[segment.Ref]bool{}, ar.census.confirmed.Load(), ar.gatherSpoiled(ctx)
	for ref := range found.twins {
		asking.Go(func() error {
			isReadThrough := found.justMoved[ref] || earlier != nil && (*earlier)[ref]
			err := ar.confirm(ctx, ref, isReadThrough && !spoiled[ref])
			mu.Lock()
			defer mu.Unlock()
			confirmed[ref] = err == nil
			return err
		})
	}
	if err := asking.Wait(); err != nil && ctx.Err() == nil {
		ar.config.Log.Warn("history that has moved to the bucket stays on disk too", "error", err)
	}
	return confirmed
}

// confirm returns nil once the bucket has an object. It reads all of it, unless that has been done and its end is still there.
func (ar *archiver) confirm(ctx context.Context, ref segment.Ref, isReadThrough bool) error {
	if isReadThrough && checkEnd(ctx, ar.archive, ref) == nil {
		return nil
	}
	onDisk := ref
	onDisk.Bin = 0
	return ar.upload(ctx, onDisk, ref.Bin)
}

func checkEnd(ctx context.Context, bucket *archive.Archive, ref segment.Ref) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return bucket.CheckEnd(ctx, ref)
}

// spareLastCopies leaves out of some files those that the node's replicas read from a bucket, unless that has them now.
// The next census orders them again.
func (hd *holder) spareLastCopies(ctx context.Context, due []segment.ID) []segment.ID {
	if len(due) == 0 || len(hd.config.Meta.Catalog().Archives) == 0 {
		return due
	}
	objects := map[segment.ID]segment.Ref{}
	for _, r := range hd.ownReplicas() {
		for _, e := range LiveEntries(r.Data) {
			if e.Bin.IsArchive() {
				objects[e.ID] = e.Ref
			}
		}
	}
	// The census waits for this.
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(checksAtOnce)
	mayGo := make([]bool, len(due))
	for i, id := range due {
		ref, isArchived := objects[id]
		asking.Go(func() error {
			mayGo[i] = !isArchived || hd.archive.CheckEnd(ctx, ref) == nil
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	var going []segment.ID
	for i, id := range due {
		if mayGo[i] {
			going = append(going, id)
		}
	}
	return going
}
