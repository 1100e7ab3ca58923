package serve

import (
	"context"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
)

// ServeOwn is ServeInline for a query of this node's that runner scans. It reports whether that has covered all the
// pieces. Work that is known to be costly is left alone, since it would be lost if it did not.
func (srv *Server) ServeOwn(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, runner scan.Runner) (work time.Duration, served bool) {
	s := srv.takeServing(asked, pieces)
	defer srv.returnServing(s)
	if s.expected > 0 || !s.enter() {
		return 0, false
	}
	s.runner = runner
	s.serve(ctx, pieces)
	s.runner = nil
	return s.reply.Work, s.reply.Failure == nil && len(s.reply.Refusals) == 0
}
