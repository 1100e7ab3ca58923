package recovery

import (
	"context"
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Rollups is a node's part in mending them.
type Rollups interface {
	// Freed returns the time below which the node has given up a table's readings.
	Freed(catalog.TableID) int64
	// Whole returns how far all the node's replicas are known to have the frozen parts.
	Whole() catalog.FrozenTimes
}

// Unmendable says that the buckets which a range has missed of a roll-up are lost if they lie before a time, as their readings are freed.
type Unmendable struct {
	Range  topology.RangeID
	Rollup string
	Before int64
}

func (c Copy) mayLackParts() bool {
	return !c.Current && c.Range.ID != topology.MetaRange && c.Range.Span.End > keys.FirstDevice
}

func (s service) freedHere() map[catalog.TableID]int64 {
	freed := map[catalog.TableID]int64{}
	for _, table := range s.meta.Catalog().Tables {
		if before := s.rollups.Freed(table.ID); before != catalog.NoCutoff {
			freed[table.ID] = before
		}
	}
	return freed
}

func (found *survey) unmendable(survivors []Copy) (all []Unmendable) {
	known := found.view.Catalog
	for _, survivor := range survivors {
		for _, frozen := range known.FrozenTables(0) {
			if before, freed := found.freed[survivor.Node][frozen.Source]; freed && survivor.mayLackParts() {
				all = append(all, Unmendable{survivor.Range.ID, frozen.RollupName(), before})
			}
		}
	}
	return all
}

// wholeIn knows nothing of a split's leftover, as its node has gone on without it.
func (found *survey) wholeIn(survivor Copy) catalog.FrozenTimes {
	if survivor.Remnant {
		return nil
	}
	return found.whole[survivor.Node]
}

func describeGaps(c *catalog.Catalog) (all []string) {
	for _, gap := range c.OpenGaps() {
		all = append(all, c.DescribeGap(gap))
	}
	return all
}

// acceptGaps ends the refusal of those that the catalog had when the order began.
func (s service) acceptGaps(ctx context.Context, known *catalog.Catalog, done *Plan) error {
	if len(known.Gaps) == 0 {
		return nil
	}
	err := s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.Gaps = slices.DeleteFunc(c.OpenGaps(), func(gap catalog.Gap) bool { return slices.ContainsFunc(known.Gaps, gap.Equal) })
		return nil
	})
	if err != nil {
		return fmt.Errorf("accepting what roll-ups lack: %w", err)
	}
	done.Gaps = describeGaps(known)
	for _, gap := range done.Gaps {
		s.meta.Record(backend.Event{Kind: "recover", Reason: gap + " are read as they are"})
	}
	return nil
}

// announceMendings comes before survivors are revived, so that every node knows what they may lack by the time that they answer.
func (s service) announceMendings(ctx context.Context, found *survey, survivors []Copy) error {
	survivors = slices.DeleteFunc(slices.Clone(survivors), func(c Copy) bool { return !c.mayLackParts() })
	if len(survivors) == 0 || len(s.meta.Catalog().Freezes) == 0 {
		return nil
	}
	err := s.announce(ctx, func(c *catalog.Catalog) {
		for _, survivor := range survivors {
			for _, revived := range found.revivals(survivor) {
				c.BeginMending(revived.Span, found.wholeIn(survivor))
			}
		}
	})
	if err != nil {
		return fmt.Errorf("noting that roll-ups must be mended: %w", err)
	}
	return nil
}
