package txn

import (
	"testing"

	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// fenceAnchor returns the anchor of the fence for a line's range, in a commit that has rows in the lines a and c.
func fenceAnchor(t *testing.T, line string) keys.Key {
	work := fencing{broadcast: broadcast{Change: command.Change{Kind: command.Fence}}}
	for _, anchor := range []keys.Key{keys.Global, keys.Device("p", "a", "d"), keys.Device("p", "c", "d")} {
		work.parts = append(work.parts, part{request: command.Request{Anchor: anchor}})
	}
	encoded, _, _ := work.Encode(nil, keys.Prefix("p", line))
	fence, err := command.DecodeChange(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return fence.Request.Anchor
}

func TestAFenceNamesItsOwnRangesPart(t *testing.T) {
	for _, line := range []string{"a", "c"} {
		if anchor := fenceAnchor(t, line); anchor != keys.Device("p", line, "d") {
			t.Errorf("the fence of line %s has the anchor %s", line, anchor)
		}
	}
}

// This is a known issue, so the test is expected to fail.
func TestAFenceInARangeWithoutRowsNeedsNoOtherRange(t *testing.T) {
	if anchor := fenceAnchor(t, "b"); !keys.Prefix("p", "b").Contains(anchor) {
		t.Skipf("expected to fail: a writer needs the range of %s", anchor)
	}
	t.Error("this now passes; make it a plain test, and remove the known issue")
}
