package segments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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

func (s *Service) note(ctx context.Context, what string, id topology.RangeID, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, errNoEffect) && !errors.Is(err, storage.ErrRetired) {
		s.config.Log.Info(what+" is put off", "range", id, "error", err)
	}
}

// seal carries out a job. If that fails it gives up the cut, for which replicas would go on keeping stamps and blocks.
func (s *Service) seal(ctx context.Context, job sealJob) error {
	err := s.cutAndSeal(ctx, job.led, job.span, job.bytes, job.urgent)
	if err != nil {
		s.uncut(ctx, job.led)
	}
	return err
}

func (s *Service) uncut(ctx context.Context, r led) {
	if cut := r.data.Sealed().Copy().Cut; !cut.Span.Empty() {
		_ = s.propose(ctx, r.ID, cut.Stamp, &command.Sealing{Kind: command.Uncut, Span: cut.Span, Stamp: cut.Stamp}) // Whoever leads tries again.
	}
}

// cutAndSeal seals a span that has about some bytes unsealed.
func (s *Service) cutAndSeal(ctx context.Context, r led, span keys.Span, bytes int64, urgent bool) error {
	if !r.HasMajority(s.isUp) {
		return errNoHolders
	}
	var terms storage.SealTerms
	// A span's first seal needs a second cut, at a higher stamp.
	for floor, tries := topology.Stamp(0), 0; tries == 0 || terms.Cut.Span != span; tries++ {
		stamp, err := s.replicas.Stamp(ctx)
		if err == nil {
			err = s.propose(ctx, r.ID, max(stamp, floor), &command.Sealing{Kind: command.Cut, Span: span})
		}
		if err != nil {
			return err
		}
		if terms, err = r.sealTerms(s.config.Meta.Catalog()); err != nil && tries > 0 {
			return err
		}
		floor = r.data.Sealed().Copy().Cut.Since
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := slices.DeleteFunc(votersOf(r.Range), func(node topology.NodeID) bool { return node == s.config.Node })
	votes := make(chan vote, len(voters))
	for _, node := range voters {
		go func() {
			digest, err := transport.CallValue[segment.Digest](ctx, s.config.Transport, node, kindDigest, digestRequest{r.ID, terms, urgent})
			votes <- vote{node, digest, err}
		}()
	}
	task, began := s.task(ctx, urgent), time.Now()
	output := &output{Service: s, task: task, bytes: bytes}
	seal, digest, err := r.data.WriteUnsealed(task, terms, s.unusedThrough(), output)
	if task.Pause(); err == nil {
		// A voter that is up gets time to differ, unless writers may soon wait for the seal.
		patience := s.lifetime(bytes) / 2
		grace := patience / 4
		if urgent || !s.allUp(voters) {
			grace = min(time.Since(began), s.config.Tuning.Step)
		}
		err = s.awaitAgreement(ctx, r.ID, digest, votes, (len(voters)+1)/2, patience, grace)
	}
	if err != nil {
		return err
	}
	return s.name(ctx, r, terms.Cut.Stamp, seal)
}

// sealTerms has voters compare all that a query or a roll-up may still read.
func (r led) sealTerms(c *catalog.Catalog) (storage.SealTerms, error) {
	return r.data.SealTerms(c.Deletable)
}

// task takes what clients leave, unless a backlog is outrunning the seals. It then competes as a user does.
func (s *Service) task(ctx context.Context, urgent bool) *cpu.Task {
	if urgent {
		return s.config.CPU.Start(ctx, "")
	}
	return s.config.CPU.Background(ctx)
}

type vote struct {
	node   topology.NodeID
	digest segment.Digest
	err    error
}

// awaitAgreement returns nil if enough other voters have found a digest, and none another. The rest then have grace.
func (s *Service) awaitAgreement(ctx context.Context, id topology.RangeID, own segment.Digest, votes chan vote, lacking int, patience, grace time.Duration) error {
	failures, limit := error(nil), time.NewTimer(patience)
	defer limit.Stop()
	for waiting := cap(votes); waiting > 0; waiting-- {
		select {
		case v := <-votes:
			if v.err == nil && v.digest != own {
				s.counts.Mismatches.Add(1)
				s.config.Log.Error("the voters of a range have different readings, so it is not sealed", "range", id, "other", v.node, "own_count", own.Readings, "other_count", v.digest.Readings)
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

func (s *Service) serveDigest(ctx context.Context, request digestRequest) (segment.Digest, error) {
	const pause = 20 * time.Millisecond
	for start := time.Now(); s.replicas.Host != nil && time.Since(start) < callTimeout; wait.Tick(ctx, pause) {
		local := s.replicas.Host.LookupID(request.Range)
		if local == nil {
			break
		}
		if data, ok := local.Data.(*storage.Range); ok && data.Sealed().Copy().Cut.Stamp >= request.Terms.Cut.Stamp {
			task := s.task(ctx, request.Urgent)
			defer task.Pause()
			return data.DigestUnsealed(task, request.Terms)
		}
	}
	return segment.Digest{}, storage.ErrCutAgain
}

// lifetime is how long the files of a step can be named after they are written. A busy node writes a megabyte a second or more.
func (s *Service) lifetime(bytes int64) time.Duration {
	return s.config.Tuning.Lifetime + min(time.Duration(bytes>>20)*time.Second, listingTime/2)
}

// output is the storage.Output of one step, which writes about some bytes.
type output struct {
	*Service
	task  *cpu.Task
	bytes int64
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
