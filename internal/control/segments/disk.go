package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/system/durable"
	"shoal/internal/system/wait"
)

// A node lists its copies from memory, and may write nothing for long. So it looks at its disk of its own accord.

// watchDisk stops the node once the disk of its copies fails. It runs until ctx ends.
func (s *Service) watchDisk(ctx context.Context) {
	const steps = 5
	for wait.Tick(ctx, steps*s.config.Tuning.Step) {
		s.measureSpare()
		s.likely.Clear()
		// A disk that refuses one call has lost nothing.
		if s.Bytes() > 0 && s.config.Folder.Check() != nil {
			if err := s.config.Folder.Check(); durable.IsFailing(err) {
				s.config.Fail(fmt.Errorf("the disk of this node's history fails: %w", err))
			}
		}
	}
}

// checkDisk fails if the node has stopped for a failing disk. Its copies then count for nothing.
func (en *env) checkDisk() error {
	if err := en.config.Failure(); durable.IsFailing(err) {
		return err
	}
	return nil
}

// scrub reads every copy again and again, until ctx ends. The order is random, so restarts keep no copy from its turn.
func (hd *holder) scrub(ctx context.Context) {
	const bytesPerSecond, rest = 16 << 20, time.Hour
	for pause := cmp.Or(hd.config.Tuning.ScrubAfter, rest); wait.Sleep(ctx, pause); pause = rest {
		copies := hd.config.Folder.List()
		rand.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
		for _, held := range copies {
			err := hd.config.Folder.Scrub(held.Ref, func(bytes int) error {
				wait.Tick(ctx, time.Duration(bytes)*time.Second/bytesPerSecond)
				return ctx.Err()
			})
			if errors.Is(err, segment.ErrDamaged) {
				hd.config.Log.Warn("a copy of a segment is damaged, and will be fetched again", "error", err)
			}
		}
	}
}
