package transport

import "sync"

// chunkBytes is how much a link encrypts and hands to the kernel at a time.
const chunkBytes = 64 << 10

// chunks is shared by all links, so that an idle one holds no memory for sending.
var chunks = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, chunkBytes)} }}

type chunk struct {
	data []byte
	next *chunk
}

func (c *chunk) release() {
	c.data, c.next = c.data[:0], nil
	chunks.Put(c)
}

// queue holds the bytes that wait for a link. It never copies them to grow.
type queue struct {
	first, last *chunk
	bytes       int
}

func (q *queue) write(data []byte) {
	q.bytes += len(data)
	for len(data) > 0 {
		if q.last == nil {
			q.first = chunks.Get().(*chunk)
			q.last = q.first
		} else if len(q.last.data) == chunkBytes {
			q.last.next = chunks.Get().(*chunk)
			q.last = q.last.next
		}
		taken := min(len(data), chunkBytes-len(q.last.data))
		q.last.data, data = append(q.last.data, data[:taken]...), data[taken:]
	}
}

// take removes the oldest chunk, or returns nil.
func (q *queue) take() *chunk {
	taken := q.first
	if taken == nil {
		return nil
	}
	q.bytes -= len(taken.data)
	q.first = taken.next
	if q.first == nil {
		q.last = nil
	}
	return taken
}
