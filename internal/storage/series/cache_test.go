package series

import "testing"

func TestCacheStaysWithinItsLimitAndKeepsWhatIsUsed(t *testing.T) {
	cache, payloads := &BlockCache{limitBytes: 8 << 20}, make([]byte, 1000)
	columns := make([]Column, 500)
	for i := range 2 * len(columns) {
		for slot := range Slot(slots) {
			cache.put(columns[i%len(columns)].runs(), slot, &run{payloads: payloads})
			columns[0].cached.Load().noteHit()
		}
	}
	held := 0
	for i := range columns {
		for slot := range Slot(slots) {
			if kept := columns[i].cached.Load().get(slot); kept != nil {
				held += kept.bytes()
			} else if i == 0 {
				t.Fatal("the column in use was evicted")
			}
		}
	}
	if held != cache.usedBytes || held > cache.limitBytes || held < cache.limitBytes-slots*(runBytes+len(payloads)) {
		t.Errorf("the cache holds %d bytes, and counts %d", held, cache.usedBytes)
	}
}
