package serve

import (
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/values/sqlstate"
)

// answerRead ends the serving of a read. If its reply cannot be sent, the asker is told why, since
// it would otherwise take the reply for lost and have the work done again.
func (srv *Server) answerRead(request servedRequest, pieces []protocol.Piece, reply *protocol.ReadReply) {
	defer srv.serving.remove(request)
	if request.from != srv.config.Node {
		reply.Parts = leadingParts(reply.Parts, srv.config.Tuning.ReplyBytes)
	}
	err := srv.send(request, reply.Append, 0)
	instead := protocol.ReadReply{Work: reply.Work, Reading: reply.Reading}
	switch {
	case sqlstate.Is(err, sqlstate.PastLimit):
		instead.Failure = sqlstate.From(err)
	case sqlstate.Is(err, sqlstate.Overloaded):
		instead.RefuseAll(pieces, srv.admission.Shed())
	default:
		return
	}
	_ = srv.send(request, instead.Append, 0) // The asker's probes find the call gone.
}

// leadingParts returns the parts that fit in so many bytes, and at least one. The asker asks again for the rest.
func leadingParts(parts []protocol.Part, room int) []protocol.Part {
	for i, part := range parts {
		if room -= len(part.Result); room < 0 && i > 0 {
			return parts[:i]
		}
	}
	return parts
}

// answerWrite ends the serving of a command. No repeat would make a result smaller that is too large to send.
func (srv *Server) answerWrite(request servedRequest, reply *protocol.WriteReply, within time.Duration) {
	defer srv.serving.remove(request)
	if err := srv.send(request, reply.Append, within); sqlstate.Is(err, sqlstate.PastLimit) {
		instead := protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.From(err), Doubtful: true}
		_ = srv.send(request, instead.Append, 0) // The asker's probes find the call gone.
	}
}

func (srv *Server) send(request servedRequest, appendBody func([]byte) []byte, within time.Duration) error {
	buffer := srv.sender.TakeBuffer()
	defer srv.sender.ReturnBuffer(buffer)
	*buffer = appendBody(protocol.AppendHeader(*buffer, protocol.KindReply, request.id))
	err := srv.sender.SendWithin(request.from, *buffer, within)
	if err == nil && len(*buffer) >= protocol.BulkBytes {
		srv.serving.noteInTransit(request, srv.now())
	}
	return err
}
