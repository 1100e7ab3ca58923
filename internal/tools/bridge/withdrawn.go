package bridge

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A message that has passed to another reader may have been saved and deleted since. So each try at a post takes its deadline first, and then
// makes sure that its messages are still this reader's. And a reader that gives some up waits until its last try can no longer begin.

var errWithdrawn = errors.New("some of the messages have passed to another reader")

func (p *Poster) checkHeld(ctx context.Context) (err error) {
	if p.Confirm != nil && len(p.sending) > 0 {
		err = p.Confirm(ctx, p.stamp, p.sending)
	}
	if slices.ContainsFunc(p.sending, Delivery.isWithdrawn) {
		return errWithdrawn
	}
	return err
}

// AwaitLastTry follows the withdrawal of some messages. It returns once no node can still begin to save them. Any goroutine may call it.
func (p *Poster) AwaitLastTry(ctx context.Context) {
	const pause = 5 * time.Millisecond
	for last := p.openUntil.Load(); last != nil && p.openUntil.Load() == last && time.Now().Before(*last) && ctx.Err() == nil; {
		Pause(ctx, pause)
	}
}
