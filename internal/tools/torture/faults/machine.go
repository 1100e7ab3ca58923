// Package faults breaks the machines of a local cluster from outside: their processes, memory, disks and network.
// It has the means only. When to use them, and what must hold meanwhile, is up to its callers.
//
// Any goroutine may call it, but only one at a time may stop a machine's process or touch its files.
package faults

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"shoal/internal/tools/torture/runner"
)

// Machine is a node as faults reach it.
type Machine struct {
	*runner.Node
	// SyncDelay is what each sync takes more with no effect. It holds from the first change of the effects.
	SyncDelay time.Duration
	// Paused lasts while the node cannot be blamed for its silence.
	Paused Spell
	// shared holds the files in /dev/shm that any of its processes was seen to map.
	shared []string
	// imagedAnchor is what its anchor held at the last TakeImage.
	imagedAnchor []byte

	mutex   sync.Mutex
	effects []*Effect
}

// Spell is a state that comes and goes. Its count is odd while it lasts.
type Spell struct{ count atomic.Int64 }

// Mark is a moment in the course of a Spell.
type Mark int64

// Toggle begins or ends the state.
func (s *Spell) Toggle() { s.count.Add(1) }

// On reports whether the state holds.
func (s *Spell) On() bool { return s.count.Load()%2 == 1 }

// Mark returns the present moment.
func (s *Spell) Mark() Mark { return Mark(s.count.Load()) }

// Since reports whether the state has held at any time since a moment.
func (s *Spell) Since(then Mark) bool { return then%2 == 1 || s.Mark() != then }

// Signal sends SIGSTOP, SIGTERM or SIGKILL to all machines at once, and then waits until each has obeyed. Those that it
// stops are Paused until Resume. The error is os.ErrProcessDone if one had ended already, and runner.ErrDeaf if one outlasts limit.
func Signal(signal syscall.Signal, limit time.Duration, machines ...*Machine) (err error) {
	for _, m := range machines {
		if signal == syscall.SIGSTOP {
			m.Paused.Toggle()
		}
		err = errors.Join(err, m.Process().Signal(signal))
	}
	for _, m := range machines {
		if deaf := m.Process().AwaitObeyed(signal, limit); deaf != nil {
			err = errors.Join(err, fmt.Errorf("node %d: %w", m.ID, deaf))
		}
	}
	return err
}

// Resume ends a pause, if there is one.
func (m *Machine) Resume() error {
	if !m.Paused.On() {
		return nil
	}
	defer m.Paused.Toggle()
	return m.Process().Signal(syscall.SIGCONT)
}

var sharedFile = regexp.MustCompile(`(?m)/dev/shm/\S+$`)

// FindMemory notes the shared memory of the running process, for LoseMemory.
func (m *Machine) FindMemory() {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", m.Process().Pid)) // One that has ended adds nothing.
	m.shared = append(m.shared, sharedFile.FindAllString(string(maps), -1)...)
}

// LoseMemory does to the shared memory of a stopped node what a reboot would, and counts the files that it lost.
func (m *Machine) LoseMemory() (lost int) {
	for _, path := range m.shared {
		if os.Remove(path) == nil {
			lost++
		}
	}
	return lost
}
