package mqtt

import (
	"context"
	"time"
)

// fillTime is how long a broker is given to fill its window.
const fillTime = time.Second

// saveBacklog saves messages until the broker has none queued, since it may drop those of a filter that is given up.
//
// No broker says when that is. But one with a backlog fills its window whenever it is given the time, and so never sends fewer than before.
func saveBacklog(ctx context.Context, q *queue, saveNext func() (isOver bool, _ error)) error {
	for most, length := 1, tick; ; length *= 2 {
		pause(ctx, fillTime)
		sent := q.deliveries()
		if sent < most {
			return nil
		}
		most = sent
		for began := time.Now(); time.Since(began) < length; {
			if isOver, err := saveNext(); isOver {
				return err
			}
		}
	}
}
