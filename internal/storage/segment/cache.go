package segment

import (
	"container/list"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
)

// Cache keeps the decoded indexes and tables that were used last. Segments never change, so nothing in it goes
// stale. It implements memory.Cache. Any goroutine may use it, and the zero Cache keeps nothing.
type Cache struct {
	mu          sync.Mutex
	limit, held int64
	entries     map[cacheKey]*list.Element
	// byUse has the newest first.
	byUse list.List
	// loading has a channel for each key that a reader is loading, which is closed when it has.
	loading map[cacheKey]chan struct{}
}

// cacheKey has the offset of a table, or indexOffset. Only that of a piece, a roster, a sheet or some totals has a size.
// The variant is the calendar of merged chunks, the times of a sheet, or a hash of classes.
type cacheKey struct {
	id           ID
	offset, size int64
	variant      [4]int64
}

const indexOffset = -1

// These stand for the sizes of what is not a piece.
const (
	rosterSize = -1 - iota
	cellPageSize
	classPageSize
	// That of a sheet is less what its summaries have.
	sheetSize
)

type cacheEntry struct {
	key   cacheKey
	value any
	bytes int64
}

// cached returns what the cache has under a key, or else what load makes. Readers that miss at once wait for the first, but
// not for long, since that one may have lost its core.
func cached[T interface{ bytes() int64 }](f Files, key cacheKey, load func() (T, error)) (T, error) {
	const patience = 50 * time.Millisecond
	c := f.Cache
	value := c.get(key)
	// Background work may rest at any pause, so no query waits for it.
	if value == nil && !f.isProbe && (f.Task == nil || f.Task.Reads) {
		loaded, isFirst := c.begin(key)
		if isFirst {
			defer c.end(key, loaded)
		} else {
			resume := f.pause(false)
			select {
			case <-loaded:
			case <-time.After(patience):
			}
			resume()
		}
		value = c.get(key)
	}
	if value != nil {
		return value.(T), nil
	}
	fresh, err := load()
	if err == nil {
		c.put(key, fresh, fresh.bytes())
	}
	return fresh, err
}

func (c *Cache) begin(key cacheKey) (loaded chan struct{}, isFirst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if loaded = c.loading[key]; loaded != nil {
		return loaded, false
	}
	if c.loading == nil {
		c.loading = map[cacheKey]chan struct{}{}
	}
	c.loading[key] = make(chan struct{})
	return c.loading[key], true
}

func (c *Cache) end(key cacheKey, loaded chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loading, key)
	close(loaded)
}

// Recall returns what Remember was given, or nil.
func (c *Cache) Recall(id ID) any { return c.get(cacheKey{id: id}) }

// Remember is for a Cache that no Files use.
func (c *Cache) Remember(id ID, value any, bytes int64) { c.put(cacheKey{id: id}, value, bytes) }

func (c *Cache) get(key cacheKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.entries[key]
	if element == nil {
		return nil
	}
	c.byUse.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

func (c *Cache) put(key cacheKey, value any, bytes int64) {
	const entryBytes = 200
	entry := cacheEntry{key, value, entryBytes + bytes}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[cacheKey]*list.Element{}
	}
	if element := c.entries[key]; element == nil {
		c.entries[key], c.held = c.byUse.PushFront(entry), c.held+entry.bytes
	} else if kept := element.Value.(cacheEntry); kept.bytes < entry.bytes {
		element.Value, c.held = cacheEntry{key, kept.value, entry.bytes}, c.held+entry.bytes-kept.bytes
	}
	c.trim()
}

func (c *Cache) trim() {
	for c.held > c.limit {
		oldest := c.byUse.Remove(c.byUse.Back()).(cacheEntry)
		delete(c.entries, oldest.key)
		c.held -= oldest.bytes
	}
}

// Bytes implements memory.Cache.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// SetLimit implements memory.Cache.
func (c *Cache) SetLimit(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = bytes
	c.trim()
}

