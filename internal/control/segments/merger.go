package segments

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// merger writes the led ranges' segments again: to join them, to drop deleted readings, to leave a shared file, or to give them summaries.
type merger struct {
	*env
	placer *placer
	// abandoned has the files that the node was last told of. Only mergeRanges uses a map that has been stored.
	abandoned atomic.Pointer[map[segment.ID]bool]
	// modernizer belongs to mergeRanges.
	modernizer modernizer
}

// mergeRanges takes the steps that the led ranges' segments call for, until ctx ends.
func (mg *merger) mergeRanges(ctx context.Context) {
	const steps = 10
	for wait.Tick(ctx, steps*mg.config.Tuning.Step) {
		for busy := true; busy && ctx.Err() == nil; {
			busy = false
			for _, r := range mg.ledRanges(ctx) {
				merged, err := mg.merge(ctx, r)
				busy = busy || merged
				mg.note(ctx, "merging", r.ID, err)
			}
		}
	}
}

// merge takes a step for each of a range's tables, and reports whether any succeeded.
func (mg *merger) merge(ctx context.Context, r led) (merged bool, _ error) {
	task, retentions := mg.config.CPU.Background(ctx), mg.config.Meta.Catalog().Retentions
	defer task.Pause()
	// Merges wait, so as not to write a day again for each step.
	flattened, failures := mg.flatten(ctx, task, r)
	if flattened {
		return true, failures
	}
	room := sync.OnceValue(func() int64 { return mg.roomOf(r.Range) })
	merged, err := mg.leaveAbandoned(ctx, task, r, room)
	failures = errors.Join(failures, err)
	steps, err := r.data.NextMerges(room, mg.unusedThrough(), func(table catalog.TableID) time.Duration { return retentions[table].Period })
	failures = errors.Join(failures, err)
	for _, next := range steps {
		err := mg.takeStep(ctx, task, r, next)
		merged, failures = merged || err == nil, errors.Join(failures, err)
	}
	if !merged {
		merged, err = mg.modernize(ctx, task, r, room)
		failures = errors.Join(failures, err)
	}
	return merged, failures
}

// roomOf returns how many more bytes all of a range's members can take, but for others that are down or full, and so get no new file.
func (mg *merger) roomOf(r *topology.Range) int64 {
	room := mg.config.Room()
	for _, m := range mg.config.Members() {
		if _, isMember := r.ReplicaOn(m.ID); isMember && m.IsUp() && !m.DiskFull && m.Room.Measured {
			room = min(room, m.Room.Bytes)
		}
	}
	return room
}

// awaitPurgeable returns once the replica has applied every command up to a stamp, below which no snapshot is needed.
// A leader that is behind would otherwise mark a segment as free of readings that it has.
func (mg *merger) awaitPurgeable(ctx context.Context, task *cpu.Task, r led, unused topology.Stamp) error {
	switch local := mg.replicas.Host.LookupID(r.ID); {
	case local == nil || local.Data != r.data:
		return errNoEffect
	case local.Closed() >= unused:
		return nil
	}
	// A range that nobody reads seldom closes, but stamps never fall along its log.
	task.Pause()
	return mg.propose(ctx, r.ID, unused, &command.Sealing{Kind: command.Replace, Span: r.Span})
}

func (mg *merger) takeStep(ctx context.Context, task *cpu.Task, r led, next sealed.Merge) error {
	purged := mg.unusedThrough()
	if err := mg.awaitPurgeable(ctx, task, r, purged); err != nil {
		return err
	}
	output := &output{env: mg.env, task: task}
	for _, e := range next.Inputs {
		output.bytes += e.Bytes
	}
	task.Watcher = &restingStep{task, task.Worked() + briefStep}
	replace, err := r.data.WriteMerged(task, next, purged, output)
	if task.Pause(); err != nil {
		return err
	}
	return mg.placer.proposeNow(ctx, r, replace)
}

// Every range's day ends at once, and merging those takes a node minutes. So after briefStep of work, a step takes only a part
// in mergeShare of the node's cores, or a quarter of one. Its disk, and the balancer, then hardly notice.
const briefStep, mergeShare = time.Second, 8

// restingStep is the cpu.Watcher of such a step. It has rested for its work up to paid.
type restingStep struct {
	task *cpu.Task
	paid time.Duration
}

func (s *restingStep) TurnEnded(time.Duration) error {
	const stint, leastCores = 10 * time.Millisecond, 2
	if worked := s.task.Worked() - s.paid; worked >= stint && cpu.Cores() < mergeShare {
		s.task.Pause()
		wait.Sleep(s.task, worked*mergeShare/time.Duration(max(cpu.Cores(), leastCores))-worked)
		s.paid += worked
	}
	return nil
}

// flatten moves what it can from further layers to layer 0, and reports whether that was anything.
func (mg *merger) flatten(ctx context.Context, task *cpu.Task, r led) (moved bool, failures error) {
	age := mg.config.Tuning.FlattenAge.Microseconds()
	if age == 0 || mg.unusedThrough() == 0 {
		return false, nil
	}
	for _, step := range r.data.NextFlattens((mg.Now() - age) / (age / 2) * (age / 2)) {
		unused := r.data.FlattenStamp(step, mg.unusedThrough())
		if err := mg.awaitPurgeable(ctx, task, r, unused); err != nil {
			return moved, errors.Join(failures, err)
		}
		c, err := r.data.WriteFlattened(task, step, unused, &output{env: mg.env, task: task, bytes: step.Bytes})
		if task.Pause(); c != nil && err == nil {
			err = mg.placer.proposeNow(ctx, r, c)
			moved = moved || err == nil
		}
		failures = errors.Join(failures, err)
	}
	return moved, failures
}
