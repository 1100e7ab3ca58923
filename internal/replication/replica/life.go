package replica

import (
	"context"

	"shoal/internal/system/life"
	"shoal/internal/system/wait"
)

// Life names a stretch of time in which a node's disk cannot have been rolled back unnoticed. It is random, and never 0.
type Life = life.ID

// Lives tells a Host which life its node is in. Its methods run on the scheduler, and must not block.
type Lives interface {
	// Current is asked at the start of every step. It never returns a life that has ended.
	Current() Life
	// Renew ends the present life, for a reason that the Host has found.
	Renew(why string)
	// Vouch keeps an operator's word for a life beyond this process, and Vouched returns the last such life, or 0.
	Vouch(Life)
	Vouched() Life
}

// Finalize tells the Host that the cluster has reached version 7, from which ranges record their members' lives.
func (h *Host) Finalize() { h.post(func() { h.finalized = true }) }

// Vouch takes an operator's word that the node's disk was not rolled back before the given life. None of its replicas is
// then suspect while that life lasts. It reports false, and does nothing, if the life has ended.
func (h *Host) Vouch(ctx context.Context, life Life) (bool, error) {
	return wait.For(ctx, func(done func(bool, error)) { h.StartVouch(life, func(taken bool) { done(taken, nil) }) })
}

// StartVouch is Vouch with a callback.
func (h *Host) StartVouch(life Life, done func(taken bool)) {
	h.postAlways(func() {
		taken := life == h.life && !h.stopped
		if taken {
			if h.vouched = true; h.config.Lives != nil {
				h.config.Lives.Vouch(life)
			}
			h.tickQuickly()
		}
		done(taken)
	})
}

// readLife takes up a life that has begun since the last step.
func (h *Host) readLife() {
	if h.config.Lives != nil {
		if life := h.config.Lives.Current(); life != h.life {
			first := h.life == 0
			if h.life, h.vouched = life, life == h.config.Lives.Vouched(); !first && !h.stopped {
				h.beginLife()
			}
		}
	}
}

// renewLife ends the present life before the step goes on.
func (h *Host) renewLife(why string) {
	if h.config.Lives != nil {
		h.config.Lives.Renew(why)
		h.readLife()
	}
}
