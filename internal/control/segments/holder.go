package segments

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/network/transport"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/system/wait"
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
	const hedge, patience = 500 * time.Millisecond, 15 * time.Second
	folder := s.config.Folder
	if held, found := folder.Find(t.File.ID); found && !held.Damaged && held.File == t.File {
		return struct{}{}, nil
	}
	task := s.config.CPU.Transfer(ctx)
	defer task.Pause()
	sources := segment.Sources{holders{ctx, s.config.Transport, s.upFirst(t.Sources, uint64(t.File.ID[1])), hedge, patience}, folder}
	return struct{}{}, folder.Fetch(t.File, sources, func(int) error {
		defer task.Pause()
		return task.Enter()
	})
}

type ordersRequest struct {
	Stamp  topology.Stamp
	Orders Orders
}

// obey deletes at once, and leaves the fetching to repair.
func (s *Service) obey(_ context.Context, request ordersRequest) (_ struct{}, err error) {
	since, now := map[segment.ID]time.Time{}, time.Now()
	s.mu.Lock()
	earlier := s.unnamedSince
	s.mu.Unlock()
	due := request.Orders.Surplus
	own, _ := find(*s.members.Load(), s.config.Node)
	for _, id := range request.Orders.Unnamed {
		// A recovery may go back to a replica that still names it.
		if since[id] = cmp.Or(earlier[id], now); own.Full || now.Sub(since[id]) >= s.config.Tuning.KeepUnnamed {
			due = append(due, id)
		}
	}
	s.mu.Lock()
	s.unnamedSince, s.toFetch = since, request.Orders.Fetch
	s.mu.Unlock()
	select {
	case s.repairs <- struct{}{}:
	default:
	}
	for i := 0; i < len(due) && err == nil; i++ {
		err = s.fence.obey(request.Stamp, func() error { return s.config.Folder.Remove(due[i]) })
	}
	return struct{}{}, err
}

// repair fetches what the last census found lacking, until ctx ends.
func (s *Service) repair(ctx context.Context) {
	const atOnce = 4
	var fetching errgroup.Group
	fetching.SetLimit(atOnce)
	defer func() { _ = fetching.Wait() }() // None fails.
	var started sync.Map
	for ctx.Err() == nil {
		s.mu.Lock()
		next := s.toFetch[:min(len(s.toFetch), 1)]
		s.toFetch = s.toFetch[len(next):]
		s.mu.Unlock()
		if len(next) == 0 {
			select {
			case <-s.repairs:
			case <-ctx.Done():
			}
			continue
		}
		if _, running := started.LoadOrStore(next[0].File.ID, true); !running {
			fetching.Go(func() error {
				defer started.Delete(next[0].File.ID)
				if _, err := s.fetch(ctx, next[0]); err != nil && ctx.Err() == nil {
					s.config.Log.Warn("cannot copy a segment yet", "error", err)
				}
				return nil
			})
		}
	}
}

// copies lists the node's own.
func (s *Service) copies() (all []Copy) {
	s.mu.Lock()
	known := s.spans
	s.mu.Unlock()
	files, spans := segment.Files{Source: s.config.Folder, Cache: new(segment.Cache)}, map[segment.ID]keys.Span{}
	for _, held := range s.config.Folder.List() {
		span, found := known[held.ID]
		if !found {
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

// scrub reads every copy again and again, until ctx ends.
func (s *Service) scrub(ctx context.Context) {
	const bytesPerSecond, rest = 16 << 20, time.Hour
	for wait.Tick(ctx, rest) {
		for _, held := range s.config.Folder.List() {
			err := s.config.Folder.Scrub(held.Ref, func(bytes int) error {
				wait.Tick(ctx, time.Duration(bytes)*time.Second/bytesPerSecond)
				return ctx.Err()
			})
			if errors.Is(err, segment.ErrDamaged) {
				s.config.Log.Warn("a copy of a segment is damaged, and will be fetched again", "error", err)
			}
		}
	}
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

// Relieved reports whether a draining node has handed over all its files, or is down and so can hand over none.
func (s *Service) Relieved(ctx context.Context, node topology.NodeID) bool {
	if m, _ := find(*s.members.Load(), node); !m.Up {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	count, err := transport.CallValue[int](ctx, s.config.Transport, node, kindNeeded, struct{}{})
	return err == nil && count == 0
}

// Bytes returns the size of the node's copies.
func (s *Service) Bytes() int64 { return s.config.Folder.Bytes() }
