package ask

import (
	"hash/crc32"
	"sync/atomic"
	"time"
)

// workTable remembers how long each fragment's reads work, so that one which is
// merely large is not taken for late. Fragments that share a slot only blur it.
type workTable [512]usualWork

// usualWork is a moving average. Updates that race may be lost.
type usualWork struct{ average atomic.Int64 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hashOf is the same on all nodes.
func hashOf(fragment []byte) uint32 { return crc32.Checksum(fragment, castagnoli) }

func (t *workTable) of(fragment []byte) *usualWork {
	return &t[int(hashOf(fragment))%len(t)]
}

func (u *usualWork) get() time.Duration { return time.Duration(u.average.Load()) }

func (u *usualWork) sample(work time.Duration) {
	known := u.get()
	// One stall must not put off the hedges that would hide the next.
	u.average.Store(int64(known + (min(work, 2*known+minHedgeDelay)-known)/8))
}
