package backup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// streams is some connections, to different nodes, that stay open between jobs. Making one takes longer than copying a small file.
type streams chan *client.Link

func newStreams(target client.Target, count int) streams { return newStreamsAt(target, count, 1) }

// newStreamsAt starts each so many nodes after the one before.
func newStreamsAt(target client.Target, count, apart int) streams {
	s := make(streams, max(1, count))
	for nth := range cap(s) {
		s <- &client.Link{Target: target, Nth: nth * apart}
	}
	return s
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
