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

const burstBytes, fetchesAtOnce = 16 << 20, 4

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
	var fetching errgroup.Group
	fetching.SetLimit(fetchesAtOnce)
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
			if err := s.copyOnce(ctx, next, weight); err != nil && ctx.Err() == nil {
				s.config.Log.Warn("cannot copy a segment yet", "error", err)
			}
			return nil
		})
	}
}

// copyOnce fetches a file at a part in weight of the rate of repair, or waits for the call that is doing so.
func (s *Service) copyOnce(ctx context.Context, t Transfer, weight int) error {
	_, err, _ := s.copying.Do(t.File.ID.String(), func() (any, error) {
		return nil, s.fetchPaced(ctx, t, func(bytes int) {
			s.counts.CopiedBytes.Add(int64(bytes))
			s.pace(ctx, bytes*weight)
		})
	})
	return err
}
