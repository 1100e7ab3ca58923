package segments

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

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

// fetch makes sure that the node has a sound copy of a file, synced.
func (s *Service) fetch(ctx context.Context, t Transfer) (struct{}, error) {
	return struct{}{}, s.fetchPaced(ctx, t, func(int) {})
}

// fetchPaced calls pace after each piece.
func (s *Service) fetchPaced(ctx context.Context, t Transfer, pace func(bytes int)) error {
	const hedge, patience = 500 * time.Millisecond, 15 * time.Second
	folder := s.config.Folder
	if held, found := folder.Find(t.File.ID); found && !held.Damaged && held.File == t.File {
		return nil
	}
	task := s.config.CPU.Transfer(ctx)
	defer task.Pause()
	sources := segment.Sources{holders{ctx, s.config.Transport, s.sourcesOf(t), hedge, patience, nil}, folder}
	return folder.Fetch(t.File, sources, func(bytes int) error {
		pace(bytes)
		defer task.Pause()
		return task.Enter()
	})
}

// sourcesOf orders them differently for each file, so that a repair spreads over all.
func (s *Service) sourcesOf(t Transfer) []topology.NodeID {
	return s.upFirst(t.Sources, uint64(t.File.ID[1]))
}

type ordersRequest struct {
	Stamp  topology.Stamp
	Orders Orders
}

// obey deletes at once, and leaves the fetching to repair.
func (s *Service) obey(ctx context.Context, request ordersRequest) (_ struct{}, err error) {
	since, now := map[segment.ID]time.Time{}, time.Now()
	s.mu.Lock()
	earlier := s.unnamedSince
	s.mu.Unlock()
	due := request.Orders.Surplus
	own, _ := find(s.knownMembers(), s.config.Node)
	atOnce := own.Full || s.config.Room() <= 0 || s.stopped.Load() || s.isFreeing() || s.keepsTooMuch(request.Orders.Unnamed)
	for _, id := range request.Orders.Unnamed {
		// A recovery may go back to a replica that still names it.
		if since[id] = cmp.Or(earlier[id], now); atOnce || now.Sub(since[id]) >= s.config.Tuning.KeepUnnamed {
			due = append(due, id)
		}
	}
	spared := map[segment.ID]bool{}
	for _, file := range filesOnDisk(s.entriesOfOtherHistories(ctx)) {
		spared[file.ID] = true
		// No drain waits for it.
		if slices.Contains(request.Orders.Surplus, file.ID) {
			since[file.ID] = now
		}
	}
	s.mu.Lock()
	s.unnamedSince, s.toFetch, s.toMove = since, request.Orders.Fetch, request.Orders.Move
	s.mu.Unlock()
	signal(s.repairs)
	for i := 0; i < len(due) && err == nil; i++ {
		err = s.fence.obey(request.Stamp, func() error {
			// The node may have got a replica since the census, whose leader then counts on the copy.
			if spared[due[i]] || i < len(request.Orders.Surplus) && namer(s.ownReplicas(), due[i]) != nil {
				return nil
			}
			return s.config.Folder.Remove(due[i])
		})
	}
	return struct{}{}, err
}

// entriesOfOtherHistories returns those of the node's replicas that have diverged, or have met no leader and so may have.
// No leader names them, and a recovery may choose them.
func (s *Service) entriesOfOtherHistories(ctx context.Context) (entries []sealed.Entry) {
	if s.replicas.Host == nil {
		return nil
	}
	status, _ := s.replicas.Host.Status(context.WithoutCancel(ctx)) // A host that has stopped lists none.
	for _, r := range status.Ranges {
		if slices.Contains(r.Diverged, s.config.Node) || r.Leader == 0 && !s.stopped.Load() {
			entries = append(entries, LiveEntries(r.Data)...)
		}
	}
	return entries
}

// isMuch reports whether some bytes are a good part of all.
func isMuch(part, all int64) bool { return part > max(all/8, 16<<20) }

// keepsTooMuch is true after an import, whose readings are written several times within minutes. Only a node that is down is far behind.
func (s *Service) keepsTooMuch(unnamed []segment.ID) bool {
	var bytes int64
	for _, id := range unnamed {
		held, _ := s.config.Folder.Find(id)
		bytes += held.Bytes
	}
	return isMuch(bytes, s.Bytes()) && !slices.ContainsFunc(s.knownMembers(), func(m Member) bool { return !m.Up })
}

// isFreeing reports whether a table has lately been dropped or has given up readings. Whoever did that expects the room.
func (s *Service) isFreeing() bool {
	now := s.config.Meta.Catalog()
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.catalog; before != nil && before != now {
		for _, table := range before.Tables {
			if table.Kind == catalog.SeriesTable && (now.TableByID(table.ID) == nil || now.Retention(table.ID).Freed > before.Retention(table.ID).Freed) {
				s.freedAt = time.Now()
			}
			if table.ArchiveAfter > 0 && now.TableByID(table.ID) == nil {
				s.archive.ForgetCache()
			}
		}
	}
	s.catalog = now
	return time.Since(s.freedAt) < s.config.Tuning.CensusEvery+2*s.config.Tuning.Lifetime
}

// copies lists the node's own. After a start it must read each one's index for its span. Those that it does not get to within some time may cover anything.
func (s *Service) copies(within time.Duration) (all []Copy) {
	began := time.Now()
	s.mu.Lock()
	known := s.spans
	s.mu.Unlock()
	files, spans := segment.Files{Source: s.config.Folder, Cache: new(segment.Cache)}, map[segment.ID]keys.Span{}
	for _, held := range s.config.Folder.List() {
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
	s.mu.Lock()
	s.spans = spans
	s.mu.Unlock()
	// Reading them may have found damage.
	for _, held := range s.config.Folder.List() {
		all = append(all, Copy{held, cmp.Or(spans[held.ID], keyspace.Everything)})
	}
	return all
}

// countNeeded counts the node's copies that no census has found to be of no use.
func (s *Service) countNeeded(context.Context, struct{}) (count int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, held := range s.config.Folder.List() {
		if _, unnamed := s.unnamedSince[held.ID]; !unnamed {
			count++
		}
	}
	return count, nil
}

// Bytes returns the size of the node's copies.
func (s *Service) Bytes() int64 { return s.config.Folder.Bytes() }
