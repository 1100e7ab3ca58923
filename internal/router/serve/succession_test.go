package serve

import (
	"testing"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestOnlyACommitThatComesOnTheHeelsOfItsDevicesLastSucceedsIt(t *testing.T) {
	device, other := keys.Device("p", "l", "d1"), keys.Device("p", "l", "d2")
	for _, last := range []topology.Stamp{1000, 1<<32 - 1, 1 << 40} {
		var s successions
		s.note(device, last)
		if !s.succeeds(device, last-5) || !s.succeeds(device, last+succeedsWithin) {
			t.Errorf("a commit right after stamp %d does not count", last)
		}
		if s.succeeds(device, last+succeedsWithin+1) || s.succeeds(other, last) {
			t.Errorf("a commit that has not waited for stamp %d counts", last)
		}
	}
}
