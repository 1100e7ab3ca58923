package choose

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"shoal/internal/router/peers"
)

// UsualWork is a moving average of how long a fragment's reads work, so that one which is merely large is not
// taken for late. Fragments that share one only blur it, and updates that race may be lost.
type UsualWork struct{ average atomic.Int64 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// HashOf is the same on all nodes.
func HashOf(fragment []byte) uint32 { return crc32.Checksum(fragment, castagnoli) }

// Work returns that of a fragment.
func (v *View) Work(fragment []byte) *UsualWork { return &v.work[int(HashOf(fragment))%len(v.work)] }

// Get returns the average.
func (u *UsualWork) Get() time.Duration { return time.Duration(u.average.Load()) }

// Sample adds a read. One stall must not put off the hedges that would hide the next.
func (u *UsualWork) Sample(work time.Duration) {
	known := u.Get()
	u.average.Store(int64(known + (min(work, 2*known+peers.MinHedgeDelay)-known)/8))
}