// Files is where readers find segments.
type Files struct {
	Source Source
	Cache  *Cache
	// Task, if set, is the reader's. It gives up its core while it waits for another machine.
	Task *cpu.Task
	// isProbe says that it only looks into the cache.
	isProbe bool
}

// Remote is a Source that may have to ask other machines.
type Remote interface {
	// Holds reports whether this machine has a sound copy.
	Holds(ID) bool
}

func (f Files) holds(id ID) bool {
	remote, isRemote := f.Source.(Remote)
	return !isRemote || remote.Holds(id)
}

// ReadFrames implements Source.
func (f Files) ReadFrames(ref Ref, frames []byte, offset int64) error {
	// The chunks and tables of a small file are small, so many sensors share a piece. A bucket has a cache of its own.
	const smallFileBytes, pieceBytes = 2 << 20, 16 * FrameBytes
	switch {
	case f.holds(ref.ID):
		return f.readLocal(ref, frames, offset, nil)
	case ref.Bytes <= smallFileBytes && len(frames) <= pieceBytes && !ref.Bin.IsArchive():
		return Buffered{distant(f), f.Cache, pieceBytes}.ReadFrames(ref, frames, offset)
	}
	return distant(f).ReadFrames(ref, frames, offset)
}

// distant is a Source that asks other machines.
type distant Files

func (d distant) ReadFrames(ref Ref, frames []byte, offset int64) error {
	defer Files(d).pause(ref.Bin.IsArchive())()
	return d.Source.ReadFrames(ref, frames, offset)
}

// pause counts a wait for a bucket as the request's own work. It is no sign of a cluster in trouble, for which the request would be ended.
func (f Files) pause(forBucket bool) (resume func()) {
	if f.Task == nil {
		return func() {}
	}
	cpu.StepAside(f.Task)
	f.Task.Pause()
	end := func() {}
	request := backend.TimesheetOf(f.Task)
	// A task tells of its work only at the end of a turn, which one that keeps pausing never reaches.
	if request != nil && f.Task.Worked() >= backend.LongWork && request.Worked.Load() < int64(backend.LongWork) {
		request.Worked.Add(int64(backend.LongWork))
	}
	if forBucket && request != nil {
		began, long := time.Now(), time.AfterFunc(backend.LongWork, func() { request.Worked.Add(int64(backend.LongWork)) })
		end = func() {
			long.Stop()
			request.Worked.Add(int64(time.Since(began)))
		}
	}
	return func() {
		end()
		_ = f.Task.Yield() // The task's next Yield has the error too.
	}
}

func (f Files) index(ref Ref) (*index, error) {
	return cached(f, cacheKey{id: ref.ID, offset: indexOffset}, func() (*index, error) { return readIndex(f, ref) })
}

// Buffered is a Source that reads a slow one in pieces of Bytes, which must be whole frames, and keeps those in a cache.
type Buffered struct {
	Source Source
	Cache  *Cache
	Bytes  int64
}

type piece []byte

func (p piece) bytes() int64 { return int64(len(p)) }

// ReadFrames implements Source.
func (b Buffered) ReadFrames(ref Ref, frames []byte, offset int64) error {
	if offset+int64(len(frames)) > ref.Bytes {
		return errMalformed(ref)
	}
	files, _ := b.Source.(Files)
	files.Cache = b.Cache
	for len(frames) > 0 {
		start := offset - offset%b.Bytes
		held, err := cached(files, cacheKey{id: ref.ID, offset: start, size: b.Bytes}, func() (piece, error) {
			p := make(piece, min(b.Bytes, ref.Bytes-start))
			return p, b.Source.ReadFrames(ref, p, start)
		})
		if err != nil {
			return err
		}
		n := copy(frames, held[offset-start:])
		frames, offset = frames[n:], offset+int64(n)
	}
	return nil
}
