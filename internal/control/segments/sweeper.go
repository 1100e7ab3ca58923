package segments

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// sweeper deletes the objects that nothing names. It belongs to one goroutine.
//
// Only a file that a range names is uploaded, and one that no range names is never named again. So an object may go if a census
// that began after it was listed has heard from all ranges, and not of its id. However late that deletion comes, it is right.
// A lost history counts as a range, since an operator can choose it.
type sweeper struct {
	signer
	unnamed map[segment.ID]unnamedObject
	// done has the earlier archives that need no further sweep.
	done map[segment.Bin]bool
}

type unnamedObject struct {
	// due is when it may go, and found the stamp of the census that decided so. They are zero while another copy may need it.
	due   time.Time
	found topology.Stamp
	// last is the time of its newest reading, once that has been read.
	last *int64
}

// listing is what an archive has. foreign says that another copy of the cluster uses it.
type listing struct {
	sizes   map[segment.ID]int64
	foreign bool
	// unsigned is why the sweep's sign could not be put.
	unsigned error
}

// sweepArchive is for the meta range's leader. It runs until ctx ends.
func (ar *archiver) sweepArchive(ctx context.Context) {
	var w *sweeper
	var last time.Time
	var objects time.Duration
	for known := new(catalog.Catalog); wait.Tick(ctx, ar.config.Tuning.Step); {
		c, due := ar.config.Meta.Catalog(), ar.config.Tuning.CensusEvery
		if len(c.Archives) == 0 || !ar.leadsMeta() {
			w = nil
			ar.swept.Store(nil)
			continue
		} else if w == nil {
			w = &sweeper{signer: signer{archiver: ar}, done: map[segment.Bin]bool{}}
		}
		if ar.awaitsSites.Load() {
			w.signMeanwhile(ctx, c.Archives)
		}
		if found := ar.swept.Load(); found == nil || found.failure != nil || ar.freeing.isFreeing() {
			due /= 10
		}
		// Each thousand objects take a request to list, which costs money.
		due = max(due, ar.config.Tuning.CensusEvery*objects/50_000)
		changed := len(c.Archives) != len(known.Archives) || c.ArchivesClaimed != known.ArchivesClaimed
		if (changed || time.Since(last) >= due) && ar.isOriginal(ctx, c) && w.takeSign(ctx) == nil {
			found := w.sweep(ctx, c.Archives)
			if before := ar.swept.Swap(&found); found.failure != nil && ctx.Err() == nil && (before == nil || before.failure == nil) {
				ar.config.Log.Warn("the bucket of old history cannot be used", "error", found.failure)
			}
			last, known, objects = time.Now(), c, time.Duration(found.objects)
		}
	}
}

// swept is what a sweep has found.
type swept struct {
	// missing has the files that should be there and are not.
	missing []segment.ID
	// unclaimed has, by archive, the size of those that stay only for the sake of another copy of the cluster.
	unclaimed map[int]int64
	objects   int
	failure   error
}

