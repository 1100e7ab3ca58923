package segments

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/storage/archive"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// holder is a node's side of a census. It reports the node's copies, and deletes those that the newest census has no use for.
type holder struct {
	*env
	archive  *archive.Archive
	repairer *repairer
	freeing  *freeing
	fence    fence
	verifier *verifier
	// reportedBytes is what the node held at its last report.
	reportedBytes atomic.Int64

	// mu guards which maps these are. A stored map never changes.
	mu sync.Mutex
	// unnamedSince has the copies that the last census had no use for, and since when censuses have said so.
	unnamedSince map[segment.ID]time.Time
	// spans has the devices of the copies whose indexes have been read.
	spans map[segment.ID]keys.Span
}

// fence keeps a node from deleting by one census what another has since counted on.
type fence struct {
	mu     sync.Mutex
	newest topology.Stamp
}

// report must come before the node lists its copies. It is false if the census is not the newest.
func (f *fence) report(stamp topology.Stamp) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isNewest := stamp > f.newest
	f.newest = max(f.newest, stamp)
	return isNewest
}

func (f *fence) isNew(stamp topology.Stamp) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return stamp > f.newest
}

var errOutdated = errors.New("a newer census has begun")

// obey runs a deletion if the census is the newest that the node has reported to since its start.
func (f *fence) obey(stamp topology.Stamp, remove func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if stamp != f.newest {
		return errOutdated
	}
	return remove()
}

type ordersRequest struct {
	Stamp  topology.Stamp
	Orders Orders
}

// obey deletes at once, and leaves the fetching to repair.
func (hd *holder) obey(ctx context.Context, request ordersRequest) (_ struct{}, err error) {
	since, now := map[segment.ID]time.Time{}, time.Now()
	hd.mu.Lock()
	earlier := hd.unnamedSince
	hd.mu.Unlock()
	var unnamed []segment.ID
	own, _ := find(hd.knownMembers(), hd.config.Node)
	atOnce := own.Full || hd.config.Room() <= 0 || hd.stopped.Load() || hd.freeing.isFreeing() || hd.keepsTooMuch(request.Orders.Unnamed)
	for _, id := range request.Orders.Unnamed {
		// A recovery may go back to a replica that still names it.
		if since[id] = cmp.Or(earlier[id], now); atOnce || now.Sub(since[id]) >= hd.config.Tuning.KeepUnnamed {
			unnamed = append(unnamed, id)
		}
	}
	spared := map[segment.ID]bool{}
	for _, file := range filesOnDisk(hd.entriesOfOtherHistories(ctx)) {
		spared[file.ID] = true
		// No drain waits for it.
		if slices.Contains(request.Orders.Surplus, file.ID) {
			since[file.ID] = now
		}
	}
	hd.mu.Lock()
	hd.unnamedSince = since
	hd.mu.Unlock()
	hd.repairer.takeOrders(request.Orders.Fetch, request.Orders.Move)
	due := slices.Concat(request.Orders.Surplus, hd.spareLastCopies(ctx, unnamed))
	for i := 0; i < len(due) && err == nil; i++ {
		err = hd.fence.obey(request.Stamp, func() error {
			// The node may have got a replica since the census, whose leader then counts on the copy.
			if spared[due[i]] || i < len(request.Orders.Surplus) && namer(hd.ownReplicas(), due[i]) != nil {
				return nil
			}
			return hd.config.Folder.Remove(due[i])
		})
	}
	return struct{}{}, err
}

// entriesOfOtherHistories returns those of the node's replicas that have diverged, or have met no leader and so may have.
// No leader names them, and a recovery may choose them.
func (en *env) entriesOfOtherHistories(ctx context.Context) (entries []sealed.Entry) {
	if en.replicas.Host == nil {
		return nil
	}
	status, _ := en.replicas.Host.Status(context.WithoutCancel(ctx)) // A host that has stopped lists none.
	for _, r := range status.Ranges {
		if slices.Contains(r.Diverged, en.config.Node) || r.Leader == 0 && !en.stopped.Load() {
			// A crash can lose the record that a seal was committed. The log is read first, so that none is missed as it is applied.
			unapplied, _ := en.replicas.Host.Unapplied(context.WithoutCancel(ctx), r.Range.ID)
			entries = slices.Concat(entries, AddedBy(unapplied.Writes), LiveEntries(r.Data))
		}
	}
	return entries
}

// isMuch reports whether some bytes are a good part of all.
func isMuch(part, all int64) bool { return part > max(all/8, 16<<20) }

