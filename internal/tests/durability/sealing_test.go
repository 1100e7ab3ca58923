package durability

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

var errHolderDown = errors.New("a node that may have the segment is down")

// lacksHolder looks at the text, which is all that a reader gets.
func lacksHolder(err error) bool {
	return err != nil && strings.Contains(err.Error(), errHolderDown.Error())
}

// ReadFrames implements segment.Source. With every node up, a named file must be somewhere.
func (p *process) ReadFrames(ref segment.Ref, frames []byte, offset int64) (failures error) {
	if ref.Bin.IsArchive() {
		return p.node.c.bucket.ReadFrames(ref, frames, offset)
	}
	for _, n := range p.node.c.nodes {
		err := errHolderDown
		if holder := n.process.Load(); holder != nil {
			err = holder.segments.ReadFrames(ref, frames, offset)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	// A replica that lags may still name it. In the end every one must answer.
	if _, deleted := p.node.c.deleted.Load(ref.ID); deleted {
		return errHolderDown
	}
	return failures
}

// Format implements storage.Output.
func (p *process) Format() segment.Format {
	return pick(segment.Plain, segment.Summarized, segment.Summarized)
}

// NewDraft implements storage.Output.
func (p *process) NewDraft() (*segment.Draft, error) { return p.segments.NewDraft() }

// Keep implements storage.Output. Only one copy is on a disk that never forgets, so none hides another's loss.
func (p *process) Keep(_ context.Context, draft *segment.Draft, info segment.Info) (segment.File, error) {
	file := segment.File{Ref: info.Ref, Deadline: p.node.c.clock() + pick[topology.Stamp](30, 1000)}
	if err := draft.Keep(file); err != nil || !p.node.fragile {
		return file, errors.Join(err, p.ctx.Err())
	}
	for _, holder := range p.node.c.running() {
		if holder != p {
			return file, errors.Join(holder.segments.Fetch(file, p.segments, func(int) error { return nil }), holder.ctx.Err())
		}
	}
	return file, errHolderDown
}

// someLeader returns a nil process if the range that it has drawn has none.
func (w *world) someLeader() (*process, *replica.Local) {
	if p, described := w.leaderOf(pick(w.devices...)); p != nil {
		if local := p.host.LookupID(described.ID); local != nil {
			return p, local
		}
	}
	return nil, nil
}

func (w *world) proposeSealing(p *process, local *replica.Local, c *command.Sealing) bool {
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	floor := max(w.clock(), local.Data.(*storage.Range).Sealed().Copy().Cut.Since)
	_, encoded, err := p.host.Write(ctx, replica.Proposal{Range: local.Range.ID, Floor: floor, Command: c.Encode(nil), Span: c.Span})
	if err != nil {
		return false
	}
	result, err := command.DecodeResult(encoded)
	return err == nil && result.Status == command.Done
}

// seal does a leader's part, and demands the same digest of every voter that gives one.
func (w *world) seal() {
	p, local := w.someLeader()
	if p == nil || time.Since(w.started) < w.sealsAfter {
		return
	}
	data, cut := local.Data.(*storage.Range), &command.Sealing{Kind: command.Cut, Span: local.Range.Span}
	span, _ := data.NextToMigrate(pick[int64](1, math.MaxInt64))
	migrates := !span.Empty()
	if migrates {
		cut.Span = span
		w.proposeSealing(p, local, cut)
	}
	w.proposeSealing(p, local, cut)
	terms, err := data.SealTerms(func(catalog.TableID) int64 { return w.freed() })
	if err != nil || terms.Cut.Span != cut.Span {
		return
	}
	seal, digest, err := data.WriteUnsealed(p.ctx, terms, w.unused(), p)
	for _, member := range local.Range.Replicas {
		other, failed := segment.Digest{}, errCannotAnswer
		if voter := w.nodes[member.Node-1].process.Load(); voter != nil {
			if own := voter.host.LookupID(local.Range.ID); own != nil {
				other, failed = own.Data.(*storage.Range).DigestUnsealed(voter.ctx, terms)
			}
		}
		if failed != nil && migrates {
			err = failed
		} else if failed == nil && err == nil && other != digest {
			w.fail("nodes %d and %d have the digests %v and %v of %+v", p.node.id, member.Node, digest, other, terms)
		}
	}
	if err == nil && w.proposeSealing(p, local, seal) {
		w.note("node %d has sealed %s at %d", p.node.id, seal.Span, seal.Stamp)
		w.count("seals")
	} else if rand.IntN(2) == 0 {
		w.proposeSealing(p, local, &command.Sealing{Kind: command.Uncut, Span: cut.Span, Stamp: terms.Cut.Stamp})
	}
}

// unused is a stamp whose deleted readings may go.
func (w *world) unused() topology.Stamp { return w.clock() - min(w.clock(), 1000) }

func (w *world) mergeSegments() {
	p, local := w.someLeader()
	if p == nil {
		return
	}
	data, unused := local.Data.(*storage.Range), w.unused()
	for _, step := range data.NextFlattens(w.dataTime() - pick(0, hour)) {
		c, err := data.WriteFlattened(p.ctx, step, min(unused, local.Closed()), p)
		if c == nil || err != nil {
			continue
		}
		for _, named := range c.Sensors {
			w.reclaimed.Store(string(named.Device)+named.Sensor, true)
		}
		if w.proposeSealing(p, local, c) {
			w.count("flattenings")
		}
	}
	if live := segments.LiveEntries(data); len(live) > 0 && rand.IntN(4) == 0 {
		e := pick(live...)
		if w.bucket.Fetch(e.File, p, func(int) error { return nil }) == nil && w.proposeSealing(p, local, command.NewArchive(local.Range.Span, e, segment.ArchiveBin(0))) {
			w.count("moves to the bucket")
		}
	}
	steps, err := data.NextMerges(nil, unused, func(catalog.TableID) time.Duration { return time.Duration(w.retention) * time.Microsecond })
	if err != nil || len(steps) == 0 {
		return
	}
	replace, err := data.WriteMerged(p.ctx, pick(steps...), unused, p)
	if err != nil {
		return
	}
	// With files in the place of the lost ones, giving those up must change no answer.
	if replace.Kind = pick(command.Replace, command.Replace, command.GiveUp); w.proposeSealing(p, local, replace) {
		w.count("merges of segments")
	}
}

// takeCensus deletes what nothing names.
func (w *world) takeCensus() {
	stamp, running := w.clock(), w.running()
	var reports []segments.Report
	for _, p := range running {
		report := segments.Report{Node: p.node.id}
		for _, held := range p.segments.List() {
			report.Copies = append(report.Copies, segments.Copy{Copy: held, Span: keyspace.Everything})
		}
		for _, local := range p.host.Overlapping(keyspace.Everything, nil) {
			data, fence := local.Data.(*storage.Range), &command.Sealing{Kind: command.Replace, Span: local.Range.Span, Stamp: w.unused()}
			if local.Leader() != p.node.id || !w.proposeSealing(p, local, fence) {
				continue
			}
			if state := data.Sealed().Copy(); !data.Retired() {
				report.Spans = append(report.Spans, local.Range.Span)
				for _, e := range state.Entries {
					report.Named = append(report.Named, e.File)
				}
			}
		}
		reports = append(reports, report)
	}
	findings := segments.Judge(stamp, nil, nil, reports, segments.Backups{})
	for _, p := range running {
		for _, id := range findings.Orders[p.node.id].Unnamed {
			w.deleted.Store(id, true)
			if p.segments.Remove(id) == nil {
				w.count("deleted segments")
			}
		}
	}
}
