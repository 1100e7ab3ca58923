package backup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// streams is some connections, to different nodes, that stay open between jobs. Making one takes longer than copying a small file.
type streams chan *client.Link

func newStreams(target client.Target, count int) streams {
	return streamsLike(client.Link{Target: target}, count)
}

// streamsLike takes a link that has no connection yet.
func streamsLike(model client.Link, count int) streams {
	s := make(streams, max(1, count))
	for nth := range cap(s) {
		model.Nth = nth
		s <- new(model)
	}
	return s
}

// moveTo has all of them, which must be free, go on at one node.
func (s streams) moveTo(nth int) {
	for range cap(s) {
		link := <-s
		if (link.Nth-nth)%len(link.Target) != 0 {
			link.Close()
			link.Nth = nth
		}
		s <- link
	}
}

// run is client.Target.Retry on the next that is free.
func (s streams) run(ctx context.Context, work func(*pgx.Conn) error) error {
	link := <-s
	defer func() { s <- link }()
	return link.Retry(ctx, work)
}

func (s streams) close() {
	for range cap(s) {
		(<-s).Close()
	}
}
