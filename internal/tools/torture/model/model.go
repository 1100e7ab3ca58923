// Package model predicts the answers about one sensor name of a line of devices, whose readings are
// added, deleted and backfilled by one writer while many read them.
//
// Times are positions on a grid, and the devices take turns: position p belongs to device
// p % Devices. So no two readings have the same time, and every aggregate has one right value.
//
// States are immutable. A History may be read from any goroutine, and written by one. The package
// shares no code with the store.
package model

import (
	"slices"
	"sync/atomic"
)

// Devices is how many devices there are.
const Devices = 16

// State holds each device's values in the order of their positions. 0 is no reading.
type State [Devices][]int32

// Reading is a value at a position. In a change, the value 0 deletes.
type Reading struct {
	Position int
	Value    int32
}

// At returns the value at a position.
func (s *State) At(position int) int32 {
	if own := s[position%Devices]; position/Devices < len(own) {
		return own[position/Devices]
	}
	return 0
}

// After returns the first position of a device that is later than all its readings.
func (s *State) After(device int) int { return len(s[device])*Devices + device }

// End returns a position that is later than all readings.
func (s *State) End() (end int) {
	for device := range s {
		end = max(end, s.After(device))
	}
	return end
}

// With returns the state after some changes.
func (s *State) With(changes []Reading) State {
	next := *s
	var copied [Devices]bool
	for _, c := range changes {
		device, index := c.Position%Devices, c.Position/Devices
		if !copied[device] {
			next[device], copied[device] = slices.Clone(next[device]), true
		}
		next[device] = append(next[device], make([]int32, max(0, index+1-len(next[device])))...)
		next[device][index] = c.Value
	}
	for device, own := range next {
		for len(own) > 0 && own[len(own)-1] == 0 {
			own = own[:len(own)-1]
		}
		next[device] = own
	}
	return next
}

// Version is a state that some request asked for.
type Version struct {
	state State
	next  atomic.Pointer[Version]
}

// History is the versions that a read can still see. Its zero value is not usable.
type History struct {
	oldest atomic.Pointer[Version]
	newest *Version
}

// NewHistory starts with no readings.
func NewHistory() *History {
	h := &History{newest: new(Version)}
	h.Acknowledge()
	return h
}

// Newest returns the state of the last request. Only the writer may call it.
func (h *History) Newest() *State { return &h.newest.state }

// Propose notes a state before the request for it is sent.
func (h *History) Propose(state State) {
	v := &Version{state: state}
	h.newest.next.Store(v)
	h.newest = v
}

// Acknowledge notes that reads which start from now on must see the last proposal.
func (h *History) Acknowledge() { h.oldest.Store(h.newest) }

// Oldest returns the oldest version that a read may see if it starts now.
func (h *History) Oldest() *Version { return h.oldest.Load() }

// State returns the version's state.
func (v *Version) State() *State { return &v.state }

// Candidates is consecutive states, of which a read saw one. Between two of them, each device
// changes at once, but independently of the others.
type Candidates []State

// Onward returns the version's state, and all that have been proposed since.
func (v *Version) Onward() (c Candidates) {
	for ; v != nil; v = v.next.Load() {
		c = append(c, v.state)
	}
	return c
}

// Explain reports whether some candidate gives an answer to a query. Consecutive candidates must
// differ in only a few devices.
func (c Candidates) Explain(q *Query, answer [][]int64) bool {
	gives := func(s State) bool { return slices.EqualFunc(q.Answer(&s), answer, slices.Equal) }
	if slices.ContainsFunc(c, gives) {
		return true
	}
	for i := 1; i < len(c); i++ {
		mixes := []State{c[i-1]}
		for device, own := range c[i] {
			if slices.Equal(own, c[i-1][device]) {
				continue
			}
			for _, mix := range mixes {
				mix[device] = own
				mixes = append(mixes, mix)
			}
		}
		if slices.ContainsFunc(mixes[1:], gives) {
			return true
		}
	}
	return false
}
