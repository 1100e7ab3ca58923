package replica

import (
	"errors"
	"testing"
)

type fixedMemory []byte

func (m fixedMemory) Bytes() []byte { return m }
func (fixedMemory) Grow() error     { return errors.ErrUnsupported }

func TestMarksOutlastARunThatNeverReachedTheDisk(t *testing.T) {
	taken := mark{term: 1, index: 2, closed: 3}
	for name, each := range map[string]struct {
		meanwhile func(*heldMarks)
		kept      bool
	}{
		"it did nothing":    {func(*heldMarks) {}, true},
		"it took a mark":    {func(x *heldMarks) { x.hold(8, taken, false) }, false},
		"it dropped a mark": {func(x *heldMarks) { x.drop(7) }, false},
	} {
		memory := make(fixedMemory, 512)
		start := func(runs ...run) *heldMarks {
			h := &Host{config: Config{Shared: memory}}
			h.held.host, h.identity.runs, h.identity.epochIsNew = h, runs, len(runs) == 1
			h.held.restore()
			return &h.held
		}
		start(run{id: 1}).hold(7, taken, false)
		each.meanwhile(start(run{id: 1}, run{id: 2}))
		start(run{id: 1}, run{id: 3})
		x := start(run{id: 1}, run{id: 4})
		if (x.byRange[7].mark == taken) != each.kept || (x.forgotten == never) == each.kept {
			t.Errorf("%s: the node has %v, and has forgotten up to %d", name, x.byRange, x.forgotten)
		}
	}
}
