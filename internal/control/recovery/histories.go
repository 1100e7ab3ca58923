package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// A range with two histories has gone on without some writes, of which other ranges may have kept their parts. Giving up the holder
// of those writes revives nothing, but leaves indexes, feeds, views and sequences as a revival does. The holder is stopped by then,
// and the range may have replaced it. So the log of events remembers it, which every cluster version can store.

// The kinds of event. The second answers all earlier ones of the first, whose Node is a holder.
const eventTwoHistories, eventOneHistory = "two_histories", "one_history"

// noteEvery spares the log an event for each of a holder's ranges.
const noteEvery = 5 * time.Second

// NoteHolders returns a replica.Config.OnDiverged that records them.
func NoteHolders(client *meta.Client) func(topology.RangeID, topology.NodeID) {
	notedAt := map[topology.NodeID]time.Time{}
	return func(id topology.RangeID, holder topology.NodeID) {
		if time.Since(notedAt[holder]) > noteEvery {
			notedAt[holder] = time.Now()
			client.Record(backend.Event{Kind: eventTwoHistories, Range: id, Node: holder, Reason: "it holds acknowledged writes that the range has gone on without"})
		}
	}
}

// holders returns the nodes with another history that nobody has chosen or given up yet.
func (s service) holders(ctx context.Context) (nodes []topology.NodeID, _ error) {
	events, err := s.meta.CurrentEvents(ctx)
	for _, event := range events {
		switch event.Kind {
		case eventTwoHistories:
			nodes = append(nodes, event.Node)
		case eventOneHistory:
			nodes = nil
		}
	}
	return nodes, err
}

// choosesHistory reports whether a plan ends two histories: it gives up a holder, or restarts a range from one.
func (s service) choosesHistory(ctx context.Context, plan *Plan) (bool, error) {
	if len(plan.Lost) == 0 {
		return false, nil
	}
	holders, err := s.holders(ctx)
	if err != nil {
		return false, fmt.Errorf("looking for two histories: %w", err)
	}
	return slices.ContainsFunc(holders, func(id topology.NodeID) bool {
		return slices.Contains(plan.Lost, id) || slices.ContainsFunc(plan.Revive, func(c Copy) bool { return c.Node == id })
	}), nil
}

// endHistories follows the removals and revivals that are done. It does nothing unless those have chosen a history.
func (s service) endHistories(ctx context.Context, done *Plan) error {
	var chose bool
	err := untilSettled(ctx, func() (err error) {
		chose, err = s.choosesHistory(ctx, done)
		return err
	})
	if !chose {
		return err
	}
	err = s.announce(ctx, func(c *catalog.Catalog) {
		c.LoseIndexes()
		s.endPositions(c)
		unfill(c)
		c.CountersInDoubt = c.HasSequences()
	})
	if err == nil {
		err = s.raiseSequences(ctx, done)
	}
	if err != nil {
		return fmt.Errorf("giving up the other history: %w", err)
	}
	s.meta.Record(backend.Event{Kind: eventOneHistory, Reason: "one of two histories was given up; all indexes are empty until REINDEX DATABASE"})
	return s.meta.Flush(ctx)
}
