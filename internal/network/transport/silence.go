package transport

import (
	"errors"
	"syscall"
	"time"

	"shoal/internal/values/topology"
)

// unansweredError means that a machine has neither taken a connection nor refused it.
type unansweredError struct{ error }

func (e unansweredError) Unwrap() error { return e.error }

// markUnanswered leaves alone the errors that tell of a machine that is up, or only of this one.
func markUnanswered(dialErr error) error {
	for _, other := range [...]error{syscall.ECONNREFUSED, syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL} {
		if errors.Is(dialErr, other) {
			return dialErr
		}
	}
	return unansweredError{dialErr}
}

// MachineSilent reports whether the last dial of a node had no answer from its machine, and none had for so long.
// The machine of a process that is stopped or has ended still answers.
func (t *Transport) MachineSilent(id topology.NodeID, length time.Duration) bool {
	p := t.peer(id)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unanswered && time.Since(p.answeredAt) >= length
}
