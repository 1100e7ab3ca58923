package serve

import (
	"hash/crc32"
	"sync/atomic"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// succeedsWithin is how soon after one commit's stamp a client that waited for it has taken the next one's snapshot.
const succeedsWithin topology.Stamp = 10

// successions tells the commits that have waited for an earlier one to the same device. An application that makes
// a device's changes one at a time may send each through another connection, so only their leader sees that.
// It may forget, and no answer depends on it. The zero value is ready, and any goroutine may use it.
type successions struct {
	// Each slot has a device's hash above the low half of its last commit's stamp.
	slots [256]atomic.Uint64
}

func (s *successions) slot(device keys.Key) (*atomic.Uint64, uint32) {
	hash := crc32.ChecksumIEEE([]byte(device))
	return &s.slots[hash%uint32(len(s.slots))], hash
}

func (s *successions) note(device keys.Key, stamp topology.Stamp) {
	slot, hash := s.slot(device)
	slot.Store(uint64(hash)<<32 | uint64(uint32(stamp)))
}

// succeeds reports whether a commit began before the device's last one was visible, or just after.
func (s *successions) succeeds(device keys.Key, floor topology.Stamp) bool {
	slot, hash := s.slot(device)
	last := slot.Load()
	return uint32(last>>32) == hash && int32(uint32(floor)-uint32(last)) <= int32(succeedsWithin)
}
