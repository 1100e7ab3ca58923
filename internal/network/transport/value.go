package transport

import (
	"context"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// ServeValues is Serve for requests and replies that travel by wire.Encode.
func ServeValues[Request, Reply any](t *Transport, kind Kind, serve func(context.Context, Request) (Reply, error)) {
	t.Serve(kind, func(ctx context.Context, _ topology.NodeID, encoded []byte) ([]byte, error) {
		request, err := wire.Decode[Request](encoded)
		if err != nil {
			return nil, err
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Encode(reply), nil
	})
}

// CallValue is Call for a kind under ServeValues.
func CallValue[Reply any](ctx context.Context, t *Transport, to topology.NodeID, kind Kind, request any) (Reply, error) {
	return decodeReply[Reply](t.Call(ctx, to, kind, wire.Encode(request)))
}

// CallValueAt is CallAddress for a kind under ServeValues.
func CallValueAt[Reply any](ctx context.Context, t *Transport, address string, kind Kind, request any) (Reply, error) {
	return decodeReply[Reply](t.CallAddress(ctx, address, kind, wire.Encode(request)))
}

func decodeReply[Reply any](encoded []byte, err error) (Reply, error) {
	if err != nil {
		var none Reply
		return none, err
	}
	return wire.Decode[Reply](encoded)
}
