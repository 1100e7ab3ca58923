package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

var (
	errTooLarge  = fmt.Errorf("%w: %w", ErrNotSent, sqlstate.Errorf(sqlstate.PastLimit, "a message between nodes is larger than %d MiB", MaxPayload>>20))
	errQueueFull = fmt.Errorf("%w: %w", ErrNotSent, sqlstate.Errorf(sqlstate.Overloaded, "too much data is waiting for the peer"))
	errClosed    = fmt.Errorf("%w: the connection is closed", ErrNotSent)
)

// Message is a received message or request. A copy of it may be answered later,
// once, from any goroutine. Answering a one-way message does nothing.
type Message struct {
	From topology.NodeID
	// Payload is valid only until the handler returns.
	Payload []byte

	link  *link
	kind  Kind
	id    uint64
	local func([]byte, error)
}

// Reply answers the request with a copy of payload.
func (m Message) Reply(payload []byte) {
	switch {
	case m.local != nil:
		m.local(payload, nil)
	case m.id != 0:
		m.link.peer.transport.count(m.kind)
		if err := m.link.answer(replyFrame, m.id, payload); err != nil {
			m.Fail(err)
		}
	}
}

// Fail answers the request with an error, of which the code and text arrive.
func (m Message) Fail(err error) {
	switch {
	case m.local != nil:
		m.local(nil, sqlstate.From(err))
	case m.id != 0:
		m.link.peer.transport.count(m.kind)
		// If this fails the link is broken, which tells the caller too.
		_ = m.link.answer(failureFrame, m.id, sqlstate.From(err).Append(nil))
	}
}

// Pending is a request that may still be answered.
type Pending struct {
	link *link
	id   uint64
}

// Cancel forgets the request. If it returns true, the callback will not run.
func (p Pending) Cancel() bool { return p.link != nil && p.link.take(p.id) != nil }

// Call sends a request and waits for its reply, or for ctx.
func (t *Transport) Call(ctx context.Context, to topology.NodeID, kind Kind, payload []byte) ([]byte, error) {
	return await(ctx, func(done func([]byte, error)) (Pending, error) { return t.Go(to, kind, payload, done) })
}

func await(ctx context.Context, start func(done func([]byte, error)) (Pending, error)) ([]byte, error) {
	type outcome struct {
		reply []byte
		err   error
	}
	finished := make(chan outcome, 1)
	pending, err := start(func(reply []byte, err error) { finished <- outcome{bytes.Clone(reply), err} })
	if err != nil {
		return nil, err
	}
	select {
	case result := <-finished:
		return result.reply, result.err
	case <-ctx.Done():
		pending.Cancel()
		return nil, ctx.Err()
	}
}

// Serve registers a handler that may block. It gets its own goroutine, its own
// copy of the request, and a context that ends with t.
func (t *Transport) Serve(kind Kind, serve func(ctx context.Context, from topology.NodeID, request []byte) ([]byte, error)) {
	t.ServeReusing(kind, serve, func([]byte) {})
}

// ServeReusing is Serve, and gives each reply back once it is no longer needed.
func (t *Transport) ServeReusing(kind Kind, serve func(context.Context, topology.NodeID, []byte) ([]byte, error), release func(reply []byte)) {
	slots := make(chan struct{}, maxServing)
	t.Handle(kind, func(m Message) {
		select {
		case slots <- struct{}{}:
		default:
			m.Fail(sqlstate.Errorf(sqlstate.Overloaded, "node %d is serving too many requests", t.Self()))
			return
		}
		request := bytes.Clone(m.Payload)
		started := t.spawn(func() {
			defer func() { <-slots }()
			switch reply, err := serve(t.lifetime, m.From, request); {
			case err == nil:
				m.Reply(reply)
				release(reply)
			case m.local == nil && t.lifetime.Err() != nil && errors.Is(err, context.Canceled):
				// The caller canceled nothing. The link is closing, which tells it ErrLost.
			default:
				m.Fail(err)
			}
		})
		if !started {
			m.Fail(sqlstate.Errorf(sqlstate.Unavailable, "node %d is stopping", t.Self()))
		}
	})
}

func (t *Transport) dispatch(kind Kind, m Message) {
	if kind < Bulk && t.handlers[kind] != nil {
		t.handlers[kind](m)
	} else {
		m.Fail(sqlstate.NotSupported("message kind %d between nodes", kind))
	}
}
