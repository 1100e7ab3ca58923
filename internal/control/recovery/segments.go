package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/control/segments"
	"shoal/internal/network/transport"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A revived replica may be behind. It then names files that have since been merged and deleted, and does not name newer ones.
// Those are set aside before the revival, while its span is silent and no census deletes there. After the last revival,
// the ranges give up the files that the survivors cannot put together.

// LostHistory is a segment that no survivor can give.
type LostHistory struct {
	backend.SegmentStatus
	TableName string
}

func (l LostHistory) String() string {
	format := func(at int64) string { return time.UnixMicro(at).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("%d KiB of %s in %s, from %s to %s", (l.Bytes+1023)>>10, l.TableName, l.Span, format(l.From), format(l.To))
}

// eachSurvivor calls ask for all at once.
func (s service) eachSurvivor(ctx context.Context, found *survey, ask func(context.Context, topology.NodeID) error) error {
	var asking errgroup.Group
	asking.SetLimit(maxSurveys)
	for node := range found.named {
		asking.Go(func() error {
			_, err := transport.WhileAnswering(ctx, s.answers(node), func(ctx context.Context) (bool, error) { return true, ask(ctx, node) })
			if err != nil {
				return fmt.Errorf("the segments of node %d: %w", node, err)
			}
			return nil
		})
	}
	return asking.Wait()
}

// setAside comes before the revival of some survivors.
func (s service) setAside(ctx context.Context, found *survey, survivors []Copy, done *Plan) error {
	var revivals []segments.Revival
	for _, survivor := range survivors {
		if !survivor.Current {
			revivals = append(revivals, found.revivals(survivor)...)
		}
	}
	if len(revivals) == 0 {
		return nil
	}
	if err := s.leaveArchive(ctx, done); err != nil {
		return err
	}
	var mu sync.Mutex
	return s.eachSurvivor(ctx, found, func(ctx context.Context, node topology.NodeID) error {
		some, err := callStep(ctx, s, node, kindSetAside|transport.Bulk, revivals)
		mu.Lock()
		defer mu.Unlock()
		if i, listed := slices.BinarySearch(done.SetAside, node); some && !listed {
			done.SetAside = slices.Insert(done.SetAside, i, node)
		}
		return err
	})
}

// absorbedBy returns the copies that a survivor's log may merge it with.
func (found *survey) absorbedBy(survivor Copy) []Copy {
	return slices.DeleteFunc(slices.Clone(found.copies), func(c Copy) bool { return c.Node != survivor.Node || !slices.Contains(survivor.Absorbs, c.Range.ID) })
}

// revivals returns the spans that go back to a survivor. One that it absorbs has no revival of its own.
func (found *survey) revivals(survivor Copy) (revivals []segments.Revival) {
	named := map[segment.ID]bool{}
	for _, c := range append(found.absorbedBy(survivor), survivor) {
		for _, e := range found.named[c.Node][c.Range.ID] {
			named[e.ID] = true
		}
		for _, span := range c.Spans() {
			revivals = append(revivals, segments.Revival{Span: span, Named: named})
		}
	}
	return revivals
}

// leaveArchive keeps the cluster from deleting what is in its bucket now. The folders may also be copies, whose cluster goes on using that.
func (s service) leaveArchive(ctx context.Context, done *Plan) error {
	archives := s.meta.Catalog().Archives
	if len(archives) == 0 || done.LeftArchives != nil {
		return nil
	}
	err := s.awaitClock(ctx)
	if err == nil {
		err = s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			c.LeaveArchive()
			return nil
		})
	}
	for _, a := range archives {
		if err == nil && a.Use != catalog.LeftArchive {
			done.LeftArchives = append(done.LeftArchives, a.String())
		}
	}
	return err
}

