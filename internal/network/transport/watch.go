package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"shoal/internal/system/wait"
)

// A watched peer is checked after each checkInterval, and has as long to answer. It is given up
// after missedChecks in a row, which one stall of the caller cannot cause.
const checkInterval, missedChecks = 1500 * time.Millisecond, 3

var errUnanswered = fmt.Errorf("%w: the node has stopped answering", ErrLost)

// WhileAnswering makes a call that may take any time, and ends it with ErrLost once check keeps failing.
// The connection to a paused process need not break, since its kernel goes on acknowledging.
func WhileAnswering[Reply any](ctx context.Context, check func(context.Context) bool, call func(context.Context) (Reply, error)) (Reply, error) {
	watched, giveUp := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer giveUp(nil)
	watching.Go(func() {
		defer giveUp(errUnanswered)
		for missed := 0; missed < missedChecks && wait.Sleep(watched, checkInterval); {
			brief, cancel := context.WithTimeout(watched, checkInterval)
			if missed++; check(brief) {
				missed = 0
			}
			cancel()
		}
	})
	reply, err := call(watched)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = errUnanswered
	}
	return reply, err
}
