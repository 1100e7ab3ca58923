package recovery

import (
	"context"
	"fmt"
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

// salvageOrder has the replica that is to be revived fetch the history that it lacks from others, which are behind it.
type salvageOrder struct {
	Survivor Copy
	Donors   []Copy
}

type historyRequest struct {
	Range topology.RangeID
	Since int64
	From  []byte
}

type historyPiece struct{ Piece, Next []byte }

// donors returns the copies that may have history which the survivor lacks.
func donors(survivor Copy, copies []Copy) (others []Copy) {
	for _, c := range copies {
		if !survivor.Complete && !survivor.Diverged && !c.Diverged && c.Node != survivor.Node && c.Range.Span.Overlaps(survivor.Range.Span) &&
			!replica.MayBeRecoveredSince(c.Range, survivor.Range) && !replica.MayBeRecoveredSince(survivor.Range, c.Range) {
			others = append(others, c)
		}
	}
	return others
}

// data finds a local replica's data, even if the replica is out of date.
func (s service) data(ctx context.Context, id topology.RangeID) (statemachine.Revivable, error) {
	status, err := s.host.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range slices.Concat(status.Ranges, status.Leftovers) {
		if data, ok := r.Data.(statemachine.Revivable); ok && r.Range.ID == id {
			return data, nil
		}
	}
	return nil, fmt.Errorf("node %d no longer holds range %d", s.transport.Self(), id)
}

func (s service) salvage(ctx context.Context, order salvageOrder) error {
	data, err := s.data(ctx, order.Survivor.Range.ID)
	if err != nil {
		return err
	}
	for _, donor := range order.Donors {
		request := historyRequest{Range: donor.Range.ID, Since: order.Survivor.LacksSince}
		for more := true; more; more = len(request.From) > 0 {
			brief, cancel := context.WithTimeout(ctx, stepTimeout)
			answer, err := transport.CallValue[historyPiece](brief, s.transport, donor.Node, kindHistory|transport.Bulk, request)
			cancel()
			if err == nil {
				err = data.AddSalvaged(answer.Piece)
			}
			if err != nil {
				return fmt.Errorf("fetching older readings from node %d: %w", donor.Node, err)
			}
			request.From = answer.Next
		}
	}
	return nil
}

func (s service) serveHistory(ctx context.Context, request historyRequest) (answer historyPiece, err error) {
	data, err := s.data(ctx, request.Range)
	if err == nil {
		answer.Piece, answer.Next, err = data.Salvage(request.Since, request.From)
	}
	return answer, err
}
