package refresh

import (
	"testing"

	"golang.org/x/sync/semaphore"
)

func TestOnlyAViewThatIsLargeForItsNodeWaitsForAnother(t *testing.T) {
	const size = 100 << 20
	shared := room{Weighted: semaphore.NewWeighted(size), size: size}
	large, modest, other := claim{room: shared}, claim{room: shared}, claim{room: shared}
	if !large.cover(size) || !large.hasAll() {
		t.Fatalf("a large refresh by itself holds %d bytes", large.held)
	}
	if !modest.cover(size / 10) {
		t.Error("a modest refresh found no room beside a large one")
	}
	if modest.leave(nil); modest.wanted != 0 {
		t.Errorf("a modest refresh will next wait for %d bytes", modest.wanted)
	}
	if other.cover(size / 2) {
		t.Error("two large refreshes run at once")
	}
}