// keepsTooMuch is true after an import, whose readings are written several times within minutes. Only a node that is down is far behind.
func (hd *holder) keepsTooMuch(unnamed []segment.ID) bool {
	var bytes int64
	for _, id := range unnamed {
		held, _ := hd.config.Folder.Find(id)
		bytes += held.Bytes
	}
	return isMuch(bytes, hd.Bytes()) && !slices.ContainsFunc(hd.knownMembers(), func(m Member) bool { return !m.Up })
}

// copies lists the node's own. After a start it must read each one's index for its span. Those that it does not get to within some time may cover anything.
func (hd *holder) copies(within time.Duration) (all []Copy) {
	began := time.Now()
	hd.mu.Lock()
	known := hd.spans
	hd.mu.Unlock()
	files, spans := segment.Files{Source: hd.config.Folder, Cache: new(segment.Cache)}, map[segment.ID]keys.Span{}
	for _, held := range hd.config.Folder.List() {
		span, found := known[held.ID]
		if !found && time.Since(began) > within {
			continue
		} else if !found {
			span = keyspace.Everything
			if part, err := files.Describe(held.Ref); err == nil {
				span = part.Span
			}
		}
		spans[held.ID] = span
	}
	hd.mu.Lock()
	hd.spans = spans
	hd.mu.Unlock()
	// Reading them may have found damage.
	for _, held := range hd.config.Folder.List() {
		all = append(all, Copy{held, cmp.Or(spans[held.ID], keyspace.Everything)})
	}
	return all
}

// countNeeded counts the node's copies that no census has found to be of no use.
func (hd *holder) countNeeded(context.Context, struct{}) (count int, _ error) {
	hd.mu.Lock()
	defer hd.mu.Unlock()
	for _, held := range hd.config.Folder.List() {
		if _, unnamed := hd.unnamedSince[held.ID]; !unnamed {
			count++
		}
	}
	return count, nil
}

// report answers a census.
func (hd *holder) report(ctx context.Context, stamp topology.Stamp) ([]byte, error) {
	if err := hd.checkDisk(); err != nil {
		return nil, err
	}
	if !hd.fence.report(stamp) {
		return nil, errOutdated
	}
	report, ranges := Report{Node: hd.config.Node, Room: hd.config.Room()}, hd.ledRanges(ctx)
	hd.reportedBytes.Store(hd.Bytes())
	var fencing sync.WaitGroup
	var mu sync.Mutex
	for _, r := range ranges {
		fencing.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
			defer cancel()
			// The command was applied to this data, unless another has taken its place.
			if hd.propose(ctx, r.ID, stamp, &command.Sealing{Kind: command.Replace, Span: r.Span, Stamp: hd.unusedThrough()}) != nil {
				return
			}
			state := r.data.Sealed()
			if local := hd.replicas.Host.LookupID(r.ID); local == nil || local.Data != r.data || r.data.Retired() {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			report.Spans = append(report.Spans, r.Span)
			for _, e := range state.Copy().Entries {
				if e.Retired == 0 {
					report.Named = append(report.Named, e.File)
				} else {
					report.Retired = append(report.Retired, e.File)
				}
			}
		})
	}
	fencing.Wait()
	// The node sees to their files on disk itself.
	for _, e := range hd.entriesOfOtherHistories(ctx) {
		if e.Bin.IsArchive() {
			report.Retired = append(report.Retired, e.File)
		}
	}
	// Copies come last, as a file has them by the time that it is named.
	report.Copies = hd.copies(callTimeout / 20)
	return report.encode(), nil
}

// callCensuses asks for one when the node's files have grown much since the last, as merges then soon leave many unnamed.
func (hd *holder) callCensuses(ctx context.Context) {
	hd.reportedBytes.Store(hd.Bytes())
	for wait.Tick(ctx, max(hd.config.Tuning.Step, hd.config.Tuning.CensusEvery/20)) {
		if bytes := hd.Bytes(); isMuch(bytes-hd.reportedBytes.Load(), bytes) {
			_, _ = hd.askCensus(ctx, true) // The next tick asks again.
		}
	}
}

func (hd *holder) serveCopies(context.Context, struct{}) ([][]byte, error) {
	report := Report{Node: hd.config.Node}
	for _, held := range hd.config.Folder.List() {
		report.Copies = append(report.Copies, Copy{Copy: held})
	}
	return [][]byte{report.encode()}, hd.checkDisk()
}
