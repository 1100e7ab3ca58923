package serve

import (
	"shoal/internal/replication/replica"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
)

// queue shows a command to the rows' queues. It returns the answer to one that is not to be logged, or else nil
// and a function that takes the logged one's result.
func (srv *Server) queue(local *replica.Local, request *protocol.WriteRequest, encoded []byte) (answer *command.Result, applied func(result []byte)) {
	applied = func([]byte) {}
	kind, _ := command.KindOf(encoded)
	takesRows := kind == command.Commit || kind == command.Prepare
	if !takesRows && kind != command.Decide && kind != command.Release || local.Leader() != srv.config.Node {
		return nil, applied
	}
	now := srv.now()
	if !request.KeepsPlace && srv.queues.Empty(now) {
		return nil, applied
	}
	change, err := command.DecodeChange(encoded)
	if err != nil {
		return nil, applied
	}
	contender := change.Request.ID.Contender()
	if !takesRows {
		// Only its coordinator proposes these outcomes, once it holds all its rows.
		if outcome := change.Decision.Outcome; kind == command.Release || outcome == command.Ready || outcome == command.Committed {
			srv.queues.Leave(contender)
		}
		return nil, applied
	}
	if request.KeepsPlace {
		srv.queues.Join(change, now)
	}
	if ahead := srv.queues.Ahead(change, now); ahead > 0 {
		return &command.Result{Status: command.Queued, Ahead: ahead}, nil
	}
	return nil, func(encoded []byte) {
		if kind != command.Commit {
			return
		}
		if result, err := command.DecodeResult(encoded); err == nil && result.Status == command.Done {
			srv.queues.Leave(contender)
		}
	}
}
