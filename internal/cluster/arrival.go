package cluster

import (
	"context"
	"time"
)

// Arrival is a client's request that is under way.
type Arrival interface {
	// Age returns how long ago the request arrived.
	Age() time.Duration
}

type arrivalKey struct{}

// WithArrival makes all the calls under a context share one request's patience with
// whatever has no majority, so that together they fail within two seconds. A call
// without it has that patience to itself.
func WithArrival(ctx context.Context, request Arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, request)
}

// AgeOf returns the age of a context's request, if it has one.
func AgeOf(ctx context.Context) (age time.Duration, known bool) {
	if request, ok := ctx.Value(arrivalKey{}).(Arrival); ok {
		return request.Age(), true
	}
	return 0, false
}
