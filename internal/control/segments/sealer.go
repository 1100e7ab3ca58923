package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/network/transport"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// sealer writes the led ranges' readings to segments, once a majority of their voters agree on them. Its schedule belongs to sealRanges.
type sealer struct {
	*env
	placer *placer
	// backlog is never nil, and a stored one never changes.
	backlog atomic.Pointer[Backlog]
	// mismatches counts the seals that were called off because voters differed.
	mismatches atomic.Int64
}

func newSealer(en *env, placer *placer) *sealer {
	sl := &sealer{env: en, placer: placer}
	sl.backlog.Store(new(Backlog))
	return sl
}

// seal carries out a job. If that fails it gives up the cut, for which replicas would go on keeping stamps and blocks.
func (sl *sealer) seal(ctx context.Context, job sealJob) error {
	// What a backlog has left behind can wait for queries, until writers would soon be held back.
	err := sl.cutAndSeal(ctx, job.led, job.span, job.bytes, job.urgent && sl.Backlog().presses())
	if err != nil {
		sl.uncut(ctx, job.led)
	}
	return err
}

func (sl *sealer) uncut(ctx context.Context, r led) {
	if cut := r.data.Sealed().Copy().Cut; !cut.Span.Empty() {
		_ = sl.propose(ctx, r.ID, cut.Stamp, &command.Sealing{Kind: command.Uncut, Span: cut.Span, Stamp: cut.Stamp}) // Whoever leads tries again.
	}
}

// cutAndSeal seals a span that has about some bytes unsealed.
func (sl *sealer) cutAndSeal(ctx context.Context, r led, span keys.Span, bytes int64, urgent bool) error {
	if !r.HasMajority(sl.isUp) {
		return errNoHolders
	}
	var terms storage.SealTerms
	// A span's first seal needs a second cut, at a higher stamp.
	for floor, tries := topology.Stamp(0), 0; tries == 0 || terms.Cut.Span != span; tries++ {
		stamp, err := sl.replicas.Stamp(ctx)
		if err == nil {
			err = sl.propose(ctx, r.ID, max(stamp, floor), &command.Sealing{Kind: command.Cut, Span: span})
		}
		if err != nil {
			return err
		}
		if terms, err = r.sealTerms(sl.config.Meta.Catalog()); err != nil && tries > 0 {
			return err
		}
		floor = r.data.Sealed().Copy().Cut.Since
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := slices.DeleteFunc(votersOf(r.Range), func(node topology.NodeID) bool { return node == sl.config.Node })
	votes := make(chan vote, len(voters))
	for _, node := range voters {
		go func() {
			digest, err := transport.CallValue[segment.Digest](ctx, sl.config.Transport, node, kindDigest, digestRequest{r.ID, terms, urgent})
			votes <- vote{node, digest, err}
		}()
	}
	task, began := sl.task(ctx, urgent), time.Now()
	output := &output{env: sl.env, task: task, bytes: bytes}
	seal, digest, err := r.data.WriteUnsealed(task, terms, sl.unusedThrough(), output)
	if task.Pause(); err == nil {
		// A voter that is up gets time to differ, unless writers may soon wait for the seal.
		patience := sl.lifetime(bytes) / 2
		grace := patience / 4
		if urgent || !sl.allUp(voters) {
			grace = min(time.Since(began), sl.config.Tuning.Step)
		}
		err = sl.awaitAgreement(ctx, r.ID, digest, votes, (len(voters)+1)/2, patience, grace)
	}
	if err != nil {
		return err
	}
	return sl.placer.name(ctx, r, terms.Cut.Stamp, seal)
}

// sealTerms has voters compare all that a query or a roll-up may still read.
func (r led) sealTerms(c *catalog.Catalog) (storage.SealTerms, error) {
	return r.data.SealTerms(c.Deletable)
}

type vote struct {
	node   topology.NodeID
	digest segment.Digest
	err    error
}

// awaitAgreement returns nil if enough other voters have found a digest, and none another. The rest then have grace.
func (sl *sealer) awaitAgreement(ctx context.Context, id topology.RangeID, own segment.Digest, votes chan vote, lacking int, patience, grace time.Duration) error {
	failures, limit := error(nil), time.NewTimer(patience)
	defer limit.Stop()
	for waiting := cap(votes); waiting > 0; waiting-- {
		select {
		case v := <-votes:
			if v.err == nil && v.digest != own {
				sl.mismatches.Add(1)
				sl.config.Log.Error("the voters of a range have different readings, so it is not sealed", "range", id, "other", v.node, "own_count", own.Readings, "other_count", v.digest.Readings)
				return errNoEffect
			}
			if failures = errors.Join(failures, v.err); v.err == nil {
				if lacking--; lacking == 0 {
					limit.Reset(grace)
				}
			}
		case <-limit.C:
			waiting = 0
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if lacking > 0 {
		return fmt.Errorf("too few voters have compared their readings: %w", cmp.Or(failures, context.DeadlineExceeded))
	}
	return nil
}

type digestRequest struct {
	Range  topology.RangeID
	Terms  storage.SealTerms
	Urgent bool
}

func (sl *sealer) serveDigest(ctx context.Context, request digestRequest) (segment.Digest, error) {
	const pause = 20 * time.Millisecond
	for start := time.Now(); sl.replicas.Host != nil && time.Since(start) < callTimeout; wait.Tick(ctx, pause) {
		local := sl.replicas.Host.LookupID(request.Range)
		if local == nil {
			break
		}
		if data, ok := local.Data.(*storage.Range); ok && data.Sealed().Copy().Cut.Stamp >= request.Terms.Cut.Stamp {
			task := sl.task(ctx, request.Urgent)
			defer task.Pause()
			return data.DigestUnsealed(task, request.Terms)
		}
	}
	return segment.Digest{}, storage.ErrCutAgain
}

// output is the storage.Output of one step, which writes about some bytes.
type output struct {
	*env
	task  *cpu.Task
	bytes int64
}

// Format is the newest that every node can read.
func (en *env) Format() segment.Format {
	return segment.FormatFor(en.config.Meta.Catalog().ClusterVersion)
}

func (o *output) NewDraft() (*segment.Draft, error) { return o.config.Folder.NewDraft() }

// Keep makes the node's own copy. The others follow when the file is to be named.
func (o *output) Keep(ctx context.Context, draft *segment.Draft, info segment.Info) (segment.File, error) {
	o.task.Pause()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stamp, err := o.replicas.Stamp(ctx)
	if err != nil {
		return segment.File{}, errors.Join(err, draft.Discard())
	}
	file := segment.File{Ref: info.Ref, Deadline: stamp + topology.Stamp(o.lifetime(o.bytes)/clock.Tick)}
	return file, draft.Keep(file)
}
