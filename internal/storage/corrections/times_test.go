package corrections

import (
	"slices"
	"testing"
)

func TestAWindowWithNoEndSwallowsThoseWithinIt(t *testing.T) {
	got := DeadTimes{{From: 7, To: 8}, {From: 5, To: EveryTime.To}, {From: 1, To: 4}}.Joined()
	if want := (DeadTimes{{From: 1, To: EveryTime.To}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
