package segments

import (
	"context"
	"errors"
	"time"

	"shoal/internal/storage/sealed"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// mergeRanges takes the steps that the led ranges' segments call for, until ctx ends.
func (s *Service) mergeRanges(ctx context.Context) {
	const steps = 10
	for wait.Tick(ctx, steps*s.config.Tuning.Step) {
		for busy := true; busy && ctx.Err() == nil; {
			busy = false
			for _, r := range s.ledRanges(ctx) {
				merged, err := s.merge(ctx, r)
				busy = busy || merged
				s.note(ctx, "merging", r.ID, err)
			}
		}
	}
}

// merge takes a step for each of a range's tables, and reports whether any succeeded.
func (s *Service) merge(ctx context.Context, r led) (merged bool, _ error) {
	task, retentions := s.config.CPU.Background(ctx), s.config.Meta.Catalog().Retentions
	defer task.Pause()
	steps, failures := r.data.NextMerges(s.unusedThrough(), func(table catalog.TableID) time.Duration { return retentions[table].Period })
	for _, next := range steps {
		err := s.takeStep(ctx, task, r, next)
		merged, failures = merged || err == nil, errors.Join(failures, err)
	}
	return merged, failures
}

func (s *Service) takeStep(ctx context.Context, task *cpu.Task, r led, next sealed.Merge) error {
	output := &output{Service: s, r: r, task: task}
	for _, e := range next.Inputs {
		output.bytes += e.Bytes
	}
	replace, err := r.data.WriteMerged(task, next, s.unusedThrough(), output)
	if task.Pause(); err != nil {
		return err
	}
	stamp, err := s.replicas.Stamp(ctx)
	if err != nil {
		return err
	}
	return s.propose(ctx, r.ID, stamp, replace)
}
