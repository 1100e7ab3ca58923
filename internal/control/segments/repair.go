package segments

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"shoal/internal/system/wait"
)

// A file that has all its copies moves at a part in moveShare of the rate of repair.
const moveShare = 4

const burstBytes = 16 << 20

// pace waits until some more bytes are within the rate of repair.
func (s *Service) pace(ctx context.Context, bytes int) {
	s.limit.SetLimit(rate.Limit(s.config.Meta.Catalog().Settings.RepairBytes()))
	wait.Sleep(ctx, s.limit.ReserveN(time.Now(), min(bytes, burstBytes)).Delay())
}

// nextTransfer takes the most pressing of the last census's orders.
func (s *Service) nextTransfer() (_ Transfer, weight int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue, weight := &s.toFetch, 1
	if len(*queue) == 0 {
		queue, weight = &s.toMove, moveShare
	}
	if len(*queue) == 0 {
		return Transfer{}, 0
	}
	next := (*queue)[0]
	*queue = (*queue)[1:]
	return next, weight
}

// repair fetches what the last census found lacking, until ctx ends.
func (s *Service) repair(ctx context.Context) {
	const atOnce = 4
	var fetching errgroup.Group
	fetching.SetLimit(atOnce)
	defer func() { _ = fetching.Wait() }() // None fails.
	var started sync.Map
	for ctx.Err() == nil {
		next, weight := s.nextTransfer()
		if weight == 0 {
			select {
			case <-s.repairs:
			case <-ctx.Done():
			}
			continue
		}
		if _, running := started.LoadOrStore(next.File.ID, true); running {
			continue
		}
		fetching.Go(func() error {
			defer started.Delete(next.File.ID)
			err := s.fetchPaced(ctx, next, func(bytes int) {
				s.counts.CopiedBytes.Add(int64(bytes))
				s.pace(ctx, bytes*weight)
			})
			if err != nil && ctx.Err() == nil {
				s.config.Log.Warn("cannot copy a segment yet", "error", err)
			}
			return nil
		})
	}
}
