package disk

import (
	"testing"

	"shoal/internal/system/memory"
)

func TestTheCacheOfAGibibyteNodeHasRoomBesideAllItsMemoryTables(t *testing.T) {
	options := (&DB{options: Options{Memory: memory.New(1 << 30)}}).pebbleOptions()
	if tables := int64(options.MemTableSize) * int64(options.MemTableStopWritesThreshold); options.CacheSize < 2*tables {
		t.Errorf("the cache has %d MiB, and memory tables can take %d of them", options.CacheSize>>20, tables>>20)
	}
	if small := cacheBytes(memory.New(512 << 20)); small > 16<<20 {
		t.Errorf("a node that has no memory to spare gives the cache %d MiB", small>>20)
	}
}
