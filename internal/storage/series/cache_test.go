package series

import "testing"

func TestCacheStaysWithinItsLimit(t *testing.T) {
	cache, payloads := new(Cache), make([]byte, mostRunBytes/2)
	const sensors = 3 * cacheEntries / 2
	for sensor := range uint64(sensors) {
		cache.put(&run{sensor: sensor, payloads: payloads})
	}
	var held int64
	for sensor := range uint64(sensors) {
		held += cache.get(sensor).bytes()
	}
	if counted := cache.bytes.Load(); held != counted || held > cacheBytes || held < cacheBytes-mostRunBytes {
		t.Errorf("the cache holds %d bytes, and counts %d", held, counted)
	}
}