// needed returns the entries of the newest copy of each range.
func (found *survey) needed(plan Plan) (entries []sealed.Entry) {
	for _, piece := range plan.newest {
		described := piece.Range
		held := slices.DeleteFunc(slices.Clone(found.copies), func(c Copy) bool {
			return c.Broken || c.Range.ID != described.ID || c.Range.Generation != described.Generation
		})
		best := slices.MaxFunc(held, compareCopies)
		// After a merge, its log names segments beyond its present end.
		if len(best.Absorbs) > 0 && piece.Span.End == described.Span.End {
			piece.Span.End = keys.Max
		}
		for _, e := range found.named[best.Node][described.ID] {
			if e.Span = e.Span.Intersect(piece.Span); !e.Span.Empty() {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// planLosses completes a plan that is only shown.
func (s service) planLosses(ctx context.Context, found *survey, plan Plan) (Plan, error) {
	needed := found.needed(plan)
	missing, unheard := s.files.MissingFromArchives(ctx, needed)
	if unheard != nil {
		plan.Failure = fmt.Sprintf("the bucket did not answer, so history may be lost that is not listed here: %v", unheard)
	}
	lost, err := s.lostFromDisks(ctx, found, needed)
	if err == nil {
		lost, err = s.withoutArchived(ctx, append(lost, missing...))
	}
	if plan.LostHistory = s.describeLost(lost); err == nil {
		s.shown.note(plan.LostHistory)
	}
	return plan, err
}

// lostFromDisks returns the entries outside buckets that have some frame which no survivor can read. Files have their copies
// before they are named, but one may move between two nodes' answers, so it asks twice.
func (s service) lostFromDisks(ctx context.Context, found *survey, needed []sealed.Entry) ([]sealed.Entry, error) {
	lost := slices.DeleteFunc(slices.Clone(needed), func(e sealed.Entry) bool { return e.Bin.IsArchive() })
	for i := 0; i < 2 && len(lost) > 0; i++ {
		var mu sync.Mutex
		unreadable := map[segment.ID][]int64{}
		err := s.eachSurvivor(ctx, found, func(ctx context.Context, node topology.NodeID) error {
			held, err := transport.CallValue[map[segment.ID][]int64](ctx, s.transport, node, kindHeld|transport.Bulk, true)
			mu.Lock()
			defer mu.Unlock()
			for id, damaged := range held {
				if others, seen := unreadable[id]; seen {
					damaged = slices.DeleteFunc(damaged, func(offset int64) bool { _, shared := slices.BinarySearch(others, offset); return !shared })
				}
				unreadable[id] = damaged
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		lost = slices.DeleteFunc(lost, func(e sealed.Entry) bool { frames, held := unreadable[e.ID]; return held && len(frames) == 0 })
	}
	return lost, nil
}

// withoutArchived leaves out the lost entries whose files a bucket has in another place.
func (s service) withoutArchived(ctx context.Context, lost []sealed.Entry) ([]sealed.Entry, error) {
	found, err := s.files.FindInArchives(ctx, lost)
	return slices.DeleteFunc(lost, func(e sealed.Entry) bool { _, archived := found[e.Ref]; return archived }), err
}

func (s service) describeLost(entries []sealed.Entry) (all []LostHistory) {
	for _, e := range entries {
		described := segments.Describe(e)
		if table := s.meta.Catalog().TableByID(described.Table); table != nil {
			all = append(all, LostHistory{described, table.Name})
		}
	}
	return all
}

// giveUpLost ends once a survey finds nothing more to give up.
func (s service) giveUpLost(ctx context.Context, lostNodes []topology.NodeID, done *Plan) error {
	noted := map[segment.Ref]bool{}
	var refusal error
	// An earlier order may have stopped midway.
	begun := s.meta.Catalog().GivingUp
	err := untilSettled(ctx, func() error {
		found, err := s.survey(ctx, lostNodes)
		if err != nil {
			return err
		}
		needed := found.needed(makePlan(lostNodes, found))
		// A bucket that does not answer loses nothing, and must not keep the ranges from coming back.
		missing, _ := s.files.MissingFromArchives(ctx, needed)
		lost, err := s.lostFromDisks(ctx, found, needed)
		if lost = append(lost, missing...); err != nil || len(lost) == 0 {
			return err
		}
		ids := map[segment.Ref]bool{}
		for _, e := range lost {
			ids[e.Ref] = true
		}
		if lost, err = s.withoutArchived(ctx, lost); err != nil {
			return err
		} else if len(lost) > 0 {
			if refusal = s.shown.check(s.describeLost(lost)); refusal != nil {
				return nil
			}
			if !begun {
				if err := s.beginGivingUp(ctx); err != nil {
					return err
				}
				begun = true
			}
		}
		for _, history := range s.describeLost(slices.DeleteFunc(lost, func(e sealed.Entry) bool { return noted[e.Ref] })) {
			done.LostHistory = append(done.LostHistory, history)
			s.meta.Record(backend.Event{Kind: "recover", Span: history.Span, Reason: fmt.Sprintf("segment %s has no whole copy, and is given up: %s", history.ID, history)})
		}
		maps.Copy(noted, ids)
		return errors.Join(errors.New("some ranges still name segments that are lost"), s.eachSurvivor(ctx, found, func(ctx context.Context, node topology.NodeID) error {
			_, err := callStep(ctx, s, node, kindGiveUp|transport.Bulk, ids)
			return err
		}))
	})
	if err == nil && begun {
		err = s.endGivingUp(ctx)
	}
	return errors.Join(err, refusal)
}
