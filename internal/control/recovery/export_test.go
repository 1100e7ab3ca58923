package recovery

import (
	"context"

	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// HaltUnclaimed sends a node a step of an order that has not surveyed it.
func HaltUnclaimed(ctx context.Context, t *transport.Transport, address string) error {
	_, err := transport.CallValueAt[bool](ctx, t, address, kindHalt, step[topology.RangeID]{claim{1, 1}, topology.FirstDeviceRange})
	return err
}

// CopiesAt returns what a node would tell a survey.
func CopiesAt(ctx context.Context, t *transport.Transport, address string) ([]Copy, error) {
	held, err := transport.CallValueAt[holdings](ctx, t, address, kindSurvey, question{})
	return held.Copies, err
}
