package balance

import (
	"bytes"
	"context"
	"encoding/gob"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/transport"
)

const (
	// quickCall bounds a call that the peer answers from memory.
	quickCall = 500 * time.Millisecond
	// surveyWidth bounds the nodes that are asked at once.
	surveyWidth = 64
)

// serve answers one kind of call. These calls are rare, so they travel as gob.
func serve[Request, Reply any](b *Balancer, kind transport.Kind, answer func(context.Context, Request) (Reply, error)) {
	b.Transport.Serve(kind, func(ctx context.Context, _ topology.NodeID, encoded []byte) ([]byte, error) {
		request, err := decode[Request](encoded)
		if err != nil {
			return nil, err
		}
		reply, err := answer(ctx, request)
		if err != nil {
			return nil, err
		}
		return encode(reply)
	})
}

func call[Reply any](ctx context.Context, b *Balancer, to topology.NodeID, kind transport.Kind, request any) (reply Reply, err error) {
	encoded, err := encode(request)
	if err == nil {
		encoded, err = b.Transport.Call(ctx, to, kind, encoded)
	}
	if err != nil {
		return reply, err
	}
	return decode[Reply](encoded)
}

func callQuickly[Reply any](ctx context.Context, b *Balancer, to topology.NodeID, kind transport.Kind, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, quickCall)
	defer cancel()
	return call[Reply](ctx, b, to, kind, request)
}

// callAll asks every node that may be up, and returns the replies that came in time.
func callAll[Reply any](ctx context.Context, b *Balancer, kind transport.Kind, request any) []Reply {
	var (
		calls   errgroup.Group
		mu      sync.Mutex
		replies []Reply
	)
	calls.SetLimit(surveyWidth)
	for _, member := range b.Members() {
		if member.State == cluster.NodeDead || member.State == cluster.NodeRemoved {
			continue
		}
		calls.Go(func() error {
			if reply, err := callQuickly[Reply](ctx, b, member.ID, kind, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies = append(replies, reply)
			}
			return nil
		})
	}
	_ = calls.Wait()
	return replies
}

func encode(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decode[Value any](encoded []byte) (value Value, err error) {
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
	return value, err
}
