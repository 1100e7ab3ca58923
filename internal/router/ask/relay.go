package ask

import (
	"context"
	"errors"

	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// RelayWrite takes another node's command to its range's leader, and returns the reply for
// that node. It cannot cut a command, so one that spans ranges is refused for no reason.
func (a *Asker) RelayWrite(ctx context.Context, request *protocol.WriteRequest, encoded []byte) protocol.WriteReply {
	if err := a.admission.BeginWrite(); err != nil {
		return protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.From(err)}
	}
	defer a.admission.EndWrite()
	j := Write{
		Commands: relayedCommand{request, encoded}, Floor: request.Floor, Urgent: request.Urgent, Interim: request.Interim,
		Large: request.Large, Bulk: request.Bulk, KeepsPlace: request.KeepsPlace, Hold: request.Hold, Whole: true, forOther: true, patient: request.Patient,
	}
	err := j.Do(ctx, a, request.Span)
	reply := protocol.WriteReply{Outcome: protocol.WriteRefused, Doubtful: j.Doubtful}
	switch {
	case err == nil:
		reply.Outcome, reply.Stamp, reply.Result = protocol.WriteApplied, j.Highest, j.lastResult
		// An urgent command may be one step of many. Any other is followed by the commit wait,
		// which shares this node's rounds of the clock.
		if !request.Urgent {
			bounded, cancel := a.config.Scheduler.WithTimeout(ctx, deadline.ElectionTime/2)
			defer cancel()
			reply.Visible = a.config.Clock.Await(bounded, reply.Stamp) == nil
			reply.Version = a.config.Clock.Version()
		}
	case !errors.Is(err, ErrSeveralRanges):
		reply.Reason = sqlstate.From(err)
	}
	return reply
}

// relayedCommand is the Commands of one command that another node has encoded.
type relayedCommand struct {
	request *protocol.WriteRequest
	encoded []byte
}

func (relayedCommand) First(from keys.Key) keys.Key { return from }

func (c relayedCommand) Encode(dst []byte, _ keys.Span) ([]byte, keys.Span, int) {
	return append(dst, c.encoded...), c.request.Span, c.request.Count
}

func (relayedCommand) Applied(keys.Span, *command.Result, topology.Stamp) error { return nil }
