package serve

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/values/sqlstate"
)

var errRelayFull = errors.New("the relay has gathered enough for one reply")

// relay has the pieces read wherever they are, for a node whose hub this is or for a wide
// read. It holds no ticket, since its own scans take theirs.
func (s *serving) relay(ctx context.Context, pieces []protocol.Piece) {
	srv, request := s.server, deadline.Of(ctx)
	began, worked := srv.now(), request.Worked()
	err := srv.admission.BeginRead()
	if err == nil {
		err = s.gather(ctx, pieces)
		srv.admission.EndRead()
	}
	s.reply.Work, s.reply.Backlog = request.Worked()-worked, srv.admission.Backlog()
	s.reply.Waited = max(srv.now()-began-s.reply.Work, 0)
	if err == nil {
		return
	}
	// The query's own error is the same everywhere. Any other may be this node's alone.
	coded := sqlstate.From(err)
	s.reply.Parts = nil
	if coded.Code == sqlstate.Overloaded || errors.Is(err, protocol.ErrCutOff) || protocol.IsInternal(coded) || strings.HasPrefix(coded.Code, systemClass) {
		s.reply.RefuseAll(pieces, coded)
	} else {
		s.reply.Failure = coded
	}
}

// gather fills the reply with one combined result.
func (s *serving) gather(ctx context.Context, pieces []protocol.Piece) (err error) {
	config, onward := &s.server.config, *s.query
	onward.Depth++
	if onward.Stamp == 0 {
		// The request has arrived, so its statement had, and this read of the clock is good for it.
		if s.reply.Reading, err = config.Asker.ReadClockFor(ctx); err != nil {
			return err
		}
		onward.Stamp = s.reply.Reading.Stamp
	}
	var asked tiling.SpanSet
	for _, next := range pieces {
		asked.Add(next.Span)
	}
	size := 0
	stats, err := config.Asker.Gather(ctx, &onward, asked, func(served protocol.Part) error {
		s.reply.Parts = append(s.reply.Parts, protocol.Part{Spans: append(tiling.SpanSet(nil), served.Spans...), Result: bytes.Clone(served.Result)})
		// The asker of an ordered read may want no more than its first page.
		size += len(served.Result)
		if size >= config.Tuning.RelayBytes || onward.Ordered {
			return errRelayFull
		}
		return nil
	})
	s.reply.Ranges, s.reply.Relayed = stats.Ranges, max(stats.Nodes-1, 0)
	if err != nil && !errors.Is(err, errRelayFull) {
		return err
	}
	if len(s.reply.Parts) < 2 || onward.Task != protocol.TaskQuery {
		return nil
	}
	var covered tiling.SpanSet
	results := make([][]byte, len(s.reply.Parts))
	for i, part := range s.reply.Parts {
		results[i] = part.Result
		for _, span := range part.Spans {
			covered.Add(span)
		}
	}
	combined, err := config.Executor.Combine(ctx, onward.Fragment, onward.Args, results, nil)
	s.reply.Parts = []protocol.Part{{Spans: covered, Result: combined}}
	return err
}

// relayWrite takes the command of a node whose hub this is to its leader.
func (srv *Server) relayWrite(id servedRequest, request *protocol.WriteRequest, encoded []byte) {
	sheet := deadline.WithAge(context.Background(), srv.config.Scheduler, request.Age, request.Long)
	if request.Hold > 0 {
		// Its age may be that of earlier windows. The sender ends it if it has waited for too long.
		sheet.Waited.Store(0)
	}
	ctx, cancel := context.WithCancel(sheet)
	srv.serving.add(id, servedCall{cancel: cancel})
	srv.config.Scheduler.Go(func() {
		defer cancel()
		reply := srv.config.Asker.RelayWrite(ctx, request, encoded)
		if reply.Outcome == protocol.WriteRefused {
			reply.Hints = srv.appendCachedHints(nil, request.Span)
		}
		if ctx.Err() != nil {
			srv.serving.remove(id)
			return
		}
		srv.answerWrite(id, &reply)
	})
}
