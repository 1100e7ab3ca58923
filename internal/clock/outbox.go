package clock

import (
	"sync"

	"shoal/internal/values/topology"
)

// outbox holds messages until the lock is released. Sending takes far longer than all else that is done under it.
type outbox struct {
	encoded  []byte
	messages []addressed
}

// addressed is a part of outbox.encoded.
type addressed struct {
	to         topology.NodeID
	start, end int
}

var outboxes = sync.Pool{New: func() any { return new(outbox) }}

// with adds a message to an outbox, which may be nil.
func (o *outbox) with(to topology.NodeID, m *message) *outbox {
	if o == nil {
		o = outboxes.Get().(*outbox)
	}
	start := len(o.encoded)
	o.encoded = m.append(o.encoded)
	o.messages = append(o.messages, addressed{to, start, len(o.encoded)})
	return o
}

// send uses an outbox up. It may be nil.
func (o *outbox) send(env Env) {
	if o == nil {
		return
	}
	for _, m := range o.messages {
		env.Send(m.to, o.encoded[m.start:m.end])
	}
	o.encoded, o.messages = o.encoded[:0], o.messages[:0]
	outboxes.Put(o)
}
