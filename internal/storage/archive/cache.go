package archive

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"shoal/internal/storage/segment"
	"shoal/internal/system/durable/reserve"
)

// The cache takes a part in cacheShare of the disk's room, and at most mostCacheBytes.
const cacheShare, mostCacheBytes = 10, 32 << 30

type block struct {
	id     segment.ID
	number int64
}

func (b block) String() string { return fmt.Sprintf("%d-%s", b.number, b.id) }

// cache has a file for each block. Nothing is synced, since whoever reads frames checks them.
type cache struct {
	disk vfs.FS
	dir  string
	// blocks has when each was last used, and none stays that was last used before forgotten. Both are in Unix nanoseconds.
	blocks    *lru.Cache[block, int64]
	forgotten atomic.Int64
}

func openCache(config Config) *cache {
	c := &cache{disk: config.FS, dir: config.Dir}
	// Only a size of 0 fails, and a file that stays is found at the next start.
	c.blocks, _ = lru.NewWithEvict(mostCacheBytes/blockBytes, func(b block, _ int64) { _ = c.disk.Remove(c.path(b)) })
	names, _ := c.disk.List(c.dir) // The folder is made with the first block.
	for _, name := range names {
		var b block
		var id string
		_, _ = fmt.Sscanf(name, "%d-%s", &b.number, &id) // The comparison below tells.
		decoded, _ := hex.DecodeString(id)
		if copy(b.id[:], decoded); b.String() == name {
			c.blocks.Add(b, time.Now().UnixNano())
		}
	}
	return c
}

func (c *cache) path(b block) string { return c.disk.PathJoin(c.dir, b.String()) }

func (c *cache) has(b block) bool { return c.blocks.Contains(b) }

func (c *cache) read(b block, into []byte, offset int64) bool {
	if !c.has(b) {
		return false
	}
	c.blocks.Add(b, time.Now().UnixNano())
	file, err := c.disk.Open(c.path(b))
	if err != nil {
		return false
	}
	defer file.Close()
	n, _ := file.ReadAt(into, offset) // The count tells.
	return n == len(into)
}

// add leaves out a block that the disk does not take.
func (c *cache) add(b block, frames []byte) {
	_ = c.disk.MkdirAll(c.dir, 0o700) // The next call tells.
	file, err := c.disk.Create(c.path(b), reserve.Spare)
	if err != nil {
		return
	}
	_, err = file.Write(bytes.Clone(frames)) // A vfs.File may change what it is given, and reads still wait for these.
	if c.blocks.Add(b, time.Now().UnixNano()); errors.Join(err, file.Close()) != nil {
		c.blocks.Remove(b)
	}
}

// CacheBytes returns at least the size of the cache.
func (a *Archive) CacheBytes() int64 { return int64(a.cache.blocks.Len()) * blockBytes }

// ForgetCache has the next TrimCache delete all that is there now.
func (a *Archive) ForgetCache() { a.cache.forgotten.Store(time.Now().UnixNano()) }

// UncacheOthers deletes the blocks of all but some objects, unless they have been used since a time.
func (a *Archive) UncacheOthers(kept map[segment.ID]bool, since time.Time) {
	for _, b := range a.cache.blocks.Keys() {
		if used, _ := a.cache.blocks.Peek(b); !kept[b.id] && used < since.UnixNano() {
			a.cache.blocks.Remove(b)
		}
	}
}

// TrimCache fits the cache to the disk's room. It is to be called often.
func (a *Archive) TrimCache() {
	const unusedFor = 3 * 24 * time.Hour
	blocks, before := a.cache.blocks, max(a.cache.forgotten.Load(), time.Now().Add(-unusedFor).UnixNano())
	for b, used, found := blocks.GetOldest(); found && used < before; b, used, found = blocks.GetOldest() {
		blocks.Remove(b)
	}
	if size := a.CacheBytes(); size > 0 {
		a.cache.blocks.Resize(int(max(1, min((size+a.config.Room())/cacheShare, mostCacheBytes)/blockBytes)))
	}
}
