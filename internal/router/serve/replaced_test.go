package serve

import (
	"testing"
	"time"
)

func TestChangesDoNotCountOnTheSameRoom(t *testing.T) {
	const later = lentSeconds * time.Second
	var lent loans
	for i, step := range []struct {
		at       time.Duration
		bytes    int64
		admitted bool
	}{{0, 101, false}, {0, 60, true}, {time.Second, 60, false}, {time.Second, 40, true}, {later - 1, 1, false}, {later, 61, false}, {later, 60, true}, {3 * later, 100, true}} {
		if admitted := lent.admit(step.at, step.bytes, func(total int64) bool { return total <= 100 }); admitted != step.admitted {
			t.Errorf("step %d: %d bytes were admitted: %t", i, step.bytes, admitted)
		}
	}
}

func TestALargeChangeLeavesRoomForSmallOnes(t *testing.T) {
	const room, row = 64 << 20, 1 << 10
	var l shares
	takeAll := func(bytes int64) (total int64) {
		for l.lend(0, bytes, func(needed int64) bool { return needed <= room }) {
			total += bytes
		}
		return total
	}
	if large, small := takeAll(2*smallBytes), takeAll(row); large != room/roomShare || small != room/smallShare {
		t.Errorf("large changes got %d bytes, and then small ones %d", large, small)
	}
}
