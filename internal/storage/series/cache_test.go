package series

import (
	"testing"
	"unsafe"
)

func TestCacheStaysWithinItsLimitAndKeepsWhatIsUsed(t *testing.T) {
	cache, payloads := &BlockCache{limitBytes: 8 << 20}, make([]byte, 1000)
	columns := make([]Column, 500)
	for i := range 2 * len(columns) {
		for slot := range Slot(slots) {
			cache.put(cache.runsOf(&columns[i%len(columns)]), slot, &run{payloads: payloads})
			columns[0].cached.Load().noteHit()
		}
	}
	held := 0
	for i := range columns {
		if columns[i].cached.Load() != nil {
			held += runSetBytes
		}
		for slot := range Slot(slots) {
			if kept := columns[i].cached.Load().get(slot); kept != nil {
				held += kept.bytes()
			} else if i == 0 {
				t.Fatal("the column in use was evicted")
			}
		}
	}
	if held != cache.usedBytes || held > cache.limitBytes || held < cache.limitBytes-runSetBytes-slots*(runBytes+len(payloads)) {
		t.Errorf("the cache holds %d bytes, and counts %d", held, cache.usedBytes)
	}
}

func TestCacheCountsAndFreesWhatItAddsToAColumn(t *testing.T) {
	const limit = 1 << 20
	cache, columns := &BlockCache{limitBytes: limit}, make([]Column, 20_000)
	for i := range columns {
		if set := cache.runsOf(&columns[i]); i%2 == 0 {
			cache.put(set, 0, &run{})
		}
	}
	held := uintptr(0)
	for i := range columns {
		if columns[i].cached.Load() != nil {
			held += unsafe.Sizeof(runSet{})
		}
	}
	if held == 0 || held > limit {
		t.Errorf("the columns hold %d bytes for a cache of %d", held, limit)
	}
}
