package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/replication/replica"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// Each replica fetches the files that its range names. That waits for no census, and so for no other range.

// setback is why the node has not got a file, and when it tries again.
type setback struct {
	err   error
	tries int
	retry time.Time
}

var (
	errNoCopy     = errors.New("no node has a sound copy")
	errNoAnswer   = errors.New("no node that answers has a sound copy; start any that is down, or give it up with shoal recover")
	errNoDiskRoom = errors.New("the disk has no room")
)

// namer returns the range of one of some replicas that needs a file on disk, or nil.
func namer(replicas []*replica.Local, id segment.ID) *topology.Range {
	for _, local := range replicas {
		for i, entries := 0, entriesOf(local.Data); i < len(entries); i++ {
			if entries[i].ID == id && entries[i].NeedsDisk() {
				return local.Range
			}
		}
	}
	return nil
}

func (rp *repairer) lackedBy(local *replica.Local) []segment.File {
	return slices.DeleteFunc(filesOnDisk(entriesOf(local.Data)), func(f segment.File) bool { return rp.hasSound(f.Ref) })
}

// checkOwnHistory fails while one of the node's voters lacks a file. One that every node has said that it lacks will never come, and is not awaited.
func (rp *repairer) checkOwnHistory() error {
	for _, local := range rp.ownReplicas() {
		if !slices.Contains(votersOf(local.Range), rp.config.Node) {
			continue
		}
		var cause error
		lacking := slices.DeleteFunc(rp.lackedBy(local), func(f segment.File) bool { return errors.Is(rp.setbackOf(f.ID).err, errNoCopy) })
		for _, file := range lacking {
			cause = cmp.Or(cause, rp.setbackOf(file.ID).err)
		}
		if len(lacking) > 0 {
			return fmt.Errorf("this node lacks %d segments of the history of range %d (%v): %w", len(lacking), local.Range.ID, local.Range.Span, cmp.Or(cause, errors.New("they are being copied")))
		}
	}
	return nil
}

func (rp *repairer) setbackOf(id segment.ID) setback {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.setbacks[id]
}

// catchUp fetches what the node's replicas lack, until ctx ends.
func (rp *repairer) catchUp(ctx context.Context) {
	for ctx.Err() == nil {
		if r, files := rp.nextLacking(); len(files) > 0 {
			rp.fetchLacking(ctx, r, files)
			continue
		}
		select {
		case <-ctx.Done():
		case <-rp.behind:
		case <-time.After(wait.UntilTick(rp.config.Tuning.Step)):
		}
	}
}

// nextLacking returns the newest few of the files that are due, of the range whose other voters are fewest.
func (rp *repairer) nextLacking() (r *topology.Range, files []segment.File) {
	const mostFiles, mostBytes = 256, 1 << 30
	lacking, fewest := map[segment.ID]bool{}, 0
	for _, local := range rp.ownReplicas() {
		due := slices.DeleteFunc(rp.lackedBy(local), func(f segment.File) bool {
			lacking[f.ID] = true
			return time.Now().Before(rp.setbackOf(f.ID).retry)
		})
		if len(due) == 0 {
			continue
		}
		others := slices.DeleteFunc(votersOf(local.Range), func(node topology.NodeID) bool { return node == rp.config.Node || !rp.isUp(node) })
		if r == nil || len(others) < fewest {
			r, files, fewest = local.Range, due, len(others)
		}
	}
	rp.mu.Lock()
	maps.DeleteFunc(rp.setbacks, func(id segment.ID, _ setback) bool { return !lacking[id] })
	rp.mu.Unlock()
	slices.SortFunc(files, func(a, b segment.File) int { return cmp.Compare(b.Deadline, a.Deadline) })
	count := 0
	for bytes := int64(0); count < min(len(files), mostFiles) && bytes < mostBytes; count++ {
		bytes += files[count].Bytes
	}
	return r, files[:count]
}

// fetchLacking leaves each of a range's files either here, or with a setback.
func (rp *repairer) fetchLacking(ctx context.Context, r *topology.Range, files []segment.File) {
	found, absence, room := rp.locate(ctx, rp.membersOf(r), files), errNoCopy, rp.config.Room()
	if slices.ContainsFunc(rp.knownMembers(), func(m Member) bool { return !found.answered[m.ID] }) {
		absence = errNoAnswer
	}
	var fetching errgroup.Group
	fetching.SetLimit(fetchesAtOnce)
	for _, file := range files {
		switch sources := found.holders[file.ID]; {
		case len(sources) == 0:
			rp.noteSetback(ctx, file, absence)
		case room < file.Bytes:
			rp.noteSetback(ctx, file, errNoDiskRoom)
		default:
			room -= file.Bytes
			fetching.Go(func() error {
				if err := rp.copyOnce(ctx, Transfer{file, sources}, 1); err != nil {
					rp.noteSetback(ctx, file, err)
				}
				return nil
			})
		}
	}
	_ = fetching.Wait() // None fails.
}

// noteSetback doubles the pause before the next try.
func (rp *repairer) noteSetback(ctx context.Context, file segment.File, err error) {
	const mostDoublings = 4
	rp.mu.Lock()
	defer rp.mu.Unlock()
	// A node that has said that it lacks the file does not get it by falling silent.
	if errors.Is(err, errNoAnswer) && errors.Is(rp.setbacks[file.ID].err, errNoCopy) {
		err = errNoCopy
	}
	tries := rp.setbacks[file.ID].tries
	rp.setbacks[file.ID] = setback{err, tries + 1, time.Now().Add(rp.config.Tuning.Step / 2 << min(tries, mostDoublings))}
	if tries == mostDoublings && ctx.Err() == nil {
		rp.config.Log.Warn("cannot copy a segment yet", "segment", file.ID, "error", err)
	}
}

// CopiedBytes counts what the node has fetched of files that were named already.
func (rp *repairer) CopiedBytes() int64 { return rp.copiedBytes.Load() }

// SpareBytes is the size of the copies that none of the node's replicas needed a moment ago. A new replica can use them, or their room.
func (rp *repairer) SpareBytes() int64 { return rp.spareBytes.Load() }

func (rp *repairer) measureSpare() {
	own, bytes := map[segment.ID]bool{}, int64(0)
	for _, local := range rp.ownReplicas() {
		for _, file := range filesOnDisk(entriesOf(local.Data)) {
			own[file.ID] = true
		}
	}
	for _, held := range rp.config.Folder.List() {
		if !own[held.ID] {
			bytes += held.Bytes
		}
	}
	rp.spareBytes.Store(bytes)
}

// serveHolds returns those of some files that the node has sound.
func (rp *repairer) serveHolds(_ context.Context, files []segment.File) (held []segment.ID, _ error) {
	for _, file := range files {
		if rp.hasSound(file.Ref) {
			held = append(held, file.ID)
		}
	}
	if len(held) < len(files) {
		signal(rp.behind)
	}
	return held, rp.checkDisk()
}
