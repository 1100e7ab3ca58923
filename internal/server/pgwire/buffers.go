package pgwire

import "sync"

// buffers is the memory of a connection's input and output. Those that rest keep none, so a
// statement mostly gets the buffers of the one before it, which are still in the processor's cache.
type buffers struct{ in, out []byte }

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

func (c *connection) borrowBuffers() {
	if c.borrowed == nil {
		c.borrowed, _ = spareBuffers.Get().(*buffers)
		c.in.buffer, c.out = c.borrowed.in, c.borrowed.out
	}
}

func (c *connection) returnBuffers() {
	in := &c.in
	if in.start < in.end || in.lent || len(in.buffer) > bufferBytes+trailerBytes || len(c.out) > 0 {
		return
	}
	*c.borrowed = buffers{in.buffer, c.out}
	spareBuffers.Put(c.borrowed)
	c.borrowed, c.out, in.buffer, in.start, in.end = nil, nil, nil, 0, 0
}