func (w *sweeper) sweep(ctx context.Context, archives []catalog.Archive) (found swept) {
	before := w.census.findings.Load()
	listings, err := w.list(ctx, archives, before)
	if err != nil || w.census.takeCensus(ctx, w.config.Node) != nil {
		return swept{failure: err}
	}
	after, c := w.census.findings.Load(), w.config.Meta.Catalog()
	// A recovery leaves the archive before any range forgets a file.
	if before == nil || after == nil || len(c.Archives) != len(archives) {
		return swept{}
	}
	// One that only the later census knows may have been put after the listing.
	absent := map[segment.Ref]bool{}
	for _, ref := range before.archived {
		if listing, listed := listings[ref.Bin]; listed && listing.sizes[ref.ID] != ref.Bytes {
			absent[ref] = true
		}
	}
	for _, ref := range after.archived {
		if absent[ref] {
			found.missing, absent[ref] = append(found.missing, ref.ID), false
		}
	}
	earlier, began, grace := w.unnamed, time.Now(), quietSweeps*w.config.Tuning.CensusEvery
	if !w.freeing.isFreeing() {
		// An object stays longer than a file, as a replica that is behind has no copy of its own.
		grace = max(grace, 2*w.config.Tuning.KeepUnnamed)
	}
	w.unnamed, found.unclaimed = map[segment.ID]unnamedObject{}, map[int]int64{}
	var unsigned error
	for bin, listing := range listings {
		a := archives[bin.Archive()]
		if a.Use == catalog.LeftArchive {
			continue
		}
		found.objects += len(listing.sizes)
		unsigned = cmp.Or(unsigned, listing.unsigned)
		for id, bytes := range listing.sizes {
			if !after.Whole || after.isNamed(id) {
				continue
			}
			o := earlier[id]
			if a.Use == catalog.SharedArchive && a.Kept != catalog.Forever && o.last == nil && time.Since(began) < callTimeout {
				o.last = w.lastTime(segment.Ref{ID: id, Bytes: bytes, Bin: bin})
			}
			switch {
			case listing.foreign || a.Use == catalog.SharedArchive && (o.last == nil || *o.last >= w.Now()-a.Kept.Microseconds()):
				found.unclaimed[bin.Archive()] += bytes
				o = unnamedObject{last: o.last}
			case o.due.IsZero():
				o.due, o.found = began.Add(grace), after.Ended
			case found.failure == nil && began.After(o.due) && !after.mayList(0, o.found) && !after.mayMissHistory:
				found.failure = w.archive.Delete(ctx, bin, id)
			}
			w.unnamed[id] = o
		}
	}
	found.failure = cmp.Or(found.failure, unsigned)
	return found
}

// lastTime returns that of an object's readings, or nil if it cannot be read.
func (w *sweeper) lastTime(ref segment.Ref) *int64 {
	part, err := segment.Files{Source: w.archive, Cache: new(segment.Cache)}.Describe(ref)
	if err != nil {
		return nil
	}
	return &part.Window.To
}

// list signs the archives that the cluster uses, by the last census, and lists them. Those that it has left may be gone, or read-only.
func (w *sweeper) list(ctx context.Context, archives []catalog.Archive, last *Findings) (map[segment.Bin]listing, error) {
	listings, used := map[segment.Bin]listing{}, map[segment.Bin]bool{segment.ArchiveBin(len(archives) - 1): true}
	last = cmp.Or(last, &Findings{tally: new(tally)})
	for _, ref := range last.archived {
		used[ref.Bin] = true
	}
	isSigned := true
	for i, a := range archives {
		bin := segment.ArchiveBin(i)
		if w.done[bin] {
			continue
		}
		listing, err := w.signAndList(ctx, bin, a.Use, used[bin] || !last.Whole)
		if err != nil && a.Use != catalog.LeftArchive {
			return nil, err
		} else if err == nil {
			listings[bin], isSigned = listing, isSigned && listing.unsigned == nil
			w.done[bin] = !used[bin] && last.Whole && (a.Use == catalog.LeftArchive || len(listing.sizes) == 0) && w.archive.SetSign(ctx, bin, w.sign, false) == nil
		}
	}
	w.alone = isSigned
	return listings, nil
}

func (w *sweeper) signAndList(ctx context.Context, bin segment.Bin, use catalog.ArchiveUse, used bool) (listing, error) {
	if use == catalog.LeftArchive {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callTimeout)
		defer cancel()
	}
	needsSign := used || use == catalog.OwnArchive
	// A bucket that is full takes no sign, and only a sweep can empty it.
	unsigned := w.archive.SetSign(ctx, bin, w.sign, needsSign)
	if unsigned != nil && use != catalog.OwnArchive {
		return listing{}, unsigned
	}
	listed, err := w.archive.List(ctx, bin)
	if err != nil {
		return listing{}, cmp.Or(unsigned, err)
	}
	switch _, hasSign := listed.Signs[w.sign]; {
	case needsSign && !hasSign && unsigned == nil:
		return listing{}, errors.New("its list lacks an object that has just been written, and so may lack others")
	case needsSign && !hasSign:
		if !w.hasOnlyEarlierSigns(listed.Signs) {
			return listing{}, unsigned
		}
		return listing{sizes: listed.Sizes, unsigned: unsigned}, nil
	}
	foreign, err := w.clearSigns(ctx, bin, listed.Signs)
	return listing{listed.Sizes, foreign, unsigned}, err
}
