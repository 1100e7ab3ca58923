package storage

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// folderOutput keeps segments in one folder.
type folderOutput struct {
	*segment.Folder
	deadline topology.Stamp
}

// Format varies, so that every history has files of both.
func (o folderOutput) Format() segment.Format {
	if o.deadline%4 == 0 {
		return segment.Plain
	}
	return segment.Summarized
}

func (o folderOutput) Keep(_ context.Context, draft *segment.Draft, info segment.Info) (segment.File, error) {
	file := segment.File{Ref: info.Ref, Deadline: o.deadline}
	return file, draft.Keep(file)
}

// sealingWorld stands for the leaders that seal, and for the holders of their files.
type sealingWorld struct {
	folder *segment.Folder
	// written holds commands whose files are kept. Each may be proposed at any later time, and again.
	written []*command.Sealing
	done    map[command.Kind]int
}

func (w *world) proposeSealing(c *command.Sealing) {
	if w.propose(entry{stamp: w.stamp + 1, key: c.Span.Start, command: c.Encode(nil)}).Status != command.Done {
		return
	}
	w.sealing.done[c.Kind]++
	for _, o := range c.Omitted {
		if w.purged = max(w.purged, o.Deleted); o.Before != math.MinInt64 {
			w.stamp++
			w.purged = w.stamp
		}
	}
	for i, r := range w.nodes[0].ranges {
		if other := w.nodes[1].ranges[i]; !reflect.DeepEqual(r.sealed.Append(nil), other.sealed.Append(nil)) {
			w.t.Fatalf("the replicas name %+v and %+v", r.sealed, other.sealed)
		}
	}
}

// sealingStep takes a step of a seal or of a merge, on any replica.
func (w *world) sealingStep() {
	s, n := &w.sealing, w.random.IntN(2)
	i := w.random.IntN(len(w.nodes[n].ranges))
	r, peer := w.nodes[n].ranges[i], w.nodes[1-n].ranges[i]
	output, purged := folderOutput{s.folder, w.stamp + 1 + topology.Stamp(w.random.IntN(40))}, w.stamp-min(w.stamp, topology.Stamp(w.random.IntN(40)))
	switch roll := w.random.IntN(100); {
	case roll < 20:
		span := r.sealed.Copy().Cut.Span
		if span.Empty() || w.random.IntN(5) == 0 {
			span = w.somePart(r.span)
		}
		w.stamp += topology.Stamp(w.random.IntN(2))
		w.proposeSealing(&command.Sealing{Kind: command.Cut, Span: span})
	case roll < 45:
		terms, err := r.SealTerms(peer.store.expired.Load().Of)
		if err != nil {
			return
		}
		seal, digest, err := r.WriteUnsealed(w.t.Context(), terms, purged, output)
		other, otherErr := peer.DigestUnsealed(w.t.Context(), terms)
		if err = errors.Join(err, otherErr); errors.Is(err, ErrTooOld) && (terms.Cut.Stamp < w.purged || w.cutoff != math.MinInt64) {
			return
		}
		if check(w.t, err); digest != other {
			w.t.Fatalf("the replicas' digests are %v and %v", digest, other)
		}
		if s.written = append(s.written, seal); w.random.IntN(2) == 0 {
			w.proposeSealing(seal)
		}
	case roll < 65 && len(s.written) > 0:
		w.proposeSealing(s.written[len(s.written)-1-w.random.IntN(min(len(s.written), 3))])
	case roll < 75 && len(r.sealed.Copy().Entries) > 0:
		inputs := slices.DeleteFunc(r.sealed.Live(pick(w.random, r.sealed.Entries).Table, r.span, nil), func(sealed.Entry) bool { return w.random.IntN(3) == 0 })
		if len(inputs) == 0 {
			return
		}
		at := epoch + w.random.Int64N(5000*second)
		replace := must(r.WriteMerged(w.t.Context(), sealed.Merge{Inputs: inputs, Pieces: []scan.Window{{From: math.MinInt64, To: at}, {From: at + 1, To: math.MaxInt64}}}, purged, output))
		replace.Stamp = purged
		s.written = append(s.written, replace)
	case roll < 78 && w.cutoff != math.MinInt64:
		check(w.t, r.store.Expire(w.t.Context(), readingsTable, w.cutoff))
	case roll >= 87 && roll < 90 && len(r.sealed.Copy().Entries) > 0:
		// The folder finds a file whatever its bin.
		s.written = append(s.written, command.NewArchive(r.span, pick(w.random, r.sealed.Entries), segment.ArchiveBin(w.random.IntN(2))))
	case roll < 85:
		w.evict(r)
	case roll < 90:
		w.deleteUnnamed()
	case roll >= 91:
		w.flatten(r, purged, output)
	default:
		w.proposeSealing(&command.Sealing{Kind: command.Uncut, Span: r.span, Stamp: r.sealed.Copy().Cut.Stamp})
	}
}

// evict is mostly on one replica alone, as they need not agree.
func (w *world) evict(r *Range) {
	since := pick(w.random, []int64{math.MaxInt64, epoch + w.random.Int64N(5000*second)})
	encoded := command.Eviction{Span: r.span, Since: since, ToDisk: w.random.IntN(4) > 0}.Encode(nil)
	if w.random.IntN(3) == 0 {
		w.propose(entry{stamp: w.stamp + 1, key: r.span.Start, command: encoded})
	} else {
		r.Forget(w.stamp)
		r.Apply(w.stamp+1, encoded)
	}
}

// deleteUnnamed deletes the files that no range names, and no command can.
func (w *world) deleteUnnamed() {
	named := map[segment.ID]bool{}
	for _, r := range w.nodes[0].ranges {
		for _, e := range r.sealed.Copy().Entries {
			named[e.ID] = named[e.ID] || e.Retired == 0
		}
	}
	for _, held := range w.sealing.folder.List() {
		if !named[held.ID] && held.Deadline <= w.stamp {
			check(w.t, w.sealing.folder.Remove(held.ID))
		}
	}
}

func (w *world) flatten(r *Range, purged topology.Stamp, output Output) {
	w.stamp++
	// Until a node has expired what its ranges have forgotten, it finds more in their segments than it should, and moves nothing.
	r.store.noteExpired(readingsTable, w.cutoff)
	for _, step := range r.NextFlattens(pick(w.random, []int64{math.MaxInt64 - 1, epoch + w.random.Int64N(5000*second)})) {
		c, err := r.WriteFlattened(w.t.Context(), step, max(purged, w.purged), output)
		if err != nil {
			w.t.Error(err)
		}
		if c == nil || err != nil {
			continue
		}
		if w.sealing.written = append(w.sealing.written, c); w.random.IntN(3) > 0 {
			w.proposeSealing(c)
		}
	}
}

// tend does all that a leader would for a range, at once.
func (w *world) tend(r *Range) {
	for range 2 {
		w.stamp++
		w.proposeSealing(&command.Sealing{Kind: command.Cut, Span: r.span})
	}
	w.stamp++
	output, terms := folderOutput{w.sealing.folder, w.stamp + 40}, must(r.SealTerms(r.store.expired.Load().Of))
	seal, _, err := r.WriteUnsealed(w.t.Context(), terms, w.stamp, output)
	check(w.t, err)
	w.proposeSealing(seal)
	for _, m := range must(r.NextMerges(nil, w.stamp, func(catalog.TableID) time.Duration { return 0 })) {
		w.proposeSealing(must(r.WriteMerged(w.t.Context(), m, w.stamp, output)))
	}
}
